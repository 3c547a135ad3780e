package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// maxExportSlots bounds an exportCache, at 8 bytes each.
	maxExportSlots = 1 << 18 / table.PartitionCount
	// exportSlotsPerDigest sizes it for a small registry.
	exportSlotsPerDigest = 64 / table.PartitionCount
	maxSecondSpends      = 64
)

// secondSpendFilter selects the parked steps whose input the registry has already
// seen exported. Neither a backlog nor an invented receipt causes such a step. It is
// a hint for the resolver: it is not replicated, and it forgets old Exports.
type secondSpendFilter struct {
	// exports has a cache for each partition of the receipt IDs.
	exports [table.PartitionCount]exportCache
	// keys is a ring of the latest selected steps.
	keys     [maxSecondSpends]StepKey
	keyCount int
}

// exportCache is a direct-mapped cache of the last exported version of the receipts whose entries are deleted.
type exportCache []exportSlot

type exportSlot struct{ fingerprint, version uint32 }

// ShareExportHints makes the registry of a partition record the Exports that it sees for parent.
func (r *Registry) ShareExportHints(parent *Registry) { r.secondSpends = parent.secondSpends }

func (f *secondSpendFilter) getCache(input *message.ReceiptVersion) *exportCache {
	return &f.exports[table.SelectPartition(input.ID[0])]
}

func (c exportCache) findSlot(input *message.ReceiptVersion) (slot *exportSlot, value exportSlot) {
	index := int(binary.BigEndian.Uint32(input.ID[:])) & (len(c) - 1)
	return &c[index], exportSlot{binary.BigEndian.Uint32(input.ID[4:]) | 1, uint32(input.Version)}
}

// recordExport is for an input whose entry a settlement deletes. Any other entry shows the exported versions itself.
func (f *secondSpendFilter) recordExport(input *message.ReceiptVersion, registrySize int) {
	cache := f.getCache(input)
	if *cache == nil {
		*cache = make(exportCache, exportSlotsPerDigest)
	}
	for len(*cache) < min(maxExportSlots, exportSlotsPerDigest*registrySize) {
		// Doubling adds one bit to the index, so an entry's new index is in one of the two halves.
		// Copying it to both avoids rehashing.
		*cache = slices.Concat(*cache, *cache)
	}
	slot, value := cache.findSlot(input)
	*slot = value
}

func (f *secondSpendFilter) hasExport(input *message.ReceiptVersion) bool {
	cache := *f.getCache(input)
	if cache == nil {
		return false
	}
	slot, value := cache.findSlot(input)
	return slot.fingerprint == value.fingerprint && slot.version >= value.version
}

// maybeSelectSecondSpend takes a step that parks on input. It overwrites r.entry.
func (r *Rules) maybeSelectSecondSpend(key StepKey, input *message.ReceiptVersion) {
	if message.Kind(key[0]) == message.KindRestore { // It follows the Export of its input.
		return
	}
	current, filter := &r.entry, r.secondSpends
	isExported := r.loadEntry(&input.ID, current) && (current.state.Version > input.Version || current.state.Version == input.Version && current.phase != entryResting)
	if isExported || filter.hasExport(input) {
		filter.keys[filter.keyCount%len(filter.keys)] = key
		filter.keyCount++
	}
}

// ListSecondSpends returns the latest parked steps that probably spend a state for the second time.
func (r *Registry) ListSecondSpends() (steps []ParkedStep) {
	for _, key := range r.secondSpends.keys[:min(r.secondSpends.keyCount, maxSecondSpends)] {
		if step, found := r.FindParkedStep(key); found {
			steps = append(steps, step)
		}
	}
	return steps
}
