package loadgen

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/trace"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The delay before a retry doubles from minRetryDelay, at most maxRetryDoublings times.
const (
	minRetryDelay     = 15 * time.Millisecond
	maxRetryDoublings = 6
)

func computeRetryDelay(retryCount int) time.Duration {
	return minRetryDelay << min(retryCount, maxRetryDoublings)
}

func (r *runner) handleOutcome(current *task, outputs []receipt.State, outcome *client.Outcome, err error) {
	switch {
	case err != nil:
		r.finishTask(current, err)
	case outcome.Status == client.Saved:
		err = r.applySavedOutcome(current, outputs, outcome)
		r.sendReadProbes(current, 0)
		r.sendDoubleSpendProbe(current)
		r.finishTask(current, err)
	case current.mayRetry(outcome.Reason) && time.Since(current.started) < maxRetryDuration:
		r.countRetry(outcome.Reason.String())
		r.retryWhenRestored(current, 0)
	default:
		r.finishTask(current, fmt.Errorf("order %v is REFUSED: %s", outcome.OrderID, outcome.Reason.Describe()))
	}
}

// maxRetryDuration limits how long one operation is retried after refusals.
const maxRetryDuration = time.Hour

// mayRetry reports whether honest ledgers can refuse a valid operation for reason.
func (t *task) mayRetry(reason message.Reason) bool {
	switch reason {
	case message.ReasonExpired, message.ReasonDestinationUnresponsive, message.ReasonNotConfirmed, message.ReasonDisputed:
		return true
	case message.ReasonInputNotActive, message.ReasonInputMismatch:
		// A source may export an earlier attempt after the destination has refused it.
		return t.retryCount > 0
	default:
		return false
	}
}

func (r *runner) countRetry(reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.measurements.RetryCounts[reason]++
}

// retryWhenRestored waits until the inputs from firstIndex on are ACTIVE again, and then restarts the task.
func (r *runner) retryWhenRestored(current *task, firstIndex int) {
	current.retryCount++
	time.AfterFunc(computeRetryDelay(current.retryCount-1), func() { r.refreshInputs(current, firstIndex) })
}

func (r *runner) refreshInputs(current *task, index int) {
	if index == len(current.inputs) {
		r.ready.pushTasks(current)
		return
	}
	expected := &current.inputs[index]
	r.readReceipt(expected.state.Controller, expected.state.ID, func(view message.ReceiptView, err error) {
		if err == nil && view.Status == message.StatusOutgoing {
			r.retryWhenRestored(current, index)
			return
		}
		if err == nil {
			if view.State.Version == expected.state.Version+1 {
				expected.state.Version, expected.state.Origin = view.State.Version, view.State.Origin
				expected.visited |= foldSet(label.NewSet(current.getDestination()))
			}
			err = expected.checkView(&view)
		}
		if err != nil {
			r.finishTask(current, fmt.Errorf("after a refusal: %w", err))
			return
		}
		r.model.storeExpectation(current.numbers[index], expected)
		r.refreshInputs(current, index+1)
	})
}

// applySavedOutcome checks outcome against the expected states and updates the model.
func (r *runner) applySavedOutcome(current *task, created []receipt.State, outcome *client.Outcome) error {
	views, expectedCount, isTransfer := outcome.Receipts, len(created), current.operation.Type == trace.Transfer
	if isTransfer {
		expectedCount = len(current.inputs)
	}
	if current.operation.Type == trace.Redeem {
		if len(views) != 1 || views[0].Status != message.StatusRedeemed || views[0].State.ID != current.inputs[0].state.ID {
			return fmt.Errorf("the saved outcome is %+v, expected one REDEEMED receipt", views)
		}
	} else if len(views) != expectedCount {
		return fmt.Errorf("the saved outcome has %d receipts, expected %d", len(views), expectedCount)
	}
	destination := current.getDestination()
	visited := foldSet(label.NewSet(destination))
	if !isTransfer {
		for index := range current.inputs {
			visited |= current.inputs[index].visited
			r.model.setStatus(current.numbers[index], recordRetired)
		}
	}
	for index, number := range current.numbers[len(current.numbers)-expectedCount:] {
		expected := expectation{owner: current.newOwner, visited: visited}
		if state := &expected.state; isTransfer {
			*state, expected.visited = current.inputs[index].state, visited|current.inputs[index].visited
			state.Version, state.Owner, state.Controller, state.Origin = state.Version+1, expected.owner.publicKey, destination, outcome.OrderID.Origin()
		} else {
			*state = created[index]
		}
		if current.issues != nil {
			expected.owner = r.model.getOwner(current.issues[index].ownerNumber)
		}
		if err := expected.checkView(&views[index]); err != nil {
			return err
		}
		current.labelEntryCount = max(current.labelEntryCount, views[index].Label.Size())
		r.model.storeExpectation(number, &expected)
	}
	return nil
}
