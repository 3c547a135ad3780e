package clock

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestSubSaturates(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour
	if Never.Sub(Start) < century || Start.Sub(Never) > -century {
		t.Errorf("differences with Never are %v and %v, expected over a century each way", Never.Sub(Start), Start.Sub(Never))
	}
}

func TestToInstant(t *testing.T) {
	now := Reading{Wall: 1e15, Monotonic: Start}
	for wallTime, expected := range map[receipt.Timestamp]Instant{now.Wall.Add(time.Second): Start.Add(time.Second), receipt.Never: Never} {
		actual := now.ToInstant(wallTime)
		if actual != expected {
			t.Errorf("ToInstant(%d) is %d, expected %d", wallTime, actual, expected)
		}
	}
}
