package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Indexes of the calls of buildValidRecord.
const (
	issueIndex = iota
	transferIndex
	statusIndex
	keyReuseIndex
	evidenceIndex
	holdingsIndex
	exposureIndex
	sourceReadIndex // the first of the final phase
	destinationReadIndex
	finalHoldingsIndex
	finalStatusIndex
	historyIndex
	feedIndex
	reconcileIndex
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
	buildEvents := func() []event {
		return []event{
			{Kind: message.EventIssued, Created: []message.ReceiptVersion{{ID: issued.ID}}},
			{Kind: message.EventSettled, Ledger: 1, Created: []message.ReceiptVersion{{ID: issued.ID, Version: 1}}},
		}
	}
	calls := []call{
		issueIndex: {
			Kind: callSubmit, OrderID: receipt.OrderID{1}, Status: client.Saved, Warrant: "W-1",
			Views: []message.ReceiptView{{Status: message.StatusActive, State: issued, Label: label.New(0), Confirmed: true}},
		},
		transferIndex: {
			Kind: callSubmit, Interface: viaGateway, Code: 200, IdempotencyKey: "trade-1",
			Ledger: 1, OrderID: receipt.OrderID{2}, Inputs: []receipt.State{issued}, Status: client.Saved, Views: buildMovedViews(),
		},
		statusIndex:          {Kind: callStatus, Interface: viaCLI, Ledger: 1, OrderID: receipt.OrderID{2}, Status: client.Saved, Views: buildMovedViews()},
		keyReuseIndex:        {Kind: callKeyReuse, Interface: viaGateway, Code: 422},
		evidenceIndex:        {Kind: callEvidence},
		holdingsIndex:        {Kind: callHoldings, Views: buildMovedViews()},
		exposureIndex:        {Kind: callExposure, Views: buildMovedViews()},
		sourceReadIndex:      {Kind: callClaims, Views: []message.ReceiptView{{Status: message.StatusMoved, State: receipt.State{ID: issued.ID}}}},
		destinationReadIndex: {Kind: callClaims, Ledger: 1, Views: buildMovedViews()},
		finalHoldingsIndex:   {Kind: callHoldings, Views: buildMovedViews()},
		historyIndex:         {Kind: callHistory, Ledger: 1, ReceiptID: issued.ID, Events: buildEvents()},
		feedIndex:            {Kind: callFeed, Events: buildEvents()},
		reconcileIndex:       {Kind: callReconcile, Balances: []balance{{Kind: recordedKind, Outstanding: "5", Difference: "0"}}},
	}
	calls[finalStatusIndex] = calls[statusIndex]
	for index := range calls {
		calls[index].Start, calls[index].End, calls[index].IsFinal = time.Duration(2*index), time.Duration(2*index+1), index >= sourceReadIndex
	}
	return calls
}

