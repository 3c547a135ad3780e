package main

import (
	"context"
	"flag"
	"os"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// runSemaphore bounds the networks that run at once.
var runSemaphore = make(chan struct{}, 2)

func TestMain(m *testing.M) {
	exitIfChildProcess(context.Background())
	os.Exit(m.Run())
}

func TestShortRun(t *testing.T) {
	requirePassingRun(t, "-ledgers=3", "-seconds=8", "-schedule=testdata/short.jsonl", "-outages=false", "-require-confirmed=false")
}

func TestShortRunUnderRequireConfirmed(t *testing.T) {
	requirePassingRun(t, "-ledgers=3", "-seconds=8", "-schedule=testdata/short.jsonl", "-outages=false", "-require-confirmed")
}

// Only a fast destination saves the second copy, whose taint this run checks.
func TestLateStartAndDoubleSpend(t *testing.T) {
	requirePassingRun(t, "-ledgers=4", "-seconds=3", "-receipts=2000", "-workers=8", "-late-start", "-double-spend", "-schedule="+os.DevNull,
		"-outages=false", "-require-confirmed=false")
}

func TestOutagesAndDoubleSpendUnderRequireConfirmed(t *testing.T) {
	requirePassingRun(t, "-ledgers=4", "-seconds=3", "-receipts=2000", "-workers=8", "-require-confirmed", "-double-spend", "-schedule="+os.DevNull)
}

func TestOperationsOnAnAgedNetwork(t *testing.T) {
	requirePassingRun(t, "-ledgers=3", "-seconds=3", "-receipts=2000", "-workers=6", "-schedule="+os.DevNull, "-outages=false",
		"-consumed-ids=150000", "-policy-changes", "-overload-rate=2000", "-old-disks", "-compaction")
}

// requirePassingRun appends the test binary's arguments after "--", with which a planted bug skips the phases that it does not need.
func requirePassingRun(t *testing.T, arguments ...string) {
	if testing.Short() {
		t.Skip("starts replica processes")
	}
	t.Parallel()
	runSemaphore <- struct{}{}
	defer func() { <-runSemaphore }()
	result, err := runCheck(t.Context(), t.TempDir(), parseOptions(append(arguments, flag.Args()...)))
	if err != nil {
		t.Error(err)
	}
	isReported := map[rule]bool{}
	for _, found := range result.violations {
		if !isReported[found.rule] {
			isReported[found.rule] = true
			t.Errorf("violation of %s: %s", found.rule, found.text)
		}
	}
}

func TestPlantedBugs(t *testing.T) {
	retirementArguments := []string{"-run", "^TestShortRun$", "."}
	arguments := []string{"-run", "^TestShortRun$", ".", "-args", "--", "-retirement=false"}
	outageArguments := []string{"-run", "^TestOutages", "."}
	selectPhase := func(enablingFlag string) []string {
		return []string{
			"-run", "^TestOperations", ".", "-args", "--", "-consumed-ids=0", "-policy-changes=false", "-overload-rate=0",
			"-old-disks=false", "-compaction=false", "-retirement=false", "-seconds=8", enablingFlag,
		}
	}
	planted.Run(t, []planted.Bug{
		{
			Name: "policy_change_keeps_require_confirmed", File: "../../internal/replica/ledger/policy.go",
			Old: "\tcontext.PutAnnouncement(l.id,", New: "\tpolicy.RequireConfirmed = true\n\tcontext.PutAnnouncement(l.id,",
			TestArguments: selectPhase("-policy-changes"), ExpectedOutput: "violation of policy",
		},
		{
			Name: "payee_keeps_the_change", File: "../../client/selection_choice.go", Old: "len(parts[input]) > 1 || input.quantity > 0", New: "len(parts[input]) > 1",
			TestArguments: arguments, ExpectedOutput: "violation of payment",
		},
		{
			Name: "retry_ignores_successor", File: "../../internal/clients/gateway/reselection.go", Old: "!bound.isReplayed || outcome.Status == client.Saved", New: "bound != nil",
			TestArguments: arguments, ExpectedOutput: "violation of idempotency",
		},
		{
			Name: "any_ledger_issues_cash", File: "../../proof/kinds.go", Old: "info.Code == kind && info.Issuers.Contains(ledger)", New: "true",
			TestArguments: arguments, ExpectedOutput: "violation of cash_issuer",
		},
		{
			Name: "old_disk_is_trusted", File: "../../internal/replica/consensus/mark.go",
			Old: "\t\treturn ErrNotIntact\n\t}", New: "\t\treturn ErrNotIntact\n\t} else if true {\n\t\treturn nil\n\t}",
			TestArguments: selectPhase("-old-disks"), ExpectedOutput: "violation of old_disk",
		},
		{
			Name: "shed_order_is_sent", File: "../../client/submit.go",
			Old:           "\t\treturn\n\t}\n\top.Abbreviations",
			New:           "\t\top.done = func(Outcome, error) {}\n\t}\n\top.Abbreviations",
			TestArguments: selectPhase("-overload-rate=2000"), ExpectedOutput: "violation of overload",
		},
		{
			Name: "rebuilt_replica_copies_no_history", File: "../../internal/replica/storage/gaps.go",
			Old: ", firstHeight < above.firstHeight\n", New: ", false\n",
			TestArguments: append(selectPhase("-old-disks"), "-ledgers=4", "-consumed-ids=300000"), ExpectedOutput: "violation of retention",
		},
		{
			Name: "archive_returns_adjacent_block", File: "../../internal/replica/storage/frame_cache.go",
			Old: "&frame.Entries[index]", New: "&frame.Entries[max(index-1, 0)]",
			TestArguments: selectPhase("-compaction"), ExpectedOutput: "violation of compaction",
		},
		{
			Name: "retirement_misses_open_exports", File: "../../internal/replica/ledger/issuer/entry.go",
			Old: "\tr.entries.ReplaceFlags(", New: "\tif phase == entryStranded {\n\t\treturn\n\t}\n\tr.entries.ReplaceFlags(",
			TestArguments: retirementArguments, ExpectedOutput: "violation of open_order",
		},
		{
			Name: "retirement_misses_resting_receipts", File: "../../internal/replica/ledger/issuer/retirement.go",
			Old: "retired.Contains(e.state.Controller)", New: "retired.Contains(e.state.Controller) && e.state.Version%2 == 0",
			TestArguments: outageArguments, ExpectedOutput: "violation of retirement",
		},
		{
			Name: "statement_omits_stranded_receipts", File: "../../internal/replica/statement/replay.go",
			Old: "err = r.addStrandedShares()", New: "_ = r.addStrandedShares",
			TestArguments: retirementArguments, ExpectedOutput: "violation of statement",
		},
		{
			Name: "search_never_marks_the_controller", File: "../../client/find_home.go",
			Old: "found.IsControllerUnverified = !found.Unavailable.IsEmpty() || ", New: "found.IsControllerUnverified = ",
			TestArguments: outageArguments, ExpectedOutput: "violation of unverified",
		},
		{
			Name: "search_hides_unavailable_ledgers", File: "../../client/panel.go", Old: "\tunavailable = ledgers\n",
			New:           "\tunavailable = ledgers\n\tdefer func() { unavailable = label.Set{} }()\n",
			TestArguments: outageArguments, ExpectedOutput: "violation of unverified",
		},
		{
			Name: "fault_report_never_expires", File: "../../client/reports.go", Old: "reportLifetime = 2 * time.Second", New: "reportLifetime = time.Hour",
			TestArguments: outageArguments, ExpectedOutput: "violation of unverified",
		},
		{
			Name: "search_needs_unrelated_ledger", File: "../../client/find.go", Old: "return results, c.addTaintOfOtherLedgers(ctx, results, reported)",
			New:           "if !results[0].Unavailable.IsEmpty() {\n\t\treturn nil, ErrUnavailable\n\t}\n\treturn results, c.addTaintOfOtherLedgers(ctx, results, reported)",
			TestArguments: outageArguments, ExpectedOutput: "violation of isolation",
		},
		{
			Name: "require_confirmed_is_ignored", File: "../../internal/replica/ledger/state/cache.go",
			Old: "s.Policies[header.Destination].RequiresConfirmation(order.Sources().First())", New: "s.Policies[header.Destination].ManualEndorsement",
			TestArguments: outageArguments, ExpectedOutput: "violation of order_terms",
		},
		{
			Name: "search_returns_first_answer", File: "../../client/find.go", Old: "return selected, nil", New: "return records[0], nil",
			TestArguments: arguments, ExpectedOutput: "violation of search",
		},
		{
			Name: "timeout_reported_as_refusal", File: "../../client/commit.go",
			Old: "Outcome{Cause: op.cause}", New: "Outcome{Status: Refused}",
			TestArguments: arguments, ExpectedOutput: "violation of final_outcome",
		},
		{
			Name: "saved_without_registration", File: "../../client/operation.go", Old: "op.Issuers = header.Issuers", New: "_ = header",
			TestArguments: arguments, ExpectedOutput: "violation of registration",
		},
		{
			Name: "fast_outcome_for_every_caller", File: "../../client/operation.go", Old: "request.Fast && header.Mode", New: "header.Mode",
			TestArguments: arguments, ExpectedOutput: "violation of fast_order",
		},
		{
			Name: "cancellation_overturns_settlement", File: "../../internal/replica/ledger/destination/messages.go",
			Old: "\tif r.isUndecided(orderID) {", New: "\tif r.isUndecided(orderID) || cause.Reason == message.ReasonCancelled {",
			TestArguments: arguments, ExpectedOutput: "violation of final_outcome",
		},
		{
			Name: "any_key_is_the_holder", File: "../../receipt/authorization.go",
			Old: "slices.Equal(signers, r.AppendStateSigners(make([]PublicKey, 0, 2), state))", New: "true",
			TestArguments: arguments, ExpectedOutput: "violation of signers",
		},
		{
			Name: "any_key_is_the_authority", File: "../../proof/terms.go", Old: "!slices.Equal(input.Authorization.Signers, m.NewAuthorization(rule, state).Signers)", New: "false",
			TestArguments: arguments, ExpectedOutput: "violation of signers",
		},
		{
			Name: "owner_ignores_freeze", File: "../../receipt/authorization.go", Old: "!terms.HasLock() && !terms.HasFreeze() &&", New: "!terms.HasLock() &&",
			TestArguments: arguments, ExpectedOutput: "violation of signers",
		},
		{
			Name: "read_from_one_replica", File: "../../client/read.go",
			Old: "agreeing.Len() >= proof.QuorumSize", New: "agreeing.Len() >= 1",
			TestArguments: arguments, ExpectedOutput: "violation of fresh_read",
		},
		{
			Name: "settlement_drops_input_labels", File: "../../internal/replica/ledger/destination/settlement.go",
			Old: "if index > 0 {", New: "if index == 0 { joined.Reset() } else if false {",
			TestArguments: arguments, ExpectedOutput: "violation of complete_label",
		},
		{
			Name: "listing_ignores_events", File: "../../internal/clients/listing/listing.go", Old: "\tl.readEvents(ctx)\n", New: "",
			TestArguments: arguments, ExpectedOutput: "violation of listing",
		},
		{
			Name: "history_omits_sources", File: "../../client/history.go", Old: "addToFrontier(input.Source, input.ID)", New: "_ = input",
			TestArguments: arguments, ExpectedOutput: "violation of history",
		},
		{
			Name: "feed_repeats_a_block", File: "../../client/feed.go", Old: "FromHeight: seenHeight + 1", New: "FromHeight: max(seenHeight, 1)",
			TestArguments: arguments, ExpectedOutput: "violation of feed",
		},
		{
			Name: "gateway_ignores_idempotency_key", File: "../../internal/clients/gateway/orders.go", Old: "len(keys) == 0", New: "len(keys) < 2",
			TestArguments: arguments, ExpectedOutput: "violation of idempotency",
		},
	})
}
