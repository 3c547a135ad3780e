package channel

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Every replica times the acknowledgements, and retransmits to the peer's replica with its own index. At least two
// of those four pairs are honest, and gossip has already connected them. Late acknowledgements on all channels are
// usually overload, which retransmissions would sustain, so the channels share a timeout and a budget (journal/network-size.md).
const (
	// fallbackTimeouts is how many RetransmitTimeouts a replica keeps using the
	// route of a retransmission that succeeded.
	fallbackTimeouts = 8
	// maxTimeoutFactor bounds the growth of RetransmitTimeout with slow acknowledgements on one channel, and
	// maxCommonTimeoutFactor on many. maxExtensions is how often a partial acknowledgement restarts the timer.
	maxTimeoutFactor       = 4
	maxCommonTimeoutFactor = 6
	maxExtensions          = 2
	// A replica retransmits once per retransmissionCost on average, in bursts of up to retransmissionBurst.
	retransmissionCost  = time.Second / 24
	retransmissionBurst = 48 * retransmissionCost
	// latencySampleCount is how many peers it takes to raise the timeout of all.
	latencySampleCount = 8
	latencyHalfLife    = 8 * time.Second
)

// commonLatency is the acknowledgement time that a quarter of the peers exceed. A quiet channel has too few samples of its own.
type commonLatency struct {
	estimate time.Duration
	// samples has the next value of each of peers.
	samples []time.Duration
	peers   label.Set
}

// addSample raises the estimate once it has latencySampleCount.
func (c *commonLatency) addSample(peer label.LedgerID, latency time.Duration) {
	if c.peers.Contains(peer) {
		return
	}
	c.peers.Add(peer)
	c.samples = append(c.samples, latency)
	if len(c.samples) == latencySampleCount {
		slices.Sort(c.samples)
		c.estimate, c.samples, c.peers = max(c.estimate, c.samples[latencySampleCount*3/4-1]), c.samples[:0], label.Set{}
	}
}

func (c *commonLatency) decay(elapsed time.Duration) {
	c.estimate = time.Duration(float64(c.estimate) * math.Exp2(-elapsed.Seconds()/latencyHalfLife.Seconds()))
}

func (e *Endpoint) updateRetransmitTimer(now clock.Instant, id label.LedgerID) {
	peer, sender := &e.peers[id], &e.senders[id]
	if sender.nextCount < peer.acknowledgedCount {
		sender.rewindTo(peer)
	}
	if peer.acknowledgedCount >= sender.expectedCount && sender.retransmitTime != clock.Never {
		e.stopRetransmitTimer(now, id)
	}
	if sender.retransmitTime == clock.Never && peer.acknowledgedCount < peer.sentCount {
		// Any progress satisfies the leader. A follower expects all current
		// batches, so that a leader cannot delay them by sending slowly.
		sender.expectedCount = peer.sentCount
		if e.hasLedLastCommit() {
			sender.expectedCount = peer.acknowledgedCount + 1
		}
		sender.timerStart, sender.extensionCount = now, 0
		e.startRetransmitTimer(now, peer, sender)
	}
}

func (e *Endpoint) stopRetransmitTimer(now clock.Instant, id label.LedgerID) {
	peer, sender := &e.peers[id], &e.senders[id]
	elapsed := now.Sub(sender.timerStart)
	// Whichever attempt has succeeded, it has taken at least the time since the last one.
	e.commonLatency.addSample(id, now.Sub(sender.attemptStart))
	if sender.attemptCount > 0 {
		sender.rewindTo(peer)
		// An acknowledgement of exactly the retransmitted batches suggests that only retransmissions arrive, so the fallback
		// continues. A higher one shows that another route works. Under overload, it suggests nothing if there is no later batch.
		isAmbiguous := peer.sentCount == sender.expectedCount && e.getCommonTimeout(sender) > e.getNormalTimeout()
		if peer.acknowledgedCount == sender.expectedCount && !isAmbiguous {
			sender.fallbackEnd = now.Add(fallbackTimeouts * e.options.RetransmitTimeout)
		}
	}
	// latency ignores a delivery that took several attempts: its time measures an outage, and
	// would delay the retransmissions after the link has recovered.
	if sender.attemptCount <= 1 {
		sender.latency = max(sender.latency*3/4, elapsed>>sender.attemptCount)
	}
	if sender.attemptCount > 1 || now.Sub(sender.attemptStart) >= e.options.RetransmitTimeout {
		sender.refutedLatency = 0
	} else if sender.attemptCount == 0 && elapsed < e.options.RetransmitTimeout {
		sender.refutedLatency = e.commonLatency.estimate
	}
	sender.attemptCount, sender.retransmitTime = 0, clock.Never
}

