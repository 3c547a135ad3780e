package pacing

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

const millisecond = time.Millisecond

// load describes a leader that always has input.
type load struct {
	idleRatio      float64
	commitDuration time.Duration
	// A block has fixedBytes, and what arrives at bytesPerSecond.
	fixedBytes, bytesPerSecond int
	// extraDeliveryCount is the number of its deliveries above blockDeliveryCount.
	extraDeliveryCount int
	activePeerCount    int
	isFull             bool
}

func newTestPacer(getIdleRatio func() float64) *Pacer {
	return NewPacer(Config{BlockInterval: 30 * millisecond, MaxBlockInterval: 250 * millisecond, GetIdleCPURatio: getIdleRatio})
}

// commitBlocks commits blockCount blocks from start on, one at a time, and returns the time of the next proposal.
func (l load) commitBlocks(p *Pacer, start clock.Instant, blockCount int) clock.Instant {
	now := start
	for range blockCount {
		arrivedBytes := int(float64(l.bytesPerSecond) * min(now.Sub(p.lastProposalAt), time.Second).Seconds())
		p.RecordProposal(now, l.fixedBytes+arrivedBytes, blockDeliveryCount+l.extraDeliveryCount, l.isFull)
		now = now.Add(l.commitDuration)
		p.RecordCommit(now)
		now = max(now, p.NextProposalTime())
	}
	return now
}

// measureInterval returns the time between blocks once the initial burst has ended.
func (l load) measureInterval() time.Duration {
	p := newTestPacer(func() float64 { return l.idleRatio })
	p.config.CountActivePeers = func() int { return l.activePeerCount }
	start := l.commitBlocks(p, clock.Start.Add(time.Hour), 1000)
	return l.commitBlocks(p, start, 1).Sub(start)
}

func TestIntervalFollowsTheLoad(t *testing.T) {
	const quietRate, busyRate = quietBytesPerSecond, 8 * quietBytesPerSecond
	for name, test := range map[string]struct {
		load     load
		expected time.Duration
	}{
		"dependent orders on an idle machine":   {load{idleRatio: 1, commitDuration: 2 * millisecond, fixedBytes: 100}, 5 * millisecond},
		"independent orders on an idle machine": {load{idleRatio: 1, commitDuration: 2 * millisecond, bytesPerSecond: busyRate}, 30 * millisecond},
		"a quiet ledger on a saturated machine": {load{idleRatio: saturatedIdleRatio, commitDuration: 40 * millisecond, fixedBytes: 100}, 250 * millisecond},
		"a busy ledger on a saturated machine":  {load{idleRatio: saturatedIdleRatio, commitDuration: 40 * millisecond, bytesPerSecond: busyRate}, 125 * millisecond},
		"the busiest ledger there":              {load{idleRatio: 0.01, commitDuration: 40 * millisecond, bytesPerSecond: 100 * busyRate}, 100 * millisecond},
		"80 peers on a half idle machine": {
			load{idleRatio: saturatedIdleRatio + 3*halvingIdleRatio, commitDuration: 20 * millisecond, activePeerCount: 80}, 62500 * time.Microsecond,
		},
		"200 peers on a half idle machine": {
			load{idleRatio: saturatedIdleRatio + 3*halvingIdleRatio, commitDuration: 20 * millisecond, activePeerCount: 200}, maxStretchedInterval,
		},
		"200 peers on a saturated machine": {load{idleRatio: saturatedIdleRatio, commitDuration: 40 * millisecond, activePeerCount: 200}, 250 * millisecond},
		"200 peers on a dedicated machine": {load{idleRatio: 1, commitDuration: 2 * millisecond, bytesPerSecond: busyRate, activePeerCount: 200}, 30 * millisecond},
		"a quiet ledger on a busy machine": {
			load{idleRatio: saturatedIdleRatio + 2*halvingIdleRatio, commitDuration: 10 * millisecond, bytesPerSecond: quietRate}, 62500 * time.Microsecond,
		},
		"a busy ledger of a large network": {
			load{idleRatio: saturatedIdleRatio + halvingIdleRatio, commitDuration: 40 * millisecond, bytesPerSecond: busyRate, extraDeliveryCount: 96}, 125 * millisecond,
		},
		"fast commits beside other programs' load": {load{idleRatio: 0.01, commitDuration: 2 * millisecond, fixedBytes: 100}, 16 * millisecond},
		"an unknown idle ratio":                    {load{commitDuration: 10 * millisecond, fixedBytes: 100}, 62500 * time.Microsecond},
		"full blocks on a saturated machine":       {load{idleRatio: 0.01, commitDuration: 40 * millisecond, fixedBytes: 100, isFull: true}, 40 * millisecond},
	} {
		if actual := test.load.measureInterval(); (actual - test.expected).Abs() > test.expected/100 {
			t.Errorf("%s: the interval is %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestIdleLedgerCommitsABurstAtOnce(t *testing.T) {
	const blockCount = 12
	start, burst := clock.Start.Add(time.Hour), load{commitDuration: millisecond, fixedBytes: batchPayloadBytes}
	duration := burst.commitBlocks(newTestPacer(func() float64 { return 1 }), start, blockCount).Sub(start)
	if expected := blockCount * burst.commitDuration; duration != expected {
		t.Errorf("%d blocks took %s, expected %s", blockCount, duration, expected)
	}
}

func TestUncommittedBlockDelaysTheNextByAWholeInterval(t *testing.T) {
	for commitDuration, expected := range map[time.Duration]time.Duration{2 * millisecond: 30 * millisecond, 100 * millisecond: 50 * millisecond} {
		p := newTestPacer(func() float64 { return 1 })
		now := load{commitDuration: commitDuration, fixedBytes: 100}.commitBlocks(p, clock.Start, 1000).Add(time.Hour)
		p.RecordProposal(now, 100, 1, false)
		if actual := p.NextProposalTime().Sub(now).Round(millisecond); actual != expected {
			t.Errorf("with commits of %s, the next block is due after %s, expected %s", commitDuration, actual, expected)
		}
	}
}

// The blocks of 40 equal ledgers use the CPU time that their transfers leave. The measured idle ratio lags as that of package sharedmachine does.
func TestFeedbackThroughTheIdleRatioSettles(t *testing.T) {
	const blockCPUSeconds, ledgerCount, coreCount, sampleInterval = 0.009, 40, 32, 500 * millisecond
	for _, transferRatio := range []float64{0.05, 0.3, 0.6, 0.75} {
		measuredRatio, now := 1.0, clock.Start
		p := newTestPacer(func() float64 { return measuredRatio })
		var previous, interval time.Duration
		for range 30 {
			start, blockCount := now, 0
			for ; now.Sub(start) < sampleInterval; blockCount++ {
				now = load{commitDuration: 15 * millisecond, bytesPerSecond: 1 << 20}.commitBlocks(p, now, 1)
			}
			previous, interval = interval, now.Sub(start)/time.Duration(blockCount)
			measuredRatio = (measuredRatio + max(1-transferRatio-blockCPUSeconds*ledgerCount/coreCount/interval.Seconds(), 0)) / 2
		}
		if (interval-previous).Abs() > interval/20 || measuredRatio < 0.15 {
			t.Errorf("with a transfer ratio of %v, the interval went from %s to %s at an idle ratio of %.2f", transferRatio, previous, interval, measuredRatio)
		}
	}
}
