package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
)

const (
	// receiptMemoryBytes is the measured memory of a replica per live receipt, without the tail of its record.
	receiptMemoryBytes = 320
	// registryMemoryBytes estimates the memory per registry entry, with its index.
	registryMemoryBytes = 144
	// memoryReserveDivisor gives the part of the memory that is reserved for the orders in progress.
	memoryReserveDivisor = 8
	// receiptSampleCount estimates an issuer's fraction of the receipts within about 3 percentage points.
	receiptSampleCount = 1024
	// maxSampledSlots bounds the work in a table whose slots are mostly free.
	maxSampledSlots = 64 * receiptSampleCount
)

// ListOversizedIssuers returns the other ledgers whose receipts exceed their quota of memoryBytes: as much as all
// receipts leave free. It estimates that from a sample, which sampleOffset varies. Execution never uses it.
//
// Until all receipts exceed memoryBytes, the quota of a limited issuer does not shrink. So only its own
// growth, which honest sources shed, makes it oversized.
func (l *Ledger) ListOversizedIssuers(memoryBytes int64, sampleOffset uint64) (oversized label.Set) {
	if !l.mayExceedMemory(memoryBytes / 2) {
		clear(l.issuerQuotaBytes[:])
		return oversized
	}
	issuerBytes, totalBytes := l.sampleReceiptBytes(sampleOffset)
	reserveBytes := memoryBytes / memoryReserveDivisor / 2
	for issuerID, size := range issuerBytes {
		quota, currentQuota := &l.issuerQuotaBytes[issuerID], (memoryBytes-totalBytes+size)/2
		if size+reserveBytes <= currentQuota {
			*quota = currentQuota
		} else if *quota == 0 {
			*quota = min(size+reserveBytes, memoryBytes/2)
		}
		if size > max(*quota, currentQuota) || size > 0 && totalBytes > memoryBytes {
			oversized.Add(label.LedgerID(issuerID))
		}
	}
	oversized.Remove(l.id)
	return oversized
}

// mayExceedMemory saves the sample while the state is small.
func (l *Ledger) mayExceedMemory(limitBytes int64) bool {
	return int64(l.context.Receipts.Heads.Len())*receiptMemoryBytes+l.context.Store.SizeBytes() > limitBytes
}

func (l *Ledger) sampleReceiptBytes(sampleOffset uint64) (issuerBytes [label.MaxLedgers]int64, totalBytes int64) {
	var buffer state.Record
	stride := uint64(l.context.Receipts.Heads.Len()/receiptSampleCount + 1)
	addSample := func(key, head []byte) {
		l.context.DecodeRecord(key, head, &buffer)
		size := int64(stride) * int64(receiptMemoryBytes+l.context.Receipts.GetTailSize(key))
		totalBytes += size
		for issuerID := range buffer.State.Backing.Issuers().All() {
			issuerBytes[issuerID] += size
		}
	}
	isLastSlot := false
	for index := uint64(0); index < maxSampledSlots && !isLastSlot; index++ {
		slot := index*stride + sampleOffset%stride
		isLastSlot = l.context.Receipts.Heads.ScanRange(slot, slot+1, addSample)
	}
	return issuerBytes, totalBytes
}

// ListLimitedIssuers returns the other ledgers whose receipts take more than stays free, apart from a reserve for the
// orders in progress. It returns all ledgers, this one included, once the receipts and the registry reach that reserve.
func (l *Ledger) ListLimitedIssuers(memoryBytes int64, sampleOffset uint64) (limited label.Set) {
	limitBytes := memoryBytes - memoryBytes/memoryReserveDivisor - int64(l.CountRegistryRecords().RegistryEntries)*registryMemoryBytes
	if !l.mayExceedMemory(limitBytes / 2) {
		return limited
	}
	issuerBytes, totalBytes := l.sampleReceiptBytes(sampleOffset)
	if totalBytes > limitBytes {
		return label.NewRangeSet(label.MaxLedgers)
	}
	for issuerID, size := range issuerBytes {
		if size > limitBytes-totalBytes && label.LedgerID(issuerID) != l.id {
			limited.Add(label.LedgerID(issuerID))
		}
	}
	return limited
}
