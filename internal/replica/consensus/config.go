// Package consensus orders the blocks of one ledger: PBFT with a stable leader
// that collects the signatures, a window of blocks in progress and at most one sync per block.
//
// A Core is a state machine without I/O, clock or goroutine. HandleMessage only
// records what a peer said. Tick acts on everything recorded, so a replica that
// has fallen behind skips the rounds of blocks that are already certified.
// docs/consensus.md has the rules.
package consensus

import (
	"cmp"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Log is the durable storage of one replica. Appends copy their arguments and
// are buffered. After a crash, a prefix of the unsynced appends remains.
// The log stage writes it while the Application appends the commit of a synced block.
type Log interface {
	// State returns the latest appended state, or nil if the disk is empty,
	// damaged or restored.
	State() []byte
	AppendState(state []byte)
	// AppendLockedBlocks atomically replaces all uncommitted blocks from firstHeight on. lock is that of the last one.
	AppendLockedBlocks(firstHeight uint64, blocks [][]byte, lock []byte)
	// AppendBlock replaces all uncommitted blocks by one that is certified, atomically with its commit. lock is empty.
	AppendBlock(height uint64, block, lock []byte)
	// Sync makes every earlier append durable, Application's included.
	Sync() error
	// HighestHeight returns the height of the highest block, committed or not.
	HighestHeight() uint64
	// FirstHeight returns the lowest height from which all blocks are stored.
	FirstHeight() (height uint64, time int64)
	// FirstHeight, ReadBlock and ReadCommit are safe on any thread.
	ReadBlock(height uint64) (block, lock []byte, err error)
	ReadCommit(height uint64) (certified, events []byte, err error)
}

// Network sends to the other replicas of the ledger.
type Network interface {
	// Send may drop, delay, reorder or repeat frame, but the receiver must
	// learn the true sender. Neither side modifies frame afterwards.
	Send(to uint8, frame []byte)
}

// Application is the replicated state machine. Only Tick, Propose and
// RevertExecution call it. Up to MaxWindowBlocks blocks are executed and uncommitted.
// It may call the Core's accessors, but no method that takes a time.
type Application interface {
	// BuildPayload returns the inputs of a new block, possibly none. The leader
	// executes that payload without CheckBlock. decoded becomes Block.Decoded.
	BuildPayload(blockTime receipt.Timestamp) (payload []byte, decoded any)
	// DiscardProposals says that the uncommitted results of BuildPayload are no longer ancestors
	// of the next one. Until then, BuildPayload leaves their inputs out.
	DiscardProposals()
	// IsBarrier reports whether block may change how later blocks are signed or checked. It reads nothing else.
	IsBarrier(block *Block) bool
	// CheckBlock reports why a follower must not prepare block. Like CheckParts, it is safe on any thread.
	CheckBlock(block *Block) error
	// CheckParts reports whether block is well-formed and every signature and proof in parts is
	// valid, also those whose invalidity would only change the result of execution. All replicas
	// divide a block into the same parts. ExecuteBlock then assumes that the other parts are
	// valid too, until the Core clears Block.Decoded, as it does after a false result.
	CheckParts(block *Block, parts PartSet) bool
	// ExecuteBlock tentatively applies the child of the last executed or committed block, with or without an
	// earlier CheckBlock. The header's InputsDigest must be block.Hash(). In a task of the execute stage,
	// it may run beside all methods but CanExecuteBlock, DecodeAhead and RevertBlock.
	ExecuteBlock(block *Block) proof.Header
	// CanExecuteBlock reports whether the child of the last executed block may run before that commits.
	CanExecuteBlock() bool
	// DecodeAhead calls commitNext once for each of blocks, which are consecutive,
	// until it returns false. Meanwhile it may decode the later ones for ExecuteBlock.
	DecodeAhead(blocks []*Block, commitNext func() bool)
	// StartTask runs task on another thread. A Tick follows its end.
	StartTask(task *eventloop.Task)
	// RunInBackground calls work on any thread, and afterwards done on that of the Core.
	RunInBackground(work, done func())
	// RevertBlock undoes the newest uncommitted block.
	RevertBlock()
	// CommitBlock makes the oldest executed block final and appends the commit to
	// the Log. It adds a key epoch that the block starts to the Keyring.
	CommitBlock(block *Block, certified *proof.CertifiedHeader) Progress
	// HasIdleCPU reports whether the machine can spend CPU time to shorten a round.
	HasIdleCPU() bool
	// CreditProgress follows CommitBlock, with the time that each committed quota excuses for the rest of a backlog.
	CreditProgress(quotaAllowance time.Duration)
	// OldestPendingTime returns when the oldest uncommitted input arrived or
	// the ledger's timer became due. It is called on every Tick.
	OldestPendingTime() (since clock.Instant, found bool)
}

// Options are the timing parameters. A zero field selects its default.
type Options struct {
	// ViewTimeout is the least time without a commit after which a replica
	// with pending input asks for the next view. Slow commits lengthen it.
	ViewTimeout time.Duration
	// MaxViewTimeout caps that adaptation and the backoff, unless a locked block keeps failing to commit.
	MaxViewTimeout time.Duration
	// CensorshipTimeout is how much longer than the view timeout one input may
	// stay pending while other blocks commit, and the blocks of a backlog may
	// exceed their allowed time.
	CensorshipTimeout time.Duration
	// StatusInterval is the period of status messages when nothing is overdue.
	StatusInterval time.Duration
	// ClockTolerance bounds the distance of a block's time from a follower's clock.
	ClockTolerance time.Duration
	// LargeBlockBytes is the payload size from which the work on a block runs in stages
	// beside the Core's thread (journal/replica-stages.md).
	LargeBlockBytes int
	// PartialCheckBytes is the payload size from which checking only a part of a block
	// saves enough CPU time to wait for the third follower.
	PartialCheckBytes int
	// WindowBlocks bounds the uncommitted blocks of a leader. At most MaxWindowBlocks are used.
	WindowBlocks int
}

// DefaultOptions returns the production timing.
func DefaultOptions() Options { return Options{}.withDefaults() }

func (o Options) withDefaults() Options {
	return Options{
		ViewTimeout:       cmp.Or(o.ViewTimeout, time.Second),
		MaxViewTimeout:    cmp.Or(o.MaxViewTimeout, 8*time.Second),
		CensorshipTimeout: cmp.Or(o.CensorshipTimeout, 3*time.Second),
		StatusInterval:    cmp.Or(o.StatusInterval, 2*time.Second),
		ClockTolerance:    cmp.Or(o.ClockTolerance, 5*time.Second),
		LargeBlockBytes:   cmp.Or(o.LargeBlockBytes, 256<<10),
		PartialCheckBytes: cmp.Or(o.PartialCheckBytes, 4<<10),
		WindowBlocks:      cmp.Or(o.WindowBlocks, MaxWindowBlocks),
	}
}

// Config is what New needs.
type Config struct {
	ID proof.ReplicaID
	// Keyring supplies the replica keys of each height and the verifier.
	Keyring *proof.Keyring
	Signer  signing.Signer
	// Seed must be unpredictable and fresh at each start.
	Seed [32]byte
	// FramePrefix is the first byte of every frame given to Network.Send.
	// HandleMessage takes a frame without it.
	FramePrefix byte
	// Committed is the last block that Application has committed, or the zero
	// value at genesis. The Log must be synced up to it.
	Committed   proof.CertifiedHeader
	Log         Log
	Marks       MarkStore
	Network     Network
	Application Application
	Options     Options
}
