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
			"fast_transfer/source/order/unsubmitted/kill/long",
			"fast_transfer/source/order/leader_synced/kill/short",
			"fast_transfer/source/order/committed/kill/long",
			"fast_transfer/source/settle/received/partition/long",
			"expired_fast_transfer/source/return/synced/kill/short",
			"expired_fast_transfer/source/return/leader_delivered/kill/short",
		},
		"destination_and_issuer": {
			"fast_transfer/destination/export/leader_delivered/kill/long",
			"fast_transfer/destination/export/proposed/kill/long",
			"transfer/issuer/export/certified/kill/short",
			"transfer/issuer/registration/committed/kill/short",
			"expired_fast_transfer/issuer/restore/delivered/partition/short",
			"expired_transfer/issuer/return/synced/kill/short",
			"cancelled_transfer/destination/cancel/leader_delivered/kill/short",
		},
		"several_sources": {
			"swap/issuer/registration/received/kill/long",
			"declined_basket/issuer/decline/leader_delivered/kill/short",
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
	runSteps(t, []string{"fast_transfer/source/order/leader_synced/kill/short", "transfer/source/order/leader_delivered/kill/short"}, "--hold", "5s")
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
		Name: "source_restores_after_deadline", File: "../../replica/ledger/source/outcome.go",
		Old: "export := r.findOpenExport(orderID, destination)",
		New: "export := r.findOpenExport(orderID, destination)\n" +
			"if export != nil && r.Block.Time > orderID.Deadline() && r.FindOutgoingRecord(receipt.ID(export.getInputs()), orderID, &r.record) {\n" +
			"r.record.IsOutgoing = false; r.StoreRecord(&r.record); r.closeExport(orderID, export); return }",
		TestArguments: selectGroup("source"), ExpectedOutput: "the history has .*(is ACTIVE|not linearizable)",
	}, {
		Name: "source_drops_returned_input", File: "../../replica/ledger/source/outcome.go",
		Old:           "func (r *Rules) HandleReturn(returned *block.Message) {",
		New:           "func (r *Rules) HandleReturn(returned *block.Message) { r.HandleSettle(returned.Author, &returned.OrderID)",
		TestArguments: selectGroup("source"), ExpectedOutput: "the history has .*is MOVED",
	}, {
		Name: "saved_without_registration", File: "../../clients/tracking/commit.go",
		Old: "issuers := o.Issuers\n", New: "issuers := label.Set{}\n",
		TestArguments: selectGroup("destination"), ExpectedOutput: "no client can have its issuer's registration",
	}, {
		Name: "vote_before_sync", File: "../../replica/consensus/log.go",
		Old: "\tif err := log.Sync()", New: "\tif len(b.blocks) > 0 { return writeMark(marks, b.mark) }\n\tif err := log.Sync()",
		TestArguments: selectGroup("destination"), ExpectedOutput: "leader_delivered/kill/long FAILED",
	}})
}
