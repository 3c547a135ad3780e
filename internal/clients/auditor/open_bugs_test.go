package auditor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestForgedArrivalHidesNoVersionGap(t *testing.T) {
	for name, issuer := range map[string]label.LedgerID{"from_colluder": exporter, "of_other_variant": bystander} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, `challenged versions are \[\]`, func(t *testing.T) {
				runWithFakeNetwork(t, "gap", func(t *testing.T, n *fakeNetwork) {
					forged := n.moveReceipt(issuedState, firstBuyer)
					forged.Controller, forged.Backing = bystander, receipt.Backing{{Issuer: issuer, Quantity: forged.Backing.Total()}}
					n.sendMessages(bystander, exporter, prooftest.NewTransfer(forged, exporter).Export)
					n.moveReceipt(newVersion(2), secondBuyer)
					n.auditor.investigateMoves(t.Context(), issuedState.ID)
					n.expectChallenges(t, 2)
				})
			})
		})
	}
}

func TestInventedArrivalInAFeedHidesNoVersionGap(t *testing.T) {
	knownbug.ExpectFailure(t, "broken path count is 0", func(t *testing.T) {
		tracked := newTracker(16)
		// Only the exporter's own feed reports the second move.
		for version, route := range [][2]label.LedgerID{{exporter, firstBuyer}, {firstBuyer, exporter}, {exporter, secondBuyer}} {
			var writer auditquery.ObservationWriter
			writer.AddObservation(message.KindExport, nil, message.ReceiptVersion{ID: issuedState.ID, Version: uint64(version)})
			writer.FinishBatch(route[0], 0)
			if _, _, err := tracked.addBlock(route[1], writer.Block, false); err != nil {
				t.Fatal(err)
			}
		}
		if count := len(tracked.paths.broken); count != 1 {
			t.Errorf("broken path count is %d, expected 1", count)
		}
	})
}

func TestDecoyConflictsDelayNoMark(t *testing.T) {
	const decoyCount, timeout = 60, 20 * time.Second
	knownbug.ExpectFailure(t, "the exporter is not accused", func(t *testing.T) {
		runWithFakeNetwork(t, "decoys", func(t *testing.T, n *fakeNetwork) {
			for index := range byte(decoyCount) {
				n.queueConflict(receipt.ID{2, index})
			}
			n.exportTwice(issuedState)
			n.queueConflict(issuedState.ID)
			go n.auditor.investigateAuthor(t.Context(), exporter)
			time.Sleep(timeout)
			synctest.Wait()
			if !n.accused.Contains(exporter) {
				t.Errorf("the exporter is not accused after %v", timeout)
			}
		})
	})
}
