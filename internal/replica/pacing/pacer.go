// Package pacing decides how often a leader proposes, and measures for a follower
// whether the leader's blocks keep up with the pending input.
package pacing

import (
	"cmp"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

const (
	// burstBlocks is how many blocks a ledger that was idle commits without waiting.
	burstBlocks = 8
	// A block below tokenPayloadBytes takes only its fraction of a token, because waiting does not fill the
	// blocks of orders that depend on each other. Independent load soon exceeds that size (journal/pushed-outcomes.md).
	// Many quiet ledgers could fill a shared machine with such blocks, so the discount ends at skewedIdleRatio.
	tokenPayloadBytes = 8 << 10
	minTokenDivisor   = 8
	// intervalPerOverhead stretches the block interval when commits are slow,
	// so that a machine short of CPU spends it on requests and not on blocks.
	intervalPerOverhead = 16
	// shortageIntervalPerOverhead applies if the shortage is measured, and not only inferred from
	// slow commits. That interval and a commit take at most shortageDelayPercent of MaxBlockInterval,
	// so that a transfer's three blocks take well under a second (journal/saturation.md).
	shortageIntervalPerOverhead = 64
	shortageDelayPercent        = 80
	// overheadPayloadBytes is the payload that takes as long as a block's fixed work.
	overheadPayloadBytes = 64 << 10
	// Commits are also slow on a slow disk, link or hypervisor, where waiting only adds
	// latency. So the interval's limit rises from BlockInterval to MaxBlockInterval
	// only as the idle ratio of CPU time falls from highIdleRatio to lowIdleRatio.
	highIdleRatio = 0.38
	lowIdleRatio  = 0.24
	// Most blocks of a network are those of small ledgers, and most transfers wait for those of large ones. So
	// as the idle ratio falls from unskewedIdleRatio to skewedIdleRatio, the shortest interval becomes inversely
	// proportional to the fourth root of the payload. It stays at BlockInterval for skewPayloadBytes.
	unskewedIdleRatio = 0.8
	skewedIdleRatio   = 0.6
	skewPayloadBytes  = 64 << 10
	minSkew, maxSkew  = 0.6, 1.4
	// From skewedIdleRatio to unskewedIdleRatio, idle CPU time buys latency: a block takes at most idleIntervalPercent of
	// BlockInterval. That share rises to the whole at largePayloadBytes, where the ledger needs its CPU time itself.
	idleIntervalPercent = 40
	largePayloadBytes   = 1 << 20
)

// Config is what NewPacer needs.
type Config struct {
	// BlockInterval and MaxBlockInterval bound the average time between blocks under sustained load.
	BlockInterval, MaxBlockInterval time.Duration
	// GetIdleCPURatio returns the fraction of the machine's CPU time that was recently idle,
	// or 0 if that is unknown. Nil means 0.
	GetIdleCPURatio func() float64
}

// Pacer is the leader's token bucket for proposals. A block has a fixed cost
// of milliseconds across the network, so a busy ledger makes few, large ones.
type Pacer struct {
	config         Config
	nextProposalAt clock.Instant
	// proposalTimes are those of this replica's uncommitted proposals. The next may join them at nextPipelinedAt.
	proposalTimes   []clock.Instant
	nextPipelinedAt clock.Instant
	// commitDuration is a moving average of the time from proposal to commit. overhead excludes the payload's part.
	commitDuration, overhead time.Duration
	// payloadBytes is a moving average too.
	payloadBytes int
}

// NewPacer returns a Pacer with a full bucket.
func NewPacer(config Config) *Pacer { return &Pacer{config: config} }

// NextProposalTime returns when the bucket next has a token. Before its commit, only a full block is followed by another
// within an interval, so that the discount for small blocks does not multiply those of a quiet ledger.
func (p *Pacer) NextProposalTime() clock.Instant {
	if len(p.proposalTimes) > 0 {
		return max(p.nextProposalAt, p.nextPipelinedAt)
	}
	return p.nextProposalAt
}

// ClearProposed forgets the uncommitted proposals.
func (p *Pacer) ClearProposed() { p.proposalTimes = nil }

func (p *Pacer) getIdleRatio() float64 {
	if p.config.GetIdleCPURatio == nil {
		return 0
	}
	return p.config.GetIdleCPURatio()
}

// HasIdleCPU reports whether the machine is dedicated, or not short of CPU time.
func (p *Pacer) HasIdleCPU() bool { return p.getIdleRatio() > lowIdleRatio }

// shortenInterval returns interval, or less if the machine is mostly idle.
func (p *Pacer) shortenInterval(interval time.Duration) time.Duration {
	idleRatio := p.getIdleRatio()
	if idleRatio <= skewedIdleRatio {
		return interval
	}
	percent := idleIntervalPercent + (100-idleIntervalPercent)*min(p.payloadBytes, largePayloadBytes)/largePayloadBytes
	return interpolateInterval(min(interval, p.config.BlockInterval*time.Duration(percent)/100), interval, idleRatio, unskewedIdleRatio, skewedIdleRatio)
}

func (p *Pacer) computeInterval() time.Duration {
	idleRatio := p.getIdleRatio()
	interval := min(max(p.config.BlockInterval, intervalPerOverhead*p.overhead), p.config.MaxBlockInterval)
	if idleRatio == 0 {
		return interval
	}
	skew := min(max(math.Pow(skewPayloadBytes/float64(p.payloadBytes+1), 0.25), minSkew), maxSkew)
	minInterval := interpolateInterval(p.config.BlockInterval, time.Duration(skew*float64(p.config.BlockInterval)), idleRatio, unskewedIdleRatio, skewedIdleRatio)
	maxDelay := p.config.MaxBlockInterval * shortageDelayPercent / 100
	interval = max(interval, minInterval, min(shortageIntervalPerOverhead*p.overhead, maxDelay-p.commitDuration))
	return min(interval, interpolateInterval(minInterval, p.config.MaxBlockInterval, idleRatio, highIdleRatio, lowIdleRatio))
}

// interpolateInterval goes from first to last as idleRatio goes from firstRatio to lastRatio.
// It is exponential, because CPU usage follows the interval's reciprocal.
func interpolateInterval(first, last time.Duration, idleRatio, firstRatio, lastRatio float64) time.Duration {
	fraction := min(max((firstRatio-idleRatio)/(firstRatio-lastRatio), 0), 1)
	return time.Duration(math.Pow(float64(first), 1-fraction) * math.Pow(float64(last), fraction))
}

// RecordProposal takes a token. A full block takes none: waiting cannot make it larger.
func (p *Pacer) RecordProposal(now clock.Instant, payloadBytes int, isFull bool) {
	p.proposalTimes, p.nextPipelinedAt = append(p.proposalTimes, now), now
	if isFull {
		return
	}
	p.nextPipelinedAt = now.Add(p.shortenInterval(p.config.BlockInterval))
	chargedBytes := min(max(payloadBytes, tokenPayloadBytes/minTokenDivisor), tokenPayloadBytes)
	interval := p.computeInterval()
	cost := interpolateInterval(interval*time.Duration(chargedBytes)/tokenPayloadBytes, interval, cmp.Or(p.getIdleRatio(), 1), unskewedIdleRatio, skewedIdleRatio)
	p.nextProposalAt = min(max(p.nextProposalAt, now.Add(-burstBlocks*p.config.BlockInterval)), now).Add(p.shortenInterval(cost))
}

// RecordCommit measures the overhead of a block, if this replica has proposed it.
func (p *Pacer) RecordCommit(now clock.Instant, payloadBytes int) {
	if len(p.proposalTimes) > 0 {
		duration := min(now.Sub(p.proposalTimes[0]), time.Second)
		overhead := duration * overheadPayloadBytes / time.Duration(overheadPayloadBytes+payloadBytes)
		p.overhead += (overhead - p.overhead) / 8
		p.commitDuration += (duration - p.commitDuration) / 8
		p.payloadBytes += (payloadBytes - p.payloadBytes) / 8
		p.proposalTimes = p.proposalTimes[1:]
	}
}
