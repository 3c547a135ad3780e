package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/label"
)

var (
	firstSeed             = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount             = flag.Uint64("seeds", 60, "number of seeds of TestSeeds")
	slowLinkSeedCount     = flag.Uint64("slow-link-seeds", 10, "number of seeds of TestSlowLinkSeeds")
	largeBlockSeedCount   = flag.Uint64("large-block-seeds", 20, "number of seeds of TestLargeBlockSeeds, and twice that of TestDishonestLargeBlockSeeds")
	windowSeedCount       = flag.Uint64("window-seeds", 24, "number of seeds of TestWindowSeeds, and twice that of TestDishonestWindowSeeds")
	partialCheckSeedCount = flag.Uint64("partial-check-seeds", 12, "number of honest and of dishonest seeds of TestPartialCheckSeeds")
	accountSeedCount      = flag.Uint64("account-seeds", 6, "number of honest and of dishonest seeds of TestAccountSeeds")
	termsSeedCount        = flag.Uint64("terms-seeds", 12, "number of honest and of dishonest seeds of TestTermsSeeds")
	maxFailureCount       = flag.Int("max-failures", 1, "number of failed seeds after which TestSeeds stops")
	printsTrace           = flag.Bool("print-trace", false, "run only the first seed, and print its trace")
)

// fullCoverageSeedCount is the size from which a run must reach every counted branch.
const fullCoverageSeedCount = 5000

func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(4 << 30) // Seeds with an oversized statement would otherwise reach 8 GB.
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) { testSeeds(t, RunSeed, *seedCount) }

func TestSlowLinkSeeds(t *testing.T) { testSeeds(t, RunSlowLinkSeed, *slowLinkSeedCount) }

func TestLargeBlockSeeds(t *testing.T) {
	testSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) { return RunSeed(FirstLargeBlockSeed+seed, trace) }, *largeBlockSeedCount)
}

func TestDishonestLargeBlockSeeds(t *testing.T) {
	runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) {
		return RunDishonestSeed(FirstLargeBlockSeed+seed, trace)
	}, *largeBlockSeedCount/2)
}

// windowCounters show that a run has had several blocks in progress. The last also needs a view change at such a moment.
var windowCounters = []string{"BlocksPipelined", "BlocksExecutedAhead", "DeepLocks", "ChainsReproposed"}

func TestWindowSeeds(t *testing.T) { testWindowSeeds(t, RunSeed, *windowSeedCount, windowCounters) }

// Random faults are too rare here to reach the last counter reliably, so each of the directed seeds must reach all.
func TestDishonestWindowSeeds(t *testing.T) {
	testWindowSeeds(t, RunDishonestSeed, *windowSeedCount/2, windowCounters[:3])
	runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) {
		coverage, err := runDishonestFaults(FirstWindowSeed+seed, trace, withholdVotes)
		for _, name := range windowCounters {
			if err == nil && coverage["consensus."+name] == 0 {
				err = fmt.Errorf("directed seed %d: %s is 0, expected at least 1", seed, name)
			}
		}
		return coverage, err
	}, *windowSeedCount/4)
}

// withholdVotes makes every ledger lock a chain of blocks that only its next view can commit.
func withholdVotes(d *dishonestNetwork) {
	views := map[label.LedgerID]uint64{}
	for id := range d.Ledgers().All() {
		views[id] = d.FindLeader(id).Status().View
	}
	d.Schedule(3*time.Second, d.DropPackets(func(p *Packet) bool {
		return carries[*consensus.Vote](p) && p.From.Status().View == views[p.From.ID.Ledger]
	}))
	for index := range 24 {
		d.Schedule(time.Duration(index)*30*time.Millisecond, d.submitRandomOrder)
	}
}

// TestStorageFaultWindowSeeds loses, damages and replaces files while several blocks are uncommitted or unsynced.
func TestStorageFaultWindowSeeds(t *testing.T) {
	for _, runSeed := range []func(uint64, io.Writer) (Coverage, error){RunCheckpointSeed, RunDamageSeed, RunOldDiskSeed, RunCompactionSeed} {
		testWindowSeeds(t, runSeed, *windowSeedCount/4, windowCounters)
	}
}

// testWindowSeeds also requires that the seeds reach counterNames.
func testWindowSeeds(t *testing.T, runSeed func(uint64, io.Writer) (Coverage, error), count uint64, counterNames []string) {
	summary := runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) { return runSeed(FirstWindowSeed+seed, trace) }, count)
	for _, name := range counterNames {
		if summary.PassedCount >= 12 && summary.Coverage["consensus."+name] == 0 {
			t.Errorf("%s is 0 in %d seeds, expected at least 1", name, summary.PassedCount)
		}
	}
}

func TestPartialCheckSeeds(t *testing.T) {
	for _, runSeed := range []func(uint64, io.Writer) (Coverage, error){RunSeed, RunDishonestSeed} {
		runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) {
			return runSeed(FirstPartialCheckSeed+seed, trace)
		}, *partialCheckSeedCount)
	}
}

func TestTermsSeeds(t *testing.T) {
	for _, runSeed := range []func(uint64, io.Writer) (Coverage, error){RunSeed, RunDishonestSeed} {
		runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) { return runSeed(FirstTermsSeed+seed, trace) }, *termsSeedCount)
	}
}

func TestKindSeeds(t *testing.T) {
	for _, runSeed := range []func(uint64, io.Writer) (Coverage, error){RunSeed, RunDishonestSeed} {
		runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) { return runSeed(FirstKindSeed+seed, trace) }, *accountSeedCount)
	}
}

func TestAccountSeeds(t *testing.T) {
	for _, runSeed := range []func(uint64, io.Writer) (Coverage, error){RunSeed, RunDishonestSeed} {
		runAndReportSeeds(t, func(seed uint64, trace io.Writer) (Coverage, error) { return runSeed(FirstAccountSeed+seed, trace) }, *accountSeedCount)
	}
}

func runAndReportSeeds(t *testing.T, runSeed func(uint64, io.Writer) (Coverage, error), count uint64) Summary {
	if *printsTrace {
		if _, err := runSeed(*firstSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return Summary{}
	}
	summary := RunSeeds(runSeed, *firstSeed, count, *maxFailureCount)
	for _, name := range slices.Sorted(maps.Keys(summary.Coverage)) {
		if testing.Verbose() {
			t.Logf("%s %d", name, summary.Coverage[name])
		}
	}
	for _, err := range summary.Failures {
		t.Error(err)
	}
	if t.Failed() {
		t.Logf("replay with: go test ./internal/testkit/sim -run %s -print-trace -seed SEED", t.Name())
	}
	unreached := summary.Coverage.ListUnreached()
	t.Logf("%d seeds passed, %d failed; %d counters, unreached: %v", summary.PassedCount, len(summary.Failures), len(summary.Coverage), unreached)
	return summary
}

// testSeeds also requires that a run of fullCoverageSeedCount seeds reaches every counted branch.
func testSeeds(t *testing.T, runSeed func(uint64, io.Writer) (Coverage, error), count uint64) {
	summary := runAndReportSeeds(t, runSeed, count)
	if summary.PassedCount >= fullCoverageSeedCount && len(summary.Coverage.ListUnreached()) > 0 {
		t.Fail()
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, FirstLargeBlockSeed, FirstLargeBlockSeed + 1, FirstWindowSeed} {
		var traces [2]bytes.Buffer
		for index := range traces {
			if _, err := RunSeed(seed, &traces[index]); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(traces[0].Bytes(), traces[1].Bytes()) {
			t.Errorf("two runs of seed %d have different traces", seed)
		}
	}
}
