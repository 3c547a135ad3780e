package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (o *Options) canSign(key receipt.PublicKey) bool { return o.CanSign == nil || o.CanSign(key) }

func hasTerms(states []receipt.State) bool {
	for index := range states {
		if states[index].Terms != nil {
			return true
		}
	}
	return false
}

// allowsFastMode is receipt.Order.AllowsFastMode, except that a split by issuer is the only fast order with terms.
func allowsFastMode(order *receipt.Order, states []receipt.State) bool {
	if order.IsLocalSplit() && order.Items[0].Inputs[0].GetRule() == receipt.RuleSeparate {
		return true
	}
	return order.AllowsFastMode() && !hasTerms(states) && !slices.ContainsFunc(order.Items, func(item receipt.Item) bool { return item.Terms != nil })
}

// authorizeItems returns items with the rule and the signers that each of states needs. It does not modify items.
func (o *Options) authorizeItems(items []receipt.Item, states []receipt.State) []receipt.Item {
	if !hasTerms(states) || (&receipt.Order{Items: items}).InputCount() != len(states) {
		return items
	}
	items, now := slices.Clone(items), receipt.NewTimestamp(time.Now())
	for index := range items {
		item := &items[index]
		if !slices.ContainsFunc(item.Inputs, func(input receipt.Input) bool { return input.Authorization != nil }) {
			item.Inputs = slices.Clone(item.Inputs)
			item.Authorize(states, now)
			for inputIndex := range item.Inputs {
				o.maybeReplaceSigners(&item.Inputs[inputIndex], &states[inputIndex])
			}
		}
		states = states[len(item.Inputs):]
	}
	return items
}

// maybeReplaceSigners names the owner or the holder of state alone, if CanSign accepts that key but not all signers of input.
func (o *Options) maybeReplaceSigners(input *receipt.Input, state *receipt.State) {
	canSignAll := true
	for key := range input.Signers {
		canSignAll = canSignAll && o.canSign(*key)
	}
	switch {
	case canSignAll || !state.Terms.HasLock():
	case o.canSign(state.Owner):
		input.Authorization = nil
	case o.canSign(state.Terms.Lock.Holder):
		input.Authorization = &receipt.Authorization{Rule: receipt.RuleHolder, Signers: []receipt.PublicKey{state.Terms.Lock.Holder}}
	}
}

// checkOfficialSigners returns an error if r names, as the authority or an operator, a key that never was theirs in manifest.
func (r *Request) checkOfficialSigners(manifest *proof.Manifest) error {
	states := r.InputStates
	for _, input := range r.Order.Inputs {
		state, rule := &states[0], input.GetRule()
		states = states[1:]
		if rule != receipt.RuleFreeze && rule != receipt.RuleReassign && rule != receipt.RuleSeparate {
			continue
		}
		for index, signer := range input.Authorization.Signers {
			holder := proof.AuthorityHolder
			if index > 0 {
				holder = proof.KeyHolder(state.Backing[index-1].Issuer)
			}
			isParty := rule == receipt.RuleSeparate && (signer == state.Owner || state.Terms.IsLockedTo(signer))
			if !isParty && !slices.Contains(manifest.ListKeys(holder), signer) {
				return fmt.Errorf("receipt %v has the signer %v, which the manifest does not list as a key of %v", state.ID, signer.Address(), holder)
			}
		}
	}
	return nil
}

// authorizeSeparation returns the Authorization of a split of state by issuer, or nil if it is an ordinary split.
func (o *Options) authorizeSeparation(manifest *proof.Manifest, state *receipt.State) *receipt.Authorization {
	candidates := []receipt.PublicKey{state.Owner}
	if state.Terms.HasLock() {
		candidates = append(candidates, state.Terms.Lock.Holder)
	}
	authorityKeys := manifest.ListKeys(proof.AuthorityHolder)
	slices.Reverse(authorityKeys)
	candidates = append(candidates, authorityKeys...)
	signer := candidates[max(0, slices.IndexFunc(candidates, o.canSign))]
	if len(state.Backing) < 2 || state.Terms == nil && signer == state.Owner {
		return nil
	}
	return &receipt.Authorization{Rule: receipt.RuleSeparate, Signers: []receipt.PublicKey{signer}}
}
