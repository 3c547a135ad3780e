package checker

import (
	"cmp"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
)

// The sequential model of a receipt is its stage: stageAbsent before it is
// created, then its version number, and the version count once it is consumed or redeemed.
const stageAbsent = -1

// stageRange is the model input of a read: the stages in which its answer is right.
type stageRange struct{ first, last int }

// stageEntry is the model input of a write: the stage that it enters.
type stageEntry int

var receiptModel = porcupine.Model{
	Init: func() any { return stageAbsent },
	Step: func(state, input, _ any) (bool, any) {
		stage := state.(int)
		if entered, isWrite := input.(stageEntry); isWrite {
			return int(entered) == stage+1, int(entered)
		}
		allowed := input.(stageRange)
		return allowed.first <= stage && stage <= allowed.last, stage
	},
}

// recordVisibility sets visibleAt of the orders that c's reads show. Each receipt is checked by
// itself, so this is what requires all receipts of an order to change at the same time.
func (c *chain) recordVisibility() {
	for _, read := range c.reads {
		shown := c.findVersionAt(read.ledger, read.view.Version)
		if shown == nil || read.view.Status == calllog.Unknown {
			continue
		}
		shown.order.visibleAt = min(shown.order.visibleAt, read.end)
		for _, attempt := range shown.attempts {
			if read.view.Status == tombstoneStatuses[attempt.item.Type] {
				attempt.order.visibleAt = min(attempt.order.visibleAt, read.end)
			}
		}
	}
}

func (c *Checker) checkReads(chain *chain) {
	var operations []porcupine.Operation
	addWrite := func(stage int, order *order) {
		end := int64(min(order.end, order.visibleAt))
		if order.outcome == calllog.Refused {
			end = math.MaxInt64 // a restoration may follow the refusal at any time, or never
		}
		operations = append(operations, porcupine.Operation{Input: stageEntry(stage), Call: int64(order.start), Return: max(end, int64(order.start))})
	}
	for stage, version := range chain.versions {
		addWrite(stage, version.order)
	}
	if chain.finalStep != nil {
		addWrite(len(chain.versions), chain.finalStep.order)
	}
	for _, read := range chain.reads {
		if allowed, isPossible := c.checkAnswer(chain, read); isPossible {
			operations = append(operations, porcupine.Operation{Input: allowed, Call: int64(read.start), Return: int64(read.end)})
		}
	}
	if verdict := porcupine.CheckOperationsTimeout(receiptModel, operations, c.SearchTimeout); verdict == porcupine.Unknown {
		c.reportViolation(LinearizableReads, chain.creation.order.call,
			"undecided: the search for a linearization of receipt %v timed out after %s", chain.id, c.SearchTimeout)
	} else if verdict != porcupine.Ok {
		c.reportViolation(LinearizableReads, chain.creation.order.call, "the reads and orders of receipt %v are not linearizable", chain.id)
	}
	c.checkCausalOrder(chain)
	c.checkFinalState(chain)
}

// findNextVersionAt returns the first version from start on that ledger controls, or math.MaxInt.
func (c *chain) findNextVersionAt(ledger label.LedgerID, start int) int {
	for number := start; number < len(c.versions); number++ {
		if c.versions[number].state.Controller == ledger {
			return number
		}
	}
	return math.MaxInt
}

// checkAnswer returns the stages in which read's answer is right, or reports that there are none.
func (c *Checker) checkAnswer(chain *chain, read read) (stageRange, bool) {
	view := read.view
	if view.Status == calllog.Unknown {
		return stageRange{stageAbsent, chain.findNextVersionAt(read.ledger, 0) - 1}, true
	}
	promise := SingleControl
	if view.Status != calllog.Active {
		promise = Atomicity
	}
	if view.Version >= uint64(len(chain.versions)) || !chain.explainsStatus(read) {
		c.reportViolation(promise, read.call, "version %d of receipt %v is %s at ledger %d, which no order explains",
			view.Version, chain.id, view.Status, read.ledger)
		return stageRange{}, false
	}
	number := int(view.Version)
	// A source may learn of the settlement late, but not after the receipt is back.
	allowed := stageRange{number + 1, chain.findNextVersionAt(read.ledger, number+1) - 1}
	if view.Status == calllog.Active || view.Status == calllog.Outgoing {
		c.checkLiveAnswer(&chain.versions[number], read)
		allowed.first = number
		if view.Status == calllog.Active || chain.isFinalAt(number, read.ledger) {
			allowed.last = number
		}
	}
	return allowed, true
}

