// Package issuer has the rules of a ledger for the metal that it has issued. Its registry accepts exactly one
// continuation of each receipt: it reserves an order's inputs, and registers the outputs once the order has settled.
package issuer

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Registry holds an issuer's tables. The comment of each gives its key and value.
type Registry struct {
	shared *state.State

	// entries maps a receipt ID to its entryPhase and its state. A receipt that rests at this
	// ledger has none: only this ledger can export it, so its record stands for the entry.
	entries      state.RecordTable
	reservations *table.Table // order ID -> reservation
	// reservedOutputs maps the ID of a reserved input to its outputs, if they do not fit in the reservation.
	reservedOutputs *table.Table
	settlements     *table.Table // order ID -> its destination and the other issuers that keep it, until a Forget
	totals          *table.Table // hash of a kind -> IssuerTotal
	warrants        warrantTables
	// earlyRegistrations maps the ID of a fast order to the height of its EventRegistered, if this issuer's clock was so
	// far behind that no search of the archive finds the event. Like tombstones, the records stay and move to disk.
	earlyRegistrations *table.Table

	parkedSteps    *table.Table   // StepKey -> step
	stepWaiters    state.Multimap // missing digest -> keys of the parked steps
	pendingDigests *table.Table   // digest that a parked, undisputed step produces
	relayedSteps   *table.Table   // StepKey of a step applied by relay -> its author
	// fastStepProducers maps a digest to the StepKey of the parked step of a fast order that produces it.
	fastStepProducers *table.Table

	earlierTables
	secondSpends secondSpendFilter
}

// DeclareRegistry declares the tables in the store of shared. Their names are part of the storage format.
func DeclareRegistry(shared *state.State) *Registry {
	store, limits := shared.Store, shared.Limits
	return &Registry{
		shared:          shared,
		entries:         state.DeclareRecordTable(store, "registry_entries", "registry_entry_tails"),
		reservations:    store.NewBlobTable("reservations", state.OrderIDSize).PartitionBy(receipt.RoutingKeyOffset).SpillAbove(limits.OrderBytes),
		reservedOutputs: store.NewBlobTable("reserved_outputs", state.IDSize).PartitionBy(0).SpillAbove(limits.ParkedBytes),
		settlements:     store.NewBlobTable("kept_settlements", state.OrderIDSize).PartitionBy(receipt.RoutingKeyOffset).SpillAbove(limits.OrderBytes),
		totals:          store.NewBlobTable("totals", state.DigestSize),
		warrants:        declareWarrantTables(store, limits.HotRecordBytes),

		earlyRegistrations: store.NewTable("early_registrations", state.OrderIDSize, 8).SpillAbove(limits.ParkedBytes),

		parkedSteps:    store.NewBlobTable("parked_steps", len(StepKey{})).SpillAbove(limits.ParkedBytes),
		stepWaiters:    state.DeclareMultimap(store, "step_waiters", len(StepKey{}), limits.ParkedBytes),
		pendingDigests: store.NewTable("pending_digests", state.DigestSize, 0).SpillAbove(limits.ParkedBytes),
		relayedSteps:   store.NewTable("relayed_step_authors", len(StepKey{}), 1).SpillAbove(limits.ParkedBytes),

		fastStepProducers: store.NewTable("fast_step_producers", state.DigestSize, len(StepKey{})).SpillAbove(limits.ParkedBytes),

		earlierTables: declareEarlierTables(store, limits),
	}
}

// Rules executes the issuer's part of a block.
type Rules struct {
	*block.Context
	*Registry
	// confirmLocally replaces a ConfirmExport to this ledger, so that the Export finds it and need not be held.
	confirmLocally func(*receipt.OrderID)

	// current is newer than its record while it is modified, so the steps of one statement share one write.
	current reservation
	// readySteps holds the keys of the parked steps to try again.
	readySteps []byte
	// affectedOrders have reservations that the block has changed, and that name a retired ledger.
	affectedOrders []receipt.OrderID
	recovered      block.OrderLists
	// bufferedExports holds the arguments of recordExport in a partition.
	bufferedExports []message.ReceiptVersion
	// stepCheckCount counts toward maxBlockStepChecks.
	stepCheckCount int

	// Reused buffers. None keeps its contents from one step to the next.
	step          step
	entry         entry
	record        state.Record
	outputs       []receipt.State
	registered    outputList
	mergedBacking receipt.Backing
	views         []message.ReceiptView
	valueBuffer   []byte
}

// NewRules returns the rules that execute in context.
func NewRules(context *block.Context, registry *Registry, confirmLocally func(*receipt.OrderID)) *Rules {
	return &Rules{Context: context, Registry: registry, confirmLocally: confirmLocally}
}

// DiscardStep forgets the reservation that an unfinished step has modified, and the work that it has queued.
func (r *Rules) DiscardStep() {
	r.current.isLoaded, r.current.isModified, r.readySteps = false, false, r.readySteps[:0]
}

// PrefetchStatement speeds up the handling of a statement about orderID, whose first receipt is id.
func (r *Rules) PrefetchStatement(orderID *receipt.OrderID, id *receipt.ID) {
	r.reservations.Prefetch(orderID[:])
	r.entries.PrefetchRecord(id[:])
}

// PrefetchReservation speeds up HandleSettleNotice.
func (r *Rules) PrefetchReservation(orderID *receipt.OrderID) { r.reservations.Prefetch(orderID[:]) }

// PrefetchReservedEntry follows PrefetchReservation.
func (r *Rules) PrefetchReservedEntry(orderID *receipt.OrderID) {
	if value, found := r.reservations.Get(orderID[:]); found {
		r.entries.PrefetchRecord(peekLastInputID(value))
		r.Registrations.PrefetchDecision(orderID)
		if peekIssuers(value).Len() > 1 {
			r.settlements.PrefetchAbsent(orderID[:])
		}
	}
}
