package sim

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Call is one request that the client submits until it has a final outcome.
type Call struct {
	Request message.Request
	ID      receipt.OrderID
	Inputs  []receipt.State
	// Event is the final outcome, or nil. An expiry is a refusal with message.ReasonExpired. If the
	// decider is retired before it answers, Event has only a kind, and otherwise is that ledger's.
	Event *message.Event
	// Result is how the SDK has ended the call.
	Result tracking.Result
	// OnDone, unless nil, is called when Event is set.
	OnDone func()

	client   *Client
	start    receipt.Timestamp
	encoded  []byte
	decision *message.Event
	decider  label.LedgerID
	sources  label.Set
	// isFast means that the destination's certificate suffices.
	isFast bool
}

// IsDone reports whether the call has its final outcome.
func (c *Call) IsDone() bool { return c.Event != nil }

// IsSaved reports whether the request took effect.
func (c *Call) IsSaved() bool {
	return c.IsDone() && c.Event.Kind != message.EventRefused && c.Event.Kind != message.EventRejected
}

// Outputs returns the states in the outcome of a saved request.
func (c *Call) Outputs() (states []receipt.State) {
	if c.IsSaved() {
		for _, view := range c.Event.Receipts {
			states = append(states, view.State)
		}
	}
	return states
}

// Submit signs request with every key that it needs, and submits it. inputs are
// the states that it consumes. A zero Request.Deadline gets a default.
func (c *Client) Submit(request message.Request, inputs []receipt.State) *Call {
	s := c.simulation
	call := &Call{
		client: c, Inputs: inputs, start: s.Now(),
		decider: request.Ledger, sources: label.NewSet(request.Ledger),
	}
	if request.Kind == message.RequestOrder {
		call.decider, call.sources = request.Order.Header.Destination, request.Order.Sources()
		call.isFast = request.Order.Header.Mode == receipt.ModeFast
	} else if request.Deadline == 0 {
		request.Deadline, request.Reference = s.Now().Add(requestLifetime), fmt.Sprint(len(c.calls))
	}
	call.ID = request.ComputeID(s.Manifest.Network)
	request.OperatorSignature = OperatorSigner(request.Ledger).Sign(call.ID)
	if request.Kind.NeedsAuthoritySignature() {
		request.OperatorSignature = AuthoritySigner().Sign(call.ID)
	}
	request.Signatures = nil
	SetSignature(&request, &request.OwnerSignature, SignAs(cmp.Or(request.Signer, request.Input.Owner), call.ID))
	for _, owner := range request.Order.AppendSigners(nil) {
		request.Signatures = append(request.Signatures, SignAs(owner, call.ID))
	}
	call.Request, call.encoded = request, request.AppendTo(nil)
	c.calls = append(c.calls, call)
	if request.Kind == message.RequestOrder {
		s.outcomes.RecordOrder(call.ID, &call.Request.Order, inputs, true)
	}
	s.Tracef("client submits %s %x from %v to %d", request.Kind, call.ID[8:12], call.sources, call.decider)
	call.startOperation()
	return call
}

func (c *Call) startOperation() {
	client := c.client
	operation := &tracking.Operation{
		ID: c.ID, Destination: c.decider, Encoded: c.encoded, Abbreviations: c.Request.EncodeAbbreviations(), Caller: c, Context: context.Background(),
		ExpiresAt: client.getMonotonicTime() + c.ID.Deadline().Sub(client.simulation.Now()),
	}
	if !c.isFast {
		operation.Issuers = c.Request.Order.Header.Issuers
	}
	for ledger := range c.sources.Union(label.NewSet(c.decider)).All() {
		client.getSession(ledger).trackCall(c, func(machine *tracking.Machine, tag uint64) { machine.AddOperation(tag, operation, c.sources) })
	}
	for issuer := range operation.ListAwaitedIssuers().All() {
		client.getSession(issuer).trackCall(c, func(machine *tracking.Machine, tag uint64) { machine.AddRegistration(tag, operation) })
	}
}

