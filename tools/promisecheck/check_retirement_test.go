package main

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Indexes of the calls of buildRetirementRecord, after its two issuances.
const (
	lotSwapIndex = iota + 2
	retireIndex
	lotStatusIndex
	lotHoldingsIndex
)

// buildRetirementRecord has a swap of the metal of issuers 1 and 2 at ledger 0, which the retirement of that ledger saves.
func buildRetirementRecord() (calls []call) {
	var inputs []receipt.State
	var reclaimed []message.ReceiptView
	for index := range byte(2) {
		issuer := label.LedgerID(1 + index)
		state := receipt.State{Kind: "lot", Backing: receipt.Backing{{Issuer: issuer, Quantity: 5}}, Owner: receipt.PublicKey{index}, Controller: issuer}
		view := message.ReceiptView{Status: message.StatusActive, State: state, Confirmed: true}
		calls = append(calls, call{
			Kind: callSubmit, IsLotTrade: true, OrderID: receipt.OrderID{1 + index}, Status: client.Saved, Warrant: "W", Owner: state.Owner, Views: []message.ReceiptView{view},
		})
		view.State.Owner[0] ^= 1
		inputs, reclaimed = append(inputs, state), append(reclaimed, view)
	}
	swap := call{Kind: callSubmit, IsLotTrade: true, OrderID: receipt.OrderID{9}, Inputs: inputs, IsSwap: true}
	status := swap
	status.Kind, status.IsFinal, status.Status, status.IsDestinationRetired, status.RegisteredBy = callStatus, true, client.Saved, true, label.NewSet(1, 2)
	calls = append(calls, swap, call{Kind: callRetire}, status, call{Kind: callHoldings, Views: reclaimed})
	for index := range calls {
		calls[index].Start, calls[index].End = time.Duration(2*index), time.Duration(2*index+1)
	}
	return calls
}

func TestRetirementRulesCatchAnAlteredRecord(t *testing.T) {
	listRetirementViolations := func(alterRecord func(c []call)) []violation {
		calls := buildRetirementRecord()
		alterRecord(calls)
		c := checker{networkFacts: networkFacts{destroyed: label.NewSet(0)}, retired: label.NewSet(0)}
		c.checkRetirement(calls)
		return c.violations
	}
	if violations := listRetirementViolations(func([]call) {}); len(violations) > 0 {
		t.Fatalf("the valid record has violations %v", violations)
	}
	halfApply := func(c []call) { c[lotHoldingsIndex].Views[0].State.Owner[0] ^= 1 }
	for _, alteration := range []struct {
		rule        rule
		text        string
		alterRecord func(c []call)
	}{
		{ruleOpenOrder, "the owners hold", halfApply},
		{ruleOpenOrder, "the owners hold", func(c []call) { c[lotStatusIndex].Status = client.Refused }},
		{ruleOpenOrder, "the owners hold", func(c []call) { c[lotHoldingsIndex].Views = slices.Repeat(c[lotHoldingsIndex].Views, 2) }},
		{ruleOpenOrder, "the owners hold", func(c []call) { c[lotStatusIndex].Status = client.Pending; halfApply(c) }},
		{ruleProgress, "PENDING after the retirement", func(c []call) { c[lotStatusIndex].Status = client.Pending }},
		{ruleFinalOutcome, "differs", func(c []call) { c[lotSwapIndex].Status = client.Refused }},
		{ruleFinalOutcome, "differs", func(c []call) {
			c[lotSwapIndex].Status, c[lotSwapIndex].DependsOn, c[lotStatusIndex].Status = client.Saved, label.NewSet(1), client.Refused
		}},
		{ruleRetirement, "is OUTGOING", func(c []call) { c[lotHoldingsIndex].Views[0].Status = message.StatusOutgoing }},
		{ruleRetirement, "error", func(c []call) { c[retireIndex].MustFail = true }},
	} {
		requireViolation(t, listRetirementViolations(alteration.alterRecord), alteration.rule, alteration.text)
	}
}

func TestOnlyASeparationAtARetiredLedgerMayLackARegistration(t *testing.T) {
	merged := receipt.State{Backing: receipt.Backing{{Issuer: 1, Quantity: 5}, {Issuer: 2, Quantity: 5}}}
	for name, alterCall := range map[string]func(*call){
		"":                    func(*call) {},
		"another order":       func(saved *call) { saved.Change = changeSplit },
		"a default order":     func(saved *call) { saved.IsFastMode = false },
		"no retirement":       func(saved *call) { saved.IsDestinationRetired = false },
		"no registration":     func(saved *call) { saved.RegisteredBy, saved.Views = label.Set{}, nil },
		"unregistered output": func(saved *call) { saved.Views[0].State.Backing = merged.Backing[1:] },
	} {
		saved := call{
			Kind: callSubmit, Status: client.Saved, Inputs: []receipt.State{merged}, Change: changeSeparation, IsFastMode: true, IsDestinationRetired: true,
			RegisteredBy: label.NewSet(1), Views: []message.ReceiptView{{State: receipt.State{Backing: merged.Backing[:1]}}},
		}
		alterCall(&saved)
		c := checker{retired: label.NewSet(0)}
		c.checkRegistrations(&saved, false)
		if (len(c.violations) == 0) != (name == "") {
			t.Errorf("alteration %q gives the violations %v", name, c.violations)
		}
	}
}
