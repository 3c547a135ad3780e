package replica

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// countBlocks returns how many blocks a leader that always has input commits in duration.
func countBlocks(duration, commitDuration time.Duration, payloadBytes int, isFull bool) (blockCount int) {
	options := Options{BlockInterval: 50 * time.Millisecond, MaxBlockInterval: 250 * time.Millisecond}
	var p pacer
	start := receipt.Timestamp(0).Add(time.Hour)
	for now := start; now.Sub(start) < duration; now = max(now, p.nextProposalAt) {
		p.recordProposal(now, isFull, &options)
		now = now.Add(commitDuration)
		p.recordCommit(now, payloadBytes)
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
		{"an idle ledger commits a burst at once", 10 * time.Millisecond, time.Millisecond, 100, false, 8, 10},
		{"sustained load follows BlockInterval", 10 * time.Second, time.Millisecond, 100, false, 200, 210},
		{"slow small blocks reach MaxBlockInterval", 10 * time.Second, 40 * time.Millisecond, 100, false, 40, 50},
		{"a slow payload does not stretch the interval", 10 * time.Second, 40 * time.Millisecond, 3 << 20, false, 200, 210},
		{"full blocks do not wait", time.Second, 10 * time.Millisecond, 100, true, 100, 100},
	} {
		if count := countBlocks(test.duration, test.commitDuration, test.payloadBytes, test.isFull); count < test.minCount || count > test.maxCount {
			t.Errorf("%s: block count is %d, expected %d to %d", test.name, count, test.minCount, test.maxCount)
		}
	}
}
