package checker

import (
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// eventPhase is how far the ledgers' events have taken one version.
type eventPhase int

const (
	phaseAbsent eventPhase = iota
	phaseActive
	phaseOutgoing
	phaseEnded
)

// transition is the effect of an event on one version. version is nil unless
// the orders produced it at the controller that the event names.
type transition struct {
	version  *version
	from, to eventPhase
}

// AddEvents adds all committed events of ledger, for a caller that can see them
// at every ledger. They must then take each version through its phases once.
func (c *Checker) AddEvents(ledger label.LedgerID, events []message.Event) { c.events[ledger] = events }

// checkEvents replays the events of all ledgers in a causal order. If an event
// has no position in any such order, a receipt had two controllers or none.
func (c *Checker) checkEvents() {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for ledger := range c.events {
			for len(c.events[ledger]) > 0 && c.applyEvent(label.LedgerID(ledger), &c.events[ledger][0]) {
				c.events[ledger], hasAdvanced = c.events[ledger][1:], true
			}
		}
	}
	for ledger, blocked := range c.events {
		if len(blocked) > 0 {
			c.reportViolation(SingleControl, call{}, "event %s of order %s at ledger %d uses a receipt that the ledger does not control",
				blocked[0].Kind, blocked[0].ID, ledger)
		}
	}
}

// applyEvent applies event if its causes are applied, and reports whether it did.
func (c *Checker) applyEvent(ledger label.LedgerID, event *message.Event) bool {
	transitions := c.listTransitions(ledger, event)
	for _, next := range transitions {
		if next.version == nil || next.version.phase != next.from || (next.from == phaseOutgoing && next.version.lastEventID != event.ID) {
			return false
		}
	}
	for _, next := range transitions {
		next.version.phase, next.version.lastEventID = next.to, event.ID
	}
	isSave := event.Kind == message.EventSettled || event.Kind == message.EventRedeemed
	if known := c.orderByID[event.ID]; isSave && (known == nil || known.outcome != calllog.Saved) {
		c.reportViolation(SingleControl, call{}, "ledger %d has event %s of order %s, which no client saw SAVED", ledger, event.Kind, event.ID)
	}
	return true
}

func (c *Checker) listTransitions(ledger label.LedgerID, event *message.Event) (transitions []transition) {
	addTransition := func(id receipt.ID, number uint64, controller label.LedgerID, from, to eventPhase) {
		transitions = append(transitions, transition{c.chainByID[id].findVersionAt(controller, number), from, to})
	}
	switch event.Kind {
	case message.EventExported:
		for _, input := range event.Versions {
			addTransition(input.ID, input.Version, ledger, phaseActive, phaseOutgoing)
		}
	case message.EventSettled:
		for _, input := range event.Inputs {
			addTransition(input.ID, input.Version, input.Source, phaseOutgoing, phaseEnded)
		}
	case message.EventRestored:
		for _, view := range event.Receipts {
			addTransition(view.State.ID, view.State.Version-1, ledger, phaseOutgoing, phaseEnded)
		}
	case message.EventRedeemed:
		addTransition(event.Receipts[0].State.ID, event.Receipts[0].State.Version, ledger, phaseActive, phaseEnded)
	default:
	}
	if event.Kind == message.EventIssued || event.Kind == message.EventSettled || event.Kind == message.EventRestored {
		for _, output := range event.Receipts {
			addTransition(output.State.ID, output.State.Version, ledger, phaseAbsent, phaseActive)
		}
	}
	return transitions
}

// findVersionAt returns version number if c exists and has it at controller, and otherwise nil.
func (c *chain) findVersionAt(controller label.LedgerID, number uint64) *version {
	if c == nil || number >= uint64(len(c.versions)) || c.versions[number].state.Controller != controller {
		return nil
	}
	return &c.versions[number]
}
