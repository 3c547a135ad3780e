package chaos

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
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
		Old: "inputs := l.findOpenExport(orderID, destination)",
		New: "inputs := l.findOpenExport(orderID, destination)\n" +
			"if inputs != nil && l.block.Time > orderID.Deadline() && l.loadRecord(receipt.ID(inputs), &l.record) {\n" +
			"l.record.isOutgoing = false; l.storeRecord(&l.record); inputs = inputs[:0] }",
		TestArguments: selectGroup("source"), ExpectedOutput: errTwoControllers.Error() + ".*\n.*the history has",
	}, {
		Name: "source_drops_returned_input", File: "../../replica/ledger/source.go",
		Old:           "func (l *Ledger) handleReturn(returned *preparedMessage) {",
		New:           "func (l *Ledger) handleReturn(returned *preparedMessage) { l.handleSettle(returned.Author, returned.OrderID)",
		TestArguments: selectGroup("source"), ExpectedOutput: errNoController.Error() + ".*\n.*the history has",
	}, {
		Name: "vote_before_sync", File: "../../replica/consensus/round.go", Old: "lock.AppendTo(nil))\n\tc.syncLog()", New: "lock.AppendTo(nil))",
		TestArguments: selectGroup("destination"), ExpectedOutput: "leader_delivered/kill/long FAILED",
	}})
}

func TestControlCheck(t *testing.T) {
	const unknown, active, outgoing, moved = message.StatusUnknown, message.StatusActive, message.StatusOutgoing, message.StatusMoved
	// A round has one receipt's status at the issuer, the source and the destination.
	type round [transferLedgerCount]message.Status
	for name, test := range map[string]struct {
		rounds        []round
		sourceVersion uint64
		expected      error
	}{
		"saved":                       {rounds: []round{{moved, active, unknown}, {moved, outgoing, active}, {moved, moved, active}}},
		"settled_during_one_round":    {rounds: []round{{moved, active, active}, {moved, moved, active}}},
		"restored":                    {rounds: []round{{moved, active, unknown}}, sourceVersion: 1},
		"active_after_settlement":     {rounds: []round{{moved, outgoing, active}, {moved, active, active}}, expected: errTwoControllers},
		"restored_and_settled":        {rounds: []round{{moved, active, active}}, sourceVersion: 1, expected: errTwoControllers},
		"active_at_third_ledger":      {rounds: []round{{active, outgoing, unknown}}, expected: errTwoControllers},
		"tombstone_without_an_output": {rounds: []round{{moved, moved, unknown}, {moved, moved, unknown}}, expected: errNoController},
		"lost_output":                 {rounds: []round{{moved, outgoing, active}, {moved, outgoing, unknown}}, expected: errNoController},
		"lost_input":                  {rounds: []round{{moved, unknown, unknown}}, expected: errNoController},
	} {
		check := controlCheck{inputs: []receipt.State{{Controller: stepSource}}}
		var err error
		for _, statuses := range test.rounds {
			var views [][]message.ReceiptView
			for _, status := range statuses {
				view := message.ReceiptView{Status: status, State: receipt.State{Version: test.sourceVersion}}
				views = append(views, []message.ReceiptView{view, view})
			}
			err = errors.Join(err, check.checkRound(views))
		}
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}
