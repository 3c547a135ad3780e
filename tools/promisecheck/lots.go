package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const maxLotReceipts = 4

// lot is a worker whose receipts have a kind of their own. A reclaim changes the IDs, but
// not the kind, so the holdings after a retirement show which of the lot's orders took effect.
type lot struct {
	worker
	submitted []order
}

// issueLots uses the ledgers below ledgerCount.
func (r *recorder) issueLots(lotCount, ledgerCount int, seed uint64) ([]*lot, error) {
	lots := make([]*lot, lotCount)
	var group errgroup.Group
	for index := range lots {
		l := &lot{worker: worker{recorder: r, random: rand.New(rand.NewPCG(seed+1, uint64(index))), usedLedgerCount: ledgerCount}}
		lots[index] = l
		group.Go(func() error {
			for range 1 + index%maxLotReceipts {
				signed := r.signIssuance(l.drawLedger(), fmt.Sprint("tin/LOT-", index), cryptorand.Text(), l.drawOwner(), finalCallTimeout)
				signed.terms.IsLotTrade = true
				state, err := r.saveOrder(signed)
				if err != nil {
					return err
				}
				l.states = append(l.states, state)
			}
			return nil
		})
	}
	return lots, group.Wait()
}

// submitNextOrder leaves an order open if it has no outcome in time, and continues with the other receipts.
func (l *lot) submitNextOrder() error {
	if len(l.states) == 0 {
		return nil
	}
	l.random.Shuffle(len(l.states), func(a, b int) { l.states[a], l.states[b] = l.states[b], l.states[a] })
	signed, err := l.drawOrder()
	if err != nil {
		return err
	}
	signed.terms.IsLotTrade = true
	l.submitted = append(l.submitted, signed)
	var group sync.WaitGroup
	defer group.Wait()
	l.maybeCancelOrder(&group, signed)
	result := l.submitOrder(signed, callTimeout)
	for _, input := range result.Inputs {
		l.removeState(input.ID)
		if result.Status == client.Refused {
			l.states = append(l.states, l.readLatestState(input))
		}
	}
	if result.Status != client.Saved || result.IsRedemption {
		return nil
	}
	outputs, err := receipt.ApplyOrder(signed.request.ID, &signed.request.Order, result.Inputs)
	l.states = append(l.states, outputs...)
	return err
}

// readLatestState returns input itself unless its controller has restored it.
func (l *lot) readLatestState(input receipt.State) receipt.State {
	ctx, _ := client.WithFailFast(l.ctx)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	views, _ := l.reader.ReadClaims(ctx, input.Controller, input.ID) // A stale state only causes refusals.
	if len(views) == 1 && views[0].Status == message.StatusActive {
		return views[0].State
	}
	return input
}

// recordLotOutcomes asks for each outcome again, by the order's file and by its ID, as a caller that waits for the issuers.
func (r *recorder) recordLotOutcomes(lots []*lot) error {
	var group errgroup.Group
	group.SetLimit(finalConcurrency)
	for _, l := range lots {
		for _, signed := range l.submitted {
			group.Go(func() error {
				var err error
				signed.request, err = r.copyAsOldRequest(signed)
				if err != nil {
					return err
				}
				signed.terms.AsksFast = false
				r.submitOrder(signed, finalCallTimeout)
				r.requestStatus(drawWeightedInterface(), signed, finalCallTimeout)
				return nil
			})
		}
	}
	return group.Wait()
}

// copyAsOldRequest returns the request of signed as another process would have it, which does not know whether it was sent.
func (r *recorder) copyAsOldRequest(signed order) (*client.Request, error) {
	file, err := client.EncodeOrderFile(r.writer.Network(), signed.request)
	switch {
	case err == nil:
		return client.ParseOrderFile(r.writer.Manifest(), file)
	case !signed.terms.involvesTerms():
		return nil, err
	}
	// An order that the terms exclude has no file.
	copied := client.NewRequest(r.writer.Network(), signed.request.Request)
	copied.InputStates = signed.request.InputStates
	return copied, nil
}
