package channel

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// acknowledgementsPerWindow makes a receiver acknowledge before the sender's window is full.
	acknowledgementsPerWindow = 8
	// busyBatchRate is the number of batches per second at which BusyHoldTime applies.
	busyBatchRate = 60
)

// sender is the local state of the channel to one peer. The leader sends each
// batch once, to the peer's leader. Every replica times the acknowledgement and
// retransmits, so a faulty replica on each side cannot block the channel.
type sender struct {
	// nextCount and nextBytes measure what this replica has sent or seen acknowledged.
	nextCount, nextBytes uint64
	// reportedCount and reportedBytes measure what its last acknowledgement covered.
	reportedCount, reportedBytes uint64
	// sendTime is when to send the new batches, or else an acknowledgement alone.
	sendTime clock.Instant

	// At retransmitTime, the peer should have acknowledged expectedCount batches.
	retransmitTime clock.Instant
	expectedCount  uint64
	attemptCount   int
	// attemptStart is when retransmitTime was set. That includes this replica's stagger.
	attemptStart clock.Instant
	stagger      time.Duration
	// The timer started at timerStart, and was last set when timerCount batches were acknowledged.
	timerStart     clock.Instant
	timerCount     uint64
	extensionCount int
	// latency is a decaying maximum of the time until expectedCount was acknowledged.
	latency time.Duration
	// refutedLatency is the common estimate despite which the last acknowledgement was prompt, or 0.
	refutedLatency time.Duration
	// Until fallbackEnd, this replica sends as the leader does, on the route of its retransmissions.
	fallbackEnd clock.Instant
	peerView    uint64

	// waitingSenders need an acknowledgement, no earlier than repeatTime.
	waitingSenders proof.SignerSet
	repeatTime     clock.Instant
	// receivedCount is that of the previous commit.
	receivedCount uint64
}

// getDueTime ignores retransmitTime.
func (s *sender) getDueTime() clock.Instant {
	if s.waitingSenders != 0 {
		return min(s.sendTime, s.repeatTime)
	}
	return s.sendTime
}

// rewindTo makes the unacknowledged batches of peer unsent.
func (s *sender) rewindTo(peer *peerState) {
	s.nextCount, s.nextBytes = peer.acknowledgedCount, peer.acknowledgedBytes
}

// hasLedLastCommit is isLeader as of the last commit.
func (e *Endpoint) hasLedLastCommit() bool {
	return e.config.ID.Index == proof.LeaderIndex(e.certified.Certificate.View)
}

// maybeUpdateRates counts batches and not deliveries, so that the followers know the leader's hold time.
func (e *Endpoint) maybeUpdateRates(now clock.Instant) {
	elapsed := now.Sub(e.rateTime)
	if elapsed < time.Second {
		return
	}
	rate := min(time.Duration(e.recentBatchCount)*time.Second/elapsed, busyBatchRate)
	e.extraHoldTime = max(e.options.BusyHoldTime-e.options.HoldTime, 0) * rate / busyBatchRate
	e.rateTime, e.recentBatchCount = now, 0
	e.commonLatency.decay(elapsed)
}

func (e *Endpoint) updateSenders(now clock.Instant, isNewView bool) {
	for len(e.senders) < len(e.peers) {
		e.senders = append(e.senders, sender{sendTime: clock.Never, retransmitTime: clock.Never})
	}
	e.maybeUpdateRates(now)
	e.nextDue = clock.Never
	for id := range e.peers {
		peer, sender := &e.peers[id], &e.senders[id]
		if peer.sentCount == 0 && peer.receivedCount == 0 {
			continue
		}
		if isNewView || sender.peerView != peer.view {
			// A replaced leader, on either side, may have lost what was in flight.
			sender.peerView, sender.fallbackEnd, sender.attemptCount, sender.retransmitTime = peer.view, 0, 0, clock.Never
			sender.rewindTo(peer)
		}
		if id < len(e.queues) && peer.receivedCount > sender.receivedCount {
			sender.waitingSenders |= e.queues[id].directSenders
			e.queues[id].directSenders = 0
		}
		sender.receivedCount = peer.receivedCount
		e.updateRetransmitTimer(now, label.LedgerID(id))
		if !e.hasLedLastCommit() && now >= sender.fallbackEnd {
			sender.sendTime = clock.Never
		} else {
			e.updateSendTimer(now, peer, sender)
		}
		if isNewView {
			e.announceView(now, peer, sender)
		}
		e.nextDue = min(e.nextDue, sender.getDueTime(), e.getRetransmitTime(sender))
	}
}

// announceView makes a new leader send at once, because the peer learns from the view of the delivery's certificate
// which replica to send to. One site can have the previous leaders of both ledgers, so each replica also sends an
// acknowledgement to the peer's replica with its own index. Gossip has connected those two, and at least two such pairs are honest.
func (e *Endpoint) announceView(now clock.Instant, peer *peerState, sender *sender) {
	isLeader := e.hasLedLastCommit()
	if isLeader {
		sender.sendTime = now
	}
	if !isLeader || e.config.ID.Index != proof.LeaderIndex(peer.view) {
		sender.repeatTime = now
		sender.waitingSenders |= 1 << e.config.ID.Index
	}
}

