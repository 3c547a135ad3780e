package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxConcurrentTermOrders keeps the full orders of one call below the number at which the SDK sheds.
const maxConcurrentTermOrders = 16

// termChange is one call that changes the terms of receipts. It takes one order for each ledger and each receipt.MaxInputs receipts.
type termChange struct {
	*call
	gateway *gateway
	// operation has the receipts that no order of bindings has.
	operation wallet.BatchOperation
	// keyed is nil without an idempotency key.
	keyed    *keyedOperation
	bindings []*binding
	// unbound has the signed orders that follow bindings, if operation has been built.
	unbound []*client.Request
}

func (g *gateway) changeTerms(newOperation func() wallet.BatchOperation) handler {
	return func(request *http.Request) (any, error) {
		change := &termChange{call: getCall(request), gateway: g, operation: newOperation()}
		err := decodeBody(request, change.operation)
		if err == nil {
			err = wallet.CheckSyntax(g.client.Manifest(), change.operation)
		}
		if err == nil {
			change.keyed, err = parseKeyedOperation(request, func() (receipt.Digest, error) {
				return computeFingerprint(request.URL.Path, getCall(request).body, newOperation())
			})
		}
		if err != nil {
			return nil, err
		}
		submissions, err := change.settleOrders(request.Context())
		if err != nil {
			return nil, err
		}
		result := display.NewBatchOutcome(g.client.Manifest(), submissions)
		if count := len(change.operation.GetSelection().Receipts); count > 0 {
			result.Reason += fmt.Sprintf("; no order was sent for %d other receipts", count)
		}
		return result, nil
	}
}

// settleOrders sends no further order once one is not saved.
func (c *termChange) settleOrders(ctx context.Context) (submissions []client.Submission, _ error) {
	isUnsaved := func(submission client.Submission) bool { return submission.Outcome.Status != client.Saved }
	for len(c.operation.GetSelection().Receipts) > 0 && !slices.ContainsFunc(submissions, isUnsaved) {
		if err := c.bindOrders(ctx); err != nil {
			return nil, err
		}
		round := c.bindings[len(submissions):]
		outcomes := make([]client.Submission, len(round))
		var group errgroup.Group
		group.SetLimit(maxConcurrentTermOrders)
		for index, bound := range round {
			group.Go(func() error {
				outcome, err := c.gateway.settler.settleBinding(ctx, bound, &c.limits)
				if err != nil {
					outcome = client.Outcome{OrderID: bound.request.ID, Reference: bound.request.GetReference(), Cause: err}
				}
				_ = c.gateway.client.VerifyTaint(ctx, &outcome) // After an error, the outputs have taint_unverified.
				outcomes[index] = client.Submission{Request: bound.request, Outcome: outcome}
				return err
			})
		}
		// The error of one among several orders must not hide the outcomes of the others.
		if err := group.Wait(); err != nil && len(c.bindings) == 1 {
			return nil, err
		}
		submissions = append(submissions, outcomes...)
	}
	return submissions, nil
}

// bindOrders appends at least one binding: the stored orders of an earlier call, or else new ones. A new order that
// is expected to be refused stays alone, so that a wrong ID in a list changes none of the receipts.
func (c *termChange) bindOrders(ctx context.Context) error {
	firstIndex, isAlone := len(c.bindings), false
	build := func() (*client.Request, error) {
		if len(c.unbound) == 0 {
			batch, err := c.buildRoutableBatch(ctx)
			if err != nil {
				return nil, err
			}
			c.unbound, isAlone = batch.Requests, batch.ExpectsRefusal || len(batch.Spent) > 0
		}
		return c.unbound[0], nil
	}
	for !isAlone && len(c.operation.GetSelection().Receipts) > 0 {
		isAfterStored := len(c.bindings) > firstIndex && c.bindings[len(c.bindings)-1].isReplayed
		bound, err := c.bindNextOrder(ctx, build, isAfterStored)
		if bound == nil {
			return err
		}
		if bound.isReplayed { // A concurrent retry may have grouped the receipts differently.
			c.unbound = nil
		} else {
			c.unbound = c.unbound[1:]
		}
		c.bindings = append(c.bindings, bound)
		c.operation.GetSelection().RemoveInputs(&bound.request.Order)
	}
	return nil
}

// bindNextOrder gives the first order the idempotency key itself, and each other one that key with its number.
// With isLookupOnly it returns nil instead of building an order.
func (c *termChange) bindNextOrder(ctx context.Context, build func() (*client.Request, error), isLookupOnly bool) (*binding, error) {
	if c.keyed == nil {
		request, err := build()
		if err != nil {
			return nil, err
		}
		return &binding{request: request}, nil
	}
	keyed := *c.keyed
	keyed.build = build
	if number := len(c.bindings); number > 0 {
		keyed.header = fmt.Sprintf("%s\n%d", parseKey(keyed.header), number) // No header or trade ID has a line feed.
	}
	if isLookupOnly {
		return c.gateway.settler.findBinding(ctx, &keyed)
	}
	return c.gateway.settler.bindKey(ctx, &keyed)
}

func (c *termChange) buildRoutableBatch(ctx context.Context) (*wallet.Batch, error) {
	batch, err := c.wallet.BuildBatch(ctx, c.operation)
	for index := 0; err == nil && index < len(batch.Requests); index++ {
		err = c.wallet.Client.CheckRoute(ctx, batch.Requests[index])
	}
	return batch, err
}

// freezeOwner needs no idempotency key, because it skips the receipts that are frozen.
func (g *gateway) freezeOwner(request *http.Request) (any, error) {
	freeze := wallet.OwnerFreeze{Owner: request.PathValue("owner")}
	if err := decodeBody(request, &freeze.Terms); err != nil {
		return nil, err
	}
	result, err := getWallet(request).FreezeOwner(request.Context(), &freeze)
	if err != nil {
		return nil, err
	}
	return display.NewOwnerFreeze(g.client.Manifest(), &result, freeze.Reference), nil
}

// canSeeOrdersOf reports whether the token may follow the owner of state or the holder of its lock.
func (c *call) canSeeOrdersOf(state *receipt.State) bool {
	return c.wallet.MayFollow(state.Owner) || state.Terms.HasLock() && c.wallet.MayFollow(state.Terms.Lock.Holder)
}
