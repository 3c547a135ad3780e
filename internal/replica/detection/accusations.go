package detection

import (
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// forwardID identifies one forwarded accusation in the ledger's state.
type forwardID struct {
	sender, accused label.LedgerID
	receivedAt      receipt.Timestamp
}

func (d *Detector) handleForwardedFault(sender label.LedgerID, fault faults.Fault) bool {
	id := forwardID{sender, fault.Accused, fault.Time}
	if d.isAccused(fault.Accused) || d.refusedForwards[id] {
		return true
	}
	accusation, err := proof.ParseAccusation(fault.Kind, slices.Clone(fault.Payload))
	if err == nil {
		_, err = accusation.VerifyAndDescribe(d.config.Keyring)
	}
	if err == nil && accusation.Accused() == fault.Accused {
		d.submitAccusation(accusation)
		return true
	}
	d.refusedForwards[id] = true
	d.readPoint.AfterCommit(func(isCommitted bool) {
		if !isCommitted { // The block that replaces it can have the same time, and a valid accusation.
			delete(d.refusedForwards, id)
		}
	})
	d.loop.Logger().Warn("refused a forwarded accusation", "sender", sender, "accused", fault.Accused, "error", err)
	return true
}

func (d *Detector) isAccused(id label.LedgerID) bool {
	return d.faulty.Contains(id) || d.accusations[id] != nil
}

// submitAccusation keeps the first accusation of a ledger that fits in a request. It ends all other searches against that ledger.
func (d *Detector) submitAccusation(accusation proof.Accusation) {
	accused := accusation.Accused()
	if d.isAccused(accused) {
		return
	}
	if err := proof.CheckAccusationLimits(accusation); err != nil {
		if !d.discarded.Contains(accused) {
			d.discarded.Add(accused)
			d.loop.Logger().Error("discarding evidence that fits in no request; the authority can declare the ledger faulty",
				"accused", accused, "kind", accusation.KindName(), "error", err)
		}
		return
	}
	d.loop.Logger().Warn("submitting evidence", "accused", accused, "kind", accusation.KindName())
	d.accusations[accused] = accusation
	d.config.SubmitPayload(accusation.RequestKind(), proof.EncodeAccusation(accusation))
}

// resubmitAccusations first repeats each verification that a new manifest can change, in either direction.
func (d *Detector) resubmitAccusations() {
	if version := d.config.Keyring.Manifest().Version; version != d.manifestVersion {
		d.manifestVersion = version
		clear(d.refusedForwards)
		maps.DeleteFunc(d.accusations, func(_ label.LedgerID, accusation proof.Accusation) bool {
			_, err := accusation.VerifyAndDescribe(d.config.Keyring)
			return err != nil
		})
	}
	for _, accused := range slices.Sorted(maps.Keys(d.accusations)) {
		d.config.SubmitPayload(d.accusations[accused].RequestKind(), proof.EncodeAccusation(d.accusations[accused]))
	}
}
