package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// IsRegistered reports whether value rests in this issuer's registry.
func (r *Registry) IsRegistered(value *receipt.State) bool {
	if value.Controller == r.shared.ID {
		return r.shared.FindRecord(value.ID, new(state.Record), func(holder *state.Record) bool { return holder.State.Equal(value) && r.isOwnEntry(holder) })
	}
	return r.hasDigest(&value.ID, new(value.Digest()), new(entry))
}

// FindRegistration returns the height of the block with the EventRegistered of an order, which is kept at least until
// its deadline, or 0. isOpen means that the order has reserved inputs or a parked Settle, so that one may follow.
func (r *Registry) FindRegistration(id receipt.OrderID) (height uint64, isOpen bool) {
	height = r.shared.Registrations.GetDecision(&id).Height
	if height == 0 && r.earlyRegistrations.Len() > 0 {
		if value, found := r.earlyRegistrations.Get(id[:]); found {
			height = binary.BigEndian.Uint64(value)
		}
	}
	return height, height == 0 && r.isOrderOpen(&id)
}

// PrefetchRegistration speeds up a later FindRegistration.
func (r *Registry) PrefetchRegistration(id *receipt.OrderID) {
	r.shared.Registrations.PrefetchDecision(id)
}

func (r *Registry) isOrderOpen(id *receipt.OrderID) bool {
	if state.HasKey(r.reservations, id[:]) &&
		slices.ContainsFunc(r.readReservation(id, new(reservation)).inputs, func(input reservedInput) bool { return input.phase == inputReserved }) {
		return true
	}
	key := makeStepKey(message.KindSettle, *id)
	value, found := r.parkedSteps.Get(key[:])
	if !found {
		return false
	}
	var parked step
	parked.decode(value)
	r.shared.RefreshCache()
	return parked.outline.mode == receipt.ModeFast || !r.shared.Retired.Contains(parked.author)
}

// IsOrderAbandoned reports whether destination is retired, and no honest ledger can make this issuer register the order any more.
func (r *Registry) IsOrderAbandoned(id receipt.OrderID, destination label.LedgerID, issuers label.Set) bool {
	r.shared.RefreshCache()
	return r.shared.Retired.Contains(destination) && r.canPresumeReturn(destination, destination, issuers) && !r.isOrderOpen(&id)
}

// ScanStranded visits the states that a Reclaim replaces, in the registry's slots from start up to end, and reports
// whether no slot follows. In a dry run, retired has a ledger that is not sealed. The state is valid only during the call.
func (r *Registry) ScanStranded(retired label.Set, start, end uint64, visit func(*receipt.State)) (isLastRange bool) {
	var candidate entry
	return r.entries.Heads.ScanRange(start, end, func(key, head []byte) {
		r.decodeEntry(key, head, &candidate)
		if candidate.isStranded(retired) {
			visit(&candidate.state)
		}
	})
}

// Reservation is an order whose inputs this issuer has seen exported, and neither registered nor restored.
type Reservation struct {
	OrderID     receipt.OrderID
	Destination label.LedgerID
	Issuers     label.Set
	Inputs      []receipt.State
}

// ScanReservations visits all reservations until visit returns false.
func (r *Registry) ScanReservations(visit func(Reservation) bool) {
	var reserved reservation
	var input entry
	state.ScanAll(r.reservations, func(key, value []byte) bool {
		reserved.decode(value)
		described := Reservation{OrderID: receipt.OrderID(key), Destination: reserved.destination, Issuers: reserved.issuers}
		for index := range reserved.inputs {
			r.loadEntry(&reserved.inputs[index].id, &input)
			described.Inputs = append(described.Inputs, input.state.Clone())
		}
		return visit(described)
	})
}

// IsResolvingRetirements reports whether this ledger still has work that needs no further message, and
// that can change what ScanStranded or ScanUnlocatedDigests returns.
func (r *Registry) IsResolvingRetirements() bool {
	// A deferred Export can release a chain of parked steps that ends at a retired ledger.
	hasDeferredSteps := slices.ContainsFunc(r.shared.GetSetting(state.SettingDeferredStatements), func(counterByte byte) bool { return counterByte != 0 })
	return hasDeferredSteps || r.HasPendingScan() || !r.shared.GetLedgerSet(state.SettingUnsentSeals).IsEmpty() || r.shared.GetSetting(state.SettingDigestCleanup) != nil
}

// HasParkedExport reports whether an Export to one of retired waits for a statement that may be in transit.
func (r *Registry) HasParkedExport(retired label.Set) (isFound bool) {
	r.shared.RefreshCache()
	var parked step
	r.parkedSteps.Scan(0, func(key, value []byte) bool {
		if message.Kind(key[0]) == message.KindExport {
			parked.decode(value)
			isFound = retired.Contains(parked.holder) && !r.shared.Faulty.Contains(parked.author) && r.isPending(parked.produced[0])
		}
		return !isFound
	})
	return isFound
}

// Counts holds the sizes of a Registry's tables.
type Counts struct {
	// RegistryEntries omits the receipts that rest at this ledger, and includes the digests and prepared Settles of earlier releases.
	RegistryEntries               int
	Reservations, KeptSettlements int
	ParkedSteps, RelayedSteps     int
	EarlyRegistrations            int
}

// CountRegistryRecords returns the sizes of the tables in constant time.
func (r *Registry) CountRegistryRecords() Counts {
	return Counts{
		RegistryEntries: r.entries.Heads.Len() + r.digests.Len() + r.preparedSettles.Len(),
		Reservations:    r.reservations.Len(), KeptSettlements: r.settlements.Len(),
		ParkedSteps: r.parkedSteps.Len(), RelayedSteps: r.relayedSteps.Len(),
		EarlyRegistrations: r.earlyRegistrations.Len(),
	}
}
