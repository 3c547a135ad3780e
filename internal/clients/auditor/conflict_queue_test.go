package auditor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// encodeExports returns a block in which author exports one version of each of ids.
func encodeExports(author label.LedgerID, version uint64, ids ...receipt.ID) []byte {
	var writer auditquery.ObservationWriter
	for _, id := range ids {
		writer.AddObservation(message.KindExport, nil, message.ReceiptVersion{ID: id, Version: version})
	}
	writer.FinishBatch(author, 0)
	return writer.Block
}

func makeReceiptIDs(series, count int) (ids []receipt.ID) {
	for index := range count {
		ids = append(ids, receipt.ID{0xff, byte(series), byte(series >> 8), byte(index), byte(index >> 8)})
	}
	return ids
}

func TestLyingFeedDelaysNoOtherLiarsMark(t *testing.T) {
	const timeout = 5 * investigationInterval
	for name, floodDuration := range map[string]time.Duration{"at_once": 0, "later": time.Minute} {
		runWithFakeNetwork(t, name, func(t *testing.T, n *fakeNetwork) {
			// The bystander claims each export that the buyers have received.
			for _, buyer := range []label.LedgerID{firstBuyer, secondBuyer} {
				block := encodeExports(exporter, 0, makeReceiptIDs(int(buyer), 1<<15+100)...)
				n.auditor.auditBlock(bystander, uint64(buyer), block, false)
				n.auditor.auditBlock(buyer, 1, block, false)
			}
			go n.auditor.investigateAuthor(t.Context(), exporter)
			time.Sleep(floodDuration)
			synctest.Wait()
			n.exportTwice(issuedState)
			for _, buyer := range []label.LedgerID{firstBuyer, secondBuyer} {
				n.auditor.auditBlock(buyer, 2, encodeExports(exporter, 0, issuedState.ID), false)
			}
			time.Sleep(timeout)
			synctest.Wait()
			if !n.accused.Contains(exporter) {
				t.Errorf("the exporter is not accused after %v", timeout)
			}
		})
	}
}
