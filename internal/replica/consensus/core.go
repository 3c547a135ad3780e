package consensus

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// ErrDiverged matches the halt of a replica that disagrees with a certified header.
var ErrDiverged = errors.New("replica disagrees with a certified header")

// ErrForked matches the halt of a replica whose ledger has certified two histories.
var ErrForked = errors.New("the ledger has forked; keep this data directory, which may hold the only copy of saved orders")

// Core is the consensus state of one replica. It is not safe for concurrent
// use. After any method that changes it, call Tick, and again at NextTimer.
type Core struct {
	index       uint8
	domain      Domain
	keyring     *proof.Keyring
	signer      signing.Signer
	log         Log
	marks       MarkStore
	network     Network
	application Application
	options     Options
	framePrefix byte

	// state is synced whenever it changes.
	state         State
	committed     *proof.CertifiedHeader // nil at genesis
	committedHash proof.Hash
	highest       *proof.CertifiedHeader // highest certificate seen; nil at genesis
	keys          proof.ReplicaKeys      // of the next height
	// lock is the highest one above the committed block, and lockedBlocks its chain. The log has the
	// blocks of that chain up to loggedHeight, and syncedLock, which is lock once the log stage has caught up.
	lock, syncedLock *Lock
	lockedBlocks     []*Block
	loggedHeight     uint64
	// syncedHeight is the committed height as of the last sync.
	syncedHeight uint64
	// executed is the chain in the Application's state. The execute stage may still be working on its last block.
	executed []*executedBlock
	// checkedBlock is the one that the check stage is working on, or nil.
	checkedBlock *Block
	// hasDiscardedProposals is set until the Application knows that.
	hasDiscardedProposals bool
	// unsyncedBytes counts blocks committed without a vote since the last sync.
	unsyncedBytes int
	// congestionWindow is in bytes.
	congestionWindow int
	// partialFailureCount is the result of recordLockKind.
	partialFailureCount uint64
	// earlyCheckEndHeight follows the earlyCheckBlockCount blocks after the last invalid part.
	earlyCheckEndHeight uint64

	stages     [eventloop.StageCount]stage
	round      round
	peers      [proof.ReplicaCount]peer
	buffer     blockBuffer
	fetch      fetchState
	start      startState
	timers     timers
	pace       paceState
	monitor    leaderMonitor
	comparison comparisonPing
	counters   Counters
	// suspension and rejection say why the replica does not prepare.
	suspension, rejection error
	// err halts the Core permanently.
	err error
}

// peer holds the latest message of each kind from one replica, so that a liar
// displaces only its own messages.
type peer struct {
	report *Report
	// isReportVerified is set once the report's signature and lock are checked.
	isReportVerified bool
	// fetchedHeight is the last one that was requested for the chain of that lock, or 0.
	fetchedHeight uint64
	// nonces are the uncommitted ones that this peer sent, by origin.
	nonces        [proof.ReplicaCount]pendingNonce
	requestedView uint64
	isRecovering  bool
	// isLagging is set if its last status was more than a window behind, where it prepares no block.
	isLagging bool
	// isDisconnected is set until the next message, or until it has caused a timeout.
	isDisconnected bool
	// reachableUntil is on the monotonic clock.
	reachableUntil time.Duration
	// roundTrip follows the lowest recent one, or is 0.
	roundTrip time.Duration
	speed     peerSpeed
	transfer  transferState
	serving   servingState
}

// New returns the Core of a replica that has replayed its committed blocks.
func New(config Config, now clock.Reading) (*Core, error) {
	disk, err := ReadDisk(config.Log, config.Committed)
	if err != nil {
		return nil, err
	}
	c := &Core{
		index:   config.ID.Index,
		domain:  Domain{Network: config.Keyring.Network(), Ledger: config.ID.Ledger},
		keyring: config.Keyring, signer: config.Signer,
		log: config.Log, marks: config.Marks, network: config.Network, application: config.Application,
		options: config.Options.withDefaults(), framePrefix: config.FramePrefix,
		state: disk.State, lock: disk.Lock, syncedLock: disk.Lock, lockedBlocks: disk.LockedBlocks,
		loggedHeight: disk.Mark().VotedHeight(), syncedHeight: disk.CommittedHeight,
		timers: timers{now: now},
		start:  startState{seed: config.Seed, view: disk.State.View},

		congestionWindow: unlimitedBytes,
	}
	if config.Committed.Header.Height > 0 {
		c.committed, c.committedHash = &config.Committed, config.Committed.Header.Hash()
		c.highest = c.committed
	}
	c.keys, _, _ = c.keyring.KeysAt(c.domain.Ledger, c.getNextHeight())
	challenge := c.drawNonce()
	c.start.challenge = binary.BigEndian.Uint64(challenge[:]) | 1
	c.start.nonce = c.drawNonce()
	if c.lock != nil {
		c.counters.StartsWithLock++
	}
	if !c.state.Unused {
		c.markJoined()
		c.start.prepareLimit = c.CommittedHeight() + MaxWindowBlocks
	}
	c.startRound()
	c.checkStartDisk(disk)
	if c.IsRecovering() {
		c.counters.StartsRecovering++
	}
	return c, c.err
}

