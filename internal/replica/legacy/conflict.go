package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// awaitedUpgradesKey is the key in blockedOrders of the orders that maybeAwaitUpgrades has blocked.
var awaitedUpgradesKey = receipt.OrderID{}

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
	return computeRecordKey(id, a.variant.FirstIssuer(), a.isSecondary)
}

func (r *record) setSlot(slot slotAssignment) {
	r.isSecondary, r.hasOwnSlot = slot.isSecondary, slot.variant != 0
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

// loadSlotContents leaves a live record in l.record.
func (l *Ledger) loadSlotContents(key receipt.ID) slotContents {
	if live := &l.record; l.loadRecord(key, live) {
		contents := slotContents{status: message.StatusActive, variant: live.state.ComputeVariant(l.id)}
		if live.isOutgoing {
			contents.status = message.StatusOutgoing
		}
		if !live.hasOwnSlot {
			contents.minOtherVersion = max(live.state.Version, 1) - 1
		}
		return contents
	}
	stored := l.getTombstone(key)
	contents := slotContents{status: stored.status, variant: stored.variant}
	if stored.status != message.StatusUnknown {
		contents.minVersion = stored.version + 1
	}
	if stored.variant == 0 {
		contents.minOtherVersion = contents.minVersion
	}
	return contents
}

// mayConflict is a cheap part of assignSlots. It finds a repeated version, whose
// order should be refused at once, since no issuer will confirm it.
func (l *Ledger) mayConflict(inputs []message.SettledInput) bool {
	for index := range inputs {
		input := &inputs[index]
		stored := l.getTombstone(input.ID)
		if stored.status != message.StatusUnknown && stored.version >= input.Version || hasKey(l.receipts, input.ID[:]) {
			return true
		}
	}
	return false
}

// assignSlots checks the order's IDs against this ledger's records, and fills s.inputSlots.
func (l *Ledger) assignSlots(s *settlement) (hasConflict bool) {
	s.inputSlots, s.isBlocked, s.hasSecondarySlot = s.inputSlots[:0], false, false
	for index := range s.inputs {
		input, slot := &s.inputs[index], slotAssignment{}
		if input.Source != l.id {
			slot, hasConflict = l.assignSlot(s, input.ReceiptVersion, s.transits[index].variant, s.transits[index].issuers)
		} else if l.findOutgoingRecord(input.ID, &s.orderID, &l.record) {
			slot = slotAssignment{variant: l.computeTombstoneVariant(&l.record), isSecondary: l.record.isSecondary}
		}
		if hasConflict {
			return true
		}
		s.inputSlots = append(s.inputSlots, slot)
		s.records[input.FirstOutput].setSlot(slot)
	}
	for index := range s.records {
		if output := &s.records[index]; hasNewID(output) {
			slot, hasConflict := l.assignSlot(s, message.ReceiptVersion{ID: output.state.ID}, output.state.ComputeVariant(l.id), output.state.Backing.Issuers())
			if hasConflict || slot.isOutgoing {
				return true
			}
			output.setSlot(slot)
		}
	}
	return false
}

// assignSlot selects the slot of a state that arrives or is created. Each variant always
// gets the same slot, in which versions only grow. So this ledger never exports one
// version of a variant twice, which would be evidence against it.
func (l *Ledger) assignSlot(s *settlement, state message.ReceiptVersion, variant receipt.Variant, issuers label.Set) (slot slotAssignment, hasConflict bool) {
	contents := l.loadSlotContents(state.ID)
	if l.rulesVersion >= rulesVersion2 {
		if state.ID.IsSlotKey() {
			return slot, true
		}
		slot = slotAssignment{variant: variant, isSecondary: l.needsSecondarySlot(state, variant, &contents)}
		if !slot.isSecondary {
			slot.replacedMinVersion = contents.minOtherVersion
		}
	}
	if slot.isSecondary {
		// The first issuer needs no version limit: its registry refuses a state that has left before.
		if variant.FirstIssuer() != l.id && state.Version < max(contents.minOtherVersion, getUint64(l.minSecondaryVersions, state.ID[:])) {
			return slot, true
		}
		if !l.getSecondaryIssuers(state.ID).Contains(variant.FirstIssuer()) {
			l.maybeAwaitUpgrades(s)
		}
		s.hasSecondarySlot, contents = true, l.loadSlotContents(slot.computeKey(state.ID))
	}
	slot.isUnused = contents.status == message.StatusUnknown
	if contents.status == message.StatusOutgoing {
		slot.isOutgoing, slot.openOrderID = true, l.record.outgoing.orderID
		// The first issuer can forge a state for this slot that omits the others, who then confirm nothing.
		slot.isSuccessor = l.rulesVersion >= rulesVersion3 && l.record.outgoing.destination != l.id &&
			state.Version > l.record.state.Version && issuers == l.record.state.Backing.Issuers()
		if !slot.isSuccessor {
			s.isBlocked, s.blockingKey = true, slot.openOrderID
		}
	}
	return slot, contents.status == message.StatusActive || state.Version < contents.minVersion
}

func (l *Ledger) needsSecondarySlot(state message.ReceiptVersion, variant receipt.Variant, primary *slotContents) bool {
	switch {
	case primary.status == message.StatusUnknown:
		return false
	case primary.variant != 0:
		return primary.variant != variant
	}
	// A tombstone without a variant is replaced only by a state that can be its successor.
	return primary.status != message.StatusMoved || state.Version < primary.minVersion || !l.getSecondaryIssuers(state.ID).IsEmpty()
}

// maybeAwaitUpgrades blocks s while a ledger that is not faulty may run earlier rules. It
// would take the exports of two variants with one version for evidence against this ledger.
func (l *Ledger) maybeAwaitUpgrades(s *settlement) {
	if !l.mayHaveVersion1Peers() {
		return
	}
	for peer := range l.knownLedgers.Subtract(l.faulty).All() {
		if !l.hasAnnouncedRules(peer, rulesVersion2) {
			s.isBlocked, s.blockingKey = true, awaitedUpgradesKey
			l.maybeSendProbe(peer, s.firstHeight) // An upgraded peer sends its Announcement before the reply.
		}
	}
}

// recordSlotUse stores what later arrivals of id need to know of slot.
func (l *Ledger) recordSlotUse(id receipt.ID, slot *slotAssignment) {
	if slot.isSecondary {
		l.addSecondaryIssuer(id, slot.variant.FirstIssuer())
	}
	if slot.replacedMinVersion > 0 {
		l.minSecondaryVersions.Put(id[:], binary.BigEndian.AppendUint64(nil, slot.replacedMinVersion))
	}
}
