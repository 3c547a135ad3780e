package auditor

import (
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// auditNewReceipts gives every table new keys.
func (a *auditor) auditNewReceipts(series, count int) {
	ids, height := makeReceiptIDs(series, count), uint64(series)
	a.auditBlock(firstBuyer, height, encodeExports(exporter, chunkSize-1, ids...), false)
	a.auditBlock(secondBuyer, height, encodeExports(firstBuyer, chunkSize, ids...), false)
	a.auditBlock(bystander, height, encodeExports(exporter, 0, ids...), true)
	var outcomes auditquery.ObservationWriter
	for _, id := range ids {
		var orderID receipt.OrderID
		copy(orderID[:], id[:])
		outcomes.AddObservation(message.KindSettle, &orderID, message.ReceiptVersion{})
		outcomes.FinishBatch(firstBuyer, 0)
		a.locations.addLocation(id, secondBuyer, chunkSize+1)
		a.alarms.addReceipt(id)
	}
	a.auditBlock(exporter, height, outcomes.Block, false)
}

func TestFullAuditorStopsGrowing(t *testing.T) {
	const capacity, blockSize, fillCount = 10_000, 100, 20
	a := newAuditor(nil, Options{MaxReceipts: capacity}, slog.New(slog.DiscardHandler), promauto.With(nil))
	a.tracker.batches.capacity, a.tracker.outcomes.capacity = capacity, capacity
	a.tracker.exports.chunks.capacity, a.alarms.receipts.capacity = capacity, capacity
	emptyBytes, series := measureHeap(), 0
	fillTables := func(count int) (usedBytes float64) {
		for range count * capacity / blockSize {
			series++
			a.auditNewReceipts(series, blockSize)
		}
		return measureHeap() - emptyBytes
	}
	// The size of a Go map with deletions varies between generations.
	if fullBytes, laterBytes := fillTables(2), fillTables(fillCount); laterBytes > 2*fullBytes {
		t.Errorf("the auditor takes %.0f bytes after %d more fills, expected about the first %.0f", laterBytes, fillCount, fullBytes)
	}
	runtime.KeepAlive(a)
}

// A dishonest ledger can claim to have pruned every other block.
func TestSkippedHeightsTakeBoundedMemory(t *testing.T) {
	const lastHeight = 20_001
	var audited heightSet
	for height := uint64(1); height <= lastHeight; height += 2 {
		audited.addHeight(height)
	}
	if len(audited) > lastHeight/4 || audited.addHeight(1) || !audited.addHeight(lastHeight-1) {
		t.Errorf("the set has %d ranges, expected at most %d, with all added heights and the latest gap", len(audited), lastHeight/4)
	}
}

// A dishonest ledger can keep the searches for its own receipts running.
func TestConcurrentSearchesTakeBoundedMemory(t *testing.T) {
	const searchCount, moveBytes = 100, 16 << 10
	a := newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil))
	for range 2 {
		var searches []*moveSearch
		totalBytes := 0
		for index := range byte(searchCount) {
			search, previousBytes := a.newMoveSearch(receipt.ID{index}), totalBytes
			for search.chargeQuota(exporter, moveBytes) {
				totalBytes += moveBytes
			}
			if totalBytes == previousBytes || !search.chargeQuota(bystander, largeMoveBytes) {
				t.Fatalf("search %d can keep no move of the exporter or of another author", index)
			}
			searches = append(searches, search)
		}
		if totalBytes < 2*moveQuotaBytes || totalBytes > 3*moveQuotaBytes {
			t.Fatalf("the searches keep %d bytes of one author, expected 2 to 3 times %d", totalBytes, moveQuotaBytes)
		}
		for _, search := range searches {
			search.releaseQuota()
		}
	}
}

func TestRunningInvestigationsAreBoundedPerExporter(t *testing.T) {
	a, start := &auditor{tracker: &tracker{paths: newPathTracker(1000)}}, time.Unix(1, 0)
	for _, liar := range []label.LedgerID{exporter, bystander} {
		for _, id := range makeReceiptIDs(int(liar), 2*maxRunningInvestigations) {
			a.tracker.paths.breakPath(id, liar, start)
		}
	}
	var schedule gapSchedule
	var counts [fakeLedgerCount]int
	for index := range time.Duration(4 * maxRunningInvestigations) {
		if taken, found := a.takeDuePath(&schedule, label.Set{}, start.Add((1+index)*time.Hour)); found {
			schedule.runningIDs.Store(taken.id, taken.exporter)
			counts[taken.exporter]++
		}
	}
	if counts[exporter] != maxRunningInvestigations || counts[bystander] != maxRunningInvestigations {
		t.Errorf("running investigations by exporter are %v, expected %d for each liar", counts, maxRunningInvestigations)
	}
}
