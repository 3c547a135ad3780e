// Package pacing decides how often a leader proposes, and measures for a follower
// whether the leader's blocks keep up with the pending input.
package pacing

import (
	"cmp"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

// journal/pacing.md has the measurements behind these constants.
const (
	// burstDuration is the unused time that a ledger can save up, so one that was idle commits several blocks at once.
	burstDuration = 400 * time.Millisecond
	// A block below batchPayloadBytes takes only its fraction of BlockInterval, because waiting does not
	// fill the blocks of orders that depend on each other. Independent load soon exceeds that size.
	batchPayloadBytes = 6 << 10
	minPayloadBytes   = batchPayloadBytes / 6
	// A wait well below the duration of a commit adds little to a transfer's latency. A wait far above
	// it is of no use, because fast commits show that the machine's load does not compete with this ledger.
	commitDivisor, commitFactor = 2, 8

	// The interval of a shared machine reaches MaxBlockInterval at saturatedIdleRatio, and halves with each further halvingIdleRatio.
	saturatedIdleRatio = 0.2
	halvingIdleRatio   = 0.1
	// Below busyIdleRatio, that interval approaches the default BlockInterval.
	busyIdleRatio = 0.6
	// assumedIdleRatio replaces an unknown one.
	assumedIdleRatio = 0.4
	// That interval is weighted by the square root of a block's cost, which is that of its deliveries and of
	// blockDeliveryCount more. The weight also falls with the cube root of the input rate above quietBytesPerSecond,
	// because most blocks of a network are those of small ledgers, and most transfers wait for those of large ones.
	blockDeliveryCount   = 16
	quietBytesPerSecond  = 350 << 10
	minWeight, maxWeight = 0.4, 1.5
	// Those values suit up to calibratedPeerCount peers. With more, the same load is spread over more blocks and deliveries,
	// so the interval grows in proportion, but only as far as keeps a sale's four blocks within a second (journal/network-size.md).
	calibratedPeerCount  = 40
	maxStretchedInterval = 110 * time.Millisecond

	// averagedBlockCount is the time constant of the moving averages.
	averagedBlockCount = 8
)

// Config is what NewPacer needs.
type Config struct {
	// BlockInterval is the average time between blocks under sustained load while CPU time is idle. MaxBlockInterval bounds it otherwise.
	BlockInterval, MaxBlockInterval time.Duration
	// GetIdleCPURatio returns the fraction of the machine's CPU time that was recently idle,
	// or 0 if that is unknown. Nil means 0.
	GetIdleCPURatio func() float64
	// CountActivePeers returns how many ledgers have recently sent messages. Nil means 0.
	CountActivePeers func() int
}

// Pacer is the leader's token bucket for proposals. A block has a fixed cost of milliseconds
// across the network, so it waits for more input as long as that is worth the latency.
type Pacer struct {
	config         Config
	nextProposalAt clock.Instant
	// proposalTimes are those of this replica's uncommitted proposals. The next may join them at nextPipelinedAt.
	proposalTimes                   []clock.Instant
	lastProposalAt, nextPipelinedAt clock.Instant
	// These are moving averages of the time from proposal to commit, the time between proposals, and their contents.
	commitDuration, proposalGap time.Duration
	payloadBytes, deliveryCount float64
}

// NewPacer returns a Pacer with a full bucket.
func NewPacer(config Config) *Pacer { return &Pacer{config: config} }

// NextProposalTime returns when the bucket next has a token. Before its commit, only a full block is followed by another
// within an interval, so that neither a burst nor the discount for small blocks multiplies those of a quiet ledger.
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

// HasIdleCPU reports whether the machine is dedicated or mostly idle. Otherwise saved CPU time also shortens the intervals.
func (p *Pacer) HasIdleCPU() bool { return p.getIdleRatio() > busyIdleRatio }

// computeInterval returns the longest of the intervals that the payload, the commits and the machine's load justify.
func (p *Pacer) computeInterval(payloadBytes int) time.Duration {
	forPayload := p.config.BlockInterval * time.Duration(min(max(payloadBytes, minPayloadBytes), batchPayloadBytes)) / batchPayloadBytes

	spareRatio := max(cmp.Or(p.getIdleRatio(), assumedIdleRatio)-saturatedIdleRatio, 0)
	forLoad := time.Duration(float64(p.config.MaxBlockInterval) * math.Exp2(-spareRatio/halvingIdleRatio) * p.computeWeight())
	forLoad = p.stretchInterval(forLoad)
	forLoad = min(max(forLoad, p.commitDuration/commitDivisor), p.commitDuration*commitFactor)
	return min(max(forPayload, forLoad), p.config.MaxBlockInterval)
}

// stretchInterval returns interval, or more in a large network.
func (p *Pacer) stretchInterval(interval time.Duration) time.Duration {
	if p.config.CountActivePeers == nil {
		return interval
	}
	limit := time.Duration(float64(maxStretchedInterval) * min(p.computeWeight(), 1))
	return max(interval, min(interval*time.Duration(p.config.CountActivePeers())/calibratedPeerCount, limit))
}

// computeWeight returns 1 for a quiet ledger whose blocks have blockDeliveryCount deliveries.
func (p *Pacer) computeWeight() float64 {
	relativeCost := (blockDeliveryCount + p.deliveryCount) / (2 * blockDeliveryCount)
	relativeRate := p.payloadBytes / max(p.proposalGap, time.Millisecond).Seconds() / quietBytesPerSecond
	return min(max(math.Sqrt(relativeCost)/math.Cbrt(max(relativeRate, 1)), minWeight), maxWeight)
}

// RecordProposal takes a token. A full block takes none: waiting cannot make it larger.
func (p *Pacer) RecordProposal(now clock.Instant, payloadBytes, deliveryCount int, isFull bool) {
	updateAverage(&p.proposalGap, min(now.Sub(p.lastProposalAt), burstDuration))
	updateAverage(&p.payloadBytes, float64(payloadBytes))
	updateAverage(&p.deliveryCount, float64(deliveryCount))
	p.proposalTimes, p.lastProposalAt, p.nextPipelinedAt = append(p.proposalTimes, now), now, now
	if !isFull {
		p.nextPipelinedAt = now.Add(p.computeInterval(batchPayloadBytes))
		p.nextProposalAt = min(max(p.nextProposalAt, now.Add(-burstDuration)), now).Add(p.computeInterval(payloadBytes))
	}
}

// RecordCommit measures the duration of a block, if this replica has proposed it.
func (p *Pacer) RecordCommit(now clock.Instant) {
	if len(p.proposalTimes) > 0 {
		updateAverage(&p.commitDuration, min(now.Sub(p.proposalTimes[0]), time.Second))
		p.proposalTimes = p.proposalTimes[1:]
	}
}

func updateAverage[T float64 | time.Duration](average *T, sample T) {
	*average += (sample - *average) / averagedBlockCount
}
