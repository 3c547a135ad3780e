package main

import (
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// The rules here follow the table of docs/locks.md, and call none of the ledger's code for it.

func (c *call) isSignedBy(key receipt.PublicKey) bool { return slices.Contains(c.Signers, key) }

// involvesTerms reports whether the order changes terms or has an input with some.
func (c *call) involvesTerms() bool {
	return c.Change == changeLock || c.Change == changeFreeze || slices.ContainsFunc(c.Inputs, func(input receipt.State) bool { return input.Terms != nil })
}

// isHolderSale reports whether the holder alone moves a locked input to another owner or ledger.
func (c *call) isHolderSale(index int) bool {
	input := &c.Inputs[index]
	return input.Terms.HasLock() && c.Change == "" && !c.IsRedemption && c.isSignedBy(input.Terms.Lock.Holder) && !c.isSignedBy(input.Owner) &&
		(c.Ledger != input.Controller || c.getNewOwner(index) != input.Owner)
}

// getNewTerms returns the terms of the outputs of the input at index.
func (c *call) getNewTerms(index int) (terms receipt.Terms) {
	input := c.Inputs[index].Terms.GetValue()
	switch {
	case c.Change == changeLock:
		terms.Lock = c.Lock
	case c.Change == changeFreeze:
		terms.Lock, terms.Freeze = input.Lock, receipt.Freeze{Reference: c.Reference, Since: c.OrderID.Deadline()}
	case c.Change == changeUnfreeze, c.Change == changeSplit && c.isSignedBy(input.Lock.Holder):
		terms.Lock = input.Lock
	case c.Change == changeSeparation:
		terms = input
	}
	return terms
}

// hasSigners reports whether the keys that signed order may consume its input at index, at some time before its deadline.
func (c *checker) hasSigners(order *call, index int) bool {
	input := &order.Inputs[index]
	terms := input.Terms.GetValue()
	hasOwner, hasHolder := order.isSignedBy(input.Owner), order.isSignedBy(terms.Lock.Holder)
	expiresBy := func(limit receipt.Timestamp) bool { return terms.Lock.ExpiresAt != 0 && terms.Lock.ExpiresAt <= limit }
	switch {
	case order.Change == changeFreeze || order.Change == changeUnfreeze:
		return order.isSignedBy(c.authority)
	case order.Change == changeSeparation:
		return hasOwner || hasHolder || order.isSignedBy(c.authority)
	case input.Terms.HasFreeze():
		return false
	case !input.Terms.HasLock() || hasOwner && expiresBy(order.OrderID.Deadline()):
		return hasOwner
	case order.Change == changeSplit || order.IsRedemption:
		return hasOwner && hasHolder
	}
	isLateSale := order.isHolderSale(index) && expiresBy(order.SignedAt.Add(-c.maxClockLag))
	return hasHolder && !order.IsMerge && !isLateSale
}

// checkSigners requires that no receipt has moved without its signers, and that the outputs have the terms that the order gives them.
// linkInputs requires that the inputs had the terms that the order states.
func (c *checker) checkSigners(calls []call) {
	for index := range calls {
		order := &calls[index]
		if !order.hasOutcome() || order.Status == client.Pending || !order.involvesTerms() {
			continue
		}
		for inputIndex, input := range order.Inputs {
			if !c.hasSigners(order, inputIndex) {
				c.require(order.Status != client.Saved, ruleSigners, order, "order %v consumed receipt %v of %v with terms %+v, and has only the signers %v",
					order.OrderID, input.ID, input.Owner, input.Terms.GetValue(), order.Signers)
			}
		}
		if order.Status == client.Saved && !order.IsRedemption {
			c.checkNewTerms(order)
		}
	}
}

func (c *checker) checkNewTerms(saved *call) {
	for _, view := range saved.Views {
		// The outputs of a split or a merge have new IDs.
		index := max(0, slices.IndexFunc(saved.Inputs, func(input receipt.State) bool { return input.ID == view.State.ID }))
		checked := ruleLock
		if saved.isHolderSale(index) {
			checked = ruleHolderSale
		} else if saved.Change == changeFreeze || saved.Inputs[index].Terms.HasFreeze() {
			checked = ruleFreeze
		}
		actual, expected := view.State.Terms.GetValue(), saved.getNewTerms(index)
		c.require(actual == expected, checked, saved, "order %v gave receipt %v the terms %+v, expected %+v", saved.OrderID, view.State.ID, actual, expected)
	}
}
