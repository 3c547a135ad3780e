package channel

import "sync"

// A leader verifies deliveries in the background once they reach either amount. It verifies fewer as it selects them, which wakes no thread.
const (
	backgroundDeliveries = taskDeliveries
	backgroundBytes      = taskBytes / 2
)

// backgroundVerification is the state of that.
type backgroundVerification struct {
	// dueCount and dueBytes measure the deliveries that were queued since the last verification.
	dueCount, dueBytes int
	// entries are those of the task, and getErrors waits for it, or does its work. Both are nil without one.
	entries   []*entry
	getErrors func() []error
	// isRunning lasts until the task's end is an event, even if its result was taken earlier.
	isRunning bool
}

func (e *Endpoint) maybeStartVerification() {
	v := &e.verification
	if v.isRunning || v.dueCount < backgroundDeliveries && v.dueBytes < backgroundBytes {
		return
	}
	e.combineEntries()
	var entries []*entry
	for index := range e.queues {
		entries = append(entries, e.queues[index].entries...)
	}
	entries, deliveries := selectUnverified(entries)
	getErrors := sync.OnceValue(func() []error { return e.verifyEach(deliveries) })
	*v = backgroundVerification{entries: entries, getErrors: getErrors, isRunning: true}
	e.config.RunWithoutTables(func() { getErrors() }, func() {
		v.isRunning = false
		e.finishVerification()
	})
}

// finishVerification applies the result of the background task, if there is one.
func (e *Endpoint) finishVerification() {
	v := &e.verification
	if v.getErrors == nil {
		return
	}
	allValid := e.recordVerification(v.entries, v.getErrors())
	v.entries, v.getErrors = nil, nil
	if !allValid {
		e.pruneQueues(e.advancedAt)
	}
}