func (e *Endpoint) getNormalTimeout() time.Duration {
	return e.options.RetransmitTimeout + 2*e.extraHoldTime
}

// startRetransmitTimer staggers the replicas. The first two reach followers of the peer, which is enough for them to replace a leader that is down.
func (e *Endpoint) startRetransmitTimer(now clock.Instant, peer *peerState, sender *sender) {
	base := e.options.RetransmitTimeout
	timeout := base
	if sender.attemptCount == 0 {
		timeout = min(max(e.getNormalTimeout(), 2*sender.latency), maxTimeoutFactor*base)
	} else if sender.attemptCount >= proof.ReplicaCount {
		timeout = 2 * base
	}
	position := (e.config.ID.Index + proof.ReplicaCount - 1 - proof.LeaderIndex(peer.view)) % proof.ReplicaCount
	sender.stagger = base * time.Duration(max(position, 1)-1) / 2
	sender.retransmitTime, sender.attemptStart, sender.timerCount = now.Add(timeout+sender.stagger), now, peer.acknowledgedCount
}

// getRetransmitTime applies the common timeout and the budget to the timer of sender.
func (e *Endpoint) getRetransmitTime(sender *sender) clock.Instant {
	if sender.retransmitTime == clock.Never {
		return clock.Never
	}
	return max(sender.retransmitTime, sender.attemptStart.Add(e.getCommonTimeout(sender)+sender.stagger), clock.Instant(e.retransmitBudget))
}

// getCommonTimeout returns 0 for a channel that has been prompt while the others were about as slow as now.
// A few slow ledgers could otherwise delay the retransmissions to all.
func (e *Endpoint) getCommonTimeout(sender *sender) time.Duration {
	if sender.attemptCount <= 1 && e.commonLatency.estimate < 2*sender.refutedLatency {
		return 0
	}
	return min(2*e.commonLatency.estimate, maxCommonTimeoutFactor*e.options.RetransmitTimeout)
}

// maybeExtendTimer restarts the timer of a peer that is slow and not cut off, to which a retransmission would only add load.
func (e *Endpoint) maybeExtendTimer(now clock.Instant, id label.LedgerID) (isExtended bool) {
	peer, sender := &e.peers[id], &e.senders[id]
	if peer.acknowledgedCount <= sender.timerCount || sender.extensionCount >= maxExtensions {
		return false
	}
	sender.extensionCount++
	e.startRetransmitTimer(now, peer, sender)
	if sender.attemptCount == 0 { // The slow one may be this ledger's leader, which only a retransmission shows.
		sender.retransmitTime = min(sender.retransmitTime, sender.timerStart.Add(maxTimeoutFactor*e.options.RetransmitTimeout+sender.stagger))
	}
	return now < sender.retransmitTime
}

// retransmitOverdue sends each of overdue its oldest delivery while the budget lasts, the longest overdue first.
func (e *Endpoint) retransmitOverdue(now clock.Instant, overdue []label.LedgerID) {
	slices.SortStableFunc(overdue, func(a, b label.LedgerID) int {
		return cmp.Compare(e.senders[a].retransmitTime, e.senders[b].retransmitTime)
	})
	for _, id := range overdue {
		peer, sender := &e.peers[id], &e.senders[id]
		if e.retransmitBudget.IsAvailable(now) {
			e.retransmitBudget = e.retransmitBudget.ChargeWork(now, retransmissionCost, retransmissionBurst)
			var frame []byte
			frame, sender.expectedCount, _ = e.encodeBatches(id, peer.acknowledgedCount)
			e.sendFrame(id, 1<<e.config.ID.Index, frame)
			e.Counters.Retransmissions++
			sender.attemptCount++
			e.startRetransmitTimer(now, peer, sender)
		}
		e.nextDue = min(e.nextDue, e.getRetransmitTime(sender))
	}
}
