package ledger

import (
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

// plannedExport is the only Export of an order to this destination.
type plannedExport struct {
	summary exportSummary
	plan    settlementPlan
}

// planExport appends to a.exports, and reports whether the plan is valid. That of a single transfer still needs setDigests.
func (a *batchArena) planExport(planner *settlementPlanner, export heldExport) bool {
	a.exports = extendSlice(a.exports)
	planned := &a.exports[len(a.exports)-1]
	planned.summary.summarizeExport(export.preparedMessage)
	planner.planSettlement(&planned.plan, &a.planMemory, []heldExport{export})
	if spare := a.exports[len(a.exports):cap(a.exports)]; len(spare) > 0 {
		table.PrefetchValue(&spare[0])
	}
	table.PrefetchSpare(a.planMemory.inputs)
	table.PrefetchSpare(a.planMemory.transits)
	table.PrefetchSpare(a.planMemory.outputs)
	return !planned.plan.hasInvalidItem
}

// setDigests sets the fields that ParseTransfer leaves undefined.
func (e *plannedExport) setDigests(digests *transition.TransferDigests) {
	e.summary.orderID = digests.OrderID
	e.plan.transits[0].digest = digests.Transit
	wire.SetEncodedOrigin(e.plan.outputs[:e.plan.lastStateEnd], digests.OrderID.Origin())
}
