package consensus

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestClockOffsetAndDriftAreNoProposalDelay(t *testing.T) {
	core, now := new(Core), receipt.Timestamp(1e15)
	measureExcess := func(age time.Duration) time.Duration {
		core.timers.commitTimes[0], core.timers.elapsed, now = core.timers.elapsed, core.timers.elapsed+time.Second, now.Add(time.Second)
		return core.measureProposalExcess(&Proposal{Block: &Block{Time: now.Add(-age)}}, now)
	}
	age := 2 * time.Second
	for range 2000 {
		age += 500 * time.Microsecond
		if excess := measureExcess(age); excess != 0 {
			t.Fatalf("excess is %v at age %v, expected 0", excess, age)
		}
	}
	if excess := measureExcess(age + 2*minProposalTolerance); excess < minProposalTolerance/2 {
		t.Errorf("excess is %v after a delay of %v, expected about half of it", excess, 2*minProposalTolerance)
	}
}
