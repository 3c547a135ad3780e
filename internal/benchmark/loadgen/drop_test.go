package loadgen_test

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

// checkDropShed replays a trace through a client that sheds most calls, also those of the set-up.
func checkDropShed(t *testing.T, profileDirectory string) {
	config, err := client.LoadConfig(profileDirectory)
	if err != nil {
		t.Fatal(err)
	}
	config.MaxInFlight = 4
	sdk, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer sdk.Close()
	var trace strings.Builder
	err = workload.Generate(&trace, workload.Parameters{LedgerCount: 3, ReceiptCount: 2000, Rate: 600, Seconds: 1, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	options := loadgen.Options{Profile: identity.Profile{Directory: profileDirectory}, DropShed: true}
	report, err := loadgen.Run(t.Context(), sdk, strings.NewReader(trace.String()), options)
	if err != nil || report.FailedOperations > 0 {
		t.Fatalf("error is %v and report is %+v, expected no failure", err, report)
	}
	droppedCount, expectedCount := report.Retries[loadgen.DroppedTransfersKey], strings.Count(trace.String(), `,"op":"transfer"`)
	if droppedCount == 0 || droppedCount+int(report.TransferCount) != expectedCount {
		t.Errorf("%d transfers were dropped and %d crossed ledgers, expected some drops and a total of %d", droppedCount, report.TransferCount, expectedCount)
	}
}
