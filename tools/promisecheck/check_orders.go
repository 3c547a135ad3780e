package main

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// decision is the first final answer to an order, or else its last call.
type decision struct {
	*call
	submittedAt time.Duration
	// height is that of the block that saved the order, or 0.
	height uint64
	// blockTime is the time of that block, or 0.
	blockTime receipt.Timestamp
}

// output is a state that a saved order produced. Restorations raise its version
// and change nothing else, until one saved order consumes it.
type output struct {
	receipt.State
	producer, consumer *decision
	consumedVersion    uint64
	// parents are the inputs of its item, and children the outputs of the item that consumed it.
	parents, children []*output
	// controllers held it or an ancestor. reached adds the destinations of refused orders.
	controllers, reached label.Set
}

// networkFacts is what the checker knows besides the calls.
type networkFacts struct {
	ledgerCount int
	dishonest   label.Set
	// destroyed has the ledgers that the last phase retires without a drain. Only they can undo a fast order.
	destroyed       label.Set
	initialPolicy   message.Policy
	keepsAllHistory bool
	authority       receipt.PublicKey
	// maxClockLag bounds how far a block's time is behind the clients' clock.
	maxClockLag time.Duration
	// logStarts is the result of findLogStarts before the final phase.
	logStarts map[label.LedgerID]uint64
}

// checker derives the true history from the saved orders alone.
type checker struct {
	networkFacts
	report
	// retired has the ledgers that the last phase retires.
	retired   label.Set
	decisions map[receipt.OrderID]*decision
	// outputs are in ascending order of version.
	outputs map[receipt.ID][]*output
	// unsaved holds the orders on each receipt that were not saved.
	unsaved map[receipt.ID][]*decision
	// detectedAt holds a time by which an honest ledger had committed the evidence.
	detectedAt map[label.LedgerID]time.Duration
	// policyChanges are the saved ones, in ascending order of version.
	policyChanges map[label.LedgerID][]*call
	shedOrders    []*call
}

// checkCalls requires that the one dishonest ledger, if any, follows the protocol
// for the recorded receipts, and that it was detected before the final reads.
func checkCalls(calls []call, facts networkFacts) report {
	c := &checker{
		networkFacts: facts, policyChanges: map[label.LedgerID][]*call{}, decisions: map[receipt.OrderID]*decision{},
		outputs: map[receipt.ID][]*output{}, unsaved: map[receipt.ID][]*decision{}, detectedAt: map[label.LedgerID]time.Duration{},
	}
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.End, b.End) })
	c.retired = listRetiredLedgers(calls)
	c.resolveIdempotencyKeys(calls)
	c.checkCommits(calls)
	c.checkSigners(calls)
	c.checkThresholds(calls)
	c.checkCash(calls)
	allCalls := calls
	calls = c.checkRetirement(calls)
	c.collectEvidence(calls)
	c.collectPolicies(calls)
	c.collectDecisions(calls)
	c.collectOutputs()
	isIssued := map[string]bool{}
	for _, decided := range c.decisions {
		if decided.Status == client.Saved {
			c.linkInputs(decided)
			c.checkConservation(decided)
			c.checkTerms(decided)
		}
		if decided.Status == client.Saved && decided.Warrant != "" {
			c.require(!isIssued[decided.Warrant], ruleUniqueWarrant, decided.call, "warrant %s is issued twice", decided.Warrant)
			isIssued[decided.Warrant] = true
		}
	}
	for index := range calls {
		recorded := &calls[index]
		c.checkOutage(recorded)
		c.checkOldDisks(recorded)
		c.checkArchive(recorded)
		c.checkCode(recorded)
		switch recorded.Kind {
		case callFind:
			c.checkSearch(recorded)
		case callHoldings, callExposure:
			c.checkListing(recorded)
		case callHistory:
			c.checkHistory(recorded)
		case callStatement:
			c.checkStatement(recorded)
		case callStock:
			c.checkStock(recorded)
		case callGetPolicy:
			c.checkPolicyRead(recorded)
		case callReconcile:
			c.checkBalances(recorded)
		default:
		}
	}
	c.checkReads(calls)
	c.checkFeeds(calls)
	c.checkFinalState(calls)
	c.checkRetirementStatements(allCalls)
	return c.report
}

