package issuer

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// homeRulesVersion is the first whose IDs name a home.
const homeRulesVersion = 4

// ScanHomelessIDs visits the IDs of the unspent receipts that carry this issuer's backing and do not name it as their
// home, some of them twice. It visits none while an ID of earlier rules can still enter the registry.
func (r *Registry) ScanHomelessIDs(visit func(id []byte)) (isComplete bool) {
	if !r.knowsAllEarlierIDs() {
		return false
	}
	visitHomeless := func(id []byte) {
		if receipt.ID(id).GetHome() != r.shared.ID {
			visit(id)
		}
	}
	r.entries.Heads.Scan(0, func(key, _ []byte) bool {
		visitHomeless(key)
		return true
	})
	state.ScanAll(r.preimages, func(_, value []byte) bool {
		visitHomeless(decodePreimage(value).state.ID[:])
		return true
	})
	var record state.Record
	r.shared.Receipts.Heads.Scan(0, func(key, head []byte) bool {
		r.shared.DecodeRecord(key, head, &record)
		if record.State.Backing.Contains(r.shared.ID) && !record.PendingIssuers.Contains(r.shared.ID) {
			visitHomeless(record.State.ID[:])
		}
		return true
	})
	return true
}

// HasReadableEarlierIDs reports whether each unspent ID of earlier rules has an entry or a record.
func (r *Registry) HasReadableEarlierIDs() bool {
	return r.digests.Len() == 0 && r.knowsAllEarlierIDs()
}

// MayLackSoldOutputs reports whether one of ledgers can have saved a fast sale of an output that this issuer has not registered.
// It visits reservationCount reservations.
func (r *Registry) MayLackSoldOutputs(ledgers label.Set) (mayLack bool, reservationCount int) {
	if ledgers.IsEmpty() || r.entries.Heads.Len() == 0 {
		return false, 0
	}
	r.shared.RefreshCache()
	for ledger := range ledgers.All() {
		if policy := &r.shared.Policies[ledger]; !policy.RequireConfirmed || !policy.AcceptedSources.IsEmpty() {
			return true, 0
		}
	}
	// At any other ledger, a sale needs a reservation.
	var outline orderOutline
	_, hasNone := r.reservations.Scan(0, func(_, value []byte) bool {
		reader := codec.NewReader(value)
		outline.decode(&reader)
		return outline.mode != receipt.ModeFast || !ledgers.Contains(outline.destination)
	})
	return !hasNone, r.reservations.Len()
}

// knowsAllEarlierIDs relies on the order of channels: a ledger's Announcement follows all that it has settled under earlier rules.
func (r *Registry) knowsAllEarlierIDs() bool {
	shared := r.shared
	if shared.GetSetting(state.SettingAnnouncedRules) == nil {
		return false
	}
	shared.RefreshCache()
	for peer := range shared.GetLedgerSet(state.SettingEarlierLedgers).Subtract(shared.Faulty.Union(shared.Retired).Union(label.NewSet(shared.ID))).All() {
		if shared.GetAnnouncedRules(peer) < homeRulesVersion {
			return false
		}
	}
	// A prepared Settle stands for the inputs of an open order, without their IDs.
	if r.IsResolvingRetirements() || r.preparedSettles.Len() > 0 {
		return false
	}
	_, areAllLocated := r.digests.Scan(0, func(key, _ []byte) bool { return state.HasKey(r.preimages, key) })
	return areAllLocated
}