// alterations has, for each check, its rule, a part of its message, and an edit that it must catch.
var alterations = []struct {
	rule        rule
	text        string
	alterRecord func(c []call)
}{
	{ruleSingleControl, "consumed version 0", func(c []call) { c[sourceReadIndex].Views = c[issueIndex].Views }},
	{ruleSingleControl, "is OUTGOING at version 0", func(c []call) {
		c[transferIndex].Views[0].State.Version, c[sourceReadIndex].Views = 2, slices.Clone(c[issueIndex].Views)
		c[sourceReadIndex].Views[0].Status, c[sourceReadIndex].Views[0].MovedTo = message.StatusOutgoing, 1
	}},
	{ruleSingleControl, "no controller", func(c []call) { c[destinationReadIndex].Views = nil }},
	{ruleCompleteLabel, "in the graph", func(c []call) { c[destinationReadIndex].Views[0].Label = label.New(1) }},
	{ruleCompleteLabel, "holdings via sdk", func(c []call) { c[holdingsIndex].Views[0].Label = label.New(1) }},
	{ruleCompleteLabel, "recorded endorsements", func(c []call) { c[destinationReadIndex].Views[0].Label.Removed.Add(2) }},
	{ruleBoundedLabel, "at most one entry", func(c []call) { c[destinationReadIndex].Views[0].Label.AddLedger(2) }},
	{ruleFreshRead, "later step", func(c []call) { c[sourceReadIndex].Views[0].Status = message.StatusUnknown }},
	{ruleAtomicity, "produced", func(c []call) { c[transferIndex].Views[0].State.Backing[0].Quantity++ }},
	{ruleProgress, "unconfirmed", func(c []call) { c[destinationReadIndex].Views[0].Confirmed = false }},
	{ruleProgress, "unavailable ledgers", func(c []call) { c[finalHoldingsIndex].Unavailable.Add(0) }},
	{ruleProgress, "did not reach its end", func(c []call) { c[feedIndex].HasMore = true }},
	{ruleProgress, "never got an order", func(c []call) { c[keyReuseIndex] = call{Kind: callSubmit, IdempotencyKey: "trade-2"} }},
	{ruleIsolation, "submit via sdk", func(c []call) {
		c[keyReuseIndex] = call{Kind: callSubmit, MustSucceed: true, OrderID: receipt.OrderID{3}, Status: client.Refused}
	}},
	{ruleIsolation, "find via sdk", func(c []call) { c[evidenceIndex] = call{Kind: callFind, MustSucceed: true, Error: "unavailable"} }},
	{ruleSearch, "is MOVED", func(c []call) { c[sourceReadIndex].Kind = callFind }},
	{ruleSearch, "is OUTGOING", func(c []call) {
		c[evidenceIndex].Kind, c[evidenceIndex].Views = callFind, slices.Clone(c[issueIndex].Views)
		c[evidenceIndex].Views[0].Status, c[evidenceIndex].Views[0].OrderID = message.StatusOutgoing, c[transferIndex].OrderID
	}},
	{ruleUnverified, "unavailable ledgers", func(c []call) { c[holdingsIndex].Stopped.Add(0) }},
	{ruleUnverified, "only the controller", func(c []call) { c[holdingsIndex].HasOneRunningLedger = true }},
	{ruleUnverified, "was stopped", func(c []call) {
		found := &c[destinationReadIndex]
		found.Kind, found.Stopped = callFind, label.NewSet(found.Views[0].State.ID.GetHome())
		found.Unavailable = found.Stopped
	}},
	{ruleUnverified, "every ledger has answered", func(c []call) {
		c[destinationReadIndex].Kind, c[destinationReadIndex].IsControllerUnverified = callFind, true
	}},
	{ruleFinalOutcome, "is REFUSED", func(c []call) { c[statusIndex].Status = client.Refused }},
	{ruleFinalOutcome, "is SAVED", func(c []call) { c[statusIndex].Views[0].TaintedBy.Add(0) }},
	{ruleTaint, "is tainted", func(c []call) { c[destinationReadIndex].Views[0].TaintedBy.Add(0) }},
	{ruleTaint, "evidence against", func(c []call) { c[evidenceIndex].Incidents = []incident{{Accused: 1}} }},
	{ruleNoDispute, "is disputed", func(c []call) { c[holdingsIndex].Views[0].Label.DisputedBy.Add(0) }},
	{ruleNoDispute, "was disputed", func(c []call) {
		c[historyIndex].Events = append(c[historyIndex].Events, event{Kind: message.EventDisputed})
	}},
	{ruleListing, "of the final reads", func(c []call) { c[finalHoldingsIndex].Views = nil }},
	{ruleListing, "is missing", func(c []call) { c[holdingsIndex].Views = nil }},
	{ruleListing, "so is a successor", func(c []call) { c[exposureIndex].Start, c[exposureIndex].Views = c[transferIndex].Start, nil }},
	{ruleListing, "listed twice", func(c []call) { c[exposureIndex].Views = slices.Repeat(c[exposureIndex].Views, 2) }},
	{ruleListing, "consumed before", func(c []call) { c[holdingsIndex].Views = c[issueIndex].Views }},
	{ruleListing, "no saved order", func(c []call) { c[exposureIndex].Views[0].State.ID[1]++ }},
	{ruleListing, "never reached", func(c []call) { c[exposureIndex].Ledger = 2 }},
	{ruleListing, "of the owner", func(c []call) { c[holdingsIndex].Owner[0]++ }},
	{ruleListing, "beside one of its inputs", func(c []call) {
		c[holdingsIndex].Start, c[holdingsIndex].Views = c[transferIndex].Start, append(c[holdingsIndex].Views, c[issueIndex].Views...)
	}},
	{ruleHistory, "is missing", func(c []call) { c[historyIndex].Events = c[historyIndex].Events[:1] }},
	{ruleHistory, "does not follow", func(c []call) { slices.Reverse(c[historyIndex].Events) }},
	{ruleHistory, "created twice", func(c []call) { c[historyIndex].Events = slices.Repeat(c[historyIndex].Events, 2) }},
	{ruleHistory, "no saved order", func(c []call) { c[historyIndex].Events[1].Created[0].Version++ }},
	{ruleFeed, "has 0 events", func(c []call) { c[feedIndex].Events = c[feedIndex].Events[1:] }},
	{ruleFeed, "has 2 events", func(c []call) { c[feedIndex].Events = slices.Repeat(c[feedIndex].Events, 2) }},
	{ruleReconcile, "difference of 5", func(c []call) { c[reconcileIndex].Balances[0].Difference = "5" }},
	{ruleReconcile, "outstanding", func(c []call) { c[reconcileIndex].Balances = nil }},
	{ruleOrderTerms, "trusts only", func(c []call) { c[transferIndex].Trusted.Add(1) }},
	{ruleOrderTerms, "confirmed mode", func(c []call) { c[transferIndex].Views[0].Confirmed = false }},
	{ruleOrderTerms, "require_confirmed", func(c []call) { c[transferIndex].IsFastMode, c[transferIndex].Views[0].Confirmed = true, false }},
	{ruleRegistration, "certificates of", func(c []call) { c[transferIndex].Interface = viaSDK }},
	{ruleRegistration, "were stopped", func(c []call) { c[transferIndex].Stopped.Add(0) }},
	{ruleFastOrder, "depends on", func(c []call) { c[statusIndex].DependsOn = label.NewSet(0, 1) }},
	{ruleFastOrder, "depends on", func(c []call) { c[statusIndex].AsksFast, c[statusIndex].DependsOn = true, label.NewSet(1) }},
	{ruleFastOrder, "undone in part", func(c []call) {
		c[transferIndex].IsFastMode, c[transferIndex].Inputs = true, append(c[transferIndex].Inputs, receipt.State{Controller: 1})
	}},
	{ruleCancellation, "nobody", func(c []call) { c[statusIndex].Status, c[statusIndex].Reason = client.Refused, "cancelled" }},
	{ruleCancellation, "before its submission", func(c []call) {
		c[evidenceIndex] = call{Kind: callCancel, OrderID: receipt.OrderID{3}, Status: client.Saved}
	}},
	{ruleFinalOutcome, "is REFUSED", func(c []call) { c[statusIndex].Kind, c[statusIndex].Status = callCancel, client.Refused }},
	{ruleIsolation, "cancel via sdk", func(c []call) { c[evidenceIndex] = call{Kind: callCancel, MustSucceed: true} }},
	{rulePolicy, "expected one of", func(c []call) { c[evidenceIndex].Kind = callGetPolicy }},
	{rulePolicy, "saved policy version", func(c []call) {
		c[evidenceIndex] = call{Kind: callSetPolicy, Status: client.Saved, Policy: message.Policy{Version: 2}}
	}},
	{ruleOldDisk, "answered with 2", func(c []call) { c[destinationReadIndex].OldDiskCount = 2 }},
	{ruleOldDisk, "did not answer", func(c []call) { c[evidenceIndex] = call{Kind: callClaims, OldDiskCount: 1, Error: "timeout"} }},
	{ruleOverload, "was shed", func(c []call) { c[transferIndex].IsShed = true }},
	{ruleRetention, "is pruned", func(c []call) { c[historyIndex].IsPruned = true }},
	{ruleCompaction, "expected SAVED", func(c []call) { c[transferIndex].Height, c[finalStatusIndex].Status = 1, client.Pending }},
	{ruleCompaction, "is missing", func(c []call) { c[issueIndex].Height, c[historyIndex].Events = 1, c[historyIndex].Events[1:] }},
	{ruleCompaction, "has 0 events", func(c []call) { c[issueIndex].Height, c[feedIndex].Events = 1, c[feedIndex].Events[1:] }},
	{ruleUniqueWarrant, "issued twice", func(c []call) { c[transferIndex].Warrant = c[issueIndex].Warrant }},
	{ruleIdempotency, "has the orders", func(c []call) { c[issueIndex].IdempotencyKey = c[transferIndex].IdempotencyKey }},
	{ruleIdempotency, "another body", func(c []call) { c[keyReuseIndex].Code = 200 }},
	{ruleInterface, "code is 4", func(c []call) { c[statusIndex].Code = 4 }},
	{ruleInterface, "code is 202", func(c []call) { c[transferIndex].Code = 202 }},
	{ruleInterface, "valid call failed", func(c []call) {
		c[evidenceIndex] = call{Kind: callFind, Interface: viaGateway, Code: 404, Error: "not_found"}
	}},
}

