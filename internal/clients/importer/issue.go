package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
)

// These limits keep an import's share of a block small, so that the ledger's
// transfers continue.
const (
	maxBatchWarrants   = 1024
	maxBatchBytes      = message.MaxRequestSize / 2
	maxBatchesInFlight = 6
)

// Result counts the warrants whose outcome is certified.
type Result struct {
	Issued        int `json:"issued"`
	AlreadyIssued int `json:"already_issued"`
	// Skipped has the warrants that AlreadyIssued counts.
	Skipped []*message.Warrant `json:"-"`
}

// SubmitFunc signs and submits one Issue request. It is called concurrently.
type SubmitFunc func(ctx context.Context, warrants []message.Warrant) (client.Outcome, error)

// IssueWarrants submits warrants in batches. The ledger issues a warrant number
// only once, so repeating the call after an error is safe.
func IssueWarrants(ctx context.Context, warrants []message.Warrant, submit SubmitFunc, reportProgress func(count int)) (Result, error) {
	var result Result
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	for window := newUploadWindow(); len(warrants) > 0 && groupContext.Err() == nil; {
		batch, sizeBytes := selectBatch(warrants, min(window.waitForSpace(), maxBatchBytes))
		warrants = warrants[len(batch):]
		window.addBatch(sizeBytes)
		group.Go(func() error {
			startedAt := time.Now()
			outcome, err := submit(groupContext, batch)
			window.removeBatch(sizeBytes, time.Since(startedAt))
			if err == nil {
				err = CheckOutcome(&outcome)
			}
			if err != nil {
				return fmt.Errorf("warrants %q to %q: %w", batch[0].Number, batch[len(batch)-1].Number, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.Issued += len(outcome.Receipts)
			result.AlreadyIssued += len(batch) - len(outcome.Receipts)
			skippedIndexes := outcome.Event().AlreadyIssued
			for index := range batch {
				if _, isSkipped := slices.BinarySearch(skippedIndexes, index); isSkipped || outcome.Status == client.Refused {
					result.Skipped = append(result.Skipped, &batch[index])
				}
			}
			reportProgress(len(batch))
			return nil
		})
	}
	if err := group.Wait(); err != nil || len(warrants) == 0 {
		return result, err
	}
	return result, ctx.Err()
}

// Errors for a batch that was not saved.
var (
	ErrPending = errors.New("the outcome is PENDING")
	ErrRefused = errors.New("the outcome is REFUSED")
)

// CheckOutcome returns nil if outcome is saved, or is refused only as already issued.
func CheckOutcome(outcome *client.Outcome) error {
	switch {
	case outcome.Status == client.Pending:
		return errors.Join(ErrPending, outcome.Cause)
	case outcome.Status == client.Refused && outcome.Reason != message.ReasonWarrantIssued:
		return fmt.Errorf("%w: %v", ErrRefused, outcome.Reason)
	}
	return nil
}

// selectBatch returns the first warrants that fit in maxBytes, but at least one.
func selectBatch(warrants []message.Warrant, maxBytes int) (batch []message.Warrant, sizeBytes int) {
	// Upper bounds of the encoded size, besides the text.
	const warrantOverheadBytes, attributeOverheadBytes = 64, 4
	for index, warrant := range warrants {
		size := sizeBytes + warrantOverheadBytes + len(warrant.Number) + len(warrant.Kind)
		for _, attribute := range warrant.Attributes {
			size += attributeOverheadBytes + len(attribute.Name) + len(attribute.Value)
		}
		if index == maxBatchWarrants || (index > 0 && size > maxBytes) {
			return warrants[:index], sizeBytes
		}
		sizeBytes = size
	}
	return warrants, sizeBytes
}
