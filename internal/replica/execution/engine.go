// Package execution owns a replica's replicated state. It decodes blocks, executes
// each in a transaction, commits or reverts it, and replays the log.
package execution

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// blockOverheadBytes charges each block for its certificate, its lock and the
// fixed cost of its replay.
const blockOverheadBytes = 1024

// logBytesKey is the key of the only record of Engine.logBytes.
var logBytesKey = []byte{0}

// Executor executes the inputs of a block, as ledger.Ledger does.
type Executor interface {
	ExecuteBlock(ledger.BlockContext, []ledger.PreparedRequest, []ledger.PreparedBatch, ledger.Output)
}

// Config is what New needs.
type Config struct {
	Ledger   ledger.Config
	Verifier signing.Verifier
	Tables   table.Options
	Channel  channel.Options
	// NewExecutor, unless nil, decorates the ledger's execution of blocks.
	NewExecutor func(*ledger.Ledger, *table.Store) Executor
	// AfterCommit is called after each commit, including those of a replay.
	AfterCommit func(*Result)
	// MayTakeSnapshot, unless nil, reports whether AfterCommit may capture the tables for a block at time. It must be safe on any thread.
	MayTakeSnapshot func(parentTime, time receipt.Timestamp) bool
}

// Engine holds the committed state and a window of executed, uncommitted blocks. Only the event loop calls it, except
// that a method that "needs the tables" is called by their owner, which may be a task of the execute stage.
type Engine struct {
	loop   *eventloop.Loop
	config Config

	tables   *table.Store
	ledger   *ledger.Ledger
	legacy   *legacy.Ledger
	executor Executor
	channels *channel.State
	logBytes *table.Table

	// The owner of the tables uses these. executed is nil outside ExecuteBlock.
	executed        *Result
	executedSummary *Summary
	readPoint       *eventloop.ReadPoint

	window           window
	committed        proof.CertifiedHeader
	committedSummary *Summary
	needsUpgrade     atomic.Bool
	// eventBytesPercent predicts the size of the next block's events from that of its payload, so that their buffer rarely grows.
	eventBytesPercent int
}

// New returns an Engine with the state at genesis.
func New(loop *eventloop.Loop, config Config) *Engine {
	// After a failed read, a query or a vote could report a record as absent.
	config.Tables.HandleError = loop.Halt
	config.Tables.Version1Names = version1TableNames
	config.Ledger.RunParallel = loop.RunParallelFirst
	e := &Engine{loop: loop, config: config, tables: table.NewStore(config.Tables)}
	e.ledger = ledger.New(config.Ledger, e.tables, config.Verifier)
	e.legacy = legacy.New(legacy.Config{
		ID: config.Ledger.ID, Genesis: config.Ledger.Genesis, RunParallel: loop.RunParallel,
		TombstoneMemoryBytes: config.Ledger.TombstoneMemoryBytes, ParkedStepMemoryBytes: config.Ledger.ParkedStepMemoryBytes,
	}, e.tables, config.Verifier)
	e.executor = e.ledger
	if config.NewExecutor != nil {
		e.executor = config.NewExecutor(e.ledger, e.tables)
	}
	e.channels = channel.NewState(e.tables, config.Ledger.ID, func() int { return len(e.ledger.Manifest().Ledgers) }, config.Channel)
	e.logBytes = e.tables.NewTable("replica.log_bytes", len(logBytesKey), 8)
	e.adoptTables(proof.CertifiedHeader{}, 0)
	return e
}

// adoptTables continues from tables that hold the state after certified.
func (e *Engine) adoptTables(certified proof.CertifiedHeader, rulesVersion uint8) {
	e.executedSummary = e.summarizeState(&certified.Header, rulesVersion)
	e.readPoint = &eventloop.ReadPoint{Height: certified.Header.Height, Time: certified.Header.Time}
	e.setCommitted(certified, e.executedSummary)
}

func (e *Engine) setCommitted(certified proof.CertifiedHeader, summary *Summary) {
	e.committed, e.committedSummary = certified, summary
	e.needsUpgrade.Store(summary.needsUpgrade())
}

// Close releases the memory of the tables.
func (e *Engine) Close() { e.tables.Close() }

// Tables returns the tables, for snapshots. It needs them.
func (e *Engine) Tables() *table.Store {
	e.commitSavepoints()
	return e.tables
}

// Ledger returns the ledger's view of the tables, for reads.
func (e *Engine) Ledger() *ledger.Ledger { return e.ledger }

// Channels returns the channels' view of the tables, for reads.
func (e *Engine) Channels() *channel.State { return e.channels }

// Committed returns the header of the last committed block, or the zero value at genesis.
func (e *Engine) Committed() proof.CertifiedHeader { return e.committed }

// CommittedSummary describes the state after the last committed block.
func (e *Engine) CommittedSummary() *Summary { return e.committedSummary }

// CommittedHeight returns the height of the last committed block.
func (e *Engine) CommittedHeight() uint64 { return e.committed.Header.Height }

// CommittedTime returns the time of the last committed block.
func (e *Engine) CommittedTime() receipt.Timestamp { return e.committed.Header.Time }

// NextBlockTime returns the time that a block proposed now would have.
func (e *Engine) NextBlockTime() receipt.Timestamp { return max(e.loop.WallTime(), e.CommittedTime()) }

// ExecutedTime returns the time of the last block that the tables reflect, committed or not. It needs the tables.
func (e *Engine) ExecutedTime() receipt.Timestamp { return e.readPoint.Time }

// LogBytes returns the total size of all committed blocks and their events, which is replicated state.
func (e *Engine) LogBytes() int64 { return e.committedSummary.LogBytes }

func (e *Engine) readLogBytes() int64 {
	value, found := e.logBytes.Get(logBytesKey)
	if !found {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// addLogBytes runs inside a block's transaction.
func (e *Engine) addLogBytes(size int) {
	var value [8]byte
	binary.BigEndian.PutUint64(value[:], uint64(e.readLogBytes()+int64(size)))
	e.logBytes.Put(logBytesKey, value[:])
}

// InstallSnapshot replaces the state with that of restorer, which follows the block of certifiedHeader.
func (e *Engine) InstallSnapshot(restorer *table.Restorer, certifiedHeader []byte) error {
	certified, err := proof.ParseCertifiedHeader(certifiedHeader)
	if err != nil {
		return err
	}
	err = e.Tables().Install(restorer)
	if err != nil {
		return err
	}
	rulesVersion := e.legacy.GetStoredRulesVersion()
	err = ledger.CheckRulesVersion(rulesVersion)
	if err != nil {
		return fmt.Errorf("snapshot at height %d: %w", certified.Header.Height, err)
	}
	e.adoptTables(certified, rulesVersion)
	return nil
}