func (c *checker) collectDecisions(calls []call) {
	lastCalls := map[callKind]map[receipt.OrderID]*call{callSubmit: {}, callStatus: {}, callCancel: {}}
	for index := range calls {
		recorded := &calls[index]
		if recorded.IsShed {
			c.shedOrders = append(c.shedOrders, recorded)
			continue
		}
		if lastCalls[recorded.Kind] == nil ||
			!c.require(recorded.OrderID != receipt.OrderID{}, ruleProgress, recorded, "key %s never got an order: %s", recorded.IdempotencyKey, recorded.Error) {
			continue
		}
		lastCalls[recorded.Kind][recorded.OrderID] = recorded
		decided := cmp.Or(c.decisions[recorded.OrderID], &decision{call: recorded, submittedAt: recorded.Start})
		decided.height, decided.blockTime = max(decided.height, recorded.Height), max(decided.blockTime, recorded.BlockTime)
		c.decisions[recorded.OrderID], decided.submittedAt = decided, min(decided.submittedAt, recorded.Start)
		if decided.Status == client.Pending {
			decided.call = recorded
		}
		c.require(recorded.Status == client.Pending || recorded.Status == decided.Status && slices.EqualFunc(recorded.Views, decided.Views, c.areViewsEqual),
			ruleFinalOutcome, recorded, "order %v is %v, and differs from the earlier %v", recorded.OrderID, recorded.Status, decided.Status)
	}
	for id, last := range lastCalls[callSubmit] {
		c.require(last.Status != client.Pending || last.IsPruned && (c.decisions[id].Status != client.Pending || last.IdempotencyKey != ""), ruleProgress, last,
			"order %v is still PENDING: %s", id, last.Error)
	}
	for id, last := range lastCalls[callStatus] {
		c.require(last.Status != client.Pending || last.IsPruned, ruleProgress, last,
			"order %v is PENDING, expected %v %s: %s", id, c.decisions[id].Status, c.decisions[id].Reason, last.Error)
	}
}

// areViewsEqual compares the origins only if both views have one, because JSON omits it, as it does a redeemed receipt's controller.
// A repeated outcome also shows the taint that the client has learned of meanwhile.
func (c *checker) areViewsEqual(a, b message.ReceiptView) bool {
	liars := a.Label.Ledgers().Intersect(c.dishonest)
	a.TaintedBy, b.TaintedBy = a.TaintedBy.Subtract(liars), b.TaintedBy.Subtract(liars)
	if unset := (receipt.State{}).Origin; a.State.Origin == unset || b.State.Origin == unset {
		a.State.Origin = b.State.Origin
	}
	if a.Status == message.StatusRedeemed {
		a.State.Controller = b.State.Controller
	}
	return bytes.Equal(a.AppendTo(nil), b.AppendTo(nil))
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
	return o != nil && o.Controller == state.Controller && o.Owner == state.Owner && o.Kind == state.Kind && slices.Equal(o.Backing, state.Backing) &&
		o.Terms.GetValue() == state.Terms.GetValue()
}

func (o *output) isConsumedBefore(at time.Duration) bool {
	return o.consumer != nil && o.consumer.End < at
}

func (c *checker) linkInputs(decided *decision) {
	for _, input := range decided.Inputs {
		if decided.IdempotencyKey != "" && len(decided.Views) == 1 {
			input.Version = decided.Views[0].State.Version - 1
		}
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
				child.parents, parent.children = append(child.parents, parent), append(parent.children, child)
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
		owner := decided.getNewOwner(index)
		if decided.IsSwap {
			c.require(view.Confirmed, ruleAtomicity, decided.call, "swap %v settled with unconfirmed receipt %v", decided.OrderID, view.State.ID)
		}
		c.require(view.State.Owner == owner, ruleAtomicity, decided.call, "owner is %v, expected %v", view.State.Owner, owner)
	}
	c.require(len(consumed) == 0 || maps.Equal(consumed, produced), ruleAtomicity, decided.call,
		"order %v produced %v, expected %v", decided.OrderID, produced, consumed)
}

func (c *checker) checkTerms(decided *decision) {
	for _, view := range decided.Views {
		if !view.Status.IsLive() {
			continue
		}
		if !decided.IsFastMode {
			c.require(view.Confirmed, ruleOrderTerms, decided.call, "order %v in confirmed mode saved the unconfirmed receipt %v", decided.OrderID, view.State.ID)
		}
		if c.isUnderRequireConfirmed(decided) {
			c.require(view.Confirmed, ruleOrderTerms, decided.call,
				"order %v saved the unconfirmed receipt %v under the policy require_confirmed", decided.OrderID, view.State.ID)
		}
		if !decided.Trusted.IsEmpty() {
			c.require(view.Label.Ledgers().IsSubsetOf(decided.Trusted), ruleOrderTerms, decided.call,
				"order %v saved label %v, and trusts only %v", decided.OrderID, view.Label, decided.Trusted)
		}
	}
}

func addBacking(totals map[label.LedgerID]uint64, backing receipt.Backing) {
	for _, share := range backing {
		totals[share.Issuer] += share.Quantity
	}
}
