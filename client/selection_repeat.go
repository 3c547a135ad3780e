package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	maxSelectionAttempts = 64
	// maxReselectionDelay keeps the losers of one race from selecting the same receipt again.
	maxReselectionDelay = 100 * time.Millisecond
)

// SubmitSelection submits the signed result of build, which calls BuildPayments or BuildConsolidation. If that order is refused because
// one of another Client has spent a selected receipt first, it calls build again. It returns the outcome of the last order.
func (c *Client) SubmitSelection(ctx context.Context, build func() (*Request, error)) (Outcome, error) {
	return c.RepeatSelection(ctx, func() (*Request, Outcome, error) {
		request, err := build()
		if err != nil {
			return nil, Outcome{}, err
		}
		outcome, err := c.Submit(ctx, request)
		return request, outcome, err
	})
}

// RepeatSelection is SubmitSelection for a caller that submits each order itself, for example after it has stored it.
// attempt returns a nil Request if it has sent none and never will. After a refusal, its error then becomes that outcome's Explanation.
func (c *Client) RepeatSelection(ctx context.Context, attempt func() (*Request, Outcome, error)) (Outcome, error) {
	request, outcome, err := attempt()
	for count := 1; err == nil && count < maxSelectionAttempts && c.hasLostSelection(ctx, request, &outcome); count++ {
		refusal := outcome
		if !timing.Sleep(ctx, rand.N(maxReselectionDelay)) {
			break
		}
		request, outcome, err = attempt()
		if request == nil {
			refusal.Explanation = fmt.Sprintf("another order has spent a selected receipt, and no new order was sent: %v", err)
			return refusal, nil
		}
	}
	return outcome, err
}

// hasLostSelection needs the word of the issuers too. A source or a destination that refuses falsely could otherwise settle every attempt.
func (c *Client) hasLostSelection(ctx context.Context, request *Request, outcome *Outcome) bool {
	if outcome.Status != Refused || request.reservation == nil || outcome.Reason != message.ReasonInputNotActive && outcome.Reason != message.ReasonInputMismatch {
		return false
	}
	// An issuer keeps a registration only until about the deadline.
	ctx, cancel := context.WithTimeout(ctx, min(busyReceiptTimeout, time.Until(request.ID.Deadline().Time())))
	defer cancel()
	for interval := minSelectionInterval; !c.isSpentElsewhere(ctx, request.ID, request.InputStates[request.reservation.namedCount:]); interval = min(interval*3/2, maxSelectionInterval) {
		if !timing.Sleep(ctx, interval) {
			return false
		}
	}
	return true
}

// isSpentElsewhere reports whether order id has taken nothing at any issuer of inputs, and one of them no longer has an input.
func (c *Client) isSpentElsewhere(ctx context.Context, id receipt.OrderID, inputs []receipt.State) (isSpent bool) {
	var issuers label.Set
	for index := range inputs {
		issuers = issuers.Union(inputs[index].Backing.Issuers())
	}
	for issuer := range issuers.All() {
		backed := slices.DeleteFunc(slices.Clone(inputs), func(input receipt.State) bool { return !input.Backing.Contains(issuer) })
		for chunk := range slices.Chunk(backed, api.MaxQueriedInputs) {
			body := slices.Clone(id[:])
			for index := range chunk {
				body = chunk[index].AppendTo(body)
			}
			// A replica that is behind calls a new input spent. Only a quorum includes an honest one that is not.
			answer, err := c.queryMatchingWithDelay(ctx, issuer, api.QueryInputs, body, proof.QuorumSize, nextReplicaDelay)
			var status api.InputsStatus
			if err != nil || json.Unmarshal(answer, &status) != nil || status == api.InputsTaken {
				return false
			}
			isSpent = isSpent || status == api.InputsSpent
			if isSpent {
				break
			}
		}
	}
	return isSpent
}
