package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/proof"
)

const upgradedLostLedger = 1

var retireUpgradedArguments = []string{"ledger", "retire", fmt.Sprint(upgradedLostLedger), "--reason", "destroyed", "--yes"}

func TestRetirementReclaimsTheReceiptsOfEarlierReleases(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/killed_networks/*")
	if len(paths) == 0 {
		t.Fatalf("no fixture in testdata/killed_networks: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			user := startReleasedNetwork(t, path)
			sdk := user.openClient()
			var estimate retirement.Report
			waitUntil(t, func() error {
				if err := checkBacklogsEmpty(t, sdk); err != nil {
					return err
				}
				estimate = runForResult[retirement.Report](user, "ledger", "retire", fmt.Sprint(upgradedLostLedger), "--dry-run")
				if len(estimate.Unlocated) > 0 {
					return fmt.Errorf("issuer %d has %d unlocated entries", estimate.Unlocated[0].Issuer, estimate.Unlocated[0].Count)
				}
				return nil
			})
			network, err := devnet.Open(user.directory)
			requireNoError(t, err)
			for index := range uint8(proof.ReplicaCount) {
				requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: upgradedLostLedger, Index: index}))
			}
			if report := runForResult[retirement.Report](user, retireUpgradedArguments...); report.ReclaimedCount == 0 || report.ReclaimedCount != estimate.ReclaimedCount {
				t.Errorf("reclaimed count is %d, expected the estimate of %d, and more than 0", report.ReclaimedCount, estimate.ReclaimedCount)
			}
			user.runCommand("reconcile")
		})
	}
}

func TestRetirementNamesTheEntriesThatALostLedgerHasNotReported(t *testing.T) {
	t.Parallel()
	// Later fixtures are adopted, and then wait for every other ledger.
	user, network := prepareReleasedNetwork(t, "testdata/killed_networks/release-3.tar.xz")
	for _, id := range network.ListReplicas() {
		if id.Ledger != upgradedLostLedger {
			requireNoError(t, network.StartReplica(id))
		}
	}
	waitUntil(t, func() error {
		if result := user.tryCommand("ledger", "retire", fmt.Sprint(upgradedLostLedger), "--dry-run"); result.exitCode != 0 {
			return fmt.Errorf("dry run: %s", result.stderr)
		}
		return nil
	})
	requireContains(t, user.requireExitCode(1, retireUpgradedArguments...).stderr, "no ledger has reported")
	requireDeepEqual(t, "count of remaining ledgers", user.openClient().ListLedgers(newContext(t)).Len(), len(network.Manifest.Ledgers))
	report := runForResult[retirement.Report](user, append(retireUpgradedArguments, "--force")...)
	if len(report.Unlocated) == 0 {
		t.Fatal("the report names no unlocated entry")
	}
	for _, entries := range report.Unlocated {
		requireDeepEqual(t, "count of listed digests", len(entries.Digests), entries.Count)
	}
}
