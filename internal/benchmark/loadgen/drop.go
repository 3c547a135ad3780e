package loadgen

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

const (
	// These keys of Report.Retries count the operations that Options.DropShed has dropped
	// because the SDK shed them, and before they reached the SDK.
	droppedKey     = "dropped"
	skippedKey     = "skipped"
	maxBlockedTime = time.Second
)

// mayDropTask reports whether current is timed, and no later line needs a receipt that it creates.
func (r *runner) mayDropTask(current *task) bool {
	return r.DropShed && current.isTimed && (current.operationType == workload.Transfer || current.operationType == workload.Read)
}

// isObsoleteTransfer reports whether a dropped transfer has left the receipt at current's destination.
func (r *runner) isObsoleteTransfer(current *task) bool {
	return r.mayDropTask(current) && current.operationType == workload.Transfer && current.inputs[0].state.Controller == current.destination
}

// isBlockedTooLong reports whether current has queued behind earlier lines on its receipts, where the SDK cannot shed it.
func (r *runner) isBlockedTooLong(current *task) bool {
	return r.mayDropTask(current) && current.retryCount == 0 && time.Duration(current.predecessorEnd.Load())-current.releasedAt > maxBlockedTime
}

// dropTask finishes current without a measurement.
func (r *runner) dropTask(current *task, key string) {
	r.countRetry(key)
	current.isTimed = false
	r.finishTask(current, nil)
}
