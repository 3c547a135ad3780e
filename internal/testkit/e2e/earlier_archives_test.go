package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/clients/auditor"
)

// An auditor that could not read the old blocks would check no claim, or find exports without an arrival.
func TestAuditorReadsArchivesOfEarlierReleases(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/killed_networks/*")
	if len(paths) == 0 {
		t.Fatalf("no fixture in testdata/killed_networks: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			user := startReleasedNetwork(t, path)
			sdk, registry := user.openClient(), prometheus.NewRegistry()
			waitUntil(t, func() error { return checkBacklogsEmpty(t, sdk) })
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var running errgroup.Group
			running.Go(func() error {
				return auditor.Run(ctx, sdk, auditor.DefaultOptions(), slog.New(slog.NewTextHandler(t.Output(), nil)), registry)
			})
			minClaimCount := countCrossLedgerInputs(t, user.joinPath("history.jsonl"))
			waitUntil(t, func() error {
				claimCount, blockCount := sumAuditorMetric(t, registry, "claims_total"), sumAuditorMetric(t, registry, "backfill_blocks")
				if claimCount < minClaimCount || blockCount > 0 {
					return fmt.Errorf("the auditor has checked %d claims and lacks %d blocks, expected at least %d and 0", claimCount, blockCount, minClaimCount)
				}
				return nil
			})
			cancel()
			requireNoError(t, running.Wait())
			for _, name := range []string{"suspects_total", "alarms_total", "broken_paths_total"} {
				if count := sumAuditorMetric(t, registry, name); count != 0 {
					t.Errorf("%s is %d, expected 0", name, count)
				}
			}
		})
	}
}

// countCrossLedgerInputs counts the inputs that the saved orders of a history have moved to another ledger.
func countCrossLedgerInputs(t *testing.T, path string) (count int) {
	file, err := os.Open(path)
	requireNoError(t, err)
	defer file.Close()
	requireNoError(t, calllog.ReadRecords(file, func(_ int, record *calllog.Record) {
		for _, item := range record.Items {
			for _, input := range item.Inputs {
				if record.Outcome == calllog.Saved && input.Source != record.Ledger {
					count++
				}
			}
		}
	}))
	if count == 0 {
		t.Fatalf("%s has no saved order between two ledgers", path)
	}
	return count
}

func sumAuditorMetric(t *testing.T, registry *prometheus.Registry, name string) (sum int) {
	families, err := registry.Gather()
	requireNoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "tessera_auditor_"+name {
				sum += int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
			}
		}
	}
	return sum
}
