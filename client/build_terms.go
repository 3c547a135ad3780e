package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// A change of terms leaves each receipt at its controller, so the methods below return one unsigned order per
// controller, and several if one would exceed the limits of an order. Each is atomic. SubmitAll takes them once they are signed.

// BuildLock returns the orders that lock states. Their owners sign.
func (c *Client) BuildLock(states []receipt.State, lock receipt.Lock, options Options) ([]*Request, error) {
	if lock.Holder == (receipt.PublicKey{}) || lock.IsExpired(receipt.NewTimestamp(time.Now())) {
		return nil, fmt.Errorf("%w: lock has holder %v and expiry %v, expected a key, and no expiry or a future one", ErrInvalidRequest, lock.Holder, lock.ExpiresAt)
	}
	terms := &receipt.Terms{Lock: lock}
	return c.buildAtControllers(states, options, func(_ *receipt.State, item *receipt.Item, _ receipt.Timestamp) { item.Terms = terms })
}

// BuildUnlock returns the orders that release states to their owners. The holders sign, or the owners of expired locks.
func (c *Client) BuildUnlock(states []receipt.State, options Options) ([]*Request, error) {
	options.AllowTainted = true
	return c.buildAtControllers(states, options, func(state *receipt.State, item *receipt.Item, _ receipt.Timestamp) {
		if !state.Terms.HasLock() { // As the owner's order it would be saved. This one is refused as not_locked.
			item.Inputs[0].Authorization = &receipt.Authorization{Rule: receipt.RuleHolder, Signers: []receipt.PublicKey{state.Owner}}
		}
	})
}

// BuildFreeze returns the orders that freeze states, with options.Reference, from the orders' deadline on. The authority signs.
func (c *Client) BuildFreeze(states []receipt.State, options Options) ([]*Request, error) {
	if strings.TrimSpace(options.Reference) == "" {
		return nil, errMissingFreezeReference
	}
	return c.buildAsAuthority(states, receipt.RuleFreeze, options, func(item *receipt.Item, deadline receipt.Timestamp) {
		item.Terms = &receipt.Terms{Freeze: receipt.Freeze{Reference: options.Reference, Since: deadline}}
	})
}

var errMissingFreezeReference = fmt.Errorf("%w: reference is empty, expected the ground of the freeze, such as the number of a court order", ErrInvalidRequest)

// BuildUnfreeze returns the orders that end the freezes of states. The authority signs.
func (c *Client) BuildUnfreeze(states []receipt.State, options Options) ([]*Request, error) {
	return c.buildAsAuthority(states, receipt.RuleFreeze, options, func(*receipt.Item, receipt.Timestamp) {})
}

// BuildReassign returns the orders that give states, which have been frozen for the notice period, to owner.
// That ends their freezes and keeps their locks. The authority and the operator of each issuer sign.
func (c *Client) BuildReassign(states []receipt.State, owner receipt.PublicKey, options Options) ([]*Request, error) {
	return c.buildAsAuthority(states, receipt.RuleReassign, options, func(item *receipt.Item, _ receipt.Timestamp) { item.Owner = owner })
}

// buildAsAuthority accepts tainted inputs, because nothing moves.
func (c *Client) buildAsAuthority(states []receipt.State, rule receipt.Rule, options Options, modifyItem func(*receipt.Item, receipt.Timestamp)) ([]*Request, error) {
	manifest := c.Manifest()
	options.AllowTainted = true
	return c.buildAtControllers(states, options, func(state *receipt.State, item *receipt.Item, deadline receipt.Timestamp) {
		item.Inputs[0].Authorization = manifest.NewAuthorization(rule, state)
		modifyItem(item, deadline)
	})
}

// buildAtControllers calls modifyItem for the transfer of each of states to its owner.
func (c *Client) buildAtControllers(states []receipt.State, options Options, modifyItem func(state *receipt.State, item *receipt.Item, deadline receipt.Timestamp)) ([]*Request, error) {
	if err := cmp.Or(checkDistinctStates(states), options.CheckInputs(states)); err != nil {
		return nil, err
	}
	options.FromOwners, options.ExpectedVersions, options.Fast = nil, nil, false
	states = slices.Clone(states)
	slices.SortStableFunc(states, func(a, b receipt.State) int { return cmp.Compare(a.Controller, b.Controller) })
	deadline, items := options.computeDeadline(), make([]receipt.Item, len(states))
	for index := range states {
		items[index] = receipt.NewTransfer(&states[index], states[index].Owner)
		modifyItem(&states[index], &items[index], deadline)
	}
	items = options.authorizeItems(items, states)
	var requests []*Request
	for len(items) > 0 {
		count := countItemsOfOrder(items)
		request, err := c.buildAuthorizedOrder(items[:count:count], states[:count:count], states[0].Controller, deadline, options)
		if err != nil {
			return nil, err
		}
		requests, items, states = append(requests, request), items[count:], states[count:]
	}
	return requests, nil
}

func checkDistinctStates(states []receipt.State) error {
	isListed := make(map[receipt.ID]bool, len(states))
	for index := range states {
		if isListed[states[index].ID] {
			return fmt.Errorf("%w: receipt %v is listed twice", ErrInvalidRequest, states[index].ID)
		}
		isListed[states[index].ID] = true
	}
	if len(states) == 0 {
		return fmt.Errorf("%w: states is empty, expected at least 1 receipt", ErrInvalidRequest)
	}
	return nil
}

// countItemsOfOrder returns how many of the first of items, which are transfers, have one source and fit in one order.
func countItemsOfOrder(items []receipt.Item) int {
	signerCount := 0
	for index := range items {
		for range items[index].Inputs[0].Signers {
			signerCount++
		}
		if index == receipt.MaxInputs || signerCount > receipt.MaxOrderSigners || items[index].Inputs[0].Source != items[0].Inputs[0].Source {
			return index
		}
	}
	return len(items)
}
