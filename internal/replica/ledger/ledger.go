// Package ledger is the deterministic state machine of one ledger, as docs/protocol.md describes it. It prepares a block's
// inputs, and dispatches them to the roles in its subpackages. All its replicated state is in a table.Store, and it performs no I/O.
//
// PrepareRequests and PrepareBatches decode, hash and verify without state and
// are safe for concurrent use. Every other method needs the caller's one thread, although ExecuteBlock starts others.
package ledger

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/destination"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/source"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Config identifies a ledger. Except for Keyring and RunParallel, it must be equal on all the
// ledger's replicas, at every start.
type Config struct {
	ID label.LedgerID
	// Genesis is the manifest that the ledger was created with.
	Genesis *proof.Manifest
	// Keyring verifies evidence and relay proofs in PrepareRequests. Execution never uses it.
	Keyring *proof.Keyring
	// VerifyAuditor verifies challenges, likewise.
	VerifyAuditor challenge.AuditorVerifier
	// TombstoneMemoryBytes and ParkedStepMemoryBytes limit the memory of those
	// tables; older records move to the disk. 0 selects the default.
	// The limits of waiting orders, reservations, decisions and timers
	// are multiples of ParkedStepMemoryBytes.
	TombstoneMemoryBytes  int
	ParkedStepMemoryBytes int
	// PhaseWorkBytes is the budget of each phase of a block. 0 selects the one of the rules, which every replica uses.
	PhaseWorkBytes int
	// MinParallelBytes is the size of a block's messages and requests from which partitions execute them. 0 selects that of the rules.
	MinParallelBytes int
	// RunParallel calls work for each index below count, possibly concurrently, and waits. No result depends on it. nil uses one thread.
	RunParallel func(count int, work func(index int))
}

type (
	// BlockContext holds the inputs of a block besides its requests and batches.
	BlockContext = block.Inputs
	// Output receives the effects of a block.
	Output = block.Output
)

// Ledger executes blocks. Its embedded parts answer reads, and share no buffer with execution.
type Ledger struct {
	preparer
	*state.View
	*source.Exports
	*destination.Orders
	*issuer.Registry
	*faults.Records

	config      Config
	context     *block.Context
	source      *source.Rules
	destination *destination.Rules
	issuer      *issuer.Rules
	faults      *faults.Rules

	scheduler

	inputs inputList
	// window holds the inputs whose records have been prefetched.
	window [prefetchWindow]blockInput
	// deferredRequests has the ascending indexes of the requests that the last block has left for a later one.
	deferredRequests []int32
	// issuerQuotaBytes is the state of ListOversizedIssuers, in which 0 is unknown. It is not replicated.
	issuerQuotaBytes [label.MaxLedgers]int64
	// received is the message that is being handled.
	received block.Message
}

// New declares the ledger's tables in store and returns the ledger.
func New(config Config, store *table.Store, verifier signing.Verifier) *Ledger {
	config.MinParallelBytes = cmp.Or(config.MinParallelBytes, defaultMinParallelBytes)
	if config.RunParallel == nil {
		config.RunParallel = runSerially
	}
	shared := state.New(config.ID, config.Genesis, state.NewLimits(config.TombstoneMemoryBytes, config.ParkedStepMemoryBytes), store)
	l := &Ledger{
		preparer: preparer{config.ID, config.Genesis, config.Keyring, config.VerifyAuditor, verifier},
		View:     state.NewView(shared), Exports: source.NewExports(shared), Orders: destination.DeclareOrders(shared),
		Registry: issuer.DeclareRegistry(shared), Records: faults.DeclareRecords(shared),
		config: config, context: &block.Context{State: shared, PhaseWorkBytes: cmp.Or(config.PhaseWorkBytes, block.DefaultPhaseWorkBytes)},
	}
	held := block.DeclareHeldStatements(shared)
	l.faults = faults.NewRules(l.context, l.Records, verifier)
	l.destination = destination.NewRules(l.context, l.Orders, held, l.faults)
	l.source = source.NewRules(l.context, held, l.faults, l.destination.UnblockOrders)
	l.issuer = issuer.NewRules(l.context, l.Registry, func(orderID *receipt.OrderID) { l.destination.HandleConfirmExport(config.ID, orderID) })
	return l
}

// ExecuteBlock applies other ledgers' batches and then the requests, as schedule.go describes, then the due timers, then what follows from retirements.
// The caller has opened a transaction on the store. A request for which
// CheckRequest fails is dropped without an event, like one that ListExecutedRequests omits. The arguments are not
// modified, so they can be executed again after a rollback.
func (l *Ledger) ExecuteBlock(inputs BlockContext, requests []PreparedRequest, batches []PreparedBatch, output Output) {
	l.context.BeginBlock(inputs, output)
	l.maybeRaiseRulesVersion(inputs.RulesVersion)
	l.maybeApplyOwnRetirement(requests)
	messageCount := l.applyInputs(batches, requests)
	l.fireTimers(messageCount + len(requests))
	l.resolveRetirements()
	l.issuer.FlushReservation()
	l.context.FinishBlock()
}

// CopyOwnerKeys returns the index key of every owner whose feed may have an event of the last executed
// block. They do not go to Output.AddIndexKey, whose keys all releases must agree on.
func (l *Ledger) CopyOwnerKeys() []uint64 { return slices.Clone(l.context.OwnerKeys) }

// HasUndecidedOrder reports whether the last executed block may have left one of its orders undecided at this source.
func (l *Ledger) HasUndecidedOrder() bool { return l.context.HasUndecidedOrder }

// OldestNeededHeight returns a lower bound on the heights of the blocks that the archive must keep, or math.MaxUint64. They are
// the blocks of open orders, and those that prove a received statement: an invalid one, or the one that produced an unconfirmed receipt.
func (l *Ledger) OldestNeededHeight() uint64 {
	return min(l.context.GetOldestPinnedHeight(), l.GetOldestEvidenceHeight())
}

// RecordCounts holds the sizes of the ledger's tables.
type RecordCounts struct {
	Receipts, Tombstones       int
	OpenExports, WaitingOrders int
	Decisions                  int
	issuer.Counts
}

// CountRecords returns the sizes of the ledger's tables in constant time.
func (l *Ledger) CountRecords() RecordCounts {
	shared := l.context.State
	return RecordCounts{
		Receipts: shared.Receipts.Heads.Len(), Tombstones: shared.CountTombstones(),
		OpenExports: shared.OpenExports.Len(), WaitingOrders: l.CountWaitingOrders(),
		Decisions: shared.RequestDecisions.CountDecisions() + shared.OrderDecisions.CountDecisions() + shared.Registrations.CountDecisions(),
		Counts:    l.CountRegistryRecords(),
	}
}
