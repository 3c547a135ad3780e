package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// newKeyedOperation returns the operation of job without its build function.
func (b *batchCall) newKeyedOperation(job batchJob) (*keyedOperation, error) {
	fingerprint, err := hashOperation("/v1/"+job.trade.Op, job.trade.Operation)
	checkInputs := func(stored *client.Request) error { return b.checkProducedInputs(job, stored) }
	return &keyedOperation{
		header: job.trade.ID, isFromFile: true, fingerprint: fingerprint, limits: &b.limits, selectsInputs: wallet.GetQuantityTerms(job.trade.Operation) != nil, checkInputs: checkInputs,
	}, err
}

// checkProducedInputs is needed because a fingerprint covers the name T#N, which can mean another receipt in another file.
func (b *batchCall) checkProducedInputs(job batchJob, stored *client.Request) error {
	produced, isComplete := job.trade.ListProducedInputs()
	if !isComplete {
		_, isReused := b.reusedKeys.Load(job.failed)
		if isReused || job.failed == nil {
			return errKeyReused
		}
		return fmt.Errorf("%w: this id has an order, which cannot be compared with the trade until %q in line %d is SAVED", client.ErrUnavailable, job.failed.ID, job.failed.Line)
	}
	storedIDs := append([]receipt.ID{stored.Input.ID}, stored.ReceiptIDs...)
	for _, input := range stored.Order.Inputs {
		storedIDs = append(storedIDs, input.ID)
	}
	for _, id := range produced {
		if !slices.Contains(storedIDs, id) {
			return errKeyReused
		}
	}
	return nil
}

// findStoredOutputs returns the receipts that the stored request of trade creates. It needs
// no outcome, because a client can see them in a feed before the gateway has stored one.
func (b *batchCall) findStoredOutputs(ctx context.Context, trade *tradefile.Trade) (ids []receipt.ID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, b.tradeTimeout)
	defer cancel()
	operation, err := b.newKeyedOperation(batchJob{trade: trade})
	if err != nil {
		return nil, err
	}
	operation.checkInputs = nil // No trade has its outputs yet.
	bound, err := b.gateway.settler.findBinding(ctx, operation)
	if bound != nil && operation.selectsInputs {
		bound, err = b.gateway.settler.findLastSuccessor(ctx, bound)
	}
	switch {
	case errors.Is(err, errKeyReused) || errors.Is(err, client.ErrPermissionDenied):
		return nil, nil // The trade's own result reports it.
	case bound == nil || err != nil:
		return nil, err
	}
	request := bound.request
	// A stored issuance may be of an earlier release.
	outputs := append(request.ComputeIssuedStates(request.ID), request.ComputeEarlierIssuedStates(request.ID)...)
	if request.Kind == message.RequestOrder {
		outputs, err = receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	}
	if errors.Is(err, receipt.ErrUnauthorized) {
		return nil, nil // The trade is refused for the terms of an input.
	}
	for _, output := range outputs {
		ids = append(ids, output.ID)
	}
	return ids, err
}
