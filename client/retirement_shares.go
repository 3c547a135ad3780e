package client

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ShareStatus says what a retirement has done with one issuer's metal in a receipt.
type ShareStatus string

// The values of ShareStatus.
const (
	// ShareReplaced means that the issuer has created RetiredShare.Replacement for it.
	ShareReplaced ShareStatus = "replaced"
	// ShareIssuerRetired means that it will never be replaced.
	ShareIssuerRetired ShareStatus = "issuer_retired"
	// ShareNotReplaced means that the issuer remains and has not replaced it, as during a retirement.
	ShareNotReplaced ShareStatus = "not_replaced"
	// ShareUnknown means that the issuer did not answer, is faulty or may have pruned the replacement.
	ShareUnknown ShareStatus = "unknown"
)

// RetiredShare is one issuer's metal in a receipt that a retirement concerns.
type RetiredShare struct {
	Issuer      label.LedgerID `json:"issuer"`
	Quantity    uint64         `json:"quantity,string"`
	Status      ShareStatus    `json:"status"`
	Replacement receipt.ID     `json:"replacement,omitzero"`
	// Kind is empty unless it has the form of a registered kind's code.
	Kind string `json:"kind,omitzero"`
}

func selectKindCode(kind string) string {
	if proof.IsKindCode(kind) {
		return kind
	}
	return ""
}

// addMissingShares adds to r.Shares those of state that their issuers have not replaced.
// searched holds the issuers whose replacements would be among r.Shares.
func (r *Receipt) addMissingShares(state *receipt.State, retired, searched label.Set) {
	for _, share := range state.Backing {
		status := ShareUnknown
		switch {
		case slices.ContainsFunc(r.Shares, func(listed RetiredShare) bool { return listed.Issuer == share.Issuer }):
			continue
		case retired.Contains(share.Issuer):
			status = ShareIssuerRetired
		case r.Status.IsLive():
			continue
		case searched.Contains(share.Issuer):
			status = ShareNotReplaced
		}
		r.Shares = append(r.Shares, RetiredShare{Issuer: share.Issuer, Quantity: share.Quantity, Status: status, Kind: selectKindCode(state.Kind)})
	}
}
