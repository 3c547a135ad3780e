package ledgersim

import (
	"cmp"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// createGenesis returns the manifest that the ledgers start with. With terms, that can have an earlier key of the authority than w.manifest.
func (w *world) createGenesis() *proof.Manifest {
	if !w.hasTerms {
		return w.manifest
	}
	w.manifest.NoticePeriodSeconds = sim.NoticePeriodSeconds
	w.manifest.Sign(prooftest.Authority)
	if w.drawPercent(70) {
		return w.manifest
	}
	genesis, formerAuthority := w.manifest, symbolic.NewSigner("former authority")
	genesis.Sign(formerAuthority)
	w.manifest = genesis.Clone()
	w.manifest.Version++
	w.requireNoError(w.manifest.ApplyKeyChange(proof.NewKeyChange(prooftest.Network, proof.AuthorityHolder, formerAuthority, prooftest.Authority.PublicKey())))
	w.manifest.Sign(prooftest.Authority)
	return genesis
}

func (w *world) maybeUpdateManifest(id label.LedgerID) (isOutdated bool) {
	isOutdated = w.nodes[id].Manifest().Version < w.manifest.Version
	if isOutdated {
		w.submitRequest(id, message.Request{Kind: message.RequestUpdateManifest, Payload: w.manifest.Encode()})
	}
	return isOutdated
}

// runAuthorityStep gives ledger id the latest manifest, or suspends an owner there.
func (w *world) runAuthorityStep(id label.LedgerID) {
	if !w.maybeUpdateManifest(id) && w.drawPercent(30) {
		request := message.Request{Kind: message.RequestSuspendOwner, Ledger: id, Deadline: w.nodes[id].clock.Add(w.drawDuration(maxOrderLifetime)), Owner: w.drawOwner()}
		request.OperatorSignature = prooftest.Authority.Sign(request.ComputeID(prooftest.Network))
		w.runRequestBlock(id, &request)
	}
}

func (w *world) redeemReceipt(id label.LedgerID, state receipt.State) {
	request := message.Request{Kind: message.RequestRedeem, Input: state.AsInput()}
	if state.Terms.HasLock() {
		request.Holder = drawElement(w, receipt.PublicKey{}, sim.Holder(0), w.newTermsGenerator().GetHolder(1))
	}
	requestID := w.completeRequest(id, &request)
	hasOwner, hasHolder := !w.hasAccounts || w.drawPercent(70), !w.hasAccounts || !request.HasHolder() || request.Holder == state.Owner || w.drawPercent(70)
	if request.Holder == state.Owner { // An account's one signature counts in both roles.
		hasHolder = hasOwner
	}
	sim.SetSignature(&request, &request.OwnerSignature, signOrForge(state.Owner, requestID, hasOwner))
	sim.SetSignature(&request, &request.HolderSignature, signOrForge(request.Holder, requestID, hasHolder))
	outcome := findOutcome(w.runRequestBlock(id, &request), requestID)
	lacksHolder := state.Terms.HasLock() && !state.Terms.IsLockedTo(request.Holder) && !state.Terms.Lock.IsExpired(w.nodes[id].blockTime)
	if outcome != nil && outcome.Kind == message.EventRedeemed && (!hasOwner || !hasHolder || lacksHolder || state.Terms.HasFreeze()) {
		w.requireNoError(soundness.TermsEnforced.Errorf("ledger %d has redeemed receipt %v with terms %+v", id, state.ID, state.Terms))
	}
}

// runSeparationProbe splits state by issuer, whatever its terms.
func (w *world) runSeparationProbe(state receipt.State) []receipt.State {
	order := buildSplitByIssuer(state)
	if state.Terms != nil {
		order.Items[0].Inputs[0].Authorization = w.manifest.NewAuthorization(receipt.RuleSeparate, &state)
	}
	return w.runProbe(order, state)
}

// runSaleProbe unfreezes state if it must, and then sells it with the signer that its lock requires.
func (w *world) runSaleProbe(state receipt.State) {
	if state.Terms.HasFreeze() {
		item := receipt.NewTransfer(&state, state.Owner)
		item.Inputs[0].Authorization = w.manifest.NewAuthorization(receipt.RuleFreeze, &state)
		state = w.runProbe(buildOrder(state, state.Controller, receipt.ModeConfirmed, item), state)[0]
	}
	destination := w.drawProbeDestination(&state)
	item := receipt.NewTransfer(&state, w.drawOwner())
	item.Authorize([]receipt.State{state}, w.nodes[state.Controller].clock)
	w.runProbe(buildOrder(state, destination, receipt.ModeConfirmed, item), state)
}

// countTerms takes a settled order.
func (w *world) countTerms(order *knownOrder) {
	for _, input := range order.Request.Order.Inputs {
		for key := range input.Signers {
			if key.IsAccount() {
				w.coverage["settled_account."+cmp.Or(ruleNames[input.GetRule()], "owner")]++
			}
		}
		if input.Authorization != nil {
			w.coverage["settled_rule."+ruleNames[input.GetRule()]]++
		}
	}
}

var ruleNames = map[receipt.Rule]string{
	receipt.RuleHolder: "holder", receipt.RuleOwnerAndHolder: "owner_and_holder", receipt.RuleExpiredLock: "expired_lock",
	receipt.RuleFreeze: "freeze", receipt.RuleReassign: "reassign", receipt.RuleSeparate: "separate",
}
