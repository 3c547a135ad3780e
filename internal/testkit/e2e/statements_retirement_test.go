package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// sumShares returns the quantity by owner, issuer and terms.
func sumShares(states ...receipt.State) map[string]uint64 {
	sums := map[string]uint64{}
	for _, state := range states {
		for _, share := range state.Backing {
			sums[fmt.Sprint(state.Owner.Address(), share.Issuer, state.Terms.HasLock())] += share.Quantity
		}
	}
	return sums
}

// readShares returns the result of sumShares for all owners' statements, and whether they name retired as missing.
func (m *statementModel) readShares(asOf time.Time, retired label.LedgerID) (_ map[string]uint64, isMissing bool) {
	m.t.Helper()
	var states []receipt.State
	for _, signer := range m.signers {
		statement, err := m.sdk.GetHoldingsStatement(newContext(m.t), client.Owner{PublicKey: signer.PublicKey()}, m.sdk.ListLedgers(newContext(m.t)), asOf)
		requireNoError(m.t, err)
		isMissing = len(statement.Missing) > 0
		if isMissing {
			requireMissing(m.t, statement.StatementScope, retired, client.MissingRetired)
		}
		for _, holding := range statement.Holdings {
			states = append(states, holding.State)
		}
	}
	return sumShares(states...), isMissing
}

func TestStatementsBeforeAndDuringRetirement(t *testing.T) {
	t.Parallel()
	const retired = 2
	user, network := startDevnet(t, "--ledgers", "4")
	model, options := newStatementModel(user, 4), client.Options{Lifetime: waitTimeout}
	seller := model.owner
	seller.signer = model.signers[0]
	exported := []receipt.State{model.issueTraced(1, 0), model.sellTraced(model.issueTraced(0, 0), 1, 0)}
	inputs, sold := []receipt.State{model.issueTraced(0, 1), model.issueTraced(1, 1)}, model.issueTraced(0, 0)
	beforeArrival := time.Now()

	// The retired ledger gets a merge of two issuers, a part of a split with a lock, and a receipt that it then sells again.
	model.traceOrder(inputs[0].Owner, inputs...)(model.sdk.BuildMerge(inputs, retired, inputs[0].Owner, options))
	whole := model.sellTraced(model.issueTraced(3, 0), retired, 2)
	parts := model.traceOrder(whole.Owner, whole)(model.sdk.BuildSplit(whole, []uint64{5}, options))
	lock := receipt.Lock{Holder: model.signers[0].PublicKey(), Purpose: receipt.PurposePledge}
	model.traceOrder(whole.Owner, parts[0])(selectOnlyRequest(model.sdk.BuildLock(parts[:1], lock, options)))
	sold = model.sellTraced(sold, retired, 1)
	beforeResale := time.Now()
	model.sellTraced(sold, retired, 2)
	times := []time.Time{beforeArrival, time.Now()}

	killLedger(t, network, retired)
	for _, state := range exported {
		seller.exportReceipt(state, retired)
	}
	time.Sleep(time.Second) // The issuer receives the Export.
	times = append(times, time.Now())
	killLedger(t, network, 3)
	user.requireExitCode(1, "ledger", "retire", "2", "--reason", "test", "--yes", "--force", "--timeout", "8s")
	interrupted, err := model.sdk.GetHoldingsStatement(newContext(t), client.Owner{PublicKey: seller.signer.PublicKey()}, label.NewSet(0, 1), time.Now())
	requireNoError(t, err)
	requireMissing(t, interrupted.StatementScope, retired, client.MissingRetired)
	requireNoError(t, network.Start(newContext(t)))
	user.waitForLedger(3)
	time.Sleep(2 * time.Second) // All ledgers seal.
	times = append(times, time.Now())
	if _, isMissing := model.readShares(time.Now(), retired); !isMissing {
		t.Error("a statement is complete although nothing is reclaimed yet")
	}
	user.runCommand("ledger", "retire", "2", "--reason", "test", "--yes")
	for _, state := range model.readAllHoldings(time.Now()) { // The issuers reclaim at different times.
		history, err := model.sdk.GetHistory(newContext(t), state.Controller, state.ID)
		requireNoError(t, err)
		last := history.Events[len(history.Events)-1]
		requireDeepEqual(t, "last event", last.Details.Kind, message.EventReclaimed)
		times = append(times, (last.Time - 1).Time(), last.Time.Time())
	}

	replayStates := func(asOf time.Time) (states []receipt.State) {
		for _, state := range model.replayTrace(receipt.NewTimestamp(asOf)) {
			if state.ID != sold.ID || asOf != beforeResale { // No remaining ledger knows who had it then.
				states = append(states, state)
			}
		}
		return states
	}
	for index, asOf := range append(times, beforeResale) {
		shares, isMissing := model.readShares(asOf, retired)
		requireDeepEqual(t, fmt.Sprint("shares at time ", index), shares, sumShares(replayStates(asOf)...))
		if !isMissing && index < 4 {
			t.Errorf("the statement at time %d does not name the retired ledger", index)
		}
	}
	stock, err := model.sdk.GetStock(newContext(t), times[2])
	requireNoError(t, err)
	requireDeepEqual(t, "locked quantity of issuer 3", stock.Rows[len(stock.Rows)-1].Locked.Uint64(), parts[0].Backing.Total())
}

// The buyer of a fast order, which a retirement then undoes, has already sold the copy on.
func TestStatementsOmitVoidCopies(t *testing.T) {
	t.Parallel()
	user, cluster, id := startSourceNetwork(t)
	user.createKey("carol")
	endPartition, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "0"})
	requireNoError(t, err)
	var times []time.Time
	for _, owners := range [][2]string{{"alice", "bob"}, {"bob", "carol"}} {
		user.runForOutcome(0, "transfer", id, "--to-ledger", "2", "--from-owner", owners[0], "--to-owner", owners[1], "--fast")
		times = append(times, time.Now())
	}
	user.requireExitCode(1, "ledger", "retire", "1", "--reason", "destroyed", "--yes", "--force", "--timeout", "5s")
	requireNoError(t, endPartition())
	destroyAndRetireSource(user, cluster)
	requireContains(t, user.runCommand("holdings", "--owner", "carol"), id)
	for index, asOf := range append(times, time.Now()) {
		for owner, expectedCount := range map[string]int{"alice": 1, "bob": 0, "carol": 0} {
			exitCode := 1
			if index == len(times) {
				exitCode = 0
			}
			var summary display.StatementSummary
			result := user.requireExitCode(exitCode, "holdings", "--owner", owner, "--as-of", asOf.UTC().Format(time.RFC3339Nano), "--json")
			requireNoError(t, json.NewDecoder(strings.NewReader(result.stdout)).Decode(&summary))
			requireDeepEqual(t, fmt.Sprint("receipt count of ", owner, " and missing count at time ", index), []int{summary.ReceiptCount, len(summary.Missing)}, []int{expectedCount, exitCode})
		}
	}
}
