package client

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// inlineStorageBytes fits the output and the request of a transfer of one receipt.
const inlineStorageBytes = 328

// operation is one wait for the outcome of a request. It has one tracker at
// each ledger involved, and the first final answer completes it. It copies what
// it needs of the request, which has left the CPU's cache when the outcome arrives.
type operation struct {
	completed atomic.Bool
	isOrder   bool
	id        receipt.OrderID
	done      func(Outcome, error)
	// outputsError is why the request's InputStates have no outputs.
	outputsError error
	// expectedOutputs holds the encoded output states. It is empty if they are unknown.
	expectedOutputs []byte
	encoded         []byte // nil if the operation only watches
	// storage backs expectedOutputs and encoded, unless they exceed it.
	storage [inlineStorageBytes]byte

	ctx                                   context.Context
	priorDeciderHeight, priorSourceHeight uint64
}

// outputsPool holds the scratch space of newOperation.
var outputsPool = sync.Pool{New: func() any { return new([]receipt.State) }}

func newOperation(ctx context.Context, request *Request, done func(Outcome, error)) *operation {
	op := &operation{
		ctx: ctx, id: request.ID, isOrder: request.Kind == message.RequestOrder, done: done,
		priorDeciderHeight: request.priorDeciderHeight, priorSourceHeight: request.priorSourceHeight,
	}
	op.expectedOutputs = op.storage[:0]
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
		*outputs, err = receipt.ApplyItem((*outputs)[:0], op.id, &order.Header, index, item, states[:inputCount])
		states = states[inputCount:]
		for outputIndex := range *outputs {
			op.expectedOutputs = (*outputs)[outputIndex].AppendTo(op.expectedOutputs)
		}
	}
	return err
}

// prefetch loads op into the CPU's cache. In a loop of its own, the misses overlap.
func (op *operation) prefetch() { op.completed.Load() }

// checkOutputs checks the outputs that destination has certified against the order.
func (op *operation) checkOutputs(destination label.LedgerID, outputs []message.ReceiptView) error {
	for index := range outputs {
		if err := checkView(destination, &outputs[index]); err != nil {
			return err
		}
	}
	if op.outputsError != nil {
		return fmt.Errorf("%w: order %v: %w", ErrDishonestLedger, op.id, op.outputsError)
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
			return fmt.Errorf("%w: order %v: output %d is %+v, expected %+v", ErrDishonestLedger, op.id, index, outputs[index].State, expected)
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("%w: order %v: output count is %d, expected more", ErrDishonestLedger, op.id, len(outputs))
	}
	return nil
}
