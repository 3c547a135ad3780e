package chaos

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// TestSteps runs cases that together have every scenario, role, phase, fault and outage of "tessera-chaos steps".
func TestSteps(t *testing.T) {
	t.Parallel()
	for name, cases := range map[string][]string{
		"source": {
			"transfer/source/order/unsubmitted/kill/long",
			"transfer/source/order/leader_synced/kill/short",
			"transfer/source/order/committed/kill/long",
			"transfer/source/settle/received/partition/long",
			"expired_transfer/source/return/synced/kill/short",
			"expired_transfer/source/return/leader_delivered/kill/short",
		},
		"destination_and_issuer": {
			"transfer/destination/export/leader_delivered/kill/long",
			"transfer/destination/export/proposed/kill/long",
			"confirmed_transfer/issuer/export/certified/kill/short",
			"expired_transfer/issuer/return/delivered/partition/short",
			"expired_confirmed_transfer/issuer/return/synced/kill/short",
		},
		"merge": {
			"merge/destination/decision/leader_delivered/kill/long",
			"expired_merge/destination/decision/committed/partition/short",
			"declined_merge/source/order/synced/kill/short",
		},
	} {
		t.Run(name, func(t *testing.T) {
			if report := runSteps(t, cases); report.SavedCount == 0 || report.RefusedCount == 0 {
				t.Fatalf("%d orders were saved and %d refused, expected both outcomes", report.SavedCount, report.RefusedCount)
			}
		})
	}
}

// The hold time covers two view changes and several rounds of head comparison.
func TestBreakpointHoldsOnASlowMachine(t *testing.T) {
	runSteps(t, []string{"transfer/source/order/leader_synced/kill/short", "transfer/source/order/leader_delivered/kill/short"}, "--hold", "5s")
}

func runSteps(t *testing.T, cases []string, flags ...string) (report stepReport) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	t.Parallel()
	var stdout bytes.Buffer
	arguments := []string{"steps", "--match", "^(" + strings.Join(cases, "|") + ")$", "--json", "--dir", t.TempDir()}
	exitCode := Main(t.Context(), append(arguments, flags...), &stdout, t.Output())
	if err := json.Unmarshal(stdout.Bytes(), &report); err != nil || exitCode != 0 || report.ReachedCount != len(cases) {
		t.Fatalf("exit code is %d with output %s, expected %d reached steps", exitCode, &stdout, len(cases))
	}
	return report
}

func TestStepsCatchPlantedBugs(t *testing.T) {
	selectGroup := func(name string) []string { return []string{".", "-run", "^TestSteps$/" + name} }
	planted.Run(t, []planted.Bug{{
		Name: "source_restores_after_deadline", File: "../../replica/ledger/source.go",
		Old: "export := l.findOpenExport(&orderID, destination)",
		New: "export := l.findOpenExport(&orderID, destination)\n" +
			"if export != nil && l.block.Time > orderID.Deadline() && l.loadRecord(receipt.ID(export.getInputs()), &l.record) {\n" +
			"l.record.isOutgoing = false; l.storeRecord(&l.record); l.closeExport(orderID, export); return }",
		TestArguments: selectGroup("source"), ExpectedOutput: "the history has .*(is ACTIVE|not linearizable)",
	}, {
		Name: "source_drops_returned_input", File: "../../replica/ledger/source.go",
		Old:           "func (l *Ledger) handleReturn(returned *preparedMessage) {",
		New:           "func (l *Ledger) handleReturn(returned *preparedMessage) { l.handleSettle(returned.Author, returned.OrderID)",
		TestArguments: selectGroup("source"), ExpectedOutput: "the history has .*is MOVED",
	}, {
		Name: "vote_before_sync", File: "../../replica/consensus/log.go",
		Old: "\tif err := log.Sync()", New: "\tif len(b.blocks) > 0 { return nil }\n\tif err := log.Sync()",
		TestArguments: selectGroup("destination"), ExpectedOutput: "leader_delivered/kill/long FAILED",
	}})
}
