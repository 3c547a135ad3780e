package soundness

import (
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The checks here follow docs/cash.md, and call none of the ledger's code for it.

// checkKinds requires that each receipt of a registered kind at an honest ledger has one issuer, which is permitted.
func (c *Checker) checkKinds(honest Ledgers) error {
	return c.scanLiveReceipts(honest, func(view *message.ReceiptView) error { return c.CheckKind(&view.State) })
}

// CheckKind takes a state that an honest ledger has stored.
func (r *signerRules) CheckKind(state *receipt.State) error {
	permitted, isRegistered := r.kindIssuers[state.Kind]
	if isRegistered && (len(state.Backing) != 1 || !permitted.Contains(state.Backing[0].Issuer)) {
		return KindsEnforced.Errorf("receipt %v is %s of the issuers %v, expected one of %v", state.ID, state.Kind, state.Backing.Issuers(), permitted)
	}
	return nil
}

// mergesCash reports whether order merges a registered kind of issuer with the backing of another ledger.
func (r *signerRules) mergesCash(issuer label.LedgerID, order *receipt.Order, inputs []receipt.State) bool {
	for _, item := range order.Items {
		merged := inputs[:len(item.Inputs)]
		inputs = inputs[len(item.Inputs):]
		hasOwnCash := slices.ContainsFunc(merged, func(state receipt.State) bool {
			return !r.kindIssuers[state.Kind].IsEmpty() && state.Backing.Contains(issuer)
		})
		hasOneKind := !slices.ContainsFunc(merged, func(state receipt.State) bool { return state.Kind != merged[0].Kind })
		if hasOwnCash && hasOneKind && slices.ContainsFunc(merged, func(state receipt.State) bool { return state.Backing.Issuers() != label.NewSet(issuer) }) {
			return true
		}
	}
	return false
}
