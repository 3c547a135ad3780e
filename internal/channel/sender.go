package channel

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// fallbackTimeouts is how many RetransmitTimeouts a replica keeps using the
	// route of a retransmission that succeeded.
	fallbackTimeouts = 8
	// acknowledgementsPerWindow makes a receiver acknowledge before the sender's window is full.
	acknowledgementsPerWindow = 8
	// deliveryOverheadBytes bounds the fixed fields of an encoded delivery.
	deliveryOverheadBytes = 544
)

// sender is the local state of the channel to one peer. The leader sends each
// batch once, to the peer's leader. Every replica times the acknowledgement and
// retransmits, so a faulty replica on each side cannot block the channel.
type sender struct {
	// nextCount and nextBytes measure what this replica has sent or seen acknowledged.
	nextCount, nextBytes uint64
	// reportedCount and reportedBytes measure what its last acknowledgement covered.
	reportedCount, reportedBytes uint64
	lastSendTime                 receipt.Timestamp
	// sendTime is when to send the new batches, or else an acknowledgement alone.
	sendTime receipt.Timestamp

	// At retransmitTime, the peer should have acknowledged expectedCount batches.
	retransmitTime receipt.Timestamp
	expectedCount  uint64
	attemptCount   int
	// Until fallbackEnd, this replica sends as the leader does, to the receivers of its last retransmission.
	fallbackEnd       receipt.Timestamp
	fallbackReceivers proof.SignerSet
	peerView          uint64

	// waitingSenders are owed an acknowledgement, no earlier than repeatTime.
	waitingSenders proof.SignerSet
	repeatTime     receipt.Timestamp
	// receivedCount is that of the previous commit.
	receivedCount uint64
}

func (s *sender) getDueTime() receipt.Timestamp {
	if s.waitingSenders != 0 {
		return min(s.sendTime, s.retransmitTime, s.repeatTime)
	}
	return min(s.sendTime, s.retransmitTime)
}

// rewindTo makes the unacknowledged batches of peer unsent.
func (s *sender) rewindTo(peer *peerState) {
	s.nextCount, s.nextBytes = peer.acknowledgedCount, peer.acknowledgedBytes
}

// getRank returns this replica's distance from the leader of the last commit.
func (e *Endpoint) getRank() int {
	return int(e.config.ID.Index+proof.ReplicaCount-proof.LeaderIndex(e.certified.Certificate.View)) % proof.ReplicaCount
}

func (e *Endpoint) updateSenders(now receipt.Timestamp, isNewView bool) {
	for len(e.senders) < len(e.peers) {
		e.senders = append(e.senders, sender{sendTime: Never, retransmitTime: Never})
	}
	e.nextDue = Never
	for id := range e.peers {
		peer, sender := &e.peers[id], &e.senders[id]
		if peer.sentCount == 0 && peer.receivedCount == 0 {
			continue
		}
		if isNewView || sender.peerView != peer.view {
			// A replaced leader, on either side, may have lost what was in flight.
			sender.peerView, sender.fallbackEnd, sender.attemptCount, sender.retransmitTime = peer.view, 0, 0, Never
			sender.rewindTo(peer)
		}
		if id < len(e.queues) && peer.receivedCount > sender.receivedCount {
			sender.waitingSenders |= e.queues[id].directSenders
			e.queues[id].directSenders = 0
		}
		sender.receivedCount = peer.receivedCount
		e.updateRetransmitTimer(now, peer, sender)
		if e.getRank() != 0 && now >= sender.fallbackEnd {
			sender.sendTime = Never
		} else if e.updateSendTimer(now, peer, sender); isNewView {
			sender.sendTime = now // The certificate tells the peer who leads.
		}
		e.nextDue = min(e.nextDue, sender.getDueTime())
	}
}

