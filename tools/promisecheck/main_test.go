package main

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/planted"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestMain(m *testing.M) {
	exitIfChildProcess(context.Background())
	os.Exit(m.Run())
}

func TestShortRun(t *testing.T) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	t.Setenv("TMPDIR", t.TempDir())
	violations, err := runCheck(t.Context(), parseOptions([]string{"-ledgers=3", "-seconds=8", "-schedule=testdata/short.jsonl"}))
	if err != nil {
		t.Error(err)
	}
	isReported := map[rule]bool{}
	for _, found := range violations {
		if !isReported[found.rule] {
			isReported[found.rule] = true
			t.Errorf("violation of %s: %s", found.rule, found.text)
		}
	}
}

func TestPlantedBugs(t *testing.T) {
	arguments := []string{"-run", "^TestShortRun$", "."}
	planted.Run(t, []planted.Bug{
		{
			Name: "timeout_reported_as_refusal", File: "../../client/tracker.go",
			Old: "Outcome{Cause: s.explainDelay(t.lastError)}", New: "Outcome{Status: Refused}",
			TestArguments: arguments, ExpectedOutput: "violation of final_outcome",
		},
		{
			Name: "read_from_one_replica", File: "../../client/read.go",
			Old: "agreeing.count() >= proof.QuorumSize", New: "agreeing.count() >= 1",
			TestArguments: arguments, ExpectedOutput: "violation of fresh_read",
		},
		{
			Name: "settlement_drops_input_labels", File: "../../internal/ledger/settle.go",
			Old: "joined.Join(s.inputs[index].label)", New: "",
			TestArguments: arguments, ExpectedOutput: "violation of complete_label",
		},
	})
}

// Indexes of the calls of buildValidRecord.
const (
	issueIndex = iota
	transferIndex
	statusIndex
	sourceReadIndex
	destinationReadIndex
	holdingsIndex
)

// buildValidRecord issues a receipt at ledger 0 and moves it to ledger 1.
func buildValidRecord() []call {
	issued := receipt.State{ID: receipt.ID{1}, Backing: receipt.Backing{{Issuer: 0, Quantity: 5}}}
	buildMovedViews := func() []message.ReceiptView {
		moved := message.ReceiptView{Status: message.StatusActive, State: issued.Clone(), Confirmed: true}
		moved.State.Version, moved.State.Controller = 1, 1
		moved.Label.AddEdge(0, 1)
		return []message.ReceiptView{moved}
	}
	calls := []call{
		issueIndex: {
			Kind: callSubmit, OrderID: receipt.OrderID{1}, Status: client.Saved,
			Views: []message.ReceiptView{{Status: message.StatusActive, State: issued, Label: label.New(0), Confirmed: true}},
		},
		transferIndex: {
			Kind: callSubmit, Ledger: 1, OrderID: receipt.OrderID{2}, Inputs: []receipt.State{issued}, Status: client.Saved, Views: buildMovedViews(),
		},
		statusIndex:          {Kind: callStatus, Ledger: 1, OrderID: receipt.OrderID{2}, Status: client.Saved, Views: buildMovedViews()},
		sourceReadIndex:      {Kind: callFinalRead, Views: []message.ReceiptView{{Status: message.StatusMoved, State: receipt.State{ID: issued.ID}}}},
		destinationReadIndex: {Kind: callFinalRead, Ledger: 1, Views: buildMovedViews()},
		holdingsIndex:        {Kind: callHoldings, Views: buildMovedViews()},
	}
	for index := range calls {
		calls[index].Start, calls[index].End = time.Duration(2*index), time.Duration(2*index+1)
	}
	return calls
}

func TestEachRuleCatchesAnAlteredRecord(t *testing.T) {
	if violations := checkCalls(buildValidRecord(), label.Set{}); len(violations) > 0 {
		t.Fatalf("the valid record has violations %v", violations)
	}
	for expected, alterRecord := range map[rule]func([]call){
		ruleSingleControl: func(calls []call) { calls[sourceReadIndex].Views = calls[issueIndex].Views },
		ruleCompleteLabel: func(calls []call) { calls[destinationReadIndex].Views[0].Label = label.New(1) },
		ruleBoundedLabel:  func(calls []call) { calls[destinationReadIndex].Views[0].Label.AddLedger(2) },
		ruleFreshRead:     func(calls []call) { calls[sourceReadIndex].Views[0].Status = message.StatusUnknown },
		ruleAtomicity:     func(calls []call) { calls[transferIndex].Views[0].State.Backing[0].Quantity++ },
		ruleProgress:      func(calls []call) { calls[destinationReadIndex].Views[0].Confirmed = false },
		ruleFinalOutcome:  func(calls []call) { calls[statusIndex].Status = client.Refused },
		ruleTaint:         func(calls []call) { calls[destinationReadIndex].Views[0].TaintedBy.Add(0) },
		ruleListing:       func(calls []call) { calls[holdingsIndex].Views = nil },
	} {
		calls := buildValidRecord()
		alterRecord(calls)
		if violations := checkCalls(calls, label.Set{}); !slices.ContainsFunc(violations, func(found violation) bool { return found.rule == expected }) {
			t.Errorf("violations are %v, expected one of %s", violations, expected)
		}
	}
}

func TestSwapMustExchangeOwners(t *testing.T) {
	inputs := []receipt.State{{Owner: receipt.PublicKey{1}}, {Owner: receipt.PublicKey{2}}}
	swap := call{IsSwap: true, Inputs: inputs, Views: []message.ReceiptView{{State: inputs[1], Confirmed: true}, {State: inputs[1], Confirmed: true}}}
	var c checker
	if c.checkConservation(&decision{call: &swap}); len(c.violations) != 1 {
		t.Errorf("violations are %v, expected one for the second output's owner", c.violations)
	}
}

func TestEndorsementMustReduceLabel(t *testing.T) {
	view := buildValidRecord()[transferIndex].Views[0]
	view.Label.AddEdge(2, 1)
	origin := output{State: view.State, controllers: label.NewRangeSet(3), reached: label.NewRangeSet(3)}
	for expectedCount, kind := range []callKind{callRead, callEndorse} {
		var c checker
		if c.checkLabel(&call{Kind: kind}, &view, &origin); len(c.violations) != expectedCount {
			t.Errorf("%s call has violations %v, expected %d", kind, c.violations, expectedCount)
		}
	}
}
