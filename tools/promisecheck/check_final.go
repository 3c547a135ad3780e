package main

import (
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkFinalState checks the calls that follow the last fault and the last order.
func (c *checker) checkFinalState(calls []call) {
	holdings := map[receipt.PublicKey]map[receipt.ID]uint64{}
	for index := range calls {
		recorded := &calls[index]
		if !slices.Contains([]callKind{callFinalRead, callHoldings, callHistory}, recorded.Kind) ||
			!c.require(recorded.Error == "", ruleProgress, recorded, "%s", recorded.Error) {
			continue
		}
		switch recorded.Kind {
		case callHistory:
			c.checkHistory(recorded)
		case callHoldings:
			listed := map[receipt.ID]uint64{}
			for _, view := range recorded.Views {
				listed[view.State.ID] = view.State.Version
			}
			c.require(maps.Equal(listed, holdings[recorded.Owner]), ruleListing, recorded,
				"the %d listed receipts differ from the %d of the final reads", len(listed), len(holdings[recorded.Owner]))
		default:
			for _, view := range recorded.Views {
				c.require(!isUnresolved(view), ruleProgress, recorded, "receipt %v is still OUTGOING, unconfirmed or disputed", view.State.ID)
				if owner := view.State.Owner; view.Status.IsLive() {
					if holdings[owner] == nil {
						holdings[owner] = map[receipt.ID]uint64{}
					}
					holdings[owner][view.State.ID] = view.State.Version
				}
			}
		}
	}
	c.require(len(c.outputs) > 0, ruleProgress, &call{Kind: callSubmit}, "no order was saved")
	for id, outputs := range c.outputs {
		last := outputs[len(outputs)-1]
		_, isLive := holdings[last.Owner][id]
		c.require(isLive || last.consumer != nil, ruleSingleControl, last.producer.call, "receipt %v has no controller at the end", id)
	}
}

// checkHistory requires every saved order of the receipt, in order, and an
// endorsement at the controller for each removed ledger.
func (c *checker) checkHistory(recorded *call) {
	if recorded.IsPruned {
		return
	}
	view := &recorded.Views[0]
	var endorsed label.Set
	var listed, expected []uint64
	for _, event := range recorded.Events {
		kind := event.Details.Kind
		if event.Ledger == recorded.Ledger && (kind == message.EventEndorsed || kind == message.EventSettled) {
			endorsed = endorsed.Union(event.Details.Ledgers)
		}
		for _, produced := range event.Details.Receipts {
			if produced.State.ID == view.State.ID && (kind == message.EventIssued || kind == message.EventSettled) {
				listed = append(listed, produced.State.Version)
			}
		}
	}
	for _, produced := range c.outputs[view.State.ID] {
		expected = append(expected, produced.Version)
	}
	c.require(slices.Equal(listed, expected), ruleListing, recorded, "receipt %v has versions %v, expected %v", view.State.ID, listed, expected)
	c.require(view.Label.Removed.IsSubsetOf(endorsed), ruleCompleteLabel, recorded,
		"receipt %v has removed ledgers %v, but its controller recorded endorsements of %v", view.State.ID, view.Label.Removed, endorsed)
}
