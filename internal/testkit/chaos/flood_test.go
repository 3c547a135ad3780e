package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/clients/health"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/proof"
)

// TestParkedStepFloodPastQuota lowers the quota, so that a small flood exceeds it many times over.
func TestParkedStepFloodPastQuota(t *testing.T) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	t.Parallel()
	const liar, receiptCount, quotaBytes = minHonestLedgerCount, 20_000, 256 << 10
	// The issuer parks each receipt's Export and each order's Settle.
	const stepCount = receiptCount + receiptCount/byzantine.FloodOrderSize
	ctx, cancel := context.WithTimeout(t.Context(), 2*recoveryTimeout)
	defer cancel()
	cluster, err := startClusterWithConditions(ctx, t.TempDir(), devnet.Options{LedgerCount: liar + 1}, conditions{ParkedStepMemoryBytes: quotaBytes}, liar)
	expectNoError(t, err)
	defer func() { expectNoError(t, cluster.Stop()) }()
	sdk, err := client.Open(cluster.Directory)
	expectNoError(t, err)
	defer sdk.Close()

	// The second run starts with the steps on disk, and the issuer's restart must spill them again.
	for index, fault := range []Fault{
		{Kind: DishonestLedger, Target: selectLedger(liar), Lie: byzantine.ParkedStepFlood.Name, ReceiptCount: receiptCount},
		{Kind: Kill, Target: selectLedger(honestIssuer)},
	} {
		fault.At, fault.Duration = Duration{time.Second}, Duration{time.Second}
		var input bytes.Buffer
		expectNoError(t, workload.Generate(&input, workload.Parameters{LedgerCount: liar, ReceiptCount: 10_000, Rate: 100, Seconds: 3, Seed: uint64(index)}))
		result, err := cluster.RunTrace(ctx, &input, []Fault{fault}, loadgen.Options{Progress: t.Output()})
		expectNoError(t, err)
		result.WriteText(t.Output())
		if !result.Passed {
			t.Fatalf("the run with fault %v failed", fault)
		}
		expectNoError(t, pollUntilSuccess(ctx, recoveryPollInterval, func() error { return checkSpilledSteps(ctx, cluster, sdk, stepCount) }))
	}
}

func checkSpilledSteps(ctx context.Context, cluster *Cluster, sdk *client.Client, expectedCount int) error {
	if count := health.CollectLedger(ctx, sdk, honestIssuer, 0).ParkedStepCount; count != expectedCount {
		return fmt.Errorf("the issuer has %d parked steps, expected %d", count, expectedCount)
	}
	for index := range uint8(proof.ReplicaCount) {
		// Each start deletes the overflow database, and the first spill creates it.
		status := cluster.GetReplicaStatus(ctx, proof.ReplicaID{Ledger: honestIssuer, Index: index})
		if _, err := os.Stat(filepath.Join(status.DataDirectory, "overflow")); err != nil {
			return fmt.Errorf("replica %v has spilled nothing: %w", status.ReplicaID, err)
		}
	}
	return nil
}
