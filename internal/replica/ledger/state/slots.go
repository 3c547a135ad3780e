package state

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A ledger cannot always tell a forgery under a real ID from the real receipt, so it
// keeps both. The first variant has the ID as its key. Each later one is secondary: its
// key is the slot key of its first issuer, in the same tables.

// ComputeRecordKey returns the table key of a state of id.
func ComputeRecordKey(id receipt.ID, firstIssuer label.LedgerID, isSecondary bool) receipt.ID {
	if isSecondary {
		return id.ComputeSlotKey(receipt.GetIssuerSlot(firstIssuer))
	}
	return id
}

// ComputeKey returns the table key of r.
func (r *Record) ComputeKey() receipt.ID {
	return ComputeRecordKey(r.State.ID, r.State.Backing[0].Issuer, r.IsSecondary)
}

// ComputeTombstoneVariant returns the variant for the tombstone of source. Under rules versions 0 and 1,
// an arrival could replace the tombstone of any variant; a state of version 0 or 1 replaced none.
func (s *State) ComputeTombstoneVariant(source *Record) receipt.Variant {
	if source.HasOwnSlot || source.State.Version <= 1 {
		return source.State.ComputeVariant(s.ID)
	}
	return 0
}

// GetSecondaryIssuers returns the first issuers of the secondary records of id.
func (s *State) GetSecondaryIssuers(id receipt.ID) label.Set {
	if s.secondaryIssuers.Len() == 0 {
		return label.Set{}
	}
	value, _ := s.secondaryIssuers.Get(id[:])
	return DecodeSet(value)
}

// AddSecondaryIssuer records that id has a secondary record whose first issuer is issuer.
func (s *State) AddSecondaryIssuer(id receipt.ID, issuer label.LedgerID) {
	primaryKey := id.ComputeSlotKey(receipt.PrimarySlot)
	s.primarySlots.Put(primaryKey[:], id[:])
	s.secondaryIssuers.Put(id[:], s.GetSecondaryIssuers(id).Union(label.NewSet(issuer)).AppendTo(nil))
}

// FindRecord reads the first live record of id that matches into destination, and reports whether there is one.
func (s *State) FindRecord(id receipt.ID, destination *Record, matches func(*Record) bool) bool {
	if s.LoadRecord(id, destination) && matches(destination) {
		return true
	}
	for issuer := range s.GetSecondaryIssuers(id).All() {
		if s.LoadRecord(ComputeRecordKey(id, issuer, true), destination) && matches(destination) {
			return true
		}
	}
	return false
}

// FindOutgoingRecord is FindRecord for an input of the open order orderID.
func (s *State) FindOutgoingRecord(id receipt.ID, orderID *receipt.OrderID, destination *Record) bool {
	return s.FindRecord(id, destination, func(candidate *Record) bool { return candidate.IsOutgoingUnder(orderID) })
}

// ResolveID returns the record that a client means by id, which may be a slot key.
// Of several records it selects the first with the highest rank.
func (s *State) ResolveID(id receipt.ID) (key receipt.ID, slot receipt.Slot) {
	if s.secondaryIssuers.Len() == 0 {
		return id, receipt.NoSlot
	}
	if id.IsSlotKey() {
		if id.GetSlot() == receipt.PrimarySlot {
			return s.findReceiptID(id), receipt.PrimarySlot
		}
		return id, id.GetSlot()
	}
	issuers := s.GetSecondaryIssuers(id)
	if issuers.IsEmpty() {
		return id, receipt.NoSlot
	}
	key, slot = id, receipt.PrimarySlot
	for issuer := range issuers.All() {
		if candidate := ComputeRecordKey(id, issuer, true); s.rankRecord(candidate) > s.rankRecord(key) {
			key, slot = candidate, receipt.GetIssuerSlot(issuer)
		}
	}
	return key, slot
}

// findSlot returns the slot that a read of source reports.
func (s *State) findSlot(source *Record) receipt.Slot {
	switch {
	case source.IsSecondary:
		return receipt.GetIssuerSlot(source.State.Backing[0].Issuer)
	case s.GetSecondaryIssuers(source.State.ID).IsEmpty():
		return receipt.NoSlot
	}
	return receipt.PrimarySlot
}

// findReceiptID returns the ID to which key belongs, or key if that is not a known slot key.
func (s *State) findReceiptID(key receipt.ID) receipt.ID {
	if key.IsSlotKey() {
		primaryKey := key.ReplaceSlot(receipt.PrimarySlot)
		if value, found := s.primarySlots.Get(primaryKey[:]); found {
			return receipt.ID(value)
		}
	}
	return key
}

// rankRecord is higher the more this ledger knows in favor of the record under key.
func (s *State) rankRecord(key receipt.ID) (rank int) {
	var candidate Record
	isLive := s.LoadRecord(key, &candidate)
	issuers := candidate.State.Backing.Issuers()
	if variant := s.GetTombstone(key).Variant; variant != 0 {
		issuers.Add(variant.FirstIssuer())
	}
	for _, isMet := range [...]bool{issuers.Contains(s.ID), !issuers.Intersects(s.Faulty), isLive, candidate.IsConfirmed()} {
		rank *= 2
		if isMet {
			rank++
		}
	}
	return rank
}
