package loadgen

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/label"
)

// These keys of Report.Retries count the operations that Options.DropShed has dropped.
const (
	DroppedTransfersKey = "dropped_transfers"
	droppedOthersKey    = "dropped_others"
)

func (r *runner) mayDropTask(current *task) bool { return r.DropShed && current.isTimed }

// dependsOnDroppedTask reports whether current needs an output of a dropped operation.
func (r *runner) dependsOnDroppedTask(current *task) bool {
	isAbsent := func(input *record) bool { return input.getStatus() == recordAbsent }
	return r.mayDropTask(current) && slices.ContainsFunc(current.records[:current.inputCount], isAbsent)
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
	key := droppedOthersKey
	if current.operationType == workload.Transfer {
		key = DroppedTransfersKey
	}
	r.countRetry(key)
	current.isTimed = false
	r.finishTask(current, nil)
}
