package ledgersim

import (
	"bytes"
	"flag"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/sim"
)

var (
	firstSeed       = flag.Uint64("seed", 0, "first seed")
	seedCount       = flag.Uint64("seeds", 600, "number of seeds")
	maxFailureCount = flag.Int("max-failures", 1, "number of failed seeds after which the run stops")
	expectedFailure = flag.String("expected-failure", "", "regular expression for the only failures that count; a planted bug can cause others first")
	printsTrace     = flag.Bool("print-trace", false, "run only the first seed, and print its trace")
)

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
	runSeedsFrom(t, *firstSeed)
}

func TestTermsSeeds(t *testing.T) {
	coverage := runSeedsFrom(t, sim.FirstTermsSeed+*firstSeed)
	for _, name := range ruleNames {
		if coverage["settled_rule."+name] == 0 && !t.Failed() {
			t.Errorf("no order with the rule %s has settled", name)
		}
	}
}

func TestAccountSeeds(t *testing.T) {
	coverage := runSeedsFrom(t, sim.FirstAccountSeed+*firstSeed)
	for _, name := range []string{"order.unsigned", "settled_account.owner", "settled_account.holder", "settled_account.owner_and_holder"} {
		if coverage[name] == 0 && !t.Failed() {
			t.Errorf("the coverage of %s is 0", name)
		}
	}
}

func TestKindSeeds(t *testing.T) {
	coverage := runSeedsFrom(t, sim.FirstKindSeed+*firstSeed)
	for _, name := range []string{"refusal.issuer_not_permitted", "order.merge_of_cash_issuers", "order.merge_of_kinds"} {
		if coverage[name] == 0 && !t.Failed() {
			t.Errorf("the coverage of %s is 0", name)
		}
	}
}

func runSeedsFrom(t *testing.T, first uint64) sim.Coverage {
	pattern := regexp.MustCompile(*expectedFailure)
	runSeed := func(seed uint64, trace io.Writer) (sim.Coverage, error) {
		coverage, err := RunSeed(seed, trace)
		if err != nil && !pattern.MatchString(err.Error()) {
			coverage["ignored_failures"], err = 1, nil
		}
		return coverage, err
	}
	summary := sim.RunSeeds(runSeed, first, *seedCount, *maxFailureCount)
	for _, name := range slices.Sorted(maps.Keys(summary.Coverage)) {
		if testing.Verbose() {
			t.Logf("%s %d", name, summary.Coverage[name])
		}
	}
	for _, err := range summary.Failures {
		t.Error(err)
	}
	t.Logf("%d seeds passed, %d failed; replay one with -print-trace -seed SEED", summary.PassedCount, len(summary.Failures))
	return summary.Coverage
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(12) {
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

// The signers omit one issuer from a merge's declaration, and its dishonest destination has another issuer register it.
func TestSeedWithAFalselyDeclaredMerge(t *testing.T) {
	if _, err := RunSeed(257400931, nil); err != nil {
		t.Fatal(err)
	}
}

// The owners sign a merge of cash with metal, and its dishonest destination settles it at the issuer of the first input.
func TestSeedsWithAMergeOfKinds(t *testing.T) {
	for _, seed := range []uint64{450000983, 450001643, 450002137} {
		if _, err := RunSeed(seed, nil); err != nil {
			t.Error(err)
		}
	}
}
