package replica

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/detection"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// Config identifies a replica.
type Config struct {
	ID      proof.ReplicaID
	Keyring *proof.Keyring
	// Genesis is the manifest that the ledger was created with.
	Genesis  *proof.Manifest
	Signer   signing.Signer
	Verifier signing.Verifier
	// HasEarlierIDs means that an earlier release has created the network, so that its ledgers exchange ID lists.
	HasEarlierIDs bool
	// Marks holds the high-water mark of the Store.
	Marks consensus.MarkStore
	// Checkpoints, unless nil, shorten the replay of a statement.
	Checkpoints storagetypes.CheckpointStore
	// Sleep, unless nil, pauses such a replay under load.
	Sleep func(time.Duration)
	// VerifyAuditor checks the certificate in a challenge. It must be safe on any thread.
	VerifyAuditor challenge.AuditorVerifier
	// Seed must be unpredictable and fresh at each start.
	Seed   [32]byte
	Tables table.Options
	// NewExecutor, unless nil, decorates the ledger's execution of blocks.
	NewExecutor func(*ledger.Ledger, *table.Store) execution.Executor
	// GetIdleCPURatio returns the fraction of the machine's CPU time that was recently idle. Nil means 0.
	GetIdleCPURatio func() float64
	// IsDiskCongested reports whether recent syncs were unusually slow. Nil means false.
	IsDiskCongested func() bool
	// CheckStorage, unless nil, returns why a replica with a state of stateBytes should admit no orders.
	CheckStorage func(stateBytes int64) error
	// BinaryVersion is only reported in Status.
	BinaryVersion string
	// ConfirmedTime, unless nil, holds the latest receipt.Timestamp at which the clock was
	// trusted. The host keeps it across restarts, and sets it when the operator confirms the clock.
	ConfirmedTime *atomic.Int64
	// Trace, unless nil, receives the times of blocks and of sampled orders.
	Trace *tracing.Buffer
	// Logger may be nil.
	Logger  *slog.Logger
	Options Options
}

// Options holds a replica's timers and limits. Start from DefaultOptions.
type Options struct {
	Consensus consensus.Options
	Channel   channel.Options
	Snapshot  statesync.SnapshotOptions
	Detection detection.Options

	// BlockInterval is the average time between blocks under sustained load while CPU time is idle.
	BlockInterval time.Duration
	// MaxBlockInterval caps the interval, which grows when commits are slow or CPU time is short.
	MaxBlockInterval time.Duration
	// MaxPendingBytes bounds the memory charged to unanswered client entries and
	// forwarded requests. Past it, they get a retryable error.
	MaxPendingBytes int
	// RecentEventBytes bounds the events that stay in memory for late watches.
	RecentEventBytes int
	// TombstoneMemoryBytes, ParkedStepMemoryBytes and MinParallelBytes are those of ledger.Config.
	TombstoneMemoryBytes  int
	ParkedStepMemoryBytes int
	MinParallelBytes      int
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		Consensus:        consensus.DefaultOptions(),
		Channel:          channel.DefaultOptions(),
		Snapshot:         statesync.DefaultSnapshotOptions(),
		Detection:        detection.DefaultOptions(),
		BlockInterval:    30 * time.Millisecond,
		MaxBlockInterval: 250 * time.Millisecond,
		MaxPendingBytes:  64 << 20,
		RecentEventBytes: 8 << 20,
	}
}
