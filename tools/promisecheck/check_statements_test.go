package main

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestStatementRuleCatchesWrongStatements(t *testing.T) {
	const issuedAt, settledAt = 10, 20
	checkStatement := func(statement call) []violation {
		calls := buildValidRecord()
		calls[issueIndex].BlockTime, calls[statusIndex].BlockTime = issuedAt, settledAt
		return listViolations(append(calls, statement))
	}
	issued, moved := buildValidRecord()[issueIndex].Views[0].State, buildValidRecord()[transferIndex].Views[0].State
	for asOf, states := range map[receipt.Timestamp][]receipt.State{issuedAt - 1: nil, settledAt - 1: {issued}, settledAt: {moved}} {
		if violations := checkStatement(call{Kind: callStatement, AsOf: asOf, States: states}); len(violations) > 0 {
			t.Errorf("the valid statement at %d has violations %v", asOf, violations)
		}
	}
	for text, statement := range map[string]call{
		"is not listed": {Kind: callStatement, AsOf: settledAt - 1},
		"was not live":  {Kind: callStatement, AsOf: settledAt, States: []receipt.State{issued, moved}},
		"listed twice":  {Kind: callStatement, AsOf: settledAt, States: []receipt.State{moved, moved}},
		"no saved":      {Kind: callStatement, AsOf: settledAt, States: []receipt.State{moved, {ID: receipt.ID{9}}}},
		"has the stock": {Kind: callStock, AsOf: issuedAt - 1, Stock: map[label.LedgerID]stockRow{0: {Quantity: 5}}},
	} {
		requireViolation(t, checkStatement(statement), ruleStatement, text)
	}
}
