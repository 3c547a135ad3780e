package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// attempt is a request that is built but not yet signed by the owners.
type attempt struct {
	task    *task
	request *client.Request
}

// worker starts tasks, and signs all orders of one batch together.
type worker struct {
	*runner
	attempts []attempt
	// scratch holds the requests of attempts. Reuse keeps them and their slices in the CPU's cache.
	scratch [workerBatchSize]client.Request
	// These have one element per signature.
	signers  []signing.Signer
	items    []signing.Item
	requests []*client.Request
}

// computedSignature is a Signer that returns a signature of SignBatch.
type computedSignature struct{ item *signing.Item }

func (c computedSignature) PublicKey() [32]byte    { return c.item.PublicKey }
func (c computedSignature) Sign([32]byte) [64]byte { return c.item.Signature }

// startTasks makes one attempt at each operation. A retry goes through it again.
func (w *worker) startTasks(tasks []*task) {
	w.attempts, w.signers, w.items, w.requests = w.attempts[:0], w.signers[:0], w.items[:0], w.requests[:0]
	prefetchTasks(tasks)
	for _, current := range tasks {
		if err := w.prepareTask(current); err != nil {
			w.handleCallError(current, err)
		}
	}
	signature.SignBatch(w.signers, w.items)
	for index, request := range w.requests {
		request.Sign(computedSignature{&w.items[index]})
	}
	for _, signed := range w.attempts {
		w.sendReadProbes(signed.task, maxProbeDelay*time.Duration(signed.request.ID[31])/255)
		signed.task.recordSubmission(signed.request)
		w.submitRequest(signed.request, signed.task.onOutcome)
	}
}

// prepareTask sends a read at once, and adds any other operation to w.attempts.
func (w *worker) prepareTask(current *task) error {
	if current.started == 0 {
		current.started = w.measureElapsed()
	}
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	if w.dependsOnDroppedTask(current) {
		w.dropTask(current)
		return nil
	}
	if err := w.loadInputs(current); err != nil {
		return err
	}
	if current.operationType == workload.Read {
		w.readReceipt(current.destination, current.inputs[0].state.ID, current.onView)
		return nil
	}
	if w.maybeQueueBehindShedTasks(current) {
		return nil
	}
	request := &w.scratch[len(w.attempts)]
	if w.History != nil {
		request = new(client.Request)
	}
	if err := w.buildRequest(current, request); err != nil {
		return err
	}
	w.attempts = append(w.attempts, attempt{task: current, request: request})
	firstSigner := len(w.signers)
	for index := range current.inputs {
		input := &current.inputs[index]
		if input.holder != nil {
			w.addSigner(request, input.holder.signer, firstSigner)
		}
		if input.holder == nil || current.operationType != workload.Transfer {
			w.addSigner(request, input.owner.signer, firstSigner)
		}
	}
	return nil
}

// addSigner adds signer unless it is among those of request, which start at firstSigner.
func (w *worker) addSigner(request *client.Request, signer signing.Signer, firstSigner int) {
	if !slices.Contains(w.signers[firstSigner:], signer) {
		w.signers, w.items, w.requests = append(w.signers, signer), append(w.items, signing.Item{Digest: request.ID}), append(w.requests, request)
	}
}

func (r *runner) loadInputs(current *task) error {
	current.inputs = slices.Grow(current.firstInput[:0], current.inputCount)
	shares := slices.Grow(current.firstShare[:0], current.inputCount)
	for index, stored := range current.records {
		switch status, isInput := stored.getStatus(), index < current.inputCount; {
		case status == recordFailed:
			return fmt.Errorf("an earlier operation on receipt %d failed", current.numbers[index])
		case isInput && status != recordLive && (status == recordAbsent || current.operationType != workload.Read):
			return newTraceError(current.lineNumber, "receipt %d was never created or is already consumed", current.numbers[index])
		case isInput:
			current.inputs = append(current.inputs, r.model.loadExpectation(stored, shares[index:index]))
		case status == recordLive:
			return newTraceError(current.lineNumber, "receipt %d already exists", current.numbers[index])
		}
	}
	switch current.operationType {
	case workload.Split, workload.Read, workload.Redeem:
		current.destination = current.inputs[0].state.Controller
	case workload.Transfer:
		r.maybeRedirectTransfer(current)
	case workload.Lock:
		first := &current.inputs[0]
		if slices.ContainsFunc(current.inputs, func(input expectation) bool {
			return input.holder != nil || input.owner != first.owner || input.state.Controller != first.state.Controller
		}) {
			return newTraceError(current.lineNumber, "a lock needs unlocked receipts of one owner at one ledger")
		}
		current.destination = first.state.Controller
		current.newHolder.ensureKey()
	}
	if current.newOwner != nil {
		current.newOwner.ensureKey()
	} else if len(current.inputs) > 0 {
		current.newOwner = current.inputs[0].owner
	}
	return nil
}