// HandleMessage records a message from the replica at index from, and keeps
// encoded. It never calls the Application.
func (c *Core) HandleMessage(now clock.Reading, from uint8, encoded []byte) {
	if c.err != nil || from >= proof.ReplicaCount || from == c.index {
		return
	}
	c.advanceTime(now)
	message, err := ParseMessage(encoded)
	if err != nil {
		c.counters.MalformedMessages++
		return
	}
	c.peers[from].isDisconnected = false
	c.peers[from].speed.receivedBytes += len(encoded)
	c.peers[from].reachableUntil = c.timers.elapsed + missedStatusLimit*c.options.StatusInterval
	if from == c.Leader() {
		c.monitor.heardAt = c.timers.elapsed
	}
	switch message := message.(type) {
	case *Proposal:
		c.handleProposal(from, message)
	case *Ancestor:
		c.buffer.addBlock(c.getOffset(message.Height), from, message.Block)
	case *Prepare:
		if s := c.findCollectingSlot(&message.RoundSignature); s != nil {
			s.getPrepares(message.IsPartial).add(from, message.Signature)
		}
	case *Lock:
		c.handleLock(from, message)
	case *Vote:
		if s := c.findCollectingSlot(&message.RoundSignature); s != nil {
			s.votes.add(from, message.Signature)
		}
	case *Commit:
		c.observeCertificate(&message.CertifiedHeader)
	case *Report:
		c.handleReport(from, message)
	case *Status:
		c.handleStatus(from, message)
	case *Suspicion:
		c.handleSuspicion(from, message)
	case *NonceRequest:
		c.handleNonceRequest(from, message)
	case *FetchRequest:
		c.handleFetchRequest(from, message)
	case *FetchResponse:
		c.handleFetchResponse(from, message)
	}
}

// HandleCertificate verifies and records a certificate of this ledger that
// came from another ledger. It never calls the Application.
func (c *Core) HandleCertificate(now clock.Reading, certified proof.CertifiedHeader) {
	c.advanceTime(now)
	c.observeCertificate(&certified)
}

// HandleDisconnect reports that the process of the replica at index has closed
// its connection. If that is the leader, the replica times out without waiting.
func (c *Core) HandleDisconnect(index uint8) {
	c.peers[index].isDisconnected, c.peers[index].reachableUntil = true, 0
}

// HandOver makes a leader time out, upon which its followers do so at once. It does
// nothing and reports false if the other replicas have no quorum without this one.
func (c *Core) HandOver() (hasSuccessor bool) {
	hasSuccessor = c.countVotingReplicas() > proof.QuorumSize && c.canSign()
	if hasSuccessor && c.IsLeader() && !c.hasTimedOut() {
		c.requestView(c.state.View+1, &c.counters.LeaderUnavailableTimeouts)
	}
	return hasSuccessor
}

// RequestViewChange times out on a leader that the Application expects a block from.
func (c *Core) RequestViewChange() {
	if c.canSign() && !c.hasTimedOut() && !c.isBehind() {
		c.requestView(c.state.View+1, &c.counters.CensorshipTimeouts)
	}
}

// Tick takes every step that the recorded messages and the time allow. An
// error is final: the Core sends and commits nothing afterwards.
func (c *Core) Tick(now clock.Reading) error {
	c.advanceTime(now)
	c.pollStages()
	if block := c.findBlockToExecute(c.getNextHeight() + uint64(len(c.executed))); block != nil && c.isLarge(block) {
		c.maybeExecuteBlock() // The execute stage must not wait for the commits.
	}
	for isChanged := true; isChanged && c.err == nil; {
		c.commitCertifiedBlocks()
		c.maybeJoin()
		c.maybeConfirmAdoption()
		c.maybeFinishStart()
		isChanged = c.runRound() || c.maybeChangeView()
	}
	c.maybeDiscardProposals()
	c.maybeFetchBlocks()
	c.maybeResend()
	c.scheduleTimer()
	return c.err
}

// View returns the current view.
func (c *Core) View() uint64 { return c.state.View }

// Leader returns the index of the current view's leader.
func (c *Core) Leader() uint8 { return proof.LeaderIndex(c.state.View) }

// IsLeader reports whether this replica leads the current view.
func (c *Core) IsLeader() bool { return c.Leader() == c.index }

// CommittedHeight returns the height of the last committed block.
func (c *Core) CommittedHeight() uint64 { return getHeight(c.committed) }

// CertifiedHeight returns the height of the highest certificate seen.
func (c *Core) CertifiedHeight() uint64 { return getHeight(c.highest) }

// LastVotedHeight returns the height that must be committed before the replica answers
// a read that arrives now. It decreases only if a view change drops uncertified blocks.
func (c *Core) LastVotedHeight() uint64 {
	height := max(c.CommittedHeight()+uint64(len(c.lockedBlocks)), c.start.certifiedHeight)
	if peerLock := c.start.adoption.lock; peerLock != nil {
		return max(height, peerLock.Height)
	}
	return height
}

// Counters returns the branch counters.
func (c *Core) Counters() Counters { return c.counters }

// SuspendPrepares stops proposals and prepares until it is called with a nil
// cause. The replica still votes and commits.
func (c *Core) SuspendPrepares(cause error) { c.suspension = cause }

func (c *Core) getNextHeight() uint64 { return c.CommittedHeight() + 1 }

func getHeight(certified *proof.CertifiedHeader) uint64 {
	if certified == nil {
		return 0
	}
	return certified.Header.Height
}

func (c *Core) halt(err error) {
	if c.err == nil {
		c.err = err
	}
}

// sendFrame is the only exit of the Core, so no signature follows a failed sync.
func (c *Core) sendFrame(to uint8, frame []byte) {
	if c.err == nil && to != c.index {
		c.network.Send(to, frame)
	}
}

func (c *Core) sendMessage(to uint8, message Message) {
	if to != c.index {
		c.sendFrame(to, EncodeFrame(c.framePrefix, message))
	}
}

func (c *Core) broadcastMessage(message Message) (frame []byte) {
	frame = EncodeFrame(c.framePrefix, message)
	for to := range uint8(proof.ReplicaCount) {
		c.sendFrame(to, frame)
	}
	return frame
}
