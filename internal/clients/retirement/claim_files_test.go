package retirement

import (
	"errors"
	"os"
	"testing"
	"testing/fstest"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	fixtureDirectory = "../../../client/testdata/"
	// claimPath is a proof that claimLedger has certified.
	claimPath                  = fixtureDirectory + "proof-v1.json"
	claimLedger label.LedgerID = 2
	otherLedger label.LedgerID = 1
)

// startRun loads and saves the claims of a run for ledger, in a network where claimLedger is retired.
func startRun(t *testing.T, directory string, ledger label.LedgerID, paths ...string) *ClaimFiles {
	t.Helper()
	return startRunAfterRetirement(t, claimLedger, &ClaimFiles{Directory: directory, Config: &Config{}, Ledger: ledger}, paths...)
}

func startRunAfterRetirement(t *testing.T, retired label.LedgerID, files *ClaimFiles, paths ...string) *ClaimFiles {
	t.Helper()
	encoded, readErr := os.ReadFile(fixtureDirectory + "manifest.json")
	manifest, err := proof.ParseManifest(encoded)
	if err != nil {
		t.Fatal(readErr, err)
	}
	keyring := proof.NewKeyring(manifest, symbolic.Verifier{})
	signed := proof.NewRetirement(symbolic.Signer(manifest.AuthorityKey), manifest.Network, retired, "test")
	files.Config.Keyring = keyring
	err = errors.Join(keyring.AddRetirement(signed.AppendTo(nil)), files.LoadClaims(paths), files.SaveCopies())
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestRunForAnotherLedgerHasTheClaimsOrDefers(t *testing.T) {
	for name, test := range map[string]struct {
		report             Report
		err                error
		usesOtherProfile   bool
		expectedClaimCount int
		expectedDeferred   label.Set
	}{
		"after a failure":          {err: client.ErrUnavailable, expectedClaimCount: 1},
		"in another profile":       {err: client.ErrUnavailable, usesOtherProfile: true, expectedDeferred: label.NewSet(claimLedger)},
		"after an unapplied claim": {err: &UnappliedClaimsError{Names: []string{claimPath}}, expectedDeferred: label.NewSet(claimLedger)},
		"after a complete run":     {},
		"while orders are held":    {report: Report{AwaitingClaims: label.NewSet(claimLedger)}, expectedClaimCount: 1, expectedDeferred: label.NewSet(claimLedger)},
		"with a deferred ledger":   {report: Report{Deferred: label.NewSet(otherLedger)}, expectedClaimCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			first := startRun(t, directory, claimLedger, claimPath, claimPath, fixtureDirectory+"order-v1.json")
			err := first.RecordResult(&test.report, test.err)
			if !errors.Is(err, test.err) || len(first.Config.HeldStates) != 1 || len(first.Config.SuppliedOrders) != 1 {
				t.Fatalf("the first run has %+v and error %v, expected one state, one order and %v", first.Config, err, test.err)
			}
			if test.usesOtherProfile {
				directory = t.TempDir()
			}
			second := startRun(t, directory, otherLedger).Config
			if len(second.HeldStates) != test.expectedClaimCount || second.Deferred != test.expectedDeferred {
				t.Errorf("the second run has %d claims and defers %v, expected %d and %v",
					len(second.HeldStates), second.Deferred, test.expectedClaimCount, test.expectedDeferred)
			}
		})
	}
}

func TestClaimsInHiddenEntriesAreLoaded(t *testing.T) {
	contents, err := os.ReadFile(claimPath)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{".tessera/proofs/claim.json", ".claim.json"} {
		directory := t.TempDir()
		err = os.CopyFS(directory, fstest.MapFS{name: {Data: contents}, ".DS_Store": {Data: []byte("no claim")}})
		if states := startRun(t, t.TempDir(), claimLedger, directory).Config.HeldStates; err != nil || len(states) != 1 {
			t.Errorf("%s gives %d claims and error %v, expected 1 and none", name, len(states), err)
		}
	}
}

func TestFailedRunKeepsTheClaimsOfTheLedgerThatIsRetiredNext(t *testing.T) {
	directory := t.TempDir()
	startRunAfterRetirement(t, otherLedger, &ClaimFiles{Directory: directory, Config: &Config{}, Ledger: otherLedger}, claimPath)
	if states := startRun(t, directory, claimLedger).Config.HeldStates; len(states) != 1 {
		t.Errorf("the second run has %d claims, expected 1", len(states))
	}
}

func TestInterruptedRunThatHoldsOrdersDefersItsLedger(t *testing.T) {
	directory := t.TempDir()
	startRun(t, directory, claimLedger)
	startRunAfterRetirement(t, claimLedger, &ClaimFiles{Directory: directory, Config: &Config{Undecided: UndecidedHold}, Ledger: claimLedger})
	if deferred := startRun(t, directory, otherLedger).Config.Deferred; deferred != label.NewSet(claimLedger) {
		t.Errorf("the run for another ledger defers %v, expected ledger %d", deferred, claimLedger)
	}
}

func TestUnappliedClaimDefersTheLedgersOfItsEarlierTrades(t *testing.T) {
	directory := t.TempDir()
	startRunAfterRetirement(t, otherLedger, &ClaimFiles{Directory: directory, Config: &Config{}, Ledger: otherLedger})
	stopped := startRunAfterRetirement(t, otherLedger, &ClaimFiles{Directory: directory, Config: &Config{}, Ledger: claimLedger}, claimPath)
	unapplied := &UnappliedClaimsError{Names: []string{claimPath}}
	err := stopped.RecordResult(&Report{}, unapplied)
	deferred := startRunAfterRetirement(t, otherLedger, &ClaimFiles{Directory: directory, Config: &Config{}}).Config.Deferred
	if !errors.Is(err, unapplied) || deferred != label.NewSet(otherLedger) {
		t.Errorf("error is %v, and the run for a third ledger defers %v, expected ledger %d", err, deferred, otherLedger)
	}
}
