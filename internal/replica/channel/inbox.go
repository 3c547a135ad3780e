package channel

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// One replica can queue, on one channel, maxQueuedDeliveries with twice
// WindowBytes plus queuedProofBytes. The window counts only messages.
const (
	maxQueuedDeliveries = 1024
	queuedProofBytes    = 1 << 20
	// maxDecodedDeliveryBytes bounds the one delivery that a queue accepts whatever its limit.
	maxDecodedDeliveryBytes = 2 * proof.MaxDeliveryBytes
)

// forwardWindowBytes bounds the deliveries that a follower forwards ahead of their
// commit. They share a connection with its votes, and more would cause a timeout.
const forwardWindowBytes = 1536 << 10

// ErrMisaddressed reports a delivery that is not from a known peer to this ledger.
var ErrMisaddressed = errors.New("misaddressed delivery")

// entry is a received delivery that no committed block has made obsolete.
type entry struct {
	*proof.Delivery
	from       proof.ReplicaID
	receivedAt clock.Instant
	// source indexes queue.usage.
	source                int
	isVerified, isInvalid bool
	// isSentToLeader is set once a follower has forwarded the delivery in this view.
	isSentToLeader bool
	// readySince is when the delivery could first be applied, or clock.Never.
	readySince clock.Instant
	// Before dueTime, the leader starts no block for this delivery alone.
	dueTime clock.Instant
	// parts describes the deliveries that this one combines.
	parts []arrival
}

// queue holds the entries of one channel, in order of FirstSequence.
type queue struct {
	entries []*entry
	// usage is by the replica that sent the entries: the peer's, then this
	// ledger's. Each has its own limit, so a lying one displaces no other.
	usage [2 * proof.ReplicaCount]struct{ count, bytes int }
	// directSenders sent batches to this follower. It acknowledges them itself,
	// since the leader may be the reason for their retransmission.
	directSenders proof.SignerSet
	// proposed has the positions after this leader's proposals, or is zero.
	proposed peerState
}

// measureDelivery returns the memory of a decoded delivery. An empty message takes one byte to encode.
func measureDelivery(delivery *proof.Delivery) int {
	const sliceHeaderBytes = 24
	return len(delivery.Encoded) + sliceHeaderBytes*countMessages(delivery)
}

func countMessages(delivery *proof.Delivery) (count int) {
	for index := range delivery.Batches {
		count += len(delivery.Batches[index].Messages)
	}
	return count
}

func (q *queue) addUsage(e *entry, sign int) {
	q.usage[e.source].count += sign
	q.usage[e.source].bytes += sign * measureDelivery(e.Delivery)
}

// insertEntry adds added, and then drops the latest batches of its source while
// they exceed byteLimit. It returns the number of entries dropped.
func (q *queue) insertEntry(added *entry, byteLimit int) (dropCount int) {
	index := len(q.entries)
	for index > 0 && q.entries[index-1].FirstSequence > added.FirstSequence {
		index--
	}
	for earlier := index - 1; earlier >= 0 && q.entries[earlier].FirstSequence == added.FirstSequence; earlier-- {
		if other := q.entries[earlier]; other.source == added.source && bytes.Equal(other.Encoded, added.Encoded) {
			return 0
		}
	}
	q.entries = slices.Insert(q.entries, index, added)
	q.addUsage(added, 1)
	usage := &q.usage[added.source]
	for last := len(q.entries) - 1; usage.count > maxQueuedDeliveries || (usage.count > 1 && usage.bytes > byteLimit); last-- {
		if q.entries[last].source == added.source {
			q.addUsage(q.entries[last], -1)
			q.entries = slices.Delete(q.entries, last, last+1)
			dropCount++
		}
	}
	return dropCount
}

func isObsolete(peer *peerState, delivery *proof.Delivery) bool {
	return (len(delivery.Batches) == 0 || delivery.FirstSequence <= peer.receivedCount) && !peer.isChangedBy(delivery)
}

