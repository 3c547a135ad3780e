// Package termsform defines how people read and write locks, freezes and their periods.
package termsform

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Terms is the JSON form of a receipt's terms. The forms of a receipt embed it.
type Terms struct {
	Lock        *Lock   `json:"lock,omitempty"`
	Freeze      *Freeze `json:"freeze,omitempty"`
	Indivisible bool    `json:"indivisible,omitempty"`
}

// Lock is the JSON form of a lock. ExpiresAt is null if it has no expiry.
type Lock struct {
	Holder        receipt.PublicKey `json:"holder"`
	HolderAddress receipt.Address   `json:"holder_address"`
	Purpose       string            `json:"purpose"`
	ExpiresAt     *time.Time        `json:"expires_at"`
}

// Freeze is the JSON form of a freeze.
type Freeze struct {
	Reference string    `json:"reference"`
	Since     time.Time `json:"since"`
}

// NewTerms returns the JSON form of terms, which may be nil.
func NewTerms(terms *receipt.Terms) Terms {
	form := Terms{Indivisible: terms.IsIndivisible()}
	if terms.HasLock() {
		form.Lock = &Lock{Holder: terms.Lock.Holder, HolderAddress: terms.Lock.Holder.Address(), Purpose: terms.Lock.Purpose.String()}
		if terms.Lock.ExpiresAt != 0 {
			form.Lock.ExpiresAt = new(terms.Lock.ExpiresAt.Time())
		}
	}
	if terms.HasFreeze() {
		form.Freeze = &Freeze{Reference: terms.Freeze.Reference, Since: terms.Freeze.Since.Time()}
	}
	return form
}

// RoleOwner is the result of DescribeRole for the owner of an input.
const RoleOwner = "owner"

// DescribeRole says in which capacity signer signs an order whose inputs are states.
func DescribeRole(manifest *proof.Manifest, states []receipt.State, signer receipt.PublicKey) string {
	switch {
	case slices.ContainsFunc(states, func(state receipt.State) bool { return state.Owner == signer }):
		return RoleOwner
	case slices.ContainsFunc(states, func(state receipt.State) bool { return state.Terms.IsLockedTo(signer) }):
		return "the lock's holder"
	case manifest.IsAuthorityKey(signer):
		return "the authority"
	}
	for index := range states {
		for _, share := range states[index].Backing {
			if manifest.HasLedger(share.Issuer) && manifest.Ledgers[share.Issuer].OperatorKey == signer {
				return "the operator of " + manifest.DescribeLedger(share.Issuer)
			}
		}
	}
	return "a key with no role in the manifest"
}
