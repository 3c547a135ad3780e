package chaos

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
)

// Ranges of a random schedule.
const (
	minFaultGap, maxFaultGap           = time.Second, 7 * time.Second
	minFaultDuration, maxFaultDuration = 500 * time.Millisecond, 12 * time.Second
)

// GenerateSchedule returns random faults that end within duration.
// They overlap freely, except that each ledger stays honest: at most one of its
// replicas at a time lies or loses data.
func GenerateSchedule(ledgerCount int, duration time.Duration, seed uint64) []Fault {
	random := rand.New(rand.NewPCG(seed, 1))
	var faults []Fault
	exclusiveUntil := make([]time.Duration, ledgerCount)
	for at := minFaultGap; at+minFaultDuration <= duration; at += drawDuration(random, minFaultGap, maxFaultGap).Duration {
		ledger := random.IntN(ledgerCount)
		fault := drawFault(random, ledger, ledgerCount)
		fault.At.Duration, fault.Duration.Duration = at, min(fault.Duration.Duration, duration-at)
		if fault.Kind.needsExclusiveLedger() {
			if at < exclusiveUntil[ledger] {
				continue
			}
			exclusiveUntil[ledger] = at + fault.Duration.Duration + maxFaultGap
		}
		faults = append(faults, fault)
	}
	return faults
}

func (k Kind) needsExclusiveLedger() bool { return k.losesData() || k == LyingReplica }

func drawDuration(random *rand.Rand, low, high time.Duration) Duration {
	return Duration{(low + time.Duration(random.Int64N(int64(high-low)))).Round(time.Millisecond)}
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawFault(random *rand.Rand, ledger, ledgerCount int) Fault {
	fault := Fault{
		Kind:     drawElement(random, append([]Kind{Kill, Kill, Partition, Partition}, randomKinds...)...),
		Duration: drawDuration(random, minFaultDuration, maxFaultDuration),
	}
	patterns := []string{"%d/leader", "%d/follower"}
	if !fault.Kind.needsExclusiveLedger() {
		patterns = append(patterns, "%d", "%d/leader,%[1]d/follower")
	}
	fault.Target = Selector(fmt.Sprintf(drawElement(random, patterns...), ledger))
	switch fault.Kind {
	case Kill:
		if random.IntN(12) == 0 {
			fault.Target = "*"
		}
	case Partition:
		fault.OneWay = random.IntN(2) == 0
		if ledgerCount > 1 && random.IntN(3) == 0 {
			fault.Peers = Selector(fmt.Sprint((ledger + 1 + random.IntN(ledgerCount-1)) % ledgerCount))
		}
	case FrameLoss:
		fault.LossPercent = 1 + random.IntN(40)
	case Delay, SlowDisk:
		fault.Delay = drawDuration(random, 10*time.Millisecond, 400*time.Millisecond)
	case SlowNetwork:
		fault.BytesPerSecond = 20_000 << random.IntN(5)
	case ClockSkew:
		fault.Offset.Duration = drawElement(random, 10*time.Second, -10*time.Second, 24*time.Hour, -24*time.Hour)
	case LyingReplica:
		fault.Behavior = byzantine.Behavior(1 + random.UintN(uint(byzantine.AllBehaviors))).String()
	default: // The other kinds have no parameter.
	}
	return fault
}
