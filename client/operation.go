package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// inlineStorageBytes fits the output and the request of a transfer of one receipt.
const inlineStorageBytes = 328

// operation is one wait for the outcome of a request. It copies what it needs of
// the request, which has left the CPU's cache when the outcome arrives.
type operation struct {
	tracking.Operation
	isOrder, isSale, isConfirmedMode, isSearchUnverified bool

	reference string
	permit    tracking.Permit
	done      func(Outcome, error)
	// outputsError is why the request's InputStates have no outputs.
	outputsError error
	// expectedOutputs holds the encoded output states. It is empty if they are unknown.
	expectedOutputs []byte
	// watchedOrder replaces Encoded for a sale that is only watched. Its caller blocks until done.
	watchedOrder *receipt.Order
	// storage backs expectedOutputs and Encoded, unless they exceed it.
	storage [inlineStorageBytes]byte
}

// outputsPool holds the scratch space of newOperation.
var outputsPool = sync.Pool{New: func() any { return new([]receipt.State) }}

func newWatchOperation(ctx context.Context, id receipt.OrderID, done func(Outcome, error)) *operation {
	op := &operation{done: done}
	op.ID, op.Context, op.Caller = id, ctx, op
	now := time.Now()
	op.ExpiresAt = now.Sub(clockOrigin) + min(id.Deadline().Time().Sub(now), message.MaxLifetime)
	return op
}

func newOperation(ctx context.Context, request *Request, done func(Outcome, error)) *operation {
	op := newWatchOperation(ctx, request.ID, done)
	op.isOrder, op.reference = request.Kind == message.RequestOrder, request.GetReference()
	op.isSale, op.isConfirmedMode = hasSeveralOwners(&request.Order), request.Order.Header.Mode == receipt.ModeConfirmed
	op.PriorDeciderHeight, op.PriorSourceHeight = request.priorDeciderHeight, request.priorSourceHeight
	op.expectedOutputs, op.isSearchUnverified = op.storage[:0], request.IsSearchUnverified
	if op.isOrder && request.InputStates != nil {
		op.outputsError = op.encodeOutputs(&request.Order, request.InputStates)
	}
	return op
}

func (op *operation) encodeOutputs(order *receipt.Order, states []receipt.State) (err error) {
	outputs := outputsPool.Get().(*[]receipt.State)
	defer outputsPool.Put(outputs)
	for index := 0; index < len(order.Items) && err == nil; index++ {
		item := &order.Items[index]
		inputCount := min(len(item.Inputs), len(states))
		*outputs, err = receipt.ApplyItem((*outputs)[:0], op.ID, &order.Header, index, item, states[:inputCount])
		states = states[inputCount:]
		for outputIndex := range *outputs {
			op.expectedOutputs = (*outputs)[outputIndex].AppendTo(op.expectedOutputs)
		}
	}
	return err
}

// checkOutputs checks the outputs that destination has certified against the order.
func (op *operation) checkOutputs(destination label.LedgerID, outputs []message.ReceiptView) error {
	for index := range outputs {
		if err := checkView(destination, &outputs[index]); err != nil {
			return err
		}
		// An issuer's registry would vouch for a state that another order has produced.
		if origin := outputs[index].State.Origin; len(op.expectedOutputs) == 0 && op.isSale && origin != op.ID.Origin() {
			return fmt.Errorf("%w: order %v: output %d has origin %v, expected %v", ErrDishonestLedger, op.ID, index, origin, op.ID.Origin())
		}
	}
	if op.outputsError != nil {
		return fmt.Errorf("%w: order %v: %w", ErrDishonestLedger, op.ID, op.outputsError)
	}
	if len(op.expectedOutputs) == 0 {
		return nil
	}
	remaining, buffer := op.expectedOutputs, make([]byte, 0, 256)
	for index := range outputs {
		var isEqual bool
		remaining, isEqual = bytes.CutPrefix(remaining, outputs[index].State.AppendTo(buffer))
		if !isEqual {
			var expected receipt.State
			_, _ = expected.DecodeAt(remaining, 0) // This client encoded it.
			return fmt.Errorf("%w: order %v: output %d is %+v, expected %+v", ErrDishonestLedger, op.ID, index, outputs[index].State, expected)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("%w: order %v: output count is %d, expected more", ErrDishonestLedger, op.ID, len(outputs))
	}
	return nil
}
