package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// maxExportSlots bounds secondSpendFilter.exports, at 8 bytes each.
	maxExportSlots = 1 << 18
	// exportSlotsPerDigest sizes it for a small registry.
	exportSlotsPerDigest = 64
	maxSecondSpends      = 64
)

// secondSpendFilter selects the parked steps whose input the registry has already
// seen exported. Neither a backlog nor an invented receipt causes such a step. It is
// a hint for the resolver: it is not replicated, and it forgets old Exports.
type secondSpendFilter struct {
	// exports is a direct-mapped cache of the last exported version of the receipts whose entries are deleted.
	exports []exportSlot
	// keys is a ring of the latest selected steps.
	keys     [maxSecondSpends]StepKey
	keyCount int
}

type exportSlot struct{ fingerprint, version uint32 }

func (f *secondSpendFilter) findSlot(input *message.ReceiptVersion) (slot *exportSlot, value exportSlot) {
	index := int(binary.BigEndian.Uint32(input.ID[:])) & (len(f.exports) - 1)
	return &f.exports[index], exportSlot{binary.BigEndian.Uint32(input.ID[4:]) | 1, uint32(input.Version)}
}

// recordExport is for an input whose entry a settlement deletes. Any other entry shows the exported versions itself.
func (r *Rules) recordExport(input *message.ReceiptVersion) {
	if r.IsPartition() {
		r.bufferedExports = append(r.bufferedExports, *input)
	} else {
		r.secondSpends.addExport(input, r.entries.Heads.Len())
	}
}

// NewExportsTask returns a task that takes over those that partitions have recorded, also in discarded steps. It uses no table.
func (r *Rules) NewExportsTask(partitions []*Rules) table.Task {
	registrySize := r.entries.Heads.Len()
	return table.Task{Run: func() {
		for _, partition := range partitions {
			for index := range partition.bufferedExports {
				r.secondSpends.addExport(&partition.bufferedExports[index], registrySize)
			}
			partition.bufferedExports = partition.bufferedExports[:0]
		}
	}}
}

func (f *secondSpendFilter) addExport(input *message.ReceiptVersion, registrySize int) {
	if f.exports == nil {
		f.exports = make([]exportSlot, exportSlotsPerDigest)
	}
	for len(f.exports) < min(maxExportSlots, exportSlotsPerDigest*registrySize) {
		// Doubling adds one bit to the index, so an entry's new index is in one of the two halves.
		// Copying it to both avoids rehashing.
		f.exports = slices.Concat(f.exports, f.exports)
	}
	slot, value := f.findSlot(input)
	*slot = value
}

func (f *secondSpendFilter) hasExport(input *message.ReceiptVersion) bool {
	if f.exports == nil {
		return false
	}
	slot, value := f.findSlot(input)
	return slot.fingerprint == value.fingerprint && slot.version >= value.version
}

// maybeSelectSecondSpend takes a step that parks on input. It overwrites r.entry.
func (r *Rules) maybeSelectSecondSpend(key StepKey, input *message.ReceiptVersion) {
	if message.Kind(key[0]) == message.KindRestore { // It follows the Export of its input.
		return
	}
	current, filter := &r.entry, &r.secondSpends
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
