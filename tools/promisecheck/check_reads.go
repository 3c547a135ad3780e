package main

import (
	"slices"
	"sort"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

type ledgerReceipt struct {
	ledger label.LedgerID
	id     receipt.ID
}

// observation is the latest step of a receipt that a ledger had shown by a time.
type observation struct {
	at   time.Duration
	rank uint64
}

// computeRank orders the views of one receipt at one ledger.
func computeRank(view *message.ReceiptView) uint64 {
	return view.State.Version<<3 | uint64(view.Status)
}

// checkReads checks every view that a call returned. calls are in order of End.
func (c *checker) checkReads(calls []call) {
	observed := map[ledgerReceipt][]observation{}
	for index := range calls {
		recorded := &calls[index]
		c.require(!recorded.IsDuplicate, ruleSingleControl, recorded, "%s", recorded.Error)
		// A repeated outcome shows the past, and listings have their own check.
		decided := c.decisions[recorded.OrderID]
		if recorded.Kind == callHoldings || recorded.Kind == callExposure || decided != nil && decided.call != recorded {
			continue
		}
		for _, view := range recorded.Views {
			if recorded.Kind == callFind && recorded.Interface != viaSDK && !view.Status.IsLive() {
				c.checkView(recorded, &view) // JSON does not name the ledger of a tombstone.
				continue
			}
			key, rank := ledgerReceipt{recorded.Ledger, view.State.ID}, computeRank(&view)
			earlier := observed[key]
			count := sort.Search(len(earlier), func(index int) bool { return earlier[index].at >= recorded.Start })
			c.require(decided != nil || count == 0 || rank >= earlier[count-1].rank, ruleFreshRead, recorded,
				"receipt %v is %v at version %d, after this ledger showed a later step", view.State.ID, view.Status, view.State.Version)
			if view.Status == message.StatusUnknown {
				c.require(recorded.Kind != callFind, ruleSingleControl, recorded, "no ledger has receipt %v", view.State.ID)
				continue
			}
			if len(earlier) == 0 || rank > earlier[len(earlier)-1].rank {
				observed[key] = append(earlier, observation{recorded.End, rank})
			}
			c.checkView(recorded, &view)
		}
	}
}

// checkSearch requires that a search to which all ledgers answered does not stop at an earlier controller.
func (c *checker) checkSearch(recorded *call) {
	if !recorded.isComplete() {
		return
	}
	for _, view := range recorded.Views {
		origin := c.findOutput(&view.State)
		isStale := view.Status == message.StatusMoved || view.Status.IsLive() && origin != nil && origin.isConsumedBefore(recorded.Start)
		c.require(!isStale, ruleSearch, recorded, "receipt %v is %v at version %d, expected its successor", view.State.ID, view.Status, view.State.Version)
	}
}

func (c *checker) checkView(recorded *call, view *message.ReceiptView) {
	state := &view.State
	origin := c.findOutput(state)
	if !view.Status.IsLive() {
		c.require(origin != nil && origin.consumer != nil && origin.consumedVersion == state.Version && origin.consumer.submittedAt < recorded.End,
			ruleAtomicity, recorded, "receipt %v is %v, but no saved order consumed version %d", state.ID, view.Status, state.Version)
		return
	}
	if !c.require(origin.matchesState(state) && state.Controller == recorded.Ledger && origin.producer.submittedAt < recorded.End,
		ruleSingleControl, recorded, "no saved order produced %+v at this ledger", *state) {
		return
	}
	if consumer := origin.consumer; consumer != nil {
		// A certified read omits the order's ID. The version identifies it too, because only one order exports each.
		isSameOrder := view.OrderID == consumer.OrderID ||
			view.OrderID == receipt.OrderID{} && view.MovedTo == consumer.Ledger && state.Version == origin.consumedVersion
		isAwaitingNotice := view.Status == message.StatusOutgoing && isSameOrder && consumer.Ledger != recorded.Ledger
		c.require(state.Version <= origin.consumedVersion && (recorded.Start < consumer.End || isAwaitingNotice), ruleSingleControl, recorded,
			"receipt %v is %v at version %d, but order %v consumed version %d", state.ID, view.Status, state.Version, consumer.OrderID, origin.consumedVersion)
	}
	c.checkLabel(recorded, view, origin)
}

func (c *checker) computeAncestry(o *output) {
	if !o.controllers.IsEmpty() {
		return
	}
	o.controllers, o.reached = label.NewSet(o.Controller), label.NewSet(o.Controller)
	for _, refused := range c.unsaved[o.ID] {
		o.reached.Add(refused.Ledger)
	}
	for _, parent := range o.parents {
		c.computeAncestry(parent)
		o.controllers, o.reached = o.controllers.Union(parent.controllers), o.reached.Union(parent.reached)
	}
}

// getReachedLedgers returns the ledgers that a label of o can name. It needs computeAncestry.
func (o *output) getReachedLedgers(status message.Status) label.Set {
	reached := o.reached
	if status == message.StatusOutgoing && o.consumer != nil {
		reached.Add(o.consumer.Ledger)
	}
	return reached
}

func (c *checker) checkLabel(recorded *call, view *message.ReceiptView, origin *output) {
	c.computeAncestry(origin)
	id, graph := view.State.ID, view.Label.Ledgers()
	named, required := graph.Union(view.Label.Removed), origin.Backing.Issuers().Union(label.NewSet(origin.Controller))
	c.require(recorded.Kind != callEndorse || view.Confirmed && graph == required, ruleCompleteLabel, recorded,
		"endorsed receipt %v has label %v and confirmed %t, expected %v and true", id, view.Label, view.Confirmed, required)
	if !view.Confirmed && view.State.Version == origin.Version {
		for _, parent := range origin.parents {
			required.Add(parent.Controller)
		}
	}
	c.require(required.IsSubsetOf(graph) && origin.controllers.IsSubsetOf(named), ruleCompleteLabel, recorded,
		"receipt %v has label %v, expected %v in the graph and %v in the graph or removed", id, view.Label, required, origin.controllers)
	reached := origin.getReachedLedgers(view.Status)
	c.require(len(view.Label.Entries) == graph.Len() && named.IsSubsetOf(reached), ruleBoundedLabel, recorded,
		"receipt %v has label %v, expected at most one entry for each of %v", id, view.Label, reached)
	for version := origin.Version; version < view.State.Version; version++ {
		c.require(slices.ContainsFunc(c.unsaved[id], func(refused *decision) bool {
			return named.Contains(refused.Ledger) &&
				slices.ContainsFunc(refused.Inputs, func(input receipt.State) bool {
					return input.ID == id && (input.Version == version || refused.IdempotencyKey != "" && input.Version < version)
				})
		}), ruleCompleteLabel, recorded, "receipt %v has label %v, without a ledger that could have returned version %d", id, view.Label, version)
	}
	c.checkTaint(recorded, view, origin)
}
