package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
)

// Options holds a replica's timers and limits. Start from DefaultOptions.
type Options struct {
	Consensus consensus.Options
	Channel   channel.Options
	Snapshot  SnapshotOptions
	Detection DetectionOptions

	// BlockInterval is the least average time between blocks under sustained load.
	BlockInterval time.Duration
	// MaxBlockInterval caps the interval, which grows when commits are slow and CPU time is short.
	MaxBlockInterval time.Duration
	// MaxPendingBytes bounds the memory charged to unanswered client entries and
	// forwarded requests. Past it, they get a retryable error.
	MaxPendingBytes int
	// TombstoneMemoryBytes and ParkedStepMemoryBytes are those of ledger.Config.
	TombstoneMemoryBytes  int
	ParkedStepMemoryBytes int
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		Consensus:        consensus.DefaultOptions(),
		Channel:          channel.DefaultOptions(),
		Snapshot:         defaultSnapshotOptions(),
		Detection:        defaultDetectionOptions(),
		BlockInterval:    50 * time.Millisecond,
		MaxBlockInterval: 250 * time.Millisecond,
		MaxPendingBytes:  64 << 20,
	}
}
