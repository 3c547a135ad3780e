package block

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// DecideRequest makes retries of the request no-ops until its deadline, after which they are dropped anyway.
func (c *Context) DecideRequest(id *receipt.OrderID, decided state.DecisionState, reason message.Reason) {
	if decided == state.DecisionRejected {
		c.RequireSerialPhase() // The request may depend on one that it has overtaken.
	}
	c.keepDecision(&c.RequestDecisions, state.TimerRequestGroup, state.TimerRequestDecision, id, state.Decision{State: decided, Reason: reason})
}

// IsBeyondHorizon bounds the part of the archive that must lack a settlement for an order to have expired.
func (c *Context) IsBeyondHorizon(deadline receipt.Timestamp) bool {
	return c.Block.Time.Add(transition.DecisionHorizon) < deadline
}

// RecordRegistration lets a watch find the block's EventRegistered of orderID until its deadline, which must not be beyond the horizon.
func (c *Context) RecordRegistration(orderID *receipt.OrderID) {
	if c.Block.Time <= orderID.Deadline() {
		c.keepDecision(&c.Registrations, state.TimerRegistrationGroup, state.TimerRegistration, orderID, state.Decision{State: state.DecisionCompleted})
	}
}

func (c *Context) keepDecision(decisions *state.DecisionStore, groupTimer, individualTimer state.TimerKind, id *receipt.OrderID, decided state.Decision) {
	decided.Height = c.Block.Height
	isGrouped := c.MaybeGroupDecision(decisions, groupTimer, id, decided, c.ID)
	if !isGrouped {
		decisions.PutIndividualDecision(id, decided)
		c.Retention.AddTimer(id.Deadline(), individualTimer, id[:])
	}
}

// RejectRequest decides a request that has failed.
func (c *Context) RejectRequest(id receipt.OrderID, reason message.Reason) {
	c.DecideRequest(&id, state.DecisionRejected, reason)
	c.EmitEvent(&message.Event{Kind: message.EventRejected, ID: id, Reason: reason})
}

// CompleteRequest decides the request that outcome answers.
func (c *Context) CompleteRequest(outcome *message.Event) {
	c.DecideRequest(&outcome.ID, state.DecisionCompleted, message.ReasonNone)
	c.EmitEvent(outcome)
}

// AcknowledgeRequest completes a request whose outcome has no contents.
func (c *Context) AcknowledgeRequest(id receipt.OrderID) {
	c.CompleteRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// MaybePruneDecisionGroup handles the timer of a group, unless the block has deleted too many
// decisions already. visit, unless nil, gets each deleted decision.
func (c *Context) MaybePruneDecisionGroup(decisions *state.DecisionStore, kind state.TimerKind, argument []byte, visit func(receipt.OrderID, state.Decision, label.LedgerID)) {
	if c.prunedDecisionCount >= state.MaxGroupDecisions {
		c.Retention.AddTimer(c.Block.Time, kind, argument)
		return
	}
	decisions.DeleteGroup(receipt.Timestamp(binary.BigEndian.Uint64(argument)), func(id receipt.OrderID, decided state.Decision, source label.LedgerID) {
		c.prunedDecisionCount++
		if visit != nil {
			visit(id, decided, source)
		}
	})
}
