package main

import (
	"fmt"
	"maps"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkFinalState checks the calls that follow the last fault and the last order.
func (c *checker) checkFinalState(calls []call) {
	live := map[receipt.ID]message.ReceiptView{}
	for index := range calls {
		recorded := &calls[index]
		if !recorded.IsFinal || recorded.Kind == callFeed || recorded.Kind == callStatus || recorded.lacksFunds() || recorded.Kind == callPayment && recorded.IsPruned {
			continue
		}
		if !c.require(recorded.Error == "" && recorded.Unavailable.IsEmpty(), ruleProgress, recorded,
			"unavailable ledgers are %v, error: %s", recorded.Unavailable, recorded.Error) {
			continue
		}
		switch recorded.Kind {
		case callClaims:
			for _, view := range recorded.Views {
				c.require(!isUnresolved(view), ruleProgress, recorded, "receipt %v is still OUTGOING, unconfirmed or disputed", view.State.ID)
				if view.Status.IsLive() {
					live[view.State.ID] = view
				}
			}
		case callHistory:
			c.checkEndorsements(recorded, live[recorded.ReceiptID].Label.Removed)
		case callHoldings, callExposure:
			c.checkFinalListing(recorded, live)
		case callReconcile:
			c.checkFinalBalances(recorded, live)
		default:
		}
	}
	c.checkShedOrders(live)
	c.require(len(c.outputs) > 0, ruleProgress, &call{Kind: callSubmit}, "no order was saved")
	for id, outputs := range c.outputs {
		last := outputs[len(outputs)-1]
		view, isLive := live[id]
		c.require(isLive && last.matchesState(&view.State) || last.consumer != nil, ruleSingleControl, last.producer.call,
			"receipt %v has no controller at the end", id)
	}
}

func (c *checker) checkFinalListing(recorded *call, live map[receipt.ID]message.ReceiptView) {
	listed, expected := map[receipt.ID]uint64{}, map[receipt.ID]uint64{}
	for _, view := range recorded.Views {
		listed[view.State.ID] = view.State.Version
	}
	for id, view := range live {
		if recorded.Kind == callHoldings && view.State.Owner == recorded.Owner || recorded.Kind == callExposure && view.Label.Ledgers().Contains(recorded.Ledger) {
			expected[id] = view.State.Version
		}
	}
	c.require(maps.Equal(listed, expected), ruleListing, recorded, "the %d listed receipts differ from the %d of the final reads", len(listed), len(expected))
}

func (c *checker) checkFinalBalances(recorded *call, live map[receipt.ID]message.ReceiptView) {
	expected, listed := map[label.LedgerID]uint64{}, map[label.LedgerID]string{}
	for _, view := range live {
		addBacking(expected, view.State.Backing)
	}
	for _, reported := range recorded.Balances {
		if reported.Kind == recordedKind {
			listed[reported.Issuer] = reported.Outstanding
		}
	}
	for issuer, quantity := range expected {
		c.require(listed[issuer] == fmt.Sprint(quantity), ruleReconcile, recorded, "issuer %d has %q outstanding, expected %d", issuer, listed[issuer], quantity)
	}
}

// checkEndorsements requires that the controller's history records each removed ledger.
func (c *checker) checkEndorsements(history *call, removed label.Set) {
	var endorsed label.Set
	for _, listed := range history.Events {
		if listed.Ledger == history.Ledger {
			endorsed = endorsed.Union(listed.Endorsed)
		}
	}
	c.require(history.IsPruned || removed.IsSubsetOf(endorsed), ruleCompleteLabel, history,
		"receipt %v has removed ledgers %v, but its controller recorded endorsements of %v", history.ReceiptID, removed, endorsed)
}
