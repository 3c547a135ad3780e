package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/internal/trace"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// attempt is a request that is built but not yet signed by the owners.
type attempt struct {
	task    *task
	request *client.Request
	outputs []receipt.State
}

// worker starts tasks, and signs all orders of one batch together.
type worker struct {
	*runner
	attempts []attempt
	// These have one element per signature.
	signers  []signature.Signer
	items    []signature.Item
	requests []*client.Request
}

// computedSignature is a Signer that returns a signature of SignBatch.
type computedSignature struct{ item *signature.Item }

func (c computedSignature) PublicKey() [32]byte    { return c.item.PublicKey }
func (c computedSignature) Sign([32]byte) [64]byte { return c.item.Signature }

// startTasks makes one attempt at each operation. A retry goes through it again.
func (w *worker) startTasks(tasks []*task) {
	w.attempts, w.signers, w.items, w.requests = w.attempts[:0], w.signers[:0], w.items[:0], w.requests[:0]
	for _, current := range tasks {
		if err := w.prepareTask(current); err != nil {
			w.finishTask(current, err)
		}
	}
	signature.SignBatch(w.signers, w.items)
	for index, request := range w.requests {
		request.Sign(computedSignature{&w.items[index]})
	}
	for _, signed := range w.attempts {
		w.sendReadProbes(signed.task, maxProbeDelay*time.Duration(signed.request.ID[31])/255)
		w.submitRequest(signed.request, func(outcome client.Outcome, err error) { w.handleOutcome(signed.task, signed.outputs, &outcome, err) })
	}
}

// prepareTask sends a read at once, and adds any other operation to w.attempts.
func (w *worker) prepareTask(current *task) error {
	if current.started.IsZero() {
		current.started = time.Now()
	}
	if err := cmp.Or(context.Cause(w.ctx), w.loadInputs(current)); err != nil {
		return err
	}
	buildRequest := (*runner).buildOrder
	switch current.operation.Type {
	case trace.Read:
		w.sendRead(current)
		return nil
	case trace.Issue, trace.Redeem:
		buildRequest = (*runner).buildOperatorRequest
	}
	request, err := buildRequest(w.runner, current)
	if err != nil {
		return err
	}
	outputs, err := computeOutputs(current, request)
	if err != nil {
		return current.newTraceError("%v", err)
	}
	w.attempts = append(w.attempts, attempt{task: current, request: request, outputs: outputs})
	firstSigner := len(w.signers)
	for index := range current.inputs {
		if signer := current.inputs[index].owner.signer; !slices.Contains(w.signers[firstSigner:], signer) {
			w.signers, w.items, w.requests = append(w.signers, signer), append(w.items, signature.Item{Digest: request.ID}), append(w.requests, request)
		}
	}
	return nil
}

func (r *runner) loadInputs(current *task) error {
	current.inputs = current.firstInput[:0]
	for index, number := range current.numbers {
		expected, status := r.model.loadExpectation(number)
		switch isInput := index < current.inputCount; {
		case status == recordFailed:
			return fmt.Errorf("an earlier operation on receipt %d failed", number)
		case isInput && status != recordLive:
			return current.newTraceError("receipt %d was never created or is already consumed", number)
		case isInput:
			current.inputs = append(current.inputs, expected)
		case status == recordLive:
			return current.newTraceError("receipt %d already exists", number)
		}
	}
	if operation := &current.operation; operation.Type == trace.Transfer && operation.ToOwner != trace.Absent {
		current.newOwner = r.model.getOwner(operation.ToOwner)
	} else if len(current.inputs) > 0 {
		current.newOwner = current.inputs[0].owner
	}
	return nil
}

// computeOutputs returns the states of the receipts that request creates.
func computeOutputs(current *task, request *client.Request) ([]receipt.State, error) {
	switch current.operation.Type {
	case trace.Merge, trace.Split:
		return receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	case trace.Issue:
		return request.ComputeIssuedStates(request.ID), nil
	default:
		return nil, nil
	}
}

// getDestination returns the ledger that decides the operation.
func (t *task) getDestination() label.LedgerID {
	switch t.operation.Type {
	case trace.Issue:
		return label.LedgerID(t.operation.Ledger)
	case trace.Transfer, trace.Merge:
		return label.LedgerID(t.operation.ToLedger)
	}
	return t.inputs[0].state.Controller
}

func (t *task) listInputStates() []receipt.State {
	states := make([]receipt.State, len(t.inputs))
	for index := range t.inputs {
		states[index] = t.inputs[index].state
	}
	return states
}

func (r *runner) computeDeadline() receipt.Timestamp { return readClock().Add(r.Deadline) }

func (r *runner) buildOperatorRequest(current *task) (*client.Request, error) {
	content := message.Request{Kind: message.RequestIssue, Ledger: current.getDestination(), Deadline: r.computeDeadline()}
	if current.operation.Type == trace.Redeem {
		content.Kind, content.Input = message.RequestRedeem, current.inputs[0].state.AsInput()
	} else {
		content.Warrants = r.buildWarrants(current.issues)
	}
	operator, err := r.operatorKeys[content.Ledger]()
	if err != nil {
		err = fmt.Errorf("load the operator key of ledger %d: %w", content.Ledger, err)
		r.abortRun(err)
		return nil, err
	}
	request := r.client.MarkNew(client.NewRequest(r.client.Network(), content))
	request.InputStates = current.listInputStates()
	request.SignAsOperator(operator)
	return request, nil
}

func (r *runner) buildOrder(current *task) (*client.Request, error) {
	operation, states := &current.operation, current.listInputStates()
	order := receipt.Order{Header: receipt.OrderHeader{Destination: current.getDestination(), Deadline: r.computeDeadline()}}
	switch operation.Type {
	case trace.Transfer:
		for index := range states {
			order.Items = append(order.Items, receipt.NewTransfer(&states[index], current.newOwner.publicKey))
		}
	case trace.Merge:
		order.Items = []receipt.Item{receipt.NewMerge(states, current.newOwner.publicKey)}
	case trace.Split:
		item, err := buildSplit(&states[0], operation.Outputs)
		if err != nil {
			return nil, current.newTraceError("%v", err)
		}
		order.Items = []receipt.Item{item}
	}
	if !r.Confirmed {
		order.Header.Mode = order.DefaultMode()
	}
	return r.client.MarkNew(client.NewOrder(r.client.Network(), order, states)), nil
}

func buildSplit(state *receipt.State, parts []trace.SplitOutput) (receipt.Item, error) {
	quantities := make([]uint64, len(parts))
	for index, part := range parts {
		quantities[index] = part.QuantityGrams * receipt.Gram
	}
	backings, err := state.Backing.Divide(quantities)
	if err != nil {
		return receipt.Item{}, err
	}
	if len(backings) != len(parts) {
		return receipt.Item{}, errors.New("the split quantities sum to less than the receipt's quantity")
	}
	outputs := make([]receipt.Output, len(backings))
	for index, backing := range backings {
		outputs[index] = receipt.Output{Owner: state.Owner, Backing: backing}
	}
	return receipt.NewSplit(state, outputs), nil
}

func (r *runner) sendRead(current *task) {
	expected := &current.inputs[0]
	r.readReceipt(expected.state.Controller, expected.state.ID, func(view message.ReceiptView, err error) {
		if err == nil {
			err, current.labelEntryCount = expected.checkView(&view), view.Label.Size()
		}
		r.finishTask(current, err)
	})
}
