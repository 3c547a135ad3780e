package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Call is one request that the client submits until it has a final outcome.
type Call struct {
	Request message.Request
	ID      receipt.OrderID
	Inputs  []receipt.State
	// Event is the final outcome, or nil. An expiry is a refusal with message.ReasonExpired.
	Event *message.Event
	// OnDone, unless nil, is called when Event is set.
	OnDone func()

	client  *Client
	start   receipt.Timestamp
	encoded []byte
	decider label.LedgerID
	sources label.Set
	// answered are the replicas of each source that have a decision.
	answered map[label.LedgerID]proof.SignerSet
	// notFound are the decider's replicas without a decision past the deadline,
	// and covered those whose archive proves that there never was one.
	notFound, covered proof.SignerSet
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
		client: c, Inputs: inputs, start: s.Now(), answered: map[label.LedgerID]proof.SignerSet{},
		decider: request.Ledger, sources: label.NewSet(request.Ledger),
	}
	if request.Kind == message.RequestOrder {
		call.decider, call.sources = request.Order.Header.Destination, request.Order.Sources()
	} else if request.Deadline == 0 {
		request.Deadline, request.Reference = s.Now().Add(requestLifetime), fmt.Sprint(len(c.calls))
	}
	call.ID = request.ComputeID(s.Manifest.Network)
	request.OperatorSignature = OperatorSigner(request.Ledger).Sign(call.ID)
	request.OwnerSignature = symbolic.Signer(request.Input.Owner).Sign(call.ID)
	request.Signatures = nil
	for _, owner := range request.Order.AppendOwners(nil) {
		request.Signatures = append(request.Signatures, message.OwnerSignature{Owner: owner, Signature: symbolic.Signer(owner).Sign(call.ID)})
	}
	call.Request, call.encoded = request, request.AppendTo(nil)
	c.calls = append(c.calls, call)
	s.Tracef("client submits %s %x from %v to %d", request.Kind, call.ID[8:12], call.sources, call.decider)
	c.retryUntil(call.IsDone, call.sendAttempt)
	return call
}

// sendAttempt asks one replica of each ledger at first, and all on a retry.
func (c *Call) sendAttempt(number int) {
	s := c.client.simulation
	for ledger := range c.sources.Union(label.NewSet(c.decider)).All() {
		nodes := s.Replicas(ledger)
		if number == 0 {
			nodes = []*Node{drawElement(s.Random, nodes...)}
		}
		if ledger != c.decider && c.answered[ledger].Len() >= proof.QuorumSize {
			continue
		}
		for _, node := range nodes {
			if batch, tag := c.client.addEntry(node, c.handleResponse); c.sources.Contains(ledger) {
				batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: c.encoded})
			} else {
				batch.Watches = append(batch.Watches, &api.Watch{Tag: tag, OrderId: c.ID[:]})
			}
		}
	}
}

func (c *Call) isFinalEvent(ledger label.LedgerID, event *message.Event) bool {
	if event.ID != c.ID || !event.Kind.IsOutcome() {
		return false
	}
	if event.Kind == message.EventRejected {
		return c.sources == label.NewSet(ledger)
	}
	return ledger == c.decider
}

func (c *Call) handleResponse(answer response) {
	ledger, sender := answer.from.ID.Ledger, proof.SignerSet(1)<<answer.from.ID.Index
	switch {
	case c.IsDone():
	case answer.event != nil && c.isFinalEvent(ledger, answer.event):
		c.finish(answer.event)
	case answer.event != nil || answer.isAccepted:
		c.answered[ledger] |= sender
	case answer.notFound != nil && ledger == c.decider:
		c.notFound |= sender
		if answer.notFound.Covered {
			c.covered |= sender
		}
		c.maybeExpire()
	case answer.err != nil && strings.Contains(answer.err.Text, storagetypes.ErrPruned.Error()) && ledger == c.decider:
		// The ledger has decided, and pruned the event while it still has the decision.
		c.notFound |= sender
		c.maybeExpire()
	}
}

func (c *Call) maybeExpire() {
	s := c.client.simulation
	expiry := &message.Event{Kind: message.EventRefused, ID: c.ID, Reason: message.ReasonExpired}
	switch {
	case c.covered.Len() >= proof.QuorumSize:
		s.Coverage["client.ExpiriesFromArchive"]++
		c.finish(expiry)
	case c.notFound.Len() >= proof.QuorumSize && s.options.Storage.RetentionBytes > 0:
		// The history is pruned, so a real client stays without an answer. The
		// checker needs one, and gets it from the observed blocks.
		events := s.Events(c.decider)
		if index := slices.IndexFunc(events, func(event message.Event) bool { return c.isFinalEvent(c.decider, &event) }); index >= 0 {
			c.finish(&events[index])
		} else if headers := s.chains[c.decider].headers; len(headers) == 0 || headers[len(headers)-1].Time > c.ID.Deadline() {
			c.finish(expiry)
		}
	}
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
