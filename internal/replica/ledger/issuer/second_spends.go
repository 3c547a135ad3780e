package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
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
	// exports is a direct-mapped cache of each receipt's last exported version.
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

func (f *secondSpendFilter) recordExport(input *message.ReceiptVersion, registrySize int) {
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

func (f *secondSpendFilter) recordParkedStep(key StepKey, input *message.ReceiptVersion) {
	// A Restore follows the Export of its input.
	if f.exports == nil || message.Kind(key[0]) == message.KindRestore {
		return
	}
	if slot, value := f.findSlot(input); slot.fingerprint == value.fingerprint && slot.version >= value.version {
		f.keys[f.keyCount%len(f.keys)] = key
		f.keyCount++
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

func (f *secondSpendFilter) prefetchSlot(id *receipt.ID) {
	if f.exports != nil {
		slot, _ := f.findSlot(&message.ReceiptVersion{ID: *id})
		table.PrefetchValue(slot)
	}
}