func (r *runner) computeDeadline() receipt.Timestamp { return readClock().Add(r.Deadline) }

// buildRequest overwrites request, reusing its slices, and sets current.created.
func (r *runner) buildRequest(current *task, request *client.Request) (err error) {
	*request = client.Request{InputStates: request.InputStates[:0], Request: message.Request{
		Order: receipt.Order{Items: request.Order.Items[:0]}, Signatures: request.Signatures[:0],
	}}
	for index := range current.inputs {
		request.InputStates = append(request.InputStates, current.inputs[index].state)
	}
	switch current.operationType {
	case workload.Issue, workload.Redeem:
		err = r.buildOperatorRequest(current, request)
	default:
		err = r.buildOrder(current, request)
		if err != nil && !errors.Is(err, client.ErrOverloaded) {
			err = newTraceError(current.lineNumber, "%v", err)
		}
	}
	r.client.MarkNew(request)
	return err
}

func (r *runner) buildOperatorRequest(current *task, request *client.Request) error {
	operator, err := r.operatorKeys[current.destination]()
	if err != nil {
		err = fmt.Errorf("load the operator key of ledger %d: %w", current.destination, err)
		r.abortRun(err)
		return err
	}
	request.Ledger, request.Deadline = current.destination, r.computeDeadline()
	if current.operationType == workload.Redeem {
		request.Kind, request.Input = message.RequestRedeem, current.inputs[0].state.AsInput()
		request.Holder = current.inputs[0].state.Terms.GetValue().Lock.Holder
	} else {
		request.Kind, request.Warrants = message.RequestIssue, r.buildWarrants(current.issues)
	}
	request.ID = request.ComputeID(r.client.Network())
	request.SignAsOperator(operator)
	current.created = request.ComputeIssuedStates(request.ID)
	return nil
}

func (r *runner) buildOrder(current *task, request *client.Request) (err error) {
	order, states := &request.Order, request.InputStates
	request.Kind, order.Header = message.RequestOrder, receipt.OrderHeader{Destination: current.destination, Deadline: r.computeDeadline()}
	switch current.operationType {
	case workload.Transfer, workload.Lock:
		order.Items = codec.Resize(order.Items, len(states))
		for index := range states {
			inputs := append(order.Items[index].Inputs[:0], states[index].AsInput())
			order.Items[index] = receipt.Item{Type: receipt.Transfer, Inputs: inputs, Owner: current.newOwner.publicKey, Terms: current.newHolder.getLockTerms()}
		}
	case workload.Merge:
		order.Items = append(order.Items, receipt.NewMerge(states, current.newOwner.publicKey))
	case workload.Split:
		item, err := buildSplit(&states[0], current.splitOutputs)
		if err != nil {
			return err
		}
		order.Items = append(order.Items, item)
	}
	if r.hasShed.Load() { // The submission checks it anyway. This only spares the signature of an order that is shed.
		if err := r.client.CheckLoad(request); err != nil {
			return err
		}
	}
	hasLock := current.newHolder != nil
	for index := range order.Items { // Only a merge has several inputs, and no lock allows it.
		if states[index].Terms != nil {
			order.Items[index].Authorize(states[index:], readClock())
			hasLock = true
		}
	}
	order.SetIssuers(states)
	if r.Fast && !hasLock && order.AllowsFastMode() {
		order.Header.Mode, request.Fast = receipt.ModeFast, true
	}
	request.ID = request.ComputeID(r.client.Network())
	r.maybeForceSample(request)
	if !current.keepsIDs() {
		current.created, err = receipt.ApplyOrder(request.ID, order, states)
	}
	return err
}

func buildSplit(state *receipt.State, parts []workload.SplitOutput) (receipt.Item, error) {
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
