package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// TestPlantedBugs puts each unsound rule and known design defect into the
// ledger, and expects the named script, or else the random schedules, to fail.
func TestPlantedBugs(t *testing.T) {
	const unsound, different = "soundness violation", "output didn't match|found:"
	var bugs []planted.Bug
	for _, bug := range []struct{ name, script, expectedOutput, file, old, new string }{
		{
			"holder_validates_history", "unsound_holder_validates_history", unsound, "endorsement.go",
			"holder.isOutgoing || !holder.isConfirmed() ||", "holder.isOutgoing ||",
		},
		{
			"loop_erasure", "unsound_loop_erasure", unsound, "settle.go", "l.tombstones.Delete(key[:])",
			"if hasLeft := l.tombstones.Delete(key[:]); hasLeft { output.label.Endorse(output.state.Backing.Issuers(), l.id) }",
		},
		{
			"input_matches_by_id_alone", "input_id_mismatch", `"r2" is not ACTIVE`, "source.go",
			"wire.MatchesEncodedState(input, &candidate.state, candidate.encodedState)", "wire.MatchesEncodedState != nil",
		},
		{
			"confirm_before_return_is_lost", "confirm_overtakes_return", unsound, "confirmation.go",
			"holder.outgoing.returnConfirmedBy.Add(confirm.Author)", "",
		},
		{"confirm_before_export_is_lost", "confirm_overtakes_export", different, "confirmation.go", "l.storeEarlyConfirm(confirm)", ""},
		{
			"one_step_parks_its_statement", "fake_item_in_statement", different + "|" + unsound, "registry.go",
			"l.registerStep()", "count := l.parkedSteps.Len()\nif l.registerStep(); l.parkedSteps.Len() > count { return }",
		},
		{"new_id_overwrites_record", "id_squatting", different, "conflict.go", "hasNewID(output) {", "false {"},
		{"idle_channel_has_no_tick", "idle_channel_pruning", different, "source.go", "l.scheduleTick(destination, orderID.Deadline())", ""},
		{"group_drops_needed_decision", "idle_channel_pruning", different, "decision_pruning.go", "l.canReopenOrder(source, id.Deadline())", "false"},
		{"late_export_reopens_order", "reopened_order", different, "destination.go", "clock <= deadline &&", ""},
		{"channel_clock_goes_back", "reopened_order", different, "clock.go", "max(state.clock, sendTime)", "sendTime"},
		{"version_is_unbounded", "version_overflow", different, "../../../receipt/apply.go", "uint64 = 1<<63 - 1", "uint64 = 1<<64 - 2"},
		{"outgoing_receipt_is_redeemed", "redeem_outgoing", different, "source.go", "if candidate.isOutgoing {", "if false {"},
		{"empty_backing_is_valid", "empty_backing", "panic during", "../../../receipt/backing.go", "if len(b) == 0 {", "if false {"},
		{"any_ledger_disputes", "false_confirm_and_dispute", different, "confirmation.go", "holder.pendingIssuers.Contains(m.Author) &&", ""},
		{
			"split_output_needs_all_issuers", "silent_issuer_in_merge", different, "settle.go",
			"pendingIssuers.Intersect(output.state.Backing.Issuers())", "pendingIssuers",
		},
		{"abbreviated_return_counts", "abbreviated_return", different, "source.go", " || !returned.Order.IsComplete()", ""},
		{"issuer_ignores_own_registry", "issuer_waits_for_own_registry", unsound, "settle.go", "waiting.addMissingIssuers(label.NewSet(l.id))", ""},
		{"stall_causes_dispute", "stalled_issuer_version0", different, "dispute_version0.go", "l.block.Time > due.Add(stallThreshold) ||", ""},
		{"backlog_causes_dispute", "backlogged_issuer_version0", different, "dispute_version0.go", " || l.hasBacklog(l.step.sentAt)", ""},
		{"dispute_without_probe", "probe_before_dispute", different, "dispute.go", "l.maybeSendProbe(missing.source, step.height)", ""},
		{"restore_awaits_its_author", "delayed_return", different, "registry.go", "step.consumed[0].source = header.Destination", ""},
		{"pending_order_ignores_count", "prepared_settle_lies", different, "pending_record.go", "slices.Contains(p.plan.groups, group)", "!slices.Equal(p.plan.groups, nil)"},
		{"early_confirm_ignores_count", "prepared_settle_lies", different, "export_confirmation.go", "+1:], g.inputCount)", "+1:], 0)"},
		{"any_ledger_applies_prepared_settle", "prepared_settle_lies", different, "prepared_settle.go", " || label.LedgerID(value[0]) != author", ""},
		{"relayed_settle_applies_twice", "prepared_settle_lies", different, "prepared_settle.go", "isUnconsumed = l.unregister", "_ = l.unregister"},
		{"expansion_confirms_nothing", "prepared_settle_fast_destination", different, "prepared_settle.go", "Kind: message.KindConfirm,", "Kind: message.KindTick,"},
		{"pending_order_ignores_faults", "prepared_settle_lies", different, "pending_order.go", "l.faulty.Union(l.disputed)", "l.disputed"},
		{"pending_order_expires_late", "prepared_settle", different, "pending_order.go", " || l.isNearDeadline(&orderID)", ""},

		{"label_omits_source", "", unsound, "settlement_plan.go", "joined.AddEdge(state.Controller, destination)", "joined.AddLedger(destination)"},
		{"label_omits_issuer", "", unsound, "settlement_plan.go", "joined.AddLedgers(state.Backing.Issuers())", ""},
		{"confirm_ignores_digest", "", unsound, "confirmation.go", " && holder.transit == m.Transit", ""},
		{"registry_keeps_consumed_digest", "", unsound + "|has records", "registry.go", "l.registry.Delete(consumed[", "hasKey(l.registry, consumed["},
		{"issuer_skips_signatures", "", unsound, "prepare_batch.go", "p.addExportSignatures(&work.signatures, m, len(arena.summaries))", ""},
		{"relay_skips_signatures", "theft", unsound, "prepare_payload.go", "p.addExportSignatures(&signatures, relayed, len(body.relayed))", ""},
		{"restore_is_never_disputed", "", unsound, "dispute.go", "!step.producesTransit()", "step.kind == message.KindSettle"},
		{"tombstone_is_ignored", "", "exported twice", "conflict.go", " || state.Version < contents.minVersion", ""},
		{"relayed_step_is_forgotten", "", "has records", "registry.go", "l.relayedStepAuthors.Put(key[:], []byte{byte(author)})", "_ = key"},
	} {
		pattern := "TestScripts$/^" + bug.script + "$"
		if bug.script == "" {
			pattern = "TestRandomSchedules"
		}
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: bug.file, Old: bug.old, New: bug.new, ExpectedOutput: bug.expectedOutput,
			TestArguments: []string{".", "-failfast", "-run", pattern, "-schedules", "1000"},
		})
	}
	planted.Run(t, append(bugs, []planted.Bug{
		{
			// Invented steps never apply, so the pause never ends and equals dropping the messages.
			Name: "channel_pauses_at_parked_step_quota", File: "ledger.go", Old: "messageCount++",
			New:           "messageCount++\nif !l.ScanSpilledSteps(nil, func(step ParkedStep) bool { return step.Author != batch.Sender }) { continue }",
			TestArguments: []string{".", "-run", "TestFaultScenarios/parked_step_flood"}, ExpectedOutput: "expected the ACTIVE, confirmed state",
		},
		{
			Name: "any_sender_confirms_in_the_block", File: "block_confirms.go", Old: "blockConfirm{batches[index].Sender,", New: "blockConfirm{min(batches[index].Sender, 1),",
			TestArguments: []string{".", "-run", "TestConfirmExportsInTheBlockOfTheirExport"}, ExpectedOutput: "records are",
		},
		{
			Name: "issued_ids_are_predictable", File: "../../../message/warrant.go", Old: "r.OperatorSignature[:]...", New: "r.OperatorSignature[:0]...",
			TestArguments: []string{"../../../message", "-run", "TestIssuedIDsDependOnTheOperatorSignature"}, ExpectedOutput: "is predictable",
		},
		{
			Name: "any_confirm_causes_an_evaluation", File: "confirmation.go", Old: " && !l.isStillMissing(&orderID, &waiting.lastMissing)", New: "",
			TestArguments: []string{".", "-run", "TestUnrelatedConfirmsCauseNoEvaluation"}, ExpectedOutput: "expected 1 settlements",
		},
		{
			Name: "label_entries_are_unbounded", File: "source.go", Old: "entryCount > maxExportLabelEntries", New: "false",
			TestArguments: []string{".", "-run", "TestExportLabelEntryLimit"}, ExpectedOutput: "the first Exported",
		},
	}...))
}

