package loadgen

import (
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/label"
)

// These keys of Report.Retries count the operations that Options.DropShed has dropped.
const (
	DroppedTransfersKey = "dropped_transfers"
	droppedReadsKey     = "dropped_reads"
)

// mayDropTask reports whether current is timed, and no later line needs a receipt that it creates.
func (r *runner) mayDropTask(current *task) bool {
	return r.DropShed && current.isTimed && (current.operationType == workload.Transfer || current.operationType == workload.Read)
}

// maybeRedirectTransfer selects the next ledger if a dropped transfer has left the receipt
// at current's destination. A local transfer would offer less load than the trace does.
func (r *runner) maybeRedirectTransfer(current *task) {
	if r.mayDropTask(current) && current.inputs[0].state.Controller == current.destination {
		current.destination = label.LedgerID((int(current.destination) + 1) % len(r.operatorKeys))
	}
}

// dropTask finishes current without a measurement.
func (r *runner) dropTask(current *task) {
	key := DroppedTransfersKey
	if current.operationType == workload.Read {
		key = droppedReadsKey
	}
	r.countRetry(key)
	current.isTimed = false
	r.finishTask(current, nil)
}
