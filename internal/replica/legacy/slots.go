package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A ledger cannot always tell a forgery under a real ID from the real receipt, so it
// keeps both. The first variant has the ID as its key. Each later one is secondary: its
// key is the slot key of its first issuer, in the same tables.

// computeRecordKey returns the table key of a state of id.
func computeRecordKey(id receipt.ID, firstIssuer label.LedgerID, isSecondary bool) receipt.ID {
	if isSecondary {
		return id.ComputeSlotKey(receipt.GetIssuerSlot(firstIssuer))
	}
	return id
}

func (r *record) computeKey() receipt.ID {
	return computeRecordKey(r.state.ID, r.state.Backing[0].Issuer, r.isSecondary)
}

// computeTombstoneVariant returns the variant for the tombstone of source. Before rulesVersion2
// an arrival could replace the tombstone of any variant; one of version 0 or 1 replaced none.
func (l *Ledger) computeTombstoneVariant(source *record) receipt.Variant {
	if source.hasOwnSlot || l.rulesVersion >= rulesVersion2 && source.state.Version <= 1 {
		return source.state.ComputeVariant(l.id)
	}
	return 0
}

// getSecondaryIssuers returns the first issuers of the secondary records of id.
func (l *Ledger) getSecondaryIssuers(id receipt.ID) label.Set {
	if l.secondaryIssuers.Len() == 0 {
		return label.Set{}
	}
	value, _ := l.secondaryIssuers.Get(id[:])
	return decodeSet(value)
}

func (l *Ledger) addSecondaryIssuer(id receipt.ID, issuer label.LedgerID) {
	primaryKey := id.ComputeSlotKey(receipt.PrimarySlot)
	l.primarySlots.Put(primaryKey[:], id[:])
	l.secondaryIssuers.Put(id[:], l.getSecondaryIssuers(id).Union(label.NewSet(issuer)).AppendTo(nil))
}

// findRecord reads the first live record of id that matches into destination, and reports whether there is one.
func (l *Ledger) findRecord(id receipt.ID, destination *record, matches func(*record) bool) bool {
	if l.loadRecord(id, destination) && matches(destination) {
		return true
	}
	for issuer := range l.getSecondaryIssuers(id).All() {
		if l.loadRecord(computeRecordKey(id, issuer, true), destination) && matches(destination) {
			return true
		}
	}
	return false
}

func (l *Ledger) findOutgoingRecord(id receipt.ID, orderID *receipt.OrderID, destination *record) bool {
	return l.findRecord(id, destination, func(candidate *record) bool { return candidate.isOutgoingUnder(orderID) })
}

// resolveID returns the record that a client means by id, which may be a slot key.
// Of several records it selects the first with the highest rank.
func (l *Ledger) resolveID(id receipt.ID) (key receipt.ID, slot receipt.Slot) {
	if l.secondaryIssuers.Len() == 0 {
		return id, receipt.NoSlot
	}
	if id.IsSlotKey() {
		if id.GetSlot() == receipt.PrimarySlot {
			return l.findReceiptID(id), receipt.PrimarySlot
		}
		return id, id.GetSlot()
	}
	issuers := l.getSecondaryIssuers(id)
	if issuers.IsEmpty() {
		return id, receipt.NoSlot
	}
	key, slot = id, receipt.PrimarySlot
	for issuer := range issuers.All() {
		if candidate := computeRecordKey(id, issuer, true); l.rankRecord(candidate) > l.rankRecord(key) {
			key, slot = candidate, receipt.GetIssuerSlot(issuer)
		}
	}
	return key, slot
}

// findReceiptID returns the ID to which key belongs, or key if that is not a known slot key.
func (l *Ledger) findReceiptID(key receipt.ID) receipt.ID {
	if key.IsSlotKey() {
		primaryKey := key.ReplaceSlot(receipt.PrimarySlot)
		if value, found := l.primarySlots.Get(primaryKey[:]); found {
			return receipt.ID(value)
		}
	}
	return key
}

// rankRecord is higher the more this ledger knows in favor of the record under key.
func (l *Ledger) rankRecord(key receipt.ID) (rank int) {
	var candidate record
	isLive := l.loadRecord(key, &candidate)
	issuers := candidate.state.Backing.Issuers()
	if variant := l.getTombstone(key).variant; variant != 0 {
		issuers.Add(variant.FirstIssuer())
	}
	for _, isMet := range [...]bool{issuers.Contains(l.id), !issuers.Intersects(l.faulty), isLive, candidate.isConfirmed()} {
		rank *= 2
		if isMet {
			rank++
		}
	}
	return rank
}
