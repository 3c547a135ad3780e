package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// inlineStorageBytes fits the output and the request of a transfer of one receipt.
const inlineStorageBytes = 328

// operation is one wait for the outcome of a request.
type operation struct {
	tracking.Operation
	orderTerms
	permit tracking.Permit
	done   func(Outcome, error)

	// outcome has the decision, and registrations the issuers' events, as they arrive.
	outcome           Outcome
	registrations     []certifiedEvent
	firstRegistration [1]certifiedEvent
	result            tracking.Result
	cause             error
	// storage backs expectedOutputs and Encoded, unless they exceed it.
	storage [inlineStorageBytes]byte
}

// orderTerms is what an operation needs of its request, which has left the CPU's cache when the outcome arrives.
type orderTerms struct {
	isOrder, hasFastMode, isSearchUnverified bool
	// isFast means that both the order and the caller accept the destination's certificate alone.
	isFast        bool
	headerIssuers label.Set
	reference     string
	// outputsError is why the request's InputStates have no outputs.
	outputsError error
	// expectedOutputs holds the encoded output states. If they are unknown, items is set instead.
	expectedOutputs []byte
	items           []receipt.Item
}

// outputsPool holds the scratch space of newOperation.
var outputsPool = sync.Pool{New: func() any { return new([]receipt.State) }}

func newWatchOperation(ctx context.Context, id receipt.OrderID, decider label.LedgerID, done func(Outcome, error)) *operation {
	op := &operation{done: done}
	op.ID, op.Destination, op.Context, op.Caller = id, decider, ctx, op
	now := time.Now()
	op.ExpiresAt = now.Sub(clockOrigin) + min(id.Deadline().Time().Sub(now), message.MaxLifetime)
	return op
}

func (c *Client) newOperation(ctx context.Context, request *Request, done func(Outcome, error)) *operation {
	op := newWatchOperation(ctx, request.ID, request.getDecider(), done)
	op.isOrder, op.reference = request.Kind == message.RequestOrder, request.GetReference()
	op.PriorDeciderHeight, op.PriorSourceHeight = request.priorDeciderHeight, request.priorSourceHeight
	op.expectedOutputs, op.isSearchUnverified = op.storage[:0], request.IsSearchUnverified
	if !op.isOrder {
		return op
	}
	header := &request.Order.Header
	op.headerIssuers, op.isFast, op.registrations = header.Issuers, request.Fast && header.Mode == receipt.ModeFast, op.firstRegistration[:0]
	op.hasFastMode = header.Mode == receipt.ModeFast
	if !op.isFast && !c.ignoresRetirements {
		op.Issuers = header.Issuers
		op.registrations = slices.Grow(op.registrations, op.ListAwaitedIssuers().Len())
	}
	op.CancelsOnOutage = getSkippedLedgers(ctx) != nil
	if request.InputStates != nil {
		op.outputsError = cmp.Or(op.encodeOutputs(&request.Order, request.InputStates), checkHeaderIssuers(header, request.InputStates))
	} else {
		order, _ := receipt.ParseOrder(request.Order.AppendTo(nil)) // The caller may reuse the request, which is valid.
		op.items = order.Items
	}
	return op
}

// checkHeaderIssuers takes the states of all the inputs. SAVED waits only for the issuers that header names.
func checkHeaderIssuers(header *receipt.OrderHeader, states []receipt.State) error {
	if header.NamesIssuers() && !header.HasIssuersOf(states) {
		return fmt.Errorf("the header's issuers %v, or their input counts, are not those of the inputs", header.Issuers)
	}
	return nil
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

// checkOutputs checks the outputs that the destination has certified against the order.
func (op *operation) checkOutputs(outputs []message.ReceiptView) error {
	for index := range outputs {
		if err := checkView(op.Destination, &outputs[index]); err != nil {
			return err
		}
	}
	switch {
	case op.outputsError != nil:
		return fmt.Errorf("%w: order %v: %w", ErrDishonestLedger, op.ID, op.outputsError)
	case op.items != nil:
		return op.checkOutputsOfItems(outputs)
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

// checkOutputsOfItems checks what the signed order says without its input states. The issuers' events cover the backing.
func (op *operation) checkOutputsOfItems(outputs []message.ReceiptView) error {
	if issuers := listIssuers(outputs); !op.headerIssuers.IsEmpty() && issuers != op.headerIssuers {
		return fmt.Errorf("%w: order %v: the outputs have the issuers %v, expected %v", ErrDishonestLedger, op.ID, issuers, op.headerIssuers)
	}
	for itemIndex := range op.items {
		item := &op.items[itemIndex]
		for index := range item.OutputCount() {
			id, owner := item.DeriveOutputID(op.ID, &receipt.OrderHeader{Issuers: op.headerIssuers}, receipt.Position{Item: itemIndex, Index: index}), item.Owner
			switch item.Type {
			case receipt.Transfer:
				id = item.Inputs[0].ID
			case receipt.Split:
				owner = item.Outputs[index].Owner
			}
			if len(outputs) == 0 || outputs[0].State.ID != id || outputs[0].State.Owner != owner || outputs[0].State.Origin != op.ID.Origin() {
				return fmt.Errorf("%w: order %v: the outputs do not follow from item %d", ErrDishonestLedger, op.ID, itemIndex)
			}
			outputs = outputs[1:]
		}
	}
	if len(outputs) > 0 {
		return fmt.Errorf("%w: order %v has %d outputs more than its items", ErrDishonestLedger, op.ID, len(outputs))
	}
	return nil
}

// listStrandedOutputs returns the outputs of an order whose destination was retired before it sent them, if they are known.
func (op *operation) listStrandedOutputs() (outputs []message.ReceiptView) {
	for offset := 0; offset < len(op.expectedOutputs) && op.outputsError == nil; {
		view := message.ReceiptView{Status: message.StatusMoved, MovedTo: op.Destination}
		offset, _ = view.State.DecodeAt(op.expectedOutputs, offset) // This client encoded it.
		outputs = append(outputs, view)
	}
	return outputs
}