func (e *Endpoint) canSendBatches(peer *peerState, sender *sender) bool {
	return sender.nextCount < peer.sentCount && sender.nextBytes-peer.acknowledgedBytes < uint64(e.options.WindowBytes)
}

func (e *Endpoint) updateSendTimer(now clock.Instant, peer *peerState, sender *sender) {
	due := clock.Never
	if e.canSendBatches(peer, sender) {
		due = now.Add(e.options.HoldTime + e.extraHoldTime)
		if peer.urgentCount > sender.nextCount || peer.sentBytes-sender.nextBytes >= uint64(e.options.DeliveryBytes) {
			due = now
		}
	}
	if peer.receivedBytes-sender.reportedBytes >= uint64(e.options.WindowBytes/acknowledgementsPerWindow) {
		due = min(due, now)
	} else if peer.receivedCount > sender.reportedCount {
		due = min(due, now.Add(e.options.HoldTime+e.extraHoldTime+e.options.AcknowledgeDelay))
	}
	sender.sendTime = min(sender.sendTime, due)
}

// Advance sends the deliveries that are due, and returns when the next is, or clock.Never.
func (e *Endpoint) Advance(now clock.Instant) clock.Instant {
	e.advancedAt = now
	e.maybeStartVerification()
	if e.isForwardDue {
		e.isForwardDue = false
		e.forwardToLeader()
	}
	if now >= e.nextEntryDue {
		e.pruneQueues(now)
	}
	if now >= e.nextDue {
		e.sendDueDeliveries(now)
	}
	return min(e.nextDue, e.nextEntryDue)
}

func (e *Endpoint) sendDueDeliveries(now clock.Instant) {
	e.nextDue = clock.Never
	var overdue []label.LedgerID
	for index := range e.senders {
		id, sender := label.LedgerID(index), &e.senders[index]
		if now >= min(sender.sendTime, e.getRetransmitTime(sender)) && !e.isOutboxCached(id) && e.config.IsExecuting() {
			e.awaitTables()
			continue
		}
		if now >= sender.sendTime {
			e.sendNewBatches(now, id)
		}
		if now >= e.getRetransmitTime(sender) && !e.maybeExtendTimer(now, id) {
			overdue = append(overdue, id)
		} else {
			e.nextDue = min(e.nextDue, e.getRetransmitTime(sender))
		}
		if sender.waitingSenders != 0 && now >= sender.repeatTime {
			e.sendFrame(id, sender.waitingSenders, e.encodeAcknowledgement(id))
			sender.waitingSenders, sender.repeatTime = 0, now.Add(e.options.AcknowledgeDelay)
		}
		e.nextDue = min(e.nextDue, sender.getDueTime())
	}
	e.retransmitOverdue(now, overdue)
}

// awaitTables repeats Advance between two blocks.
func (e *Endpoint) awaitTables() {
	if e.isAwaitingTables {
		return
	}
	e.isAwaitingTables = true
	e.config.RunWithTables(0, func() {
		e.isAwaitingTables, e.nextDue = false, e.advancedAt
		e.Advance(e.advancedAt)
	})
}

func (e *Endpoint) sendNewBatches(now clock.Instant, id label.LedgerID) {
	peer, sender := &e.peers[id], &e.senders[id]
	var receivers proof.SignerSet
	if now < sender.fallbackEnd {
		receivers = 1 << e.config.ID.Index
	}
	// A leader keeps its direct route. A lying follower could otherwise forward only retransmissions, and so renew the fallback forever.
	if receivers == 0 || e.hasLedLastCommit() {
		receivers |= 1 << proof.LeaderIndex(peer.view)
	}
	firstCount := sender.nextCount
	for e.canSendBatches(peer, sender) {
		var frame []byte
		frame, sender.nextCount, sender.nextBytes = e.encodeBatches(id, sender.nextCount)
		e.sendFrame(id, receivers, frame)
	}
	if sender.nextCount == firstCount {
		e.sendFrame(id, receivers, e.encodeAcknowledgement(id))
	}
	sender.reportedCount, sender.reportedBytes = peer.receivedCount, peer.receivedBytes
	sender.sendTime = clock.Never
}

func (e *Endpoint) sendFrame(id label.LedgerID, receivers proof.SignerSet, frame []byte) {
	if e.config.Keyring.RetiredLedgers().Contains(id) {
		return // Its batches are ignored, and its clients would take an acknowledgement to mean that they were applied.
	}
	e.Counters.DeliveriesSent++
	for index := range uint8(proof.ReplicaCount) {
		if receivers.Contains(index) {
			e.config.Send(proof.ReplicaID{Ledger: id, Index: index}, frame)
		}
	}
}