// isFinalAt reports whether ledger decided the order that consumed or redeemed version number.
func (c *chain) isFinalAt(number int, ledger label.LedgerID) bool {
	return c.finalStep != nil && number == len(c.versions)-1 && c.finalStep.order.destination == ledger
}

func (c *chain) explainsStatus(read read) bool {
	number := int(read.view.Version)
	version := &c.versions[number]
	if version.state.Controller != read.ledger {
		return read.view.Status == calllog.Consumed && c.isFinalAt(number, read.ledger)
	}
	return read.view.Status == calllog.Active || slices.ContainsFunc(version.attempts, func(attempt step) bool {
		if read.view.Status == calllog.Outgoing {
			return attempt.order.start <= read.end
		}
		return attempt.order.outcome == calllog.Saved && read.view.Status == tombstoneStatuses[attempt.item.Type]
	})
}

var tombstoneStatuses = map[string]string{
	calllog.Transfer: calllog.Moved, calllog.Merge: calllog.Consumed, calllog.Split: calllog.Consumed, calllog.Redeem: calllog.Redeemed,
}

func (c *Checker) checkLiveAnswer(version *version, read read) {
	view, expected, truth := read.view, version.state, version.ancestry
	if view.Owner != expected.Owner || view.Holder != expected.Holder || view.Kind != expected.Kind || view.Controller != expected.Controller ||
		!slices.Equal(view.Backing, expected.Backing) {
		c.reportViolation(LinearizableReads, read.call, "owner, lock, kind, backing or controller of receipt %v differs from the state saved at %s",
			view.ID, c.formatLocation(version.order.call))
	}
	if view.Status == calllog.Outgoing {
		truth.possible = truth.possible.Union(version.getAttemptedDestinations())
	}
	c.checkLabel(read.call, view, truth)
}

// checkCausalOrder checks that a ledger's answers never regress within one
// version, from a tombstone to OUTGOING to ACTIVE. Stages do not capture that order.
func (c *Checker) checkCausalOrder(chain *chain) {
	compareProgress := func(a, b read) int {
		return cmp.Or(cmp.Compare(a.ledger, b.ledger), cmp.Compare(a.view.Version, b.view.Version),
			cmp.Compare(statusRanks[a.view.Status], statusRanks[b.view.Status]))
	}
	// Within equal answers the order is by start, so that they cannot conflict with each other.
	slices.SortFunc(chain.reads, func(a, b read) int { return cmp.Or(compareProgress(a, b), cmp.Compare(a.start, b.start)) })
	var latest *read // the read at the current ledger that started last
	for index, current := range chain.reads {
		switch {
		case latest == nil || latest.ledger != current.ledger || current.start >= latest.start:
			latest = &chain.reads[index]
		case current.end < latest.start:
			c.reportViolation(LinearizableReads, latest.call, "receipt %v is %s with version %d, after it was %s with version %d at %s",
				chain.id, latest.view.Status, latest.view.Version, current.view.Status, current.view.Version, c.formatLocation(current.call))
			return
		}
	}
}

var statusRanks = map[string]int{
	calllog.Unknown: 0, calllog.Active: 1, calllog.Outgoing: 2, calllog.Moved: 3, calllog.Consumed: 3, calllog.Redeemed: 3,
}

func (c *Checker) checkFinalState(chain *chain) {
	controller := chain.versions[len(chain.versions)-1].state.Controller
	for _, read := range chain.reads {
		if read.isFinal && read.view.Status == calllog.Outgoing {
			c.reportViolation(Atomicity, read.call, "receipt %v is still OUTGOING at ledger %d after all orders finished", chain.id, read.ledger)
		} else if read.isFinal && chain.finalStep == nil && read.ledger == controller && read.view.Status != calllog.Active {
			c.reportViolation(SingleControl, read.call, "receipt %v is %s at its last controller, ledger %d", chain.id, read.view.Status, controller)
		}
	}
}
