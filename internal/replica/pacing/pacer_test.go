package pacing

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
)

// countBlocks returns how many blocks a leader that always has input commits in duration.
func countBlocks(duration, commitDuration time.Duration, payloadBytes int, isFull bool) (blockCount int) {
	config := Config{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 250 * time.Millisecond}
	p := NewPacer(config)
	start := clock.Instant(0).Add(time.Hour)
	for now := start; now.Sub(start) < duration; now = max(now, p.nextProposalAt) {
		p.RecordProposal(now, payloadBytes, isFull)
		now = now.Add(commitDuration)
		p.RecordCommit(now, payloadBytes)
		blockCount++
	}
	return blockCount
}

func TestPacing(t *testing.T) {
	for _, test := range []struct {
		name                     string
		duration, commitDuration time.Duration
		payloadBytes             int
		isFull                   bool
		minCount, maxCount       int
	}{
		{"an idle ledger commits a burst at once", 10 * time.Millisecond, time.Millisecond, tokenPayloadBytes, false, 8, 10},
		{"sustained load follows BlockInterval", 10 * time.Second, time.Millisecond, tokenPayloadBytes, false, 200, 210},
		{"blocks of single orders take a fraction of it", 10 * time.Second, time.Millisecond, 100, false, 1600, 1680},
		{"slow small blocks reach MaxBlockInterval", 10 * time.Second, 40 * time.Millisecond, tokenPayloadBytes, false, 40, 50},
		{"a slow payload does not stretch the interval", 10 * time.Second, 40 * time.Millisecond, 3 << 20, false, 200, 210},
		{"full blocks do not wait", time.Second, 10 * time.Millisecond, 100, true, 100, 100},
	} {
		if count := countBlocks(test.duration, test.commitDuration, test.payloadBytes, test.isFull); count < test.minCount || count > test.maxCount {
			t.Errorf("%s: block count is %d, expected %d to %d", test.name, count, test.minCount, test.maxCount)
		}
	}
}

func TestSmallBlocksTakeAWholeTokenOnABusyMachine(t *testing.T) {
	for idleRatio, expectedMilliseconds := range map[float64]int64{unskewedIdleRatio: 6, skewedIdleRatio: 70} {
		p := NewPacer(Config{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 250 * time.Millisecond, GetIdleCPURatio: func() float64 { return idleRatio }})
		p.RecordProposal(0, 100, false)
		p.RecordCommit(0, 100)
		if actual := p.NextProposalTime().Sub(0).Round(time.Millisecond).Milliseconds(); actual != expectedMilliseconds {
			t.Errorf("with idle ratio %v, the next block is due after %d ms, expected %d", idleRatio, actual, expectedMilliseconds)
		}
	}
}

func TestSlowCommitsStretchTheIntervalOnlyWithoutIdleCPU(t *testing.T) {
	config := Config{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 200 * time.Millisecond}
	for idleRatio, expected := range map[float64]time.Duration{
		1: config.BlockInterval, highIdleRatio: config.BlockInterval, (highIdleRatio + lowIdleRatio) / 2: 100 * time.Millisecond,
		lowIdleRatio: config.MaxBlockInterval, 0: config.MaxBlockInterval,
	} {
		config.GetIdleCPURatio = func() float64 { return idleRatio }
		p := Pacer{config: config, payloadBytes: skewPayloadBytes, overhead: 40 * time.Millisecond}
		if interval := p.computeInterval().Round(time.Millisecond); interval != expected {
			t.Errorf("with idle ratio %v, the interval is %s, expected %s", idleRatio, interval, expected)
		}
	}
}

func TestFastCommitsStretchTheIntervalOnlyInAMeasuredShortage(t *testing.T) {
	config := Config{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 250 * time.Millisecond}
	for idleRatio, expected := range map[float64]time.Duration{
		highIdleRatio: config.BlockInterval, lowIdleRatio: 175 * time.Millisecond, 0: 64 * time.Millisecond,
	} {
		config.GetIdleCPURatio = func() float64 { return idleRatio }
		p := Pacer{config: config, payloadBytes: skewPayloadBytes, overhead: 4 * time.Millisecond, commitDuration: 25 * time.Millisecond}
		interval := p.computeInterval().Round(time.Millisecond)
		if interval != expected {
			t.Errorf("with idle ratio %v, the interval is %s, expected %s", idleRatio, interval, expected)
		}
	}
}

func TestSmallLedgersWaitLongerOnlyOnABusyMachine(t *testing.T) {
	config := Config{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 250 * time.Millisecond}
	for _, test := range []struct {
		idleRatio                          float64
		payloadBytes, expectedMilliseconds int
	}{
		{1, 100, 50},
		{unskewedIdleRatio, 1 << 20, 50},
		{skewedIdleRatio, 100, 70},
		{skewedIdleRatio, skewPayloadBytes / 2, 59},
		{skewedIdleRatio, 2 * skewPayloadBytes, 42},
	} {
		config.GetIdleCPURatio = func() float64 { return test.idleRatio }
		p := Pacer{config: config, payloadBytes: test.payloadBytes}
		interval := p.computeInterval().Round(time.Millisecond)
		if int(interval.Milliseconds()) != test.expectedMilliseconds {
			t.Errorf("%+v: the interval is %s", test, interval)
		}
	}
}

func TestIdleCPUShortensTheIntervalOfSmallerBlocks(t *testing.T) {
	for _, test := range []struct {
		idleRatio                          float64
		payloadBytes, expectedMilliseconds int
	}{
		{1, tokenPayloadBytes, 20},
		{1, largePayloadBytes / 2, 35},
		{1, 2 * largePayloadBytes, 50},
		{skewedIdleRatio, skewPayloadBytes, 50},
	} {
		p := NewPacer(Config{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 250 * time.Millisecond, GetIdleCPURatio: func() float64 { return test.idleRatio }})
		p.payloadBytes = test.payloadBytes
		p.RecordProposal(0, test.payloadBytes, false)
		if interval := p.NextProposalTime().Sub(0).Round(time.Millisecond); int(interval.Milliseconds()) != test.expectedMilliseconds {
			t.Errorf("%+v: the next block is due after %s", test, interval)
		}
	}
}
