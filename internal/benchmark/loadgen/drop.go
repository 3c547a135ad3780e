package loadgen

import "github.com/tevora-clearing/tessera/internal/benchmark/workload"

// droppedKey counts, in Report.Retries, the operations that Options.DropShed has dropped.
const droppedKey = "dropped"

// mayDropTask reports whether current is timed, and no later line needs a receipt that it creates.
func (r *runner) mayDropTask(current *task) bool {
	return r.DropShed && current.isTimed && (current.operationType == workload.Transfer || current.operationType == workload.Read)
}

// isObsoleteTransfer reports whether a dropped transfer has left the receipt at current's destination.
func (r *runner) isObsoleteTransfer(current *task) bool {
	return r.mayDropTask(current) && current.operationType == workload.Transfer && current.inputs[0].state.Controller == current.destination
}

// dropTask finishes current without a measurement.
func (r *runner) dropTask(current *task) {
	r.countRetry(droppedKey)
	current.isTimed = false
	r.finishTask(current, nil)
}
