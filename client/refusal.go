package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TermsError reports a request that the lock, the freeze or the indivisibility of an input excludes. It matches ErrInvalidRequest.
type TermsError struct {
	// Refusal is the outcome that the request would have. No ledger has recorded it.
	Refusal Outcome
}

func (e *TermsError) Error() string { return e.Refusal.Reason.String() + ": " + e.Refusal.Explanation }

// Unwrap returns ErrInvalidRequest.
func (e *TermsError) Unwrap() error { return ErrInvalidRequest }

// CheckTerms returns a *TermsError if the terms of InputStates make a ledger refuse r, both now and at its deadline.
func (r *Request) CheckTerms(manifest *proof.Manifest) error {
	now := receipt.NewTimestamp(time.Now())
	reason := r.evaluateTerms(manifest, min(now, r.ID.Deadline()))
	if reason == message.ReasonNone || r.evaluateTerms(manifest, r.ID.Deadline()) == message.ReasonNone {
		return nil
	}
	refusal := Outcome{Status: Refused, OrderID: r.ID, Reference: r.GetReference(), Reason: reason}
	r.ExplainRefusal(manifest, &refusal)
	if refusal.Explanation == "" {
		return nil
	}
	return &TermsError{refusal}
}

func (r *Request) evaluateTerms(manifest *proof.Manifest, now receipt.Timestamp) message.Reason {
	if r.Kind == message.RequestRedeem && len(r.InputStates) == 1 {
		return proof.CheckRedemptionTerms(&r.Request, &r.InputStates[0], now)
	}
	states := r.InputStates
	for position := range r.Order.Inputs {
		if len(states) == 0 {
			break
		}
		if reason := manifest.CheckTerms(&r.Order.Header, &r.Order.Items[position.Item], position.Index, &states[0], now); reason != message.ReasonNone {
			return reason
		}
		states = states[1:]
	}
	return message.ReasonNone
}

// isRefusedByTerms reports whether applyError, of receipt.ApplyOrder, is one for which a ledger certifies a refusal that names the terms.
func isRefusedByTerms(manifest *proof.Manifest, request *Request, applyError error) bool {
	return errors.Is(applyError, receipt.ErrUnauthorized) && request.CheckTerms(manifest) != nil
}

// ExplainRefusal sets the Explanation of outcome, which is that of r, from InputStates. Only a result of SubmitAsync needs it.
func (r *Request) ExplainRefusal(manifest *proof.Manifest, outcome *Outcome) {
	r.explainWithStates(manifest, outcome, r.InputStates)
}

func (r *Request) explainWithStates(manifest *proof.Manifest, outcome *Outcome, states []receipt.State) {
	switch {
	case !isTermsReason(outcome.Reason) || len(states) == 0:
	case r.Kind == message.RequestRedeem:
		outcome.Explanation = manifest.ExplainTerms(outcome.Reason, &states[0])
	default:
		outcome.Explanation = manifest.ExplainRefusal(outcome.Reason, &r.Order, states, receipt.NewTimestamp(time.Now()))
	}
}

func isTermsReason(reason message.Reason) bool {
	return reason >= message.ReasonLocked && reason <= message.ReasonWrongSigner
}

// explainFromLedgers is ExplainRefusal for a request without InputStates. It reads the inputs that have not changed since.
func (c *Client) explainFromLedgers(ctx context.Context, request *Request, outcome *Outcome) {
	if !isTermsReason(outcome.Reason) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inputSearchTimeout)
	defer cancel()
	if request.Order.IsAbbreviated() {
		whole := &Request{ID: request.ID}
		if c.fetchSignedOrder(ctx, request.Order.Items[0].Inputs[0].Source, whole) != nil {
			return
		}
		request = whole
	}
	sources, _ := request.getRoute()
	var states []receipt.State
	for source := range sources.All() {
		var ids []receipt.ID
		if request.Kind == message.RequestRedeem {
			ids = append(ids, request.Input.ID)
		}
		for _, input := range request.Order.Inputs {
			if input.Source == source {
				ids = append(ids, input.ID)
			}
		}
		views, _ := c.ReadClaims(ctx, source, ids...) // Without them, the reason has its general description.
		for index := range views {
			states = append(states, views[index].State)
		}
	}
	if request.Kind == message.RequestRedeem {
		states = slices.DeleteFunc(states, func(state receipt.State) bool { return !request.Input.Matches(&state) })
	}
	request.explainWithStates(c.Manifest(), outcome, states)
}
