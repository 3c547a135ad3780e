package destination

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// slotAssignment says where a settlement stores one input or new output.
type slotAssignment struct {
	// variant is 0 if the slot may have held other variants.
	variant     receipt.Variant
	isSecondary bool
	// isOutgoing means that the slot holds an input of another order, openOrderID.
	isOutgoing  bool
	openOrderID receipt.OrderID
	// isSuccessor means that the state is a later version of that input, which went to another ledger. Its
	// issuers' confirmations prove that the input was consumed, so the state need not wait for that ledger.
	isSuccessor bool
	// isUnused means that the slot is known to have no record or tombstone.
	isUnused bool
	// replacedMinVersion follows the version of a replaced tombstone that has no variant. Otherwise it is 0.
	replacedMinVersion uint64
}

func (a *slotAssignment) computeKey(id receipt.ID) receipt.ID {
	return state.ComputeRecordKey(id, a.variant.FirstIssuer(), a.isSecondary)
}

func (a *slotAssignment) assignTo(output *state.Record) {
	output.IsSecondary, output.HasOwnSlot = a.isSecondary, a.variant != 0
}

// slotContents summarizes the live record or the tombstone under one key.
type slotContents struct {
	status  message.Status
	variant receipt.Variant
	// minVersion is the lowest version that may replace a tombstone.
	minVersion uint64
	// minOtherVersion is the lowest version of another variant that cannot have left this slot.
	minOtherVersion uint64
}

// loadSlotContents leaves a live record in r.record.
func (r *Rules) loadSlotContents(key receipt.ID) slotContents {
	if live := &r.record; r.LoadRecord(key, live) {
		contents := slotContents{status: message.StatusActive, variant: live.State.ComputeVariant(r.ID)}
		if live.IsOutgoing {
			contents.status = message.StatusOutgoing
		}
		if !live.HasOwnSlot {
			contents.minOtherVersion = max(live.State.Version, 1) - 1
		}
		return contents
	}
	stored := r.GetTombstone(key)
	contents := slotContents{status: stored.Status, variant: stored.Variant}
	if stored.Status != message.StatusUnknown {
		contents.minVersion = stored.Version + 1
	}
	if stored.Variant == 0 {
		contents.minOtherVersion = contents.minVersion
	}
	return contents
}

func (r *Rules) prefetchSlots(s *settlement) {
	for index := range s.inputs {
		r.PrefetchArrival(&s.inputs[index].ID)
	}
	for index := range s.records {
		if output := &s.records[index]; hasNewID(output) {
			r.PrefetchArrival(&output.State.ID)
		}
	}
	r.Store.FinishPrefetches()
}

// assignSlots checks the order's IDs against this ledger's records, and fills s.inputSlots.
func (r *Rules) assignSlots(s *settlement) (hasConflict bool) {
	s.inputSlots, s.isBlocked, s.hasSecondarySlot = s.inputSlots[:0], false, false
	for index := range s.inputs {
		input, slot := &s.inputs[index], slotAssignment{}
		if input.Source != r.ID {
			slot, hasConflict = r.assignSlot(s, &s.states[index])
		} else if r.FindOutgoingRecord(input.ID, &s.orderID, &r.record) {
			slot = slotAssignment{variant: r.ComputeTombstoneVariant(&r.record), isSecondary: r.record.IsSecondary}
		}
		if hasConflict {
			return true
		}
		s.inputSlots = append(s.inputSlots, slot)
		slot.assignTo(&s.records[input.FirstOutput])
	}
	for index := range s.records {
		if output := &s.records[index]; hasNewID(output) {
			slot, hasConflict := r.assignSlot(s, &output.State)
			if hasConflict || slot.isOutgoing {
				return true
			}
			slot.assignTo(output)
		}
	}
	return false
}

// assignSlot selects the slot of a state that arrives or is created. Each variant always
// gets the same slot, in which versions only grow. So this ledger never exports one
// version of a variant twice, which would be evidence against it.
func (r *Rules) assignSlot(s *settlement, arriving *receipt.State) (slot slotAssignment, hasConflict bool) {
	if arriving.ID.IsSlotKey() {
		return slot, true
	}
	contents, variant := r.loadSlotContents(arriving.ID), arriving.ComputeVariant(r.ID)
	slot = slotAssignment{variant: variant, isSecondary: r.needsSecondarySlot(arriving, variant, &contents)}
	if slot.isSecondary {
		// The first issuer needs no version limit: its registry refuses a state that has left before.
		if variant.FirstIssuer() != r.ID && arriving.Version < max(contents.minOtherVersion, state.GetUint64(r.minSecondaryVersions, arriving.ID[:])) {
			return slot, true
		}
		s.hasSecondarySlot, contents = true, r.loadSlotContents(slot.computeKey(arriving.ID))
	} else {
		slot.replacedMinVersion = contents.minOtherVersion
	}
	slot.isUnused = contents.status == message.StatusUnknown
	if outgoing := &r.record; contents.status == message.StatusOutgoing {
		slot.isOutgoing, slot.openOrderID = true, outgoing.Outgoing.OrderID
		// The first issuer can forge a state for this slot that omits the others, who then confirm nothing.
		slot.isSuccessor = outgoing.Outgoing.Destination != r.ID &&
			arriving.Version > outgoing.State.Version && arriving.Backing.Issuers() == outgoing.State.Backing.Issuers()
		if !slot.isSuccessor {
			s.isBlocked, s.blockingOrderID = true, slot.openOrderID
		}
	}
	return slot, contents.status == message.StatusActive || arriving.Version < contents.minVersion
}

func (r *Rules) needsSecondarySlot(arriving *receipt.State, variant receipt.Variant, primary *slotContents) bool {
	switch {
	case primary.status == message.StatusUnknown:
		return false
	case primary.variant != 0:
		return primary.variant != variant
	}
	// A tombstone without a variant is replaced only by a state that can be its successor.
	return primary.status != message.StatusMoved || arriving.Version < primary.minVersion || !r.GetSecondaryIssuers(arriving.ID).IsEmpty()
}

// recordSlotUse stores what later arrivals of id need to know of slot.
func (r *Rules) recordSlotUse(id receipt.ID, slot *slotAssignment) {
	if slot.isSecondary {
		r.AddSecondaryIssuer(id, slot.variant.FirstIssuer())
	}
	if slot.replacedMinVersion > 0 {
		r.minSecondaryVersions.Put(id[:], binary.BigEndian.AppendUint64(nil, slot.replacedMinVersion))
	}
}