func listViolations(calls []call, dishonest ...label.LedgerID) []violation {
	return checkCalls(calls, networkFacts{
		dishonest: label.NewSet(dishonest...), initialPolicy: message.Policy{RequireConfirmed: true},
		keepsAllHistory: true, logStarts: map[label.LedgerID]uint64{0: 2, 1: 2},
	}).violations
}

func requireViolation(t *testing.T, violations []violation, expected rule, text string) {
	t.Helper()
	if !slices.ContainsFunc(violations, func(found violation) bool { return found.rule == expected && strings.Contains(found.text, text) }) {
		t.Errorf("violations are %v, expected one of %s with %q", violations, expected, text)
	}
}

func TestEachRuleCatchesAnAlteredRecord(t *testing.T) {
	violations := listViolations(buildValidRecord())
	if len(violations) > 0 {
		t.Fatalf("the valid record has violations %v", violations)
	}
	for _, alteration := range alterations {
		calls := buildValidRecord()
		alteration.alterRecord(calls)
		requireViolation(t, listViolations(calls), alteration.rule, alteration.text)
	}
}

func TestRuleThatNeverAppliesFailsTheRun(t *testing.T) {
	result := checkCalls(buildValidRecord(), networkFacts{})
	for _, unchecked := range []rule{ruleIsolation, ruleUnverified, rulePolicy, ruleOldDisk, ruleOverload, ruleRetention, ruleCompaction, ruleRetirement, ruleOpenOrder, ruleCancellation} {
		if result.checkCoverage([]rule{unchecked}) == nil {
			t.Errorf("rule %s has %d checks, expected 0 and an error", unchecked, result.checkCounts[unchecked])
		}
	}
	if err := result.checkCoverage([]rule{ruleSingleControl}); err != nil {
		t.Error(err)
	}
}

