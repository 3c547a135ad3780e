// Package state holds the replicated tables that a ledger's roles share: receipts, tombstones, decisions,
// timers and what the ledger knows of its peers. It has no rules. Each role keeps its other tables itself.
package state

import (
	"cmp"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// defaultHotRecordBytes is the size at which a checkpoint moves a table of permanent records to cold files.
	defaultHotRecordBytes = 3 << 20
	// defaultTombstoneMemoryBytes applies before the first checkpoint.
	defaultTombstoneMemoryBytes  = 256 << 20
	defaultParkedStepMemoryBytes = 64 << 20
	// orderMemoryFactor scales the limit of parked steps for the tables that every order
	// uses. The default holds 8 million grouped decisions: 30 s of 280,000 orders per second.
	orderMemoryFactor = 8
)

// Limits holds the sizes above which a table's oldest records leave the memory.
type Limits struct {
	TombstoneBytes, HotRecordBytes int
	// OrderBytes is for the tables that every order uses, and ParkedBytes for those that only faults fill.
	OrderBytes, ParkedBytes int
}

// NewLimits derives all limits from two settings, in which 0 selects the default.
func NewLimits(tombstoneBytes, parkedStepBytes int) Limits {
	parkedBytes := cmp.Or(parkedStepBytes, defaultParkedStepMemoryBytes)
	return Limits{
		TombstoneBytes: cmp.Or(tombstoneBytes, defaultTombstoneMemoryBytes), HotRecordBytes: cmp.Or(tombstoneBytes, defaultHotRecordBytes),
		OrderBytes: orderMemoryFactor * parkedBytes, ParkedBytes: parkedBytes,
	}
}

// State is the shared part of a ledger's replicated state. The comment of each table gives its key and value.
type State struct {
	ID     label.LedgerID
	Store  *table.Store
	Limits Limits
	Cache
	// ComputeDisputed gives Cache.Disputed, which follows from another package's tables.
	ComputeDisputed func() label.Set

	genesis       *proof.Manifest
	settings      *table.Table // Setting -> its encoding
	channels      *table.Table // peer ledger -> Channel
	announcements *table.Table // ledger -> its rules version and policy
	retirements   *table.Table // retired ledger -> proof.Retirement
	sealSenders   *table.Table // ledger -> the ledgers that have sent Sealed for it
	suspensions   *table.Table // owner -> the time until which its own orders are rejected

	Receipts      RecordTable  // receipt ID or slot key -> Record
	OpenExports   *table.Table // order ID at a source -> the order's OUTGOING records, to which Receipts refers
	tombstones    *table.Table // receipt ID or slot key -> Tombstone
	largeVersions *table.Table // key of a tombstone -> its version, if that is largeVersion or more

	secondaryIssuers *table.Table // receipt ID -> the first issuers of its secondary records
	primarySlots     *table.Table // primary slot key of such an ID -> the ID

	RequestDecisions DecisionStore // by request ID, or order ID at a source
	OrderDecisions   DecisionStore // by order ID at its destination
	Registrations    DecisionStore // by order ID at an issuer

	Deadlines TimerQueue // timers that need a block when they are due
	Retention TimerQueue // pruning, which can wait for a block

	archivePins *table.Table // first height of a bucket -> how many records need one of its blocks
	// pinChanges holds the block's changes to archivePins, sorted by height except in a partition.
	pinChanges []pinChange

	// parent and partition are set by BecomePartition.
	parent    *State
	partition *table.Partition
}

// New declares the tables in store. Their names are part of the storage format.
func New(id label.LedgerID, genesis *proof.Manifest, limits Limits, store *table.Store) *State {
	return &State{
		ID: id, Store: store, Limits: limits, genesis: genesis,
		settings:      store.NewBlobTable("settings", 1),
		channels:      store.NewTable("channel_clocks", 1, channelSize),
		announcements: store.NewBlobTable("announcements", 1),
		retirements:   store.NewBlobTable("retirements", 1),
		sealSenders:   store.NewBlobTable("seal_senders", 1),
		suspensions:   store.NewTable("suspensions", len(receipt.PublicKey{}), 8),

		Receipts:      DeclareRecordTable(store, "receipts", "receipt_tails"),
		OpenExports:   store.NewBlobTable("open_exports", OrderIDSize).PartitionBy(receipt.RoutingKeyOffset),
		tombstones:    store.NewTable("tombstones", IDSize, TombstoneSize).PartitionBy(0).SpillAbove(limits.TombstoneBytes).MoveToColdFilesAbove(limits.HotRecordBytes),
		largeVersions: store.NewTable("large_versions", IDSize, 8).SpillAbove(limits.ParkedBytes),

		secondaryIssuers: store.NewBlobTable("secondary_issuers", IDSize).SpillAbove(limits.ParkedBytes),
		primarySlots:     store.NewTable("primary_slots", IDSize, IDSize).SpillAbove(limits.ParkedBytes),

		RequestDecisions: declareDecisionStore(store, "request_decisions", limits.OrderBytes, 0),
		OrderDecisions:   declareDecisionStore(store, "order_decisions", limits.OrderBytes, limits.OrderBytes),
		Registrations:    declareDecisionStore(store, "registrations", limits.OrderBytes, limits.OrderBytes),

		Deadlines: declareTimerQueue(store, "deadlines", DeadlineResolution, limits.OrderBytes, limits.ParkedBytes),
		Retention: declareTimerQueue(store, "retention", retentionResolution, limits.OrderBytes, limits.ParkedBytes),

		archivePins: store.NewTable("archive_pins", 8, 8),
	}
}

// FlushChanges stores what the block at height has kept in memory.
func (s *State) FlushChanges(height uint64) {
	s.Deadlines.flushTimers(height)
	s.Retention.flushTimers(height)
	s.RequestDecisions.flushGroups()
	s.OrderDecisions.flushGroups()
	s.Registrations.flushGroups()
	s.flushChannels()
	s.flushPinChanges()
}
