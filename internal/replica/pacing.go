package replica

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// burstBlocks is how many blocks a ledger that was idle commits without waiting.
	burstBlocks = 8
	// intervalPerOverhead stretches the block interval when commits are slow,
	// so that a machine short of CPU spends it on requests and not on blocks.
	intervalPerOverhead = 16
	// overheadPayloadBytes is the payload that takes as long as a block's fixed work.
	overheadPayloadBytes = 64 << 10
	// Commits are also slow on a slow disk, link or hypervisor, where waiting only adds
	// latency. So the interval's limit rises from BlockInterval to MaxBlockInterval
	// only as the idle share of CPU time falls from ampleIdleShare to scarceIdleShare.
	ampleIdleShare  = 0.30
	scarceIdleShare = 0.15
)

// pacer is the leader's token bucket for proposals. A block has a fixed cost
// of milliseconds across the network, so a busy ledger makes few, large ones.
type pacer struct {
	// nextProposalAt is when the bucket next has a token.
	nextProposalAt receipt.Timestamp
	// proposedAt is the time of this replica's uncommitted proposal, or 0.
	proposedAt receipt.Timestamp
	// overhead is a moving average of the time from proposal to commit, less the payload's share.
	overhead time.Duration
	// getIdleShare is Config.GetIdleCPUShare.
	getIdleShare func() float64
}

func (p *pacer) computeInterval(options *Options) time.Duration {
	interval := min(max(options.BlockInterval, intervalPerOverhead*p.overhead), options.MaxBlockInterval)
	if interval <= options.BlockInterval || p.getIdleShare == nil {
		return interval
	}
	// The limit is exponential in the shortage, because CPU usage follows the interval's reciprocal.
	shortage := max(ampleIdleShare-p.getIdleShare(), 0) / (ampleIdleShare - scarceIdleShare)
	factor := math.Pow(float64(options.MaxBlockInterval)/float64(options.BlockInterval), shortage)
	return min(interval, time.Duration(factor*float64(options.BlockInterval)))
}

// recordProposal takes a token. A full block takes none: waiting cannot make it larger.
func (p *pacer) recordProposal(now receipt.Timestamp, isFull bool, options *Options) {
	p.proposedAt = now
	if isFull {
		return
	}
	p.nextProposalAt = min(max(p.nextProposalAt, now.Add(-burstBlocks*options.BlockInterval)), now).Add(p.computeInterval(options))
}

func (p *pacer) recordCommit(now receipt.Timestamp, payloadBytes int) {
	if p.proposedAt != 0 {
		duration := min(max(now.Sub(p.proposedAt), 0), time.Second)
		overhead := duration * overheadPayloadBytes / time.Duration(overheadPayloadBytes+payloadBytes)
		p.overhead += (overhead - p.overhead) / 8
		p.proposedAt = 0
	}
}

// maybePropose proposes a block if one is due, and returns when to check again.
func (r *Replica) maybePropose() receipt.Timestamp {
	next := receipt.Never
	if r.ledgerTimer > r.now {
		next = r.ledgerTimer
	}
	if !r.core.CanPropose() || (len(r.pool.arrivals) == 0 && r.getOldestPendingTime() == receipt.Never) {
		return next
	}
	// A longer wait means that the clock was set back.
	if wait := r.pacer.nextProposalAt.Sub(r.now); wait > 0 && wait <= r.config.Options.MaxBlockInterval {
		return r.pacer.nextProposalAt
	}
	// A late block leaves the newest requests for the time when the followers check it.
	if isLate := r.committedAt >= r.pacer.nextProposalAt; !isLate || len(r.pool.queue) < parallelChunkSize {
		r.admitArrivals()
	}
	if r.getOldestPendingTime() != receipt.Never {
		r.core.Propose(r.now)
	}
	return next
}
