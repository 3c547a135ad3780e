package channel

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Config connects an Endpoint to its replica.
type Config struct {
	ID      proof.ReplicaID
	Keyring *proof.Keyring
	State   *State
	// FrameKind is the first byte of each frame. The encoded delivery follows.
	FrameKind byte
	// Send queues frame for a replica, and may drop it.
	Send func(to proof.ReplicaID, frame []byte)
	// RunParallel calls work for each index below count and waits for all calls.
	RunParallel func(count int, work func(index int))
	// IsExecuting and RunWithTables are those of eventloop.Loop. Only batches that are not cached need them.
	IsExecuting   func() bool
	RunWithTables func(sizeBytes int, event func())
	// RunWithoutTables is that of eventloop.Loop.
	RunWithoutTables func(work, done func())
	// WallTime reads the replica's clock.
	WallTime func() receipt.Timestamp
}

// Counters count an Endpoint's activity since its creation.
type Counters struct {
	// DeliveriesSent includes AcknowledgementsSent, which have no batch, and Retransmissions.
	DeliveriesSent, AcknowledgementsSent, Retransmissions uint64
	// DeliveriesRejected were malformed, misaddressed, invalid, over a queue limit or from a penalized replica.
	DuplicatesReceived, DeliveriesRejected uint64
	// DeliveriesCombined were received, and entered a block under the proof of a later one.
	DeliveriesCombined uint64
}

// Endpoint is one replica's end of its ledger's channels. It acts only on
// committed state, so its methods may be called while later blocks are executed.
// It is not safe for concurrent use.
type Endpoint struct {
	Counters Counters

	config  Config
	options Options
	view    uint64

	// certified is the last committed header; the following fields are its state.
	certified   proof.CertifiedHeader
	peers       []peerState
	leaves      []proof.Hash
	ledgerCount int
	links       [linkSlotCount]headerLink
	outboxes    outboxCache
	// isAwaitingTables is set while a send from the tables waits for the execute stage.
	isAwaitingTables bool
	// tree is over leaves if treeHeight is the committed height. Only a replica that sends builds it.
	tree       merkle.Tree
	treeHeight uint64

	senders             []sender // By peer, like queues.
	advancedAt, nextDue clock.Instant
	// extraHoldTime is set once a second, at rateTime, from the batches that were sent since the last time.
	extraHoldTime    time.Duration
	rateTime         clock.Instant
	recentBatchCount int
	commonLatency    commonLatency
	retransmitBudget clock.TokenBucket
	// outgoing and batchBytes are reused to encode each delivery.
	outgoing   proof.Delivery
	batchBytes []byte

	queues       []queue
	pendingSince clock.Instant
	// nextEntryDue is the earliest dueTime that has not passed, or clock.Never.
	nextEntryDue clock.Instant
	verification backgroundVerification
	// penalties holds the time until which each replica's deliveries are dropped.
	penalties map[proof.ReplicaID]clock.TokenBucket
	// keyringRevision is as of the last view change.
	keyringRevision uint64
	// isForwardDue is set if a commit has moved the window of forwarded deliveries.
	isForwardDue bool
	// maxForwardBytes is the size of that window.
	maxForwardBytes int
	// maxCombinedBytes follows the limit of the last selection.
	maxCombinedBytes int
	cursors          []cursor // Reused by each selection.
}

// NewEndpoint returns the Endpoint of a ledger at genesis. After a restart,
// HandleCommit brings it to the last committed block.
func NewEndpoint(config Config) *Endpoint {
	return &Endpoint{
		config: config, options: config.State.options, nextDue: clock.Never, pendingSince: clock.Never, nextEntryDue: clock.Never,
		maxForwardBytes: forwardWindowBytes, penalties: map[proof.ReplicaID]clock.TokenBucket{}, ledgerCount: config.State.countLedgers(),
	}
}

func (e *Endpoint) getPeer(id label.LedgerID) *peerState {
	if int(id) < len(e.peers) {
		return &e.peers[id]
	}
	return &emptyPeer
}

// HandleCommit takes the next committed block. If output is nil, heights may be skipped, and
// State must be that of certified, with no open transaction. It sends nothing: Advance does.
func (e *Endpoint) HandleCommit(now clock.Instant, certified *proof.CertifiedHeader, output *BlockOutput) {
	if output == nil {
		e.loadState()
	} else {
		e.applyOutput(certified.Header.Height, output)
	}
	isNewView := certified.Certificate.View != e.certified.Certificate.View
	e.certified = *certified
	e.updateSenders(now, isNewView)
	e.pruneQueues(now)
	e.isForwardDue = true
}

// ListHeadBlocks returns the heights of the blocks that received each peer's highest header.
func (e *Endpoint) ListHeadBlocks() (heights []uint64) {
	for index := range e.peers {
		if height := e.peers[index].linkedAtHeight; height > 0 {
			heights = append(heights, height)
		}
	}
	return heights
}

// CountActivePeers returns how many peers have delivered batches in the last activeBlockCount blocks.
func (e *Endpoint) CountActivePeers() (peerCount int) {
	const activeBlockCount = 64
	for index := range e.peers {
		if height := e.peers[index].linkedAtHeight; height > 0 && e.certified.Header.Height-height < activeBlockCount {
			peerCount++
		}
	}
	return peerCount
}
