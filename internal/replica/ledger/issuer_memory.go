package ledger

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// receiptMemoryBytes is the measured memory of a replica per live receipt, without the tail of its record.
	receiptMemoryBytes = 320
	// registryMemoryBytes estimates the memory per registered digest, with its index.
	registryMemoryBytes = 64
	// receiptSampleCount estimates an issuer's fraction of the receipts within about 3 percentage points.
	receiptSampleCount = 1024
	// maxSampledSlots bounds the work in a table whose slots are mostly free.
	maxSampledSlots = 64 * receiptSampleCount
)

// ListOversizedIssuers returns the other ledgers whose receipts take more of memoryBytes than all
// receipts leave free. It estimates that from a sample, which sampleOffset varies. Execution never uses it.
func (l *Ledger) ListOversizedIssuers(memoryBytes int64, sampleOffset uint64) (oversized label.Set) {
	if !l.mayExceedMemory(memoryBytes / 2) {
		return oversized
	}
	issuerBytes, totalBytes := l.sampleReceiptBytes(sampleOffset)
	for issuer, size := range issuerBytes {
		if size > max(memoryBytes-totalBytes, 0) && label.LedgerID(issuer) != l.id {
			oversized.Add(label.LedgerID(issuer))
		}
	}
	return oversized
}

// mayExceedMemory saves the sample while the state is small.
func (l *Ledger) mayExceedMemory(limitBytes int64) bool {
	return int64(l.receipts.Len())*receiptMemoryBytes+l.store.SizeBytes() > limitBytes
}

func (l *Ledger) sampleReceiptBytes(sampleOffset uint64) (issuerBytes [label.MaxLedgers]int64, totalBytes int64) {
	var buffer record
	stride := uint64(l.receipts.Len()/receiptSampleCount + 1)
	addSample := func(key, head []byte) {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		tail, _ := l.receiptTails.Get(key)
		size := int64(stride) * int64(receiptMemoryBytes+len(tail))
		totalBytes += size
		for issuer := range buffer.state.Backing.Issuers().All() {
			issuerBytes[issuer] += size
		}
	}
	isLastSlot := false
	for index := uint64(0); index < maxSampledSlots && !isLastSlot; index++ {
		slot := index*stride + sampleOffset%stride
		isLastSlot = l.receipts.ScanRange(slot, slot+1, addSample)
	}
	return issuerBytes, totalBytes
}

// ListLimitedIssuers is ListOversizedIssuers with a reserve for the orders in progress.
// It returns all ledgers, this one included, once the receipts and the registry reach that reserve.
func (l *Ledger) ListLimitedIssuers(memoryBytes int64, sampleOffset uint64) label.Set {
	const reserveDivisor = 8
	limitBytes := memoryBytes - memoryBytes/reserveDivisor - int64(l.registry.Len())*registryMemoryBytes
	if !l.mayExceedMemory(limitBytes / 2) {
		return label.Set{}
	}
	_, totalBytes := l.sampleReceiptBytes(sampleOffset)
	if totalBytes > limitBytes {
		return label.NewRangeSet(label.MaxLedgers)
	}
	return l.ListOversizedIssuers(limitBytes, sampleOffset)
}

// Growth names the issuers of the receipts that an order would add.
type Growth struct {
	Destination label.LedgerID
	// AddedIssuers would have more receipts at Destination. SplitIssuers would also have more in their registries.
	AddedIssuers, SplitIssuers label.Set
}

// ComputeGrowth covers the inputs of an encoded, unverified order that are active here. It changes no state.
func (l *Ledger) ComputeGrowth(encoded []byte) Growth {
	request, err := message.ParseRequest(encoded)
	if err != nil || request.Kind != message.RequestOrder {
		return Growth{}
	}
	l.refreshCache()
	growth := Growth{Destination: request.Order.Header.Destination}
	for _, item := range request.Order.Items {
		replacesInput := slices.ContainsFunc(item.Inputs, func(input receipt.Input) bool { return input.Source == growth.Destination })
		if item.Type != receipt.Split && replacesInput {
			continue
		}
		issuers := l.listActiveIssuers(item.Inputs)
		growth.SplitIssuers = growth.SplitIssuers.Union(issuers.Intersect(listRepeatedIssuers(item.Outputs)))
		if !replacesInput {
			growth.AddedIssuers = growth.AddedIssuers.Union(issuers)
		}
	}
	growth.AddedIssuers = growth.AddedIssuers.Union(growth.SplitIssuers)
	return growth
}

// listRepeatedIssuers omits an issuer whose share stays whole, so that no issuer can prevent the separation of its share.
func listRepeatedIssuers(outputs []receipt.Output) (repeated label.Set) {
	var seen label.Set
	for _, output := range outputs {
		issuers := output.Backing.Issuers()
		repeated, seen = repeated.Union(seen.Intersect(issuers)), seen.Union(issuers)
	}
	return repeated
}

func (l *Ledger) listActiveIssuers(inputs []receipt.Input) (issuers label.Set) {
	var buffer record
	for index := range inputs {
		isLoaded := inputs[index].Source == l.id && l.loadActiveInput(&inputs[index], &buffer) == message.ReasonNone
		if isLoaded {
			issuers = issuers.Union(buffer.state.Backing.Issuers())
		}
	}
	return issuers
}
