package auditor

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func encodeExportObservation(sequence uint64, id byte, version uint64) []byte {
	var writer auditquery.ObservationWriter
	writer.AddObservation(message.KindExport, nil, message.ReceiptVersion{ID: receipt.ID{id}, Version: version})
	writer.FinishBatch(0, sequence)
	return writer.Block
}

func TestBackfillReachesFirstArchivedBlock(t *testing.T) {
	const prunedHeight, height, liar, duration = 100, 2000, 1, 10 * time.Millisecond
	archive := make([][]byte, height)
	archive[prunedHeight], archive[height-1] = encodeExportObservation(0, 1, 0), encodeExportObservation(1, 1, 0)
	for name, falsifyAnswer := range map[string]func(blocks [][]byte) ([][]byte, error){
		"honest":              func(blocks [][]byte) ([][]byte, error) { return blocks, nil },
		"hidden_observations": func(blocks [][]byte) ([][]byte, error) { return make([][]byte, len(blocks)), nil },
		"short_page":          func(blocks [][]byte) ([][]byte, error) { return blocks[1:], nil },
		"false_pruning":       func([][]byte) ([][]byte, error) { return nil, client.ErrPruned },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBackfill(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil)), 1, height)
			for queryCount := 0; b.countRemainingBlocks() > 0 && queryCount < 100; queryCount++ {
				var pages [2]auditquery.Page
				err := client.ErrPruned
				if heights := b.getNextRange(); heights.After >= prunedHeight {
					err = nil
					for offset := range uint8(len(pages)) {
						pages[offset].Items = archive[heights.After:heights.Through]
						if (b.firstReplica+offset)%proof.ReplicaCount == liar {
							pages[offset].Items, err = falsifyAnswer(pages[offset].Items)
						}
					}
				}
				if delay := b.handlePages(pages, err, duration); delay < 19*duration && b.countRemainingBlocks() > 0 {
					t.Fatalf("delay is %v after a query of %v, expected a duty cycle of at most 5%%", delay, duration)
				}
			}
			if b.countRemainingBlocks() != 0 || len(b.oldSuspects[0]) != 1 {
				t.Fatalf("remaining range is %+v with %d suspects, expected an empty range and 1", b.remaining, len(b.oldSuspects[0]))
			}
		})
	}
}

func TestOldObservationsDoNotEvictRecentObservations(t *testing.T) {
	tracker := newTracker(10)
	_, _, _ = tracker.addBlock(1, encodeExportObservation(1000, 255, 0), false)
	for id := range byte(100) {
		_, _, _ = tracker.addBlock(1, encodeExportObservation(uint64(id), id, 0), true)
	}
	_, suspects, _ := tracker.addBlock(2, encodeExportObservation(0, 255, 0), true)
	if entryCount := tracker.exports.receipts.countEntries(); len(suspects) != 1 || entryCount > 10 {
		t.Fatalf("tracker has %d suspects and %d entries, expected 1 and at most 10", len(suspects), entryCount)
	}
}

func TestVersionGapInBackfillIsNotSuspect(t *testing.T) {
	tracker := newTracker(10)
	_, _, _ = tracker.addBlock(1, encodeExportObservation(1, 1, 8192), false)
	if _, suspects, err := tracker.addBlock(2, encodeExportObservation(0, 1, 0), true); len(suspects) != 0 || err != nil {
		t.Fatalf("suspects are %v and error is %v, expected none", suspects, err)
	}
}

func TestLyingReplicaCannotLowerStartHeight(t *testing.T) {
	factory := promauto.With(nil)
	f := newFollower(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), factory), 1, factory)
	honest := auditquery.Page{Height: 1000}
	f.auditPages(&honest, &auditquery.Page{Height: 0})
	f.auditPages(&honest, &honest)
	if f.height != honest.Height {
		t.Fatalf("start height is %d, expected %d", f.height, honest.Height)
	}
}
