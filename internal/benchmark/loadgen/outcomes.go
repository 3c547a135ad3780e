package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/cpucache"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// The delay before a retry doubles from minRetryDelay, at most maxRetryDoublings times.
const (
	minRetryDelay     = 15 * time.Millisecond
	maxRetryDoublings = 6
)

func computeRetryDelay(retryCount int) time.Duration {
	return minRetryDelay << min(retryCount, maxRetryDoublings)
}

// handleCallError restarts current if the SDK has rejected its call before any effect, and otherwise fails it.
func (r *runner) handleCallError(current *task, err error) {
	if !r.hasShed.Load() {
		r.hasShed.Store(errors.Is(err, client.ErrOverloaded))
	}
	if errors.Is(err, client.ErrOverloaded) && r.mayDropTask(current) {
		r.dropTask(current)
		return
	}
	if errors.Is(err, client.ErrOverloaded) && r.shouldRepeatCall(err) {
		r.queueShedTask(current, err)
	} else {
		r.finishTask(current, err)
	}
}

func (r *runner) handleView(current *task, view *message.ReceiptView, err error) {
	cpucache.PrefetchValue(current)
	switch expected := &current.inputs[0]; {
	case err != nil:
		r.handleCallError(current, err)
	case expected.status == recordLive:
		current.labelEntryCount = view.Label.Size()
		r.finishTask(current, expected.checkView(view))
	default:
		r.finishTask(current, expected.checkTombstone(view))
	}
}

func (r *runner) handleOutcome(current *task, outcome *client.Outcome, err error) {
	switch {
	case err != nil:
		r.handleCallError(current, err)
	case outcome.Status == client.Pending:
		r.finishTask(current, fmt.Errorf("order %v is PENDING: %w", outcome.OrderID, cmp.Or(outcome.Cause, context.Cause(r.ctx))))
	case outcome.Status == client.Saved:
		cpucache.PrefetchValue(current)
		cpucache.PrefetchValue(current.records[0])
		err = r.applySavedOutcome(current, outcome)
		r.sendReadProbes(current, 0)
		r.sendDoubleSpendProbe(current)
		r.finishTask(current, err)
	case current.mayRetry(outcome.Reason) && r.measureElapsed()-current.started < maxRetryDuration:
		r.countRetry(outcome.Reason.String())
		if outcome.Reason == message.ReasonDestinationUnresponsive || outcome.Reason == message.ReasonIssuerUnresponsive ||
			outcome.Reason == message.ReasonSourceUnresponsive {
			// That ledger has been silent for 10 s, so early retries would only load the source.
			current.retryCount, current.wasBlocked = max(current.retryCount, maxRetryDoublings), true
		}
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
	case message.ReasonExpired, message.ReasonDestinationUnresponsive, message.ReasonIssuerUnresponsive, message.ReasonSourceUnresponsive,
		message.ReasonNotConfirmed, message.ReasonDisputed:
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
	switch {
	case index < len(current.inputs):
	case current.wasBlocked:
		r.queueBlockedTask(current)
		return
	default:
		r.ready.pushTasks(current)
		return
	}
	expected := &current.inputs[index]
	r.readReceipt(expected.state.Controller, expected.state.ID, func(view message.ReceiptView, err error) {
		err = ignoreUnverifiedTaint(err)
		if r.shouldRepeatCall(err) || view.Status == message.StatusOutgoing {
			r.retryWhenRestored(current, index)
			return
		}
		if err == nil {
			if view.State.Version == expected.state.Version+1 {
				expected.state.Version, expected.state.Origin = view.State.Version, view.State.Origin
				expected.visited.Add(current.destination)
			}
			err = expected.checkView(&view)
		}
		if err != nil {
			r.finishTask(current, fmt.Errorf("after a refusal: %w", err))
			return
		}
		r.model.storeExpectation(current.records[index], expected)
		r.refreshInputs(current, index+1)
	})
}

// applySavedOutcome checks outcome against the expected states and updates the model.
func (r *runner) applySavedOutcome(current *task, outcome *client.Outcome) error {
	views, expectedCount, isTransfer := outcome.Receipts, len(current.created), current.keepsIDs()
	if isTransfer {
		expectedCount = len(current.inputs)
	}
	retiredStatus := recordConsumed
	if current.operationType == workload.Redeem {
		retiredStatus = recordRedeemed
		if len(views) != 1 || views[0].Status != message.StatusRedeemed || views[0].State.ID != current.inputs[0].state.ID {
			return fmt.Errorf("the saved outcome is %+v, expected one REDEEMED receipt", views)
		}
	} else if len(views) != expectedCount {
		return fmt.Errorf("the saved outcome has %d receipts, expected %d", len(views), expectedCount)
	}
	destination := current.destination
	visited := label.NewSet(destination)
	if !isTransfer {
		for index := range current.inputs {
			visited = visited.Union(current.inputs[index].visited)
			r.model.retireRecord(current.records[index], retiredStatus, destination)
		}
	}
	for index, stored := range current.records[len(current.records)-expectedCount:] {
		expected := expectation{owner: current.newOwner, visited: visited}
		if state := &expected.state; isTransfer {
			*state, expected.visited = current.inputs[index].state, visited.Union(current.inputs[index].visited)
			state.Version, state.Owner, state.Controller, state.Origin = state.Version+1, expected.owner.publicKey, destination, outcome.OrderID.Origin()
			expected.holder, state.Terms = current.newHolder, current.newHolder.getLockTerms()
		} else {
			*state = current.created[index]
			if state.Terms != nil {
				expected.holder = current.inputs[0].holder
			}
		}
		if current.issues != nil {
			expected.owner, expected.kindIndex = current.issues[index].owner, current.issues[index].kindIndex
		} else {
			expected.kindIndex = current.inputs[min(index, len(current.inputs)-1)].kindIndex
		}
		if err := expected.checkView(&views[index]); err != nil {
			return err
		}
		current.labelEntryCount = max(current.labelEntryCount, views[index].Label.Size())
		r.model.storeExpectation(stored, &expected)
	}
	return nil
}