func (q *queue) hasNewBatches(peer *peerState) bool {
	return slices.ContainsFunc(q.entries, func(queued *entry) bool { return len(peer.findNewBatches(queued.Delivery)) > 0 })
}

// isReady reports whether delivery is next on its channel. An acknowledgement waits
// behind the channel's new batches, so that wait must not count as censorship.
func isReady(peer *peerState, delivery *proof.Delivery, hasNewBatches bool) bool {
	return len(peer.findNewBatches(delivery)) > 0 || !hasNewBatches && peer.hasNewStatus(delivery)
}

func (e *Endpoint) isLeader() bool { return proof.LeaderIndex(e.view) == e.config.ID.Index }

// HandleDelivery queues an encoded delivery, which it keeps, from a replica of
// the sender or of this ledger. A follower verifies it and forwards it to the
// leader. An error only explains why the delivery was dropped.
func (e *Endpoint) HandleDelivery(now clock.Instant, from proof.ReplicaID, encoded []byte) error {
	delivery, err := e.parseDelivery(now, from, encoded)
	if err == nil {
		err = e.queueDelivery(now, from, delivery)
	}
	if err != nil {
		e.Counters.DeliveriesRejected++
	}
	return err
}

func (e *Endpoint) parseDelivery(now clock.Instant, from proof.ReplicaID, encoded []byte) (*proof.Delivery, error) {
	if penalty, found := e.penalties[from]; found && !penalty.IsAvailable(now) {
		return nil, errPenalized
	}
	delivery, err := proof.ParseDelivery(encoded)
	if err == nil && measureDelivery(delivery) > maxDecodedDeliveryBytes {
		err = fmt.Errorf("the delivery of replica %s decodes to %d bytes, limit is %d", from, measureDelivery(delivery), maxDecodedDeliveryBytes)
	}
	if err != nil {
		e.addPenalty(now, from, time.Duration(len(encoded))*maxParseByteCost)
		return nil, err
	}
	e.maybePenalizeSmallMessages(now, from, delivery)
	return delivery, nil
}

func (e *Endpoint) queueDelivery(now clock.Instant, from proof.ReplicaID, delivery *proof.Delivery) error {
	id, isForwarded := delivery.Sender(), from.Ledger == e.config.ID.Ledger
	if !isAddressedTo(delivery, e.config.ID.Ledger, e.ledgerCount) || (from.Ledger != id && !isForwarded) {
		return fmt.Errorf("%w: replica %s sent a delivery from ledger %d to ledger %d", ErrMisaddressed, from, id, delivery.Receiver)
	}
	peer := e.getPeer(id)
	if len(delivery.Batches) > 0 && delivery.EndSequence() <= peer.receivedCount {
		e.Counters.DuplicatesReceived++
		if !isForwarded {
			e.senders[id].waitingSenders |= 1 << from.Index
			e.nextDue = min(e.nextDue, e.senders[id].repeatTime)
		}
	}
	if isObsolete(peer, delivery) {
		return nil
	}
	for len(e.queues) <= int(id) {
		e.queues = append(e.queues, queue{})
	}
	added := &entry{Delivery: delivery, from: from, receivedAt: now, source: int(from.Index), readySince: clock.Never}
	if isForwarded {
		added.source += proof.ReplicaCount
	}
	if e.isLeader() {
		if !isForwarded && e.canDelayAcknowledgement(peer, delivery) {
			added.dueTime = now.Add(e.options.AcknowledgeDelay)
		}
		e.verification.dueCount++
		e.verification.dueBytes += len(delivery.Encoded)
	} else {
		// A follower times its entries, so a forged one must not start a view change.
		err := e.verifyEach([]*proof.Delivery{delivery})[0]
		if err != nil {
			e.maybePenalizeFailure(added, err)
			return err
		}
		added.isVerified = true
		if !isForwarded && len(delivery.Batches) > 0 {
			e.queues[id].directSenders |= 1 << from.Index
		}
	}
	e.updateReadiness(now, added, isReady(peer, delivery, e.queues[id].hasNewBatches(peer)))
	dropCount := e.queues[id].insertEntry(added, 2*e.options.WindowBytes+queuedProofBytes)
	if dropCount > 0 {
		e.Counters.DeliveriesRejected += uint64(dropCount)
		e.pruneQueues(now)
	}
	e.forwardToLeader()
	return nil
}