func TestTaintIsRequiredOnceTheControllerHasEvidence(t *testing.T) {
	calls := buildValidRecord()[:sourceReadIndex]
	calls[evidenceIndex] = call{Kind: callEvidence, Incidents: []incident{{Accused: 0, CommittedBy: label.NewSet(1)}}}
	violations := listViolations(calls, 0)
	requireViolation(t, violations, ruleTaint, "holdings via sdk")
	requireViolation(t, violations, ruleOrderTerms, "without allow_tainted")
}

func TestSwapMustExchangeOwners(t *testing.T) {
	inputs := []receipt.State{{Owner: receipt.PublicKey{1}}, {Owner: receipt.PublicKey{2}}}
	swap := call{IsSwap: true, Inputs: inputs, Views: []message.ReceiptView{{State: inputs[1], Confirmed: true}, {State: inputs[1], Confirmed: true}}}
	var c checker
	c.checkConservation(&decision{call: &swap})
	if len(c.violations) != 1 {
		t.Errorf("violations are %v, expected one for the second output's owner", c.violations)
	}
}

func TestEndorsementMustReduceLabel(t *testing.T) {
	view := buildValidRecord()[transferIndex].Views[0]
	view.Label.AddEdge(2, 1)
	origin := output{State: view.State, controllers: label.NewRangeSet(3), reached: label.NewRangeSet(3)}
	for expectedCount, kind := range []callKind{callRead, callEndorse} {
		var c checker
		c.checkLabel(&call{Kind: kind}, &view, &origin)
		if len(c.violations) != expectedCount {
			t.Errorf("%s call has violations %v, expected %d", kind, c.violations, expectedCount)
		}
	}
}

func TestOnlyADishonestLedgerMayGiveAnInvalidProof(t *testing.T) {
	refused := []call{{Kind: callProof, Interface: viaSDK, Ledger: 3, Error: "the proof lacks a taint", IsInvalidAnswer: true}}
	for dishonest, expectedCount := range map[label.LedgerID]int{2: 1, 3: 0} {
		violations := slices.DeleteFunc(listViolations(refused, dishonest), func(found violation) bool { return found.rule != ruleInterface })
		if len(violations) != expectedCount {
			t.Errorf("violations with dishonest ledger %d are %v, expected %d", dishonest, violations, expectedCount)
		}
	}
	refused[0].IsMalformed = true
	requireViolation(t, listViolations(refused, 3), ruleInterface, "a valid call failed")
}
