package loadgen

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/trace"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// startTasks makes one attempt at each operation. A retry goes through it again.
func (r *runner) startTasks(tasks []*task) {
	for _, current := range tasks {
		if current.started.IsZero() {
			current.started = time.Now()
		}
		err := context.Cause(r.ctx)
		if err == nil {
			err = r.loadInputs(current)
		}
		if err == nil {
			err = r.sendOperation(current)
		}
		if err != nil {
			r.finishTask(current, err)
		}
	}
}

func (r *runner) loadInputs(current *task) error {
	r.model.mutex.Lock()
	defer r.model.mutex.Unlock()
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

func (r *runner) sendOperation(current *task) error {
	var request *client.Request
	var err error
	switch current.operation.Type {
	case trace.Read:
		r.sendRead(current)
		return nil
	case trace.Issue, trace.Redeem:
		request, err = r.buildOperatorRequest(current)
	default:
		request, err = r.buildOrder(current)
	}
	if err != nil {
		return err
	}
	for index, input := range current.inputs {
		if index == 0 || message.FindSignature(request.Signatures, &input.state.Owner) < 0 {
			request.Sign(input.owner.signer)
		}
	}
	outputs, err := computeOutputs(request)
	if err != nil {
		return current.newTraceError("%v", err)
	}
	r.sendReadProbes(current, maxProbeDelay*time.Duration(request.ID[31])/255)
	r.submitRequest(request, func(outcome *client.Outcome, err error) { r.handleOutcome(current, outputs, outcome, err) })
	return nil
}

func computeOutputs(request *client.Request) ([]receipt.State, error) {
	switch request.Kind {
	case message.RequestOrder:
		return receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	case message.RequestIssue:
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
	request := client.NewRequest(r.client.Network(), content)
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
	return client.NewOrder(r.client.Network(), order, states), nil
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
	r.readReceipt(expected.state.Controller, expected.state.ID, func(view *message.ReceiptView, err error) {
		if err == nil {
			err, current.labelEntryCount = expected.checkView(view), view.Label.Size()
		}
		r.finishTask(current, err)
	})
}