func (e *Endpoint) updateRetransmitTimer(now receipt.Timestamp, peer *peerState, sender *sender) {
	if sender.nextCount < peer.acknowledgedCount {
		sender.rewindTo(peer)
	}
	if peer.acknowledgedCount >= sender.expectedCount {
		// If the peer has more than was retransmitted, another route works.
		if sender.attemptCount > 0 && peer.acknowledgedCount == sender.expectedCount {
			sender.fallbackEnd = now.Add(fallbackTimeouts * e.options.RetransmitTimeout)
		}
		if sender.attemptCount > 0 {
			sender.rewindTo(peer)
		}
		sender.attemptCount, sender.retransmitTime = 0, Never
	}
	if sender.retransmitTime == Never && peer.acknowledgedCount < peer.sentCount {
		// Any progress satisfies the leader. A follower expects all current
		// batches, so that a leader cannot delay them by sending slowly.
		if sender.expectedCount = peer.sentCount; e.getRank() == 0 {
			sender.expectedCount = peer.acknowledgedCount + 1
		}
		e.startRetransmitTimer(now, sender)
	}
}

func (e *Endpoint) startRetransmitTimer(now receipt.Timestamp, sender *sender) {
	timeout := e.options.RetransmitTimeout * time.Duration(2+e.getRank()) / 2
	if sender.attemptCount >= proof.ReplicaCount {
		timeout *= 2
	}
	sender.retransmitTime = now.Add(timeout)
}

func (e *Endpoint) canSendBatches(peer *peerState, sender *sender) bool {
	return sender.nextCount < peer.sentCount && sender.nextBytes-peer.acknowledgedBytes < uint64(e.options.WindowBytes)
}

func (e *Endpoint) updateSendTimer(now receipt.Timestamp, peer *peerState, sender *sender) {
	due := Never
	if e.canSendBatches(peer, sender) {
		due = now.Add(e.options.HoldTime)
		if peer.urgentCount > sender.nextCount || peer.sentBytes-sender.nextBytes >= uint64(e.options.DeliveryBytes) {
			due = min(now, sender.lastSendTime).Add(e.options.UrgentInterval)
		}
	}
	if peer.receivedBytes-sender.reportedBytes >= uint64(e.options.WindowBytes/acknowledgementsPerWindow) {
		due = min(due, now)
	} else if peer.receivedCount > sender.reportedCount {
		due = min(due, now.Add(e.options.AcknowledgeDelay))
	}
	sender.sendTime = min(sender.sendTime, due)
}

// Advance sends the deliveries that are due, and returns when the next is, or Never.
func (e *Endpoint) Advance(now receipt.Timestamp) receipt.Timestamp {
	if now < e.lastAdvance {
		e.shiftTimers(now - e.lastAdvance)
	}
	if e.lastAdvance = now; now < e.nextDue {
		return e.nextDue
	}
	e.nextDue = Never
	for index := range e.senders {
		id, sender := label.LedgerID(index), &e.senders[index]
		if now >= sender.sendTime {
			e.sendNewBatches(now, id)
		}
		if now >= sender.retransmitTime {
			e.retransmitOldest(now, id)
		}
		if sender.waitingSenders != 0 && now >= sender.repeatTime {
			e.sendFrame(id, sender.waitingSenders, e.encodeAcknowledgement(id))
			sender.waitingSenders, sender.repeatTime = 0, now.Add(e.options.AcknowledgeDelay)
		}
		e.nextDue = min(e.nextDue, sender.getDueTime())
	}
	return e.nextDue
}

// shiftTimers keeps the remaining duration of each timer after the clock was set back.
func (e *Endpoint) shiftTimers(offset receipt.Timestamp) {
	for index := range e.senders {
		s := &e.senders[index]
		for _, timer := range []*receipt.Timestamp{&s.sendTime, &s.retransmitTime, &s.fallbackEnd, &s.repeatTime} {
			if *timer != Never {
				*timer += offset
			}
		}
		e.nextDue = min(e.nextDue, s.getDueTime())
	}
}

