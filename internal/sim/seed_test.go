package sim

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"testing"
)

var (
	firstSeed       = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount       = flag.Uint64("seeds", 60, "number of seeds of TestSeeds")
	maxFailureCount = flag.Int("max-failures", 1, "number of failed seeds after which TestSeeds stops")
	printsTrace     = flag.Bool("print-trace", false, "run only the first seed, and print its trace")
)

// fullCoverageSeedCount is the size from which a run must reach every counted branch.
const fullCoverageSeedCount = 5000

func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	if *printsTrace {
		if _, err := RunSeed(*firstSeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	summary := RunSeeds(RunSeed, *firstSeed, *seedCount, *maxFailureCount)
	for _, name := range slices.Sorted(maps.Keys(summary.Coverage)) {
		if testing.Verbose() {
			t.Logf("%s %d", name, summary.Coverage[name])
		}
	}
	for _, err := range summary.Failures {
		t.Error(err)
	}
	if t.Failed() {
		t.Log("replay with: go test ./internal/sim -run TestSeeds -print-trace -seed SEED")
	}
	unreached := summary.Coverage.ListUnreached()
	t.Logf("%d seeds passed, %d failed; %d counters, unreached: %v", summary.PassedCount, len(summary.Failures), len(summary.Coverage), unreached)
	if summary.PassedCount >= fullCoverageSeedCount && len(unreached) > 0 {
		t.Fail()
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(4) {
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
