package cli

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// maxHoldingsPartSize bounds the memory of a listing to about 300 MB.
const maxHoldingsPartSize = 1 << 17

// holdingsReader reads holdings in parts. Its last four fields cover the parts so far.
type holdingsReader struct {
	client  *client.Client
	owner   client.Owner
	ledgers label.Set
	timeout time.Duration
	// maxPartSize is 0 for one part.
	maxPartSize int

	// isInexact is set if a merge or split may have been counted twice or not at all.
	isInexact         bool
	unavailable       label.Set
	isTaintUnverified bool
	taintErr          error
}

// readParts reads each part while the caller handles the last. It ends after an error.
func (r *holdingsReader) readParts(ctx context.Context) iter.Seq2[[]*message.ReceiptView, error] {
	return func(yield func([]*message.ReceiptView, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for waitForPart := r.startPart(ctx, api.ListCursor{}); waitForPart != nil; {
			part, err := waitForPart()
			waitForPart = nil
			if part.Next != nil {
				waitForPart = r.startPart(ctx, *part.Next)
			}
			if errors.Is(err, client.ErrTaintUnverified) {
				r.taintErr, err = err, nil
			}
			r.isTaintUnverified = r.isTaintUnverified || r.taintErr != nil || display.HasUnverifiedTaint(part.Receipts)
			r.unavailable, r.isInexact = part.Cursor.Unavailable, part.Cursor.IsInexact
			if !yield(part.Receipts, err) {
				return
			}
		}
	}
}

func (r *holdingsReader) startPart(ctx context.Context, cursor api.ListCursor) (waitForPart func() (client.HoldingsPart, error)) {
	waitForPart = sync.OnceValues(func() (client.HoldingsPart, error) {
		ctx, cancel := context.WithTimeout(ctx, r.timeout)
		defer cancel()
		return r.client.ListHoldingsPart(ctx, r.owner, r.ledgers, cursor, r.maxPartSize)
	})
	go func() { _, _ = waitForPart() }() // The caller gets the same results.
	return waitForPart
}

func (r *holdingsReader) completeFields(fields map[string]any) map[string]any {
	fields["unavailable_ledgers"] = r.unavailable
	if r.isInexact {
		fields["inexact"] = true
	}
	if retired := r.client.Keyring().RetiredLedgers(); !retired.IsEmpty() {
		fields["retired_ledgers"] = retired
	}
	if r.isTaintUnverified {
		fields["taint_unverified"] = true
	}
	return fields
}

// sumHoldings returns the totals of one listing.
func (r *holdingsReader) sumHoldings(ctx context.Context) (sums display.KindSums, receiptCount int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	part, err := r.client.ListHoldingsPart(ctx, r.owner, r.ledgers, api.ListCursor{Unavailable: r.unavailable}, 0)
	if err != nil && !errors.Is(err, client.ErrTaintUnverified) {
		return nil, 0, err
	}
	sums, r.unavailable = display.KindSums{}, part.Cursor.Unavailable
	sums.AddReceipts(r.client.Manifest(), part.Receipts)
	return sums, len(part.Receipts), nil
}