// handleResult takes the end of the SDK's operation, at the Machine of ledger.
func (c *Call) handleResult(result tracking.Result, ledger label.LedgerID) {
	s := c.client.simulation
	c.Result = result
	c.recordResult(ledger)
	refusal := &message.Event{Kind: message.EventRefused, ID: c.ID, Reason: message.ReasonExpired}
	switch result {
	case tracking.Saved, tracking.Refused:
		c.finish(cmp.Or(c.decision, &message.Event{Kind: message.EventSettled, ID: c.ID}))
	case tracking.Expired, tracking.Shed:
		s.Coverage["client.ExpiriesFromArchive"]++
		c.finish(refusal)
	case tracking.Abandoned, tracking.HalfApplied, tracking.Retired:
		if c.isFast { // As in the SDK, the issuer now decides.
			c.isFast = false
			c.startOperation()
			return
		}
		refusal.Reason = message.ReasonDestinationFaulty
		c.finish(refusal)
	default:
		if result == tracking.Pruned && s.options.Storage.RetentionBytes > 0 {
			// A real client stays without an answer. The checker needs one, and gets it from the observed blocks.
			c.finish(cmp.Or(c.findObservedOutcome(), refusal))
		} else {
			// After an error, a user submits the same request again.
			s.Schedule(maxRetryDelay, c.startOperation)
		}
	}
}

// recordResult passes a SAVED or REFUSED order to the checker.
func (c *Call) recordResult(ledger label.LedgerID) {
	s := c.client.simulation
	if c.Request.Kind != message.RequestOrder {
		return
	}
	switch c.Result {
	case tracking.Saved:
		var dependsOn label.Set
		for index := 0; c.isFast && index < len(c.decision.Receipts); index++ {
			dependsOn = dependsOn.Union(c.decision.Receipts[index].Label.Ledgers())
		}
		s.Coverage.CountIf("client.SavedFast", c.isFast)
		s.outcomes.RecordSaved(c.ID, dependsOn)
	case tracking.Refused, tracking.Expired, tracking.Shed:
		s.outcomes.RecordRefused(c.ID, label.NewSet(ledger))
	case tracking.Abandoned:
		s.Coverage["client.Abandoned"]++
		s.outcomes.RecordAbandoned(c.ID)
	case tracking.HalfApplied:
		// The client may not know yet that an issuer which has registered the order is retired.
		excused := s.Dishonest.Union(s.retired.Subtract(label.NewSet(c.decider)))
		if order := &c.Request.Order; !s.Dishonest.Contains(c.decider) && !order.Header.Issuers.Intersects(excused) && !order.IsLocalSplit() {
			s.requireNoError(soundness.NeverHalfApplied.Errorf("only some issuers have registered order %x", c.ID[8:12]))
		}
	default:
	}
}

func (c *Call) findObservedOutcome() *message.Event {
	for _, event := range c.client.simulation.Events(c.decider) {
		if event.ID == c.ID && event.Kind.IsOutcome() && (event.Kind != message.EventRejected || c.sources == label.NewSet(c.decider)) {
			return &event
		}
	}
	return nil
}

func (c *Call) finish(event *message.Event) {
	s := c.client.simulation
	c.Event = event
	s.Tracef("client has %s %s for %x", event.Kind, event.Reason, c.ID[8:12])
	s.Coverage["outcome."+event.Kind.String()]++
	if kind := c.Request.Kind; kind == message.RequestOrder || kind == message.RequestIssue || kind == message.RequestRedeem {
		record := calllog.NewRequestRecord(c.ID, &c.Request, c.Inputs, event.Receipts)
		record.Start, record.End, record.Outcome = c.start, s.Now(), calllog.Refused
		if c.IsSaved() {
			record.Outcome = calllog.Saved
		}
		c.client.checker.AddRecord(record)
	}
	if c.OnDone != nil {
		c.OnDone()
	}
}

func (c *Client) checkIdle() error {
	for _, call := range c.calls {
		if !call.IsDone() {
			return fmt.Errorf("%s request %x from ledgers %v to ledger %d has no outcome", call.Request.Kind, call.ID[8:12], call.sources, call.decider)
		}
	}
	if c.readCount > 0 {
		return fmt.Errorf("%d reads have no answer", c.readCount)
	}
	return nil
}
