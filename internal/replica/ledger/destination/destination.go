// Package destination has the rules of the ledger that decides an order: it collects the sources'
// Exports and the issuers' reservations, and then settles or returns the order.
package destination

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// Orders holds a destination's undecided orders. The comment of each table gives its key and value.
type Orders struct {
	waiting       *table.Table   // order ID -> waitingOrder
	blocked       state.Multimap // ID of an open export -> waiting orders that need one of its receipt IDs
	unsentReturns *table.Table   // key of a held Export -> heldReturn
	// minSecondaryVersions maps a receipt ID to slotAssignment.replacedMinVersion.
	minSecondaryVersions *table.Table
}

// DeclareOrders declares the tables in the store of shared. Their names are part of the storage format.
func DeclareOrders(shared *state.State) *Orders {
	store, limits := shared.Store, shared.Limits
	return &Orders{
		waiting:              store.NewBlobTable("undecided_orders", state.OrderIDSize).PartitionBy(receipt.RoutingKeyOffset).SpillAbove(limits.OrderBytes),
		blocked:              state.DeclareMultimap(store, "blocked_orders", state.OrderIDSize, limits.ParkedBytes),
		unsentReturns:        store.NewBlobTable("unsent_returns", block.HeldKeySize).SpillAbove(limits.ParkedBytes),
		minSecondaryVersions: store.NewTable("min_secondary_versions", state.IDSize, 8).SpillAbove(limits.ParkedBytes),
	}
}

// Rules executes the destination's part of a block.
type Rules struct {
	*block.Context
	*Orders
	held     *block.HeldStatements
	disputes *faults.Rules
	// readyOrders holds the waiting orders to evaluate again.
	readyOrders []receipt.OrderID
	forgotten   block.OrderLists

	// Reused buffers. None keeps its contents from one step to the next.
	settlement  settlement
	record      state.Record
	valueBuffer []byte
}

// NewRules returns the rules that execute in context.
func NewRules(context *block.Context, orders *Orders, held *block.HeldStatements, disputes *faults.Rules) *Rules {
	return &Rules{Context: context, Orders: orders, held: held, disputes: disputes}
}

// DiscardStep forgets the work that an unfinished step has queued.
func (r *Rules) DiscardStep() { r.readyOrders = nil }
