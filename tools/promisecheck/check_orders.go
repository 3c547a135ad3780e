package main

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

type rule string

const (
	ruleSingleControl rule = "single_control"
	ruleCompleteLabel rule = "complete_label"
	ruleBoundedLabel  rule = "bounded_label"
	ruleFreshRead     rule = "fresh_read"
	ruleAtomicity     rule = "atomicity"
	ruleProgress      rule = "progress"
	ruleFinalOutcome  rule = "final_outcome"
	ruleTaint         rule = "taint"
	ruleListing       rule = "listing"
)

type violation struct {
	rule rule
	text string
}

// decision is the first final answer to an order, or else its last call.
type decision struct {
	*call
	submittedAt time.Duration
}

// output is a state that a saved order produced. Restorations raise its version
// and change nothing else, until one saved order consumes it.
type output struct {
	receipt.State
	producer, consumer *decision
	consumedVersion    uint64
	// parents are the inputs of its item.
	parents []*output
	// controllers held it or an ancestor. reached adds the destinations of refused orders.
	controllers, reached label.Set
}

// checker derives the true history from the saved orders alone.
type checker struct {
	dishonest label.Set
	decisions map[receipt.OrderID]*decision
	// outputs are in ascending order of version.
	outputs map[receipt.ID][]*output
	// unsaved holds the orders on each receipt that were not saved.
	unsaved    map[receipt.ID][]*decision
	violations []violation
}

// checkCalls requires that the dishonest ledgers follow the protocol for the
// recorded receipts, and that they were detected before the final reads.
func checkCalls(calls []call, dishonest label.Set) []violation {
	c := &checker{
		dishonest: dishonest, decisions: map[receipt.OrderID]*decision{},
		outputs: map[receipt.ID][]*output{}, unsaved: map[receipt.ID][]*decision{},
	}
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.End, b.End) })
	c.collectDecisions(calls)
	c.collectOutputs()
	for _, decided := range c.decisions {
		if decided.Status == client.Saved {
			c.linkInputs(decided)
			c.checkConservation(decided)
		}
	}
	c.checkReads(calls)
	c.checkFinalState(calls)
	return c.violations
}

func (c *checker) require(condition bool, broken rule, recorded *call, format string, arguments ...any) bool {
	if !condition {
		prefix := fmt.Sprintf("%s call at ledger %d with start %d: ", recorded.Kind, recorded.Ledger, recorded.Start)
		c.violations = append(c.violations, violation{broken, prefix + fmt.Sprintf(format, arguments...)})
	}
	return condition
}

func (c *checker) collectDecisions(calls []call) {
	lastCalls := map[callKind]map[receipt.OrderID]*call{callSubmit: {}, callStatus: {}}
	for index := range calls {
		recorded := &calls[index]
		if lastCalls[recorded.Kind] == nil {
			continue
		}
		lastCalls[recorded.Kind][recorded.OrderID] = recorded
		decided := cmp.Or(c.decisions[recorded.OrderID], &decision{recorded, recorded.Start})
		c.decisions[recorded.OrderID], decided.submittedAt = decided, min(decided.submittedAt, recorded.Start)
		if decided.Status == client.Pending {
			decided.call = recorded
		}
		c.require(recorded.Status == client.Pending || recorded.Status == decided.Status && reflect.DeepEqual(recorded.Views, decided.Views),
			ruleFinalOutcome, recorded, "order %v is %v, and differs from the earlier %v", recorded.OrderID, recorded.Status, decided.Status)
	}
	for id, last := range lastCalls[callSubmit] {
		c.require(last.Status != client.Pending || last.IsPruned && c.decisions[id].Status != client.Pending, ruleProgress, last,
			"order %v is still PENDING: %s", id, last.Error)
	}
	for id, last := range lastCalls[callStatus] {
		c.require(last.Status != client.Pending || last.IsPruned, ruleProgress, last,
			"order %v is PENDING, expected %v %s: %s", id, c.decisions[id].Status, c.decisions[id].Reason, last.Error)
	}
}

func (c *checker) collectOutputs() {
	for _, decided := range c.decisions {
		if decided.Status != client.Saved {
			for _, input := range decided.Inputs {
				c.unsaved[input.ID] = append(c.unsaved[input.ID], decided)
			}
		} else if !decided.IsRedemption {
			for _, view := range decided.Views {
				c.outputs[view.State.ID] = append(c.outputs[view.State.ID], &output{State: view.State, producer: decided})
			}
		}
	}
	for _, outputs := range c.outputs {
		slices.SortFunc(outputs, func(a, b *output) int { return cmp.Compare(a.Version, b.Version) })
	}
}

// findOutput returns the output that state is or was restored from, or nil.
func (c *checker) findOutput(state *receipt.State) *output {
	for _, candidate := range slices.Backward(c.outputs[state.ID]) {
		if candidate.Version <= state.Version {
			return candidate
		}
	}
	return nil
}

func (o *output) matchesState(state *receipt.State) bool {
	return o != nil && o.Controller == state.Controller && o.Owner == state.Owner && o.Kind == state.Kind && slices.Equal(o.Backing, state.Backing)
}

func (c *checker) linkInputs(decided *decision) {
	for _, input := range decided.Inputs {
		parent := c.findOutput(&input)
		if !c.require(parent.matchesState(&input) && parent.consumer == nil, ruleSingleControl, decided.call,
			"order %v consumed %+v, which no saved order produced or another one consumed", decided.OrderID, input) {
			continue
		}
		parent.consumer, parent.consumedVersion = decided, input.Version
		for _, view := range decided.Views {
			// An order of this workload is either transfers, or one merge or split.
			if view.Status.IsLive() && (view.State.ID == input.ID || view.State.Version == 0) {
				child := c.findOutput(&view.State)
				child.parents = append(child.parents, parent)
			}
		}
	}
}

func (c *checker) checkConservation(decided *decision) {
	if decided.IsRedemption {
		return
	}
	consumed, produced := map[label.LedgerID]uint64{}, map[label.LedgerID]uint64{}
	for _, input := range decided.Inputs {
		addBacking(consumed, input.Backing)
	}
	for index, view := range decided.Views {
		addBacking(produced, view.State.Backing)
		owner := decided.Owner
		if decided.IsSwap {
			owner = decided.Inputs[(index+1)%2].Owner
			c.require(view.Confirmed, ruleAtomicity, decided.call, "swap %v settled with unconfirmed receipt %v", decided.OrderID, view.State.ID)
		}
		c.require(view.State.Owner == owner, ruleAtomicity, decided.call, "owner is %v, expected %v", view.State.Owner, owner)
	}
	c.require(len(consumed) == 0 || maps.Equal(consumed, produced), ruleAtomicity, decided.call,
		"order %v produced %v, expected %v", decided.OrderID, produced, consumed)
}

func addBacking(totals map[label.LedgerID]uint64, backing receipt.Backing) {
	for _, share := range backing {
		totals[share.Issuer] += share.Quantity
	}
}
