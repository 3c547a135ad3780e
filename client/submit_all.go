package client

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tevora-clearing/tessera/receipt"
)

// SubmitAll keeps its unfinished orders below the numbers at which a client sheds.
const (
	maxSubmittedInputs = 16 * receipt.MaxInputs
	minOrderWeight     = maxSubmittedInputs / 128
)

// Submission is a request and its outcome.
type Submission struct {
	Request *Request
	Outcome Outcome
}

// SubmitAll submits signed requests concurrently, and returns their outcomes in order. Each is decided
// by itself. An error of Submit becomes the Cause of a Pending outcome.
func (c *Client) SubmitAll(ctx context.Context, requests []*Request) []Submission {
	submissions, capacity := make([]Submission, len(requests)), semaphore.NewWeighted(maxSubmittedInputs)
	var group sync.WaitGroup
	for index, request := range requests {
		weight := int64(min(max(request.Order.InputCount(), minOrderWeight), maxSubmittedInputs))
		_ = capacity.Acquire(context.WithoutCancel(ctx), weight) // Submit returns once ctx ends.
		group.Go(func() {
			defer capacity.Release(weight)
			outcome, err := c.Submit(ctx, request)
			if err != nil {
				outcome = Outcome{OrderID: request.ID, Reference: request.GetReference(), Cause: err}
			}
			submissions[index] = Submission{request, outcome}
		})
	}
	group.Wait()
	return submissions
}