// TestPlantedTransferBugs removes one condition of a transfer's steps, or one
// field of its prepared plan, and expects a script or a random schedule to fail.
func TestPlantedTransferBugs(t *testing.T) {
	var bugs []planted.Bug
	for _, bug := range []struct{ name, file, old, new string }{
		{"same_ledger", "conflict.go", "if input.Source != l.id {", "if true {"},
		{"destination", "source.go", "l.checkDestination(order.Header.Destination)", "message.ReasonNone"},
		{"outgoing", "source.go", "if candidate.isOutgoing {", "if false {"},
		{"input_owner", "../../common/wire/wire.go", "input.Owner == state.Owner && ", ""},
		{"input_digest", "../../common/wire/wire.go", "input.Digest == preimage.HashEncodedState(encoded)", "preimage.HashEncodedState != nil"},
		{"source_label", "source.go", "l.checkLabel(header, input.label.Ledgers(), input.label.DisputedBy)", "message.ReasonNone"},
		{"taint", "read.go", "source.label.Ledgers().Intersect(l.faulty)", "label.Set{}"},
		{"received_label", "export_check.go", "l.checkLabel(&export.header, export.ledgers, export.disputedBy)", "message.ReasonNone"},
		{"own_registry", "settle.go", "!hasKey(l.registry, transit.digest[:])", "false"},
		{"confirmation", "settle.go", "waiting.addMissingIssuers(pendingIssuers)", ""},
		{"channel_clock", "destination.go", "!l.isAdmissible(export.author, &orderID)", "false"},
		{"arrival", "export_check.go", "l.block.Time > deadline", "false"},
		{"version_limit", "export_check.go", "export.highestVersion > receipt.MaxInputVersion", "false"},
		{"tombstone", "conflict.go", " || state.Version < contents.minVersion", ""},
		{"decision", "destination.go", "decided.state != DecisionNone", "false"},
		{"live_receipt", "conflict.go", "contents.status == message.StatusActive || ", ""},
		{"secondary_confirmation", "settle.go", "s.hasSecondarySlot || ", ""},
		{"outdated_peer", "conflict.go", "l.maybeAwaitUpgrades(s)", ""},
		{"replaced_tombstone", "conflict.go", "slot.replacedMinVersion > 0", "false"},
		{"awaited_confirm", "confirmation.go", " && confirm.isAwaitedBy(holder)", ""},
		{"planned_order_id", "prepare_export.go", "e.summary.orderID = digests.OrderID", ""},
		{"planned_transit", "prepare_export.go", "e.plan.transits[0].digest = digests.Transit", ""},
		{"planned_origin", "prepare_export.go", "digests.OrderID.Origin()", "new(transition.TransferDigests).OrderID.Origin()"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: bug.file, Old: bug.old, New: bug.new, ExpectedOutput: `--- FAIL: Test(Scripts|RandomSchedules|ScheduleResults)`,
			TestArguments: []string{".", "-failfast", "-run", "TestScripts|TestRandomSchedules|TestScheduleResults"},
		})
	}
	planted.Run(t, bugs)
}
