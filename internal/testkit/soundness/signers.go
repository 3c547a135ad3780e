package soundness

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// signerRules is a second implementation of the table of required signers in docs/protocol.md. It looks only
// at what an item does to a state, and not at the rule that the input names, so it shares no defect with the ledger's.
type signerRules struct {
	// keys has every key that each holder has had.
	keys         map[proof.KeyHolder][]receipt.PublicKey
	noticePeriod time.Duration
	// kindIssuers has the permitted issuers of each registered kind.
	kindIssuers map[string]label.Set
}

// RecordManifest must precede the orders that the keys of manifest sign.
func (r *signerRules) RecordManifest(manifest *proof.Manifest) {
	if r.keys == nil {
		r.keys, r.noticePeriod = map[proof.KeyHolder][]receipt.PublicKey{}, manifest.GetNoticePeriod()
	}
	r.kindIssuers = map[string]label.Set{}
	for _, kind := range manifest.Kinds {
		r.kindIssuers[kind.Code] = kind.Issuers
	}
	for holder := proof.AuthorityHolder; int(holder) < len(manifest.Ledgers); holder++ {
		r.keys[holder] = append(r.keys[holder], manifest.ListKeys(holder)...)
	}
}

// hasRequiredSigners takes an order that all its named signers have signed, one input of it with the
// outputs of its item, and a time that is not before the decision.
func (r *signerRules) hasRequiredSigners(order *receipt.Order, itemType receipt.ItemType, input *receipt.State, outputs []receipt.State, now receipt.Timestamp) bool {
	return !slices.ContainsFunc(outputs, func(output receipt.State) bool { return !r.allowsOutput(order, itemType, input, &output, now) })
}

func (r *signerRules) allowsOutput(order *receipt.Order, itemType receipt.ItemType, input, output *receipt.State, now receipt.Timestamp) bool {
	before, after := input.Terms.GetValue(), output.Terms.GetValue()
	isSignedBy := func(holder proof.KeyHolder) bool { return slices.ContainsFunc(r.keys[holder], order.HasSigner) }
	byOwner, byHolder, byAuthority := order.HasSigner(input.Owner), input.Terms.HasLock() && order.HasSigner(before.Lock.Holder), isSignedBy(proof.AuthorityHolder)
	isTransfer, keepsLedger, keepsOwner := itemType == receipt.Transfer, output.Controller == input.Controller, output.Owner == input.Owner
	switch {
	case after.Warrant != before.Warrant || before.Warrant != "" && !isTransfer:
		return false
	case itemType == receipt.Split && len(input.Backing) > 1 && len(output.Backing) == 1 && keepsLedger && keepsOwner && after == before && (byOwner || byHolder || byAuthority):
		return true
	case input.Terms.HasFreeze() || output.Terms.HasFreeze():
		byOperators := !slices.ContainsFunc(input.Backing, func(share receipt.Share) bool { return !isSignedBy(proof.KeyHolder(share.Issuer)) })
		isReassigned := !output.Terms.HasFreeze() && byOperators && now.Sub(before.Freeze.Since) >= r.noticePeriod
		return byAuthority && isTransfer && keepsLedger && after.Lock == before.Lock && (keepsOwner || isReassigned)
	case !input.Terms.HasLock() || before.Lock.IsExpired(now) && byOwner:
		return byOwner
	case isTransfer:
		return byHolder && !output.Terms.HasLock()
	default:
		return byHolder && byOwner && itemType == receipt.Split && after.Lock == before.Lock
	}
}

// computeItemOutputs returns none for an invalid item. For a merge it ignores the terms, because an issuer
// that recovers a merge has checked only its own inputs. hasRequiredSigners then decides for each input.
func computeItemOutputs(id receipt.OrderID, order *receipt.Order, itemIndex int, inputs []receipt.State) []receipt.State {
	item := order.Items[itemIndex]
	if item.Type == receipt.Merge && slices.EqualFunc(item.Inputs, inputs, func(input receipt.Input, state receipt.State) bool { return input.Matches(&state) }) {
		inputs = slices.Clone(inputs)
		for index := range inputs {
			inputs[index].Terms = nil
		}
		item = receipt.NewMerge(inputs, item.Owner)
	}
	outputs, _ := receipt.ApplyItem(nil, id, &order.Header, itemIndex, &item, inputs)
	if item.Type == receipt.Merge && len(outputs) > 0 { // Its home follows from the signed item.
		outputs[0].ID = order.Items[itemIndex].DeriveOutputID(id, &order.Header, receipt.Position{Item: itemIndex})
	}
	return outputs
}
