package auditor

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestDoubleExportPrecedesSuspectFlood(t *testing.T) {
	for _, spentVersion := range []uint64{0, 2} {
		var log strings.Builder
		a := newAuditor(nil, DefaultOptions(), slog.New(slog.NewTextHandler(&log, nil)), promauto.With(nil))
		for version := range uint64(3) {
			a.auditBlock(1, 1+version, encodeExportObservation(version, 1, version), false)
		}
		for sequence := range uint64(10 * maxQueuedSuspects) {
			a.auditBlock(1, 4+sequence, encodeExportObservation(sequence, 2, 0), false)
		}
		a.auditBlock(2, 1, encodeExportObservation(0, 1, spentVersion), false)
		actual, expected := a.takeSuspect(t.Context(), 0).Subject.Receipt, (receipt.ID{1})
		if actual != expected {
			t.Errorf("version %d: the first suspect is %v, expected %v", spentVersion, actual, expected)
		}
		if strings.Count(log.String(), "queue is full") != 1 {
			t.Errorf("log is %q, expected one line about the overflow", log.String())
		}
	}
}

func TestPageItemCountIsBounded(t *testing.T) {
	const limit = auditquery.ScanRangeSize
	for _, itemCount := range []int{limit, limit + 1} {
		if _, err := auditquery.ParsePage((&auditquery.Page{Items: make([][]byte, itemCount)}).Encode()); (err == nil) != (itemCount == limit) {
			t.Errorf("%d items: error is %v, expected one only above %d", itemCount, err, limit)
		}
	}
}

func TestEvictionIsReported(t *testing.T) {
	const scale, liveReceiptCount = 1_000_000, 20
	var log strings.Builder
	registry := prometheus.NewRegistry()
	a := newAuditor(nil, Options{MaxReceipts: DefaultOptions().MaxReceipts / scale}, slog.New(slog.NewTextHandler(&log, nil)), promauto.With(nil))
	registry.MustRegister(a.evictedCount)
	moveReceipts := func(receiptCount byte, version uint64) (evictedCount float64) {
		for id := range receiptCount {
			a.auditBlock(1, 1+version<<8+uint64(id), encodeExportObservation(version, id, version), false)
			a.locations.addLocation(receipt.ID{id}, 1, version+1)
		}
		a.reportEvictions()
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		return families[0].GetMetric()[0].GetCounter().GetValue()
	}
	for version := range uint64(5) {
		if evictedCount := moveReceipts(liveReceiptCount, version); evictedCount != 0 || log.Len() > 0 {
			t.Fatalf("evicted count is %v and log is %q, expected no eviction", evictedCount, log.String())
		}
	}
	if evictedCount := moveReceipts(3*liveReceiptCount, 5); evictedCount < 2*liveReceiptCount || !strings.Contains(log.String(), "--max-receipts") {
		t.Fatalf("evicted count is %v and log is %q, expected at least %d and a warning", evictedCount, log.String(), 2*liveReceiptCount)
	}
}

func TestLedgerCannotInventConflictsWithItsOwnExports(t *testing.T) {
	a := newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil))
	a.auditBlock(0, 1, encodeExportObservation(0, 1, 0), false)
	a.auditBlock(1, 1, encodeExportObservation(0, 1, 0), false)
	if count := len(a.progress.suspects); count != 0 {
		t.Errorf("suspect count is %d, expected 0", count)
	}
}
