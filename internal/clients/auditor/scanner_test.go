package auditor

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLyingReplicaCannotShortenOrStallScan(t *testing.T) {
	const rangeCount, liar = 3, 0
	view := message.ReceiptView{Status: message.StatusActive, State: prooftest.NewState(0, 1), Label: label.New(0)}
	for name, editPage := range map[string]func(*auditquery.Page){
		"early_last_range":  func(page *auditquery.Page) { page.IsLast = true },
		"no_last_range":     func(page *auditquery.Page) { page.IsLast = false },
		"no_progress":       func(page *auditquery.Page) { *page = auditquery.Page{} },
		"malformed_receipt": func(page *auditquery.Page) { page.Items = [][]byte{{0xff}} },
	} {
		s := newScanner(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil)), 0)
		s.locations.addLocation(view.State.ID, 1, 1000)
		s.queryPage = func(_ context.Context, replica proof.ReplicaID, scan auditquery.ReceiptScan) (auditquery.Page, error) {
			page := auditquery.Page{Cursor: scan.Cursor + auditquery.ScanRangeSize/2}
			page.IsLast = page.Cursor >= rangeCount*auditquery.ScanRangeSize
			if page.IsLast {
				page.Items = [][]byte{view.AppendTo(nil)}
			}
			if replica.Index == liar {
				editPage(&page)
			}
			return page, nil
		}
		candidateCount, isPassComplete := 0, false
		for index := uint8(0); index <= rangeCount && !isPassComplete; index++ {
			var candidates []receipt.ID
			candidates, isPassComplete = s.scanNextRange(t.Context(), liar+index/rangeCount)
			candidateCount += len(candidates)
		}
		if candidateCount != 1 || !isPassComplete {
			t.Errorf("%s: candidate count is %d and isPassComplete is %t, expected 1 and true", name, candidateCount, isPassComplete)
		}
	}
}

func TestOnlySlowLinkExtendsScanTimeout(t *testing.T) {
	const slow = 6 * investigationTimeout
	for name, test := range map[string]struct {
		pageDurations [proof.ReplicaCount]time.Duration
		maxDuration   time.Duration
	}{
		"slow_link":     {[proof.ReplicaCount]time.Duration{slow, slow, slow, slow}, 15 * slow},
		"lying_replica": {[proof.ReplicaCount]time.Duration{time.Hour}, 10 * investigationTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScanner(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil)), 0)
			s.queryPage = func(ctx context.Context, replica proof.ReplicaID, scan auditquery.ReceiptScan) (auditquery.Page, error) {
				timing.Sleep(ctx, test.pageDurations[replica.Index])
				return auditquery.Page{Cursor: scan.Cursor + auditquery.ScanRangeSize}, ctx.Err()
			}
			for startTime := time.Now(); s.cursor < 10*auditquery.ScanRangeSize; s.scanNextRange(t.Context(), 0) {
				if time.Since(startTime) > test.maxDuration {
					t.Fatalf("%s: cursor is %d after %v, expected 10 ranges", name, s.cursor, test.maxDuration)
				}
			}
		})
	}
}

func TestTransferredReceiptIsNoCandidate(t *testing.T) {
	locations := newLocationTable(10)
	for pass := range uint64(20) {
		if version := pass / 2; locations.addLocation(receipt.ID{1}, label.LedgerID(version%3), version) {
			t.Fatalf("version %d is a candidate, expected none", version)
		}
	}
	if !locations.addLocation(receipt.ID{1}, 5, 9) {
		t.Fatal("version 9 at a second ledger is no candidate")
	}
}

func TestOnlySimultaneousCopiesAreReported(t *testing.T) {
	for name, test := range map[string]struct {
		rounds        []liveCopies
		expectedCount int
	}{
		"one_copy":            {[]liveCopies{{0: 1}}, 0},
		"one_transfer":        {[]liveCopies{{0: 1, 1: 2}, {1: 2}}, 0},
		"continual_transfers": {[]liveCopies{{0: 1, 1: 2}, {1: 2, 0: 3}}, 0},
		"two_copies":          {[]liveCopies{{0: 1, 1: 9}, {0: 1, 1: 9}}, 1},
	} {
		duplicates := findSimultaneousCopies([]receipt.ID{{1}}, func(ids []receipt.ID) map[receipt.ID]liveCopies {
			copies := test.rounds[0]
			test.rounds = test.rounds[1:]
			return map[receipt.ID]liveCopies{ids[0]: copies}
		})
		if len(duplicates) != test.expectedCount {
			t.Errorf("%s: duplicates are %v, expected %d", name, duplicates, test.expectedCount)
		}
	}
}