func (e *Endpoint) sendNewBatches(now receipt.Timestamp, id label.LedgerID) {
	peer, sender := &e.peers[id], &e.senders[id]
	receivers := proof.SignerSet(1 << proof.LeaderIndex(peer.view))
	if now < sender.fallbackEnd {
		receivers = sender.fallbackReceivers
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
	sender.lastSendTime, sender.sendTime = now, Never
}

// retransmitOldest sends one delivery to two rotating receivers, which is enough
// for them to replace a leader that is down.
func (e *Endpoint) retransmitOldest(now receipt.Timestamp, id label.LedgerID) {
	peer, sender := &e.peers[id], &e.senders[id]
	sender.attemptCount++
	first := peer.view + uint64(sender.attemptCount+e.getRank())
	sender.fallbackReceivers = 1<<proof.LeaderIndex(first) | 1<<proof.LeaderIndex(first+1)
	var frame []byte
	frame, sender.expectedCount, _ = e.encodeBatches(id, peer.acknowledgedCount)
	e.sendFrame(id, sender.fallbackReceivers, frame)
	e.Counters.Retransmissions++
	e.startRetransmitTimer(now, sender)
}

func (e *Endpoint) sendFrame(id label.LedgerID, receivers proof.SignerSet, frame []byte) {
	e.Counters.DeliveriesSent++
	for index := range uint8(proof.ReplicaCount) {
		if receivers.Contains(index) {
			e.config.Send(proof.ReplicaID{Ledger: id, Index: index}, frame)
		}
	}
}

// encodeBatches returns a frame with the committed batches after the first
// count, up to DeliveryBytes, and the channel's count and bytes at their end.
func (e *Endpoint) encodeBatches(id label.LedgerID, count uint64) (frame []byte, endCount, endBytes uint64) {
	state, peer, delivery := e.config.State, &e.peers[id], &e.outgoing
	// An executed block may have applied an acknowledgement that is not yet committed.
	state.refreshCache()
	baseHeight := state.peers[id].acknowledgedHeight
	if acknowledged := state.peers[id].acknowledgedCount; acknowledged >= peer.sentCount {
		return e.encodeAcknowledgement(id), peer.sentCount, peer.sentBytes
	} else if count = max(count, acknowledged); count > acknowledged {
		baseHeight = state.readBatch(id, count).height
	}
	e.batchBytes = e.batchBytes[:0]
	for endCount = count; endCount < min(peer.sentCount, count+proof.MaxDeliveryBatches); endCount++ {
		batch := state.readBatch(id, endCount+1)
		if endCount == count {
			delivery.Previous = batch.before[0]
		} else if len(e.batchBytes)+len(batch.encoded) > e.options.DeliveryBytes {
			break
		}
		e.batchBytes, endBytes = append(e.batchBytes, batch.encoded...), batch.sentBytes
	}
	delivery.FirstSequence = count
	delivery.Steps = appendSteps(delivery.Steps[:0], peer, endCount, func(count uint64) outboxBatch { return state.readBatch(id, count) })
	state.readLinks(&delivery.Links, baseHeight, e.certified.Header.Height)
	return e.encodeFrame(id, int(endCount-count), e.batchBytes), endCount, endBytes
}

func (e *Endpoint) encodeAcknowledgement(id label.LedgerID) []byte {
	e.Counters.AcknowledgementsSent++
	delivery := &e.outgoing
	delivery.FirstSequence, delivery.Previous = 0, e.peers[id].computeRoot()
	delivery.Steps, delivery.Links.Bodies = delivery.Steps[:0], delivery.Links.Bodies[:0]
	return e.encodeFrame(id, 0, nil)
}

func (e *Endpoint) encodeFrame(id label.LedgerID, batchCount int, batches []byte) []byte {
	if e.treeHeight != e.certified.Header.Height {
		e.treeHeight = e.certified.Header.Height
		e.tree.Build(e.leaves)
	}
	delivery := &e.outgoing
	delivery.Certified, delivery.Receiver, delivery.Acknowledged = e.certified, id, e.peers[id].receivedCount
	delivery.LeafPath = proof.MerklePath{Index: int(id), LeafCount: len(e.leaves), Hashes: e.tree.AppendPath(delivery.LeafPath.Hashes[:0], int(id))}
	hashCount := len(delivery.Steps) + len(delivery.Links.Bodies) + len(delivery.LeafPath.Hashes)
	frame := make([]byte, 0, deliveryOverheadBytes+hashCount*(1+len(proof.Hash{}))+len(batches))
	return append(delivery.AppendPrefix(append(frame, e.config.FrameKind), batchCount), batches...)
}
