package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// receiptMemoryBytes is the measured memory of a replica per live receipt, without the tail of its record.
	receiptMemoryBytes = 320
	// receiptSampleCount estimates an issuer's fraction of the receipts within about 3 percentage points.
	receiptSampleCount = 1024
	// maxSampledSlots bounds the work in a table whose slots are mostly free.
	maxSampledSlots = 64 * receiptSampleCount
)

// ListOversizedIssuers returns the other ledgers whose receipts take more of memoryBytes than all
// receipts leave free. It estimates that from a sample, which sampleOffset varies. Execution never uses it.
func (l *Ledger) ListOversizedIssuers(memoryBytes int64, sampleOffset uint64) (oversized label.Set) {
	if int64(l.receipts.Len())*receiptMemoryBytes+l.store.SizeBytes() <= memoryBytes/2 {
		return oversized
	}
	var buffer record
	var issuerBytes [label.MaxLedgers]int64
	freeBytes, stride := memoryBytes, uint64(l.receipts.Len()/receiptSampleCount+1)
	addSample := func(key, head []byte) {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		tail, _ := l.receiptTails.Get(key)
		size := int64(stride) * int64(receiptMemoryBytes+len(tail))
		freeBytes -= size
		for issuer := range buffer.state.Backing.Issuers().All() {
			issuerBytes[issuer] += size
		}
	}
	isLastSlot := false
	for index := uint64(0); index < maxSampledSlots && !isLastSlot; index++ {
		slot := index*stride + sampleOffset%stride
		isLastSlot = l.receipts.ScanRange(slot, slot+1, addSample)
	}
	for issuer, size := range issuerBytes {
		if size > max(freeBytes, 0) && label.LedgerID(issuer) != l.id {
			oversized.Add(label.LedgerID(issuer))
		}
	}
	return oversized
}
