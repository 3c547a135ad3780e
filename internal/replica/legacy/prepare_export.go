package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/wire"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
)

// plannedExport is the only Export of an order to this destination.
type plannedExport struct {
	summary exportSummary
	plan    settlementPlan
}

// A plan repeats an item's label for each output. One that could exceed maxEarlyPlanFactor times
// its Export is left to execution, which first checks the Export and the block's budget.
const (
	maxEarlyPlanFactor = 16
	maxLabelEntrySize  = 2 + label.MaxLedgers/8
)

// planExport appends to a.exports, and reports whether it has made a valid plan. That of a single transfer still needs setDigests.
func (a *batchArena) planExport(planner *settlementPlanner, export heldExport) bool {
	a.exports = extendSlice(a.exports)
	planned := &a.exports[len(a.exports)-1]
	planned.summary.summarizeExport(export.preparedMessage)
	outputCount := 0
	for index := range export.Order.Items {
		outputCount += export.Order.Items[index].OutputCount()
	}
	if outputCount*planned.summary.ledgers.Len()*maxLabelEntrySize > maxEarlyPlanFactor*len(export.encoded) {
		return false
	}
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