// canDelayAcknowledgement reports whether delivery has nothing that a client or the channel's window waits for.
// On a quiet ledger, it would cost a whole block.
func (e *Endpoint) canDelayAcknowledgement(peer *peerState, delivery *proof.Delivery) bool {
	return len(delivery.Batches) == 0 && delivery.Certified.Certificate.View <= peer.view &&
		peer.sentBytes-peer.acknowledgedBytes < uint64(e.options.WindowBytes/acknowledgementsPerWindow)
}

// updateReadiness takes the result of isReady for queued.
func (e *Endpoint) updateReadiness(now clock.Instant, queued *entry, isApplicable bool) {
	switch {
	case !isApplicable:
		queued.readySince = clock.Never
	case now < queued.dueTime && e.isLeader():
		e.nextEntryDue = min(e.nextEntryDue, queued.dueTime)
	default:
		queued.readySince = min(queued.readySince, now)
	}
	e.pendingSince = min(e.pendingSince, queued.readySince)
}

// forwardToLeader makes a follower send the deliveries that have entered the window.
func (e *Endpoint) forwardToLeader() {
	if e.isLeader() || e.pendingSince == clock.Never {
		return
	}
	leader := proof.ReplicaID{Ledger: e.config.ID.Ledger, Index: proof.LeaderIndex(e.view)}
	for _, selected := range e.selectEntries(e.maxForwardBytes, e.maxForwardBytes) {
		if !selected.isSentToLeader {
			selected.isSentToLeader = true
			e.config.Send(leader, append([]byte{e.config.FrameKind}, selected.Encoded...))
		}
	}
}

// LimitForwards caps the window of forwarded deliveries at maxBytes.
func (e *Endpoint) LimitForwards(maxBytes int) { e.maxForwardBytes = min(maxBytes, forwardWindowBytes) }

// SetView tells e the replica's consensus view. In a new view, a follower
// forwards its window again.
func (e *Endpoint) SetView(now clock.Instant, view uint64) {
	if view == e.view {
		return
	}
	e.finishVerification()
	e.view = view
	var entries []*entry
	for index := range e.queues {
		entries = append(entries, e.queues[index].entries...)
	}
	e.maybeResetVerification(entries)
	if e.isLeader() {
		return
	}
	e.verifyEntries(entries)
	for _, queued := range entries {
		queued.isSentToLeader = false
	}
	e.pruneQueues(now)
	e.forwardToLeader()
}

// pruneQueues drops invalid and obsolete entries. Entries that have become
// applicable are ready since now.
func (e *Endpoint) pruneQueues(now clock.Instant) {
	e.pendingSince, e.nextEntryDue = clock.Never, clock.Never
	for index := range e.queues {
		queue, peer := &e.queues[index], e.getPeer(label.LedgerID(index))
		queue.entries = slices.DeleteFunc(queue.entries, func(queued *entry) bool {
			if queued.isInvalid || isObsolete(peer, queued.Delivery) {
				queue.addUsage(queued, -1)
				return true
			}
			return false
		})
		hasNewBatches := queue.hasNewBatches(peer)
		for _, queued := range queue.entries {
			e.updateReadiness(now, queued, isReady(peer, queued.Delivery, hasNewBatches))
		}
	}
}

// OldestPending returns since when a queued delivery has been ready for a block.
func (e *Endpoint) OldestPending() (since clock.Instant, found bool) {
	return e.pendingSince, e.pendingSince != clock.Never
}
