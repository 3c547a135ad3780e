package ledger_test

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// plantedBug replaces old by new in file. test is the name of a script, or a pattern of tests that starts with "Test".
type plantedBug struct{ name, test, expectedOutput, file, old, new string }

const (
	unsound          = "soundness violation"
	different        = "output didn't match|found:"
	schedules        = "TestRandomSchedules$"
	receiptDirectory = "../../../receipt/"
)

func runPlantedBugs(t *testing.T, planned []plantedBug) {
	var bugs []planted.Bug
	for _, bug := range planned {
		pattern := bug.test
		if !strings.HasPrefix(pattern, "Test") {
			pattern = "TestScripts$/^" + bug.test + "$"
		}
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: bug.file, Old: bug.old, New: bug.new, ExpectedOutput: bug.expectedOutput,
			TestArguments: []string{".", "-failfast", "-run", pattern, "-schedules", "1000"},
		})
	}
	planted.Run(t, bugs)
}

// TestPlantedBugs puts each unsound rule and known design defect into the ledger, and expects the named test to fail.
func TestPlantedBugs(t *testing.T) {
	runPlantedBugs(t, []plantedBug{
		{"holder_validates_history", "unsound_holder_validates_history", unsound, "block/events.go", " !holder.IsConfirmed() ||", ""},
		{
			"loop_erasure", "unsound_loop_erasure", unsound, "destination/settle.go", "r.DeleteTombstone(key)",
			"r.DeleteTombstone(key)\noutputs[0].Label.Endorse(outputs[0].State.Backing.Issuers(), r.ID)",
		},
		{"input_matches_by_id_alone", "input_id_mismatch", different + "|not ACTIVE", "state/record.go", "wire.MatchesEncodedState(input, &candidate.State, candidate.EncodedState)", "wire.MatchesEncodedState != nil"},
		{"confirm_before_export_is_lost", "confirm_overtakes_export", different, "destination/messages.go", "!order.isStored && !r.isUndecided(orderID)", "!order.isStored"},
		{"new_id_overwrites_record", "id_squatting", different, "destination/slots.go", "hasNewID(output) {\n\t\t\tslot,", "false {\n\t\t\tslot,"},
		{"idle_channel_has_no_tick", "idle_channel_pruning", different, "source/export.go", "r.scheduleTick(destination, orderID.Deadline())", ""},
		{"group_drops_needed_decision", "idle_channel_pruning", different, "destination/pruning.go", "r.canReopenOrder(source, id.Deadline())", "false"},
		{"late_export_reopens_order", "reopened_order", different, "destination/messages.go", "clock <= deadline &&", ""},
		{"channel_clock_goes_back", "reopened_order", different, "block/context.go", "max(channel.Clock, sendTime)", "sendTime"},
		{"version_is_unbounded", "version_overflow", different, receiptDirectory + "apply.go", "uint64 = 1<<63 - 1", "uint64 = 1<<64 - 2"},
		{"outgoing_receipt_is_redeemed", "redeem_outgoing", unsound, "state/record.go", "if candidate.IsOutgoing {", "if false {"},
		{"empty_backing_is_valid", "empty_backing", different + "|panic during", receiptDirectory + "backing.go", "if len(b) == 0 {", "if false {"},
		{"any_ledger_disputes", "false_confirm_and_dispute", different, "faults/disputes.go", "candidate.PendingIssuers.Contains(dispute.Author) && ", ""},
		{"split_output_needs_all_issuers", "silent_issuer_in_merge", different, "destination/settle.go", "pendingIssuers.Intersect(output.State.Backing.Issuers())", "pendingIssuers"},
		// The other input stays OUTGOING without its open export, which holds its record.
		{"abbreviated_return_counts", "abbreviated_return", "slice bounds out of range", "source/outcome.go", "len(export.getInputs()) == len(returned.States)", "len(export.getInputs()) >= len(returned.States)"},
		{"parts_of_partial_return", "partial_exports", different, "block/send.go", " || !statement.Order.IsComplete()", ""},
		{"partial_first_export", "partial_exports", different, "destination/messages.go", " && order.Items[0].Inputs[0].Source != author", ""},
		{"export_without_first_item", "partial_exports", different, "destination/messages.go", " && order.Indexes[0] == 0 && order.Items[0].Inputs[0].Source != author", ""},
		{"issuer_ignores_own_registry", "issuer_waits_for_own_registry", different, "state/cache.go", "header.Issuers.Intersect(label.NewSet(header.Destination))", "label.Set{}"},
		{"dispute_without_probe", "probe_before_dispute", different, "issuer/dispute.go", "r.MaybeSendProbe(missing.source, parked.height, true)", ""},
		{"backlog_causes_dispute", "backlog_restarts_silence_timeout", different, "issuer/dispute.go", "!r.isDeliveringBacklog(missing.source, parked.receivedAt, due)", "true"},
		{"restore_awaits_its_author", "delayed_return", different, "issuer/step.go", "consumed.source = header.Destination", ""},
		{"relay_skips_signatures", "theft", unsound + "|" + different, "block/message.go", "m.Steps[index].Err = transition.ErrInvalidStatement", "_ = index"},
		{"issuer_skips_signatures", schedules, unsound, "prepare_batch.go", "p.addExportSignatures(&work.signatures, statement, messageIndex)", ""},
		{"label_omits_source", schedules, unsound, "destination/settlement.go", "joined.AddEdge(input.Controller, order.Header.Destination)", "joined.AddLedger(order.Header.Destination)"},
		{"label_omits_issuer", schedules, unsound, "destination/settlement.go", "joined.AddLedgers(input.Backing.Issuers())", ""},
		{"confirm_ignores_digest", "false_confirm_and_dispute", different, "source/confirmation.go", " && candidate.Transit == confirm.Transit", ""},
		{"restore_is_never_disputed", schedules, unsound, "issuer/dispute.go", "!parked.producesTransit()", "parked.kind == message.KindSettle"},
		{"tombstone_is_ignored", "replayed_version", different, "destination/slots.go", " || arriving.Version < contents.minVersion", ""},
		{"relayed_step_is_forgotten", schedules, "has records", "issuer/statements.go", "r.relayedSteps.Put(new(r.step.makeKey())[:], []byte{byte(statement.Author)})", ""},
		{
			// Invented steps never apply, so the pause never ends and equals dropping the messages.
			"channel_pauses_at_parked_step_quota", "TestFaultScenarios/parked_step_flood", "expected the ACTIVE, confirmed state", "apply_messages.go", "l.applyMessage(batch.PreparedBatch, input.getMessageIndex())",
			"if l.CountRecords().ParkedSteps <= 1000 { l.applyMessage(batch.PreparedBatch, input.getMessageIndex()) }",
		},
		{"any_confirm_causes_an_evaluation", "TestUnrelatedConfirmExports", "expected 1 settlements", "destination/messages.go", "order.reservedBy.Contains(issuer) || ", "r.EvaluateOrder(orderID); "},
		{"label_entries_are_unbounded", "TestExportLabelEntryLimit", "the first Exported", "source/export.go", "entryCount > maxExportLabelEntries", "false"},
	})
	planted.Run(t, []planted.Bug{{
		Name: "issued_ids_are_predictable", File: "../../../message/warrant.go", Old: "r.OperatorSignature[:]...", New: "r.OperatorSignature[:0]...",
		TestArguments: []string{"../../../message", "-run", "TestIssuedIDsDependOnTheOperatorSignature"}, ExpectedOutput: "is predictable",
	}})
}

// TestPlantedTransferBugs removes one condition of an order's steps, and expects a script to fail.
func TestPlantedTransferBugs(t *testing.T) {
	var bugs []plantedBug
	for _, bug := range []struct{ name, file, old, new string }{
		{"same_ledger", "destination/slots.go", "if input.Source != r.ID {", "if true {"},
		{"faulty_destination", "source/export.go", "r.Faulty.Contains(header.Destination)", "false"},
		{"input_owner", "../../common/wire/wire.go", "input.Owner == state.Owner && ", ""},
		{"input_digest", "../../common/wire/wire.go", "input.Digest == preimage.HashEncodedState(encoded)", "preimage.HashEncodedState != nil"},
		{"source_label", "source/export.go", "r.CheckLabel(header, loaded.Label.Ledgers(), loaded.Label.DisputedBy)", "message.ReasonNone"},
		{"unconfirmed_input", "source/export.go", "!cause.IsSet() && !confirmingIssuers.IsEmpty()", "false"},
		{"issuers_at_source", "source/export.go", "!header.HasIssuersOf(r.states)", "false"},
		{"taint", "state/view_receipts.go", "source.Label.Ledgers().Intersect(s.Faulty)", "label.Set{}"},
		{"received_label", "destination/messages.go", "r.CheckLabel(header, ledgers, disputedBy)", "message.ReasonNone"},
		{"issuers_at_destination", "destination/settlement.go", "order.Header.HasIssuersOf(s.states)", "true"},
		{"held_export", "destination/settle.go", "reason := r.checkExport(export)", "reason := message.ReasonNone"},
		{"channel_clock", "destination/messages.go", " && deadline.Add(-message.MaxLifetime) <= clock", ""},
		{"deadline", "destination/evaluation.go", "r.Block.Time > order.id.Deadline()", "false"},
		{"version_limit", "destination/messages.go", "highestVersion > receipt.MaxInputVersion", "highestVersion < 0"},
		{"decision", "destination/messages.go", "decided.State != state.DecisionNone", "false"},
		{"cancel_past_deadline", "destination/messages.go", "r.Block.Time <= orderID.Deadline() && ", ""},
		{"cancel_by_anybody", "key_change.go", "!body.CancelledOrder.HasSigner(body.Signer)", "false"},
		{"decline_of_fast_order", "destination/messages.go", " || header.Mode == receipt.ModeFast && !isFromSource", ""},
		{"live_receipt", "destination/slots.go", "contents.status == message.StatusActive || ", ""},
		{"secondary_confirmation", "destination/settle.go", "if s.hasSecondarySlot {", "if false {"},
		{"replaced_tombstone", "destination/slots.go", "slot.replacedMinVersion > 0", "false"},
		{"second_spend", "issuer/statements.go", "entryPhase(state.GetFlags(head)) != entryResting || ", ""},
		{"input_count", "issuer/reservation.go", "len(v.inputs) == v.inputCount && ", ""},
		{"declined_step", "issuer/statements.go", "r.step.isDeclined || r.step.outline.mode != receipt.ModeFast", "false"},
		{"author_of_notice", "issuer/registration.go", "case reserved.destination != author:", "case false:"},
		{"first_input_of_merge", "issuer/step.go", "source.Position.Index == firstInput", "true"},
		{"excess_merged_share", "issuer/registration.go", "return remainder == 0", "return true"},
		{"short_merged_share", "issuer/registration.go", " || share.Backing[0].Quantity > remainder {\n\t\t\treturn false", " || share.Backing[0].Quantity > remainder {\n\t\t\treturn true"},
		{"abbreviation_of_other_source", "prepare_request.go", "!order.IsWholeFor(p.id)", "false"},
		{"author_of_forget", "issuer/registration.go", "label.LedgerID(value[0]) == forget.Author", "len(value) > 0"},
		{"acknowledged_settle", "destination/pruning.go", "if isAcknowledged {", "if isAcknowledged || true {"},
	} {
		bugs = append(bugs, plantedBug{bug.name, "TestScripts$", "--- FAIL: TestScripts/", bug.file, bug.old, bug.new})
	}
	runPlantedBugs(t, bugs)
}

func TestPlantedRetirementBugs(t *testing.T) {
	const rules, anyFailure = "issuer/retirement.go", "--- FAIL"
	runPlantedBugs(t, []plantedBug{
		{"messages_after_seal", "retired_destination", different, "apply_messages.go", "l.context.Retired.Contains(batch.Sender)", "false"},
		{"settlement_is_not_kept", "recovered", different, "issuer/registration.go", "r.settlements.Put(reserved.orderID[:], r.valueBuffer)", ""},
		{"recovery_is_not_forwarded", "recovered", unsound, rules, "r.forwardSettlement(&orderID)", ""},
		{"any_ledger_recovers", "recovered", different, rules, "keepers.Contains(recovered.Author)", "!keepers.IsEmpty()"},
		{"retired_issuer_needs_no_seal", "recovered", different, rules, "issuers.Intersect(r.shared.Retired).Union(label.NewSet(destination))", "label.NewSet(destination)"},
		{"destination_need_not_seal", "retired_source", different + "|" + unsound, rules, "r.shared.HasSealed(destination, source)", "r.shared.Retired.Contains(source)"},
		{"source_need_not_seal", "retired_destination", different, rules, "r.shared.HasSealed(source, destination)", "r.shared.Retired.Contains(destination)"},
		{"default_settle_outlasts_its_author", "retired_destination", different, "issuer/registration.go", " && s.outline.mode != receipt.ModeFast", " && false"},
		{"retired_issuer_counts", "retired_issuer", different, "destination/evaluation.go", "order.requiredIssuers.Intersect(r.Retired)", "order.requiredIssuers.Subtract(order.requiredIssuers)"},
		{"sealed_overtakes_returns", "TestSealedFollowsDeferredReturns", "Returns precede Sealed", "seal.go", "context.GetLedgerCounter(state.SettingDeferredStatements, retired) > 0", "false"},
		{"sealed_overtakes_recoveries", "TestSealedFollowsDeferredRecoveries", anyFailure, "seal.go", "if !l.issuer.NeedsResolution() {", "if true {"},
		{"predictable_id", "TestRetirementIDCannot", anyFailure, rules, "r.ID, signature)", "r.ID, new(receipt.Signature))"},
		{"removed_has_only_retired", "TestRetirementLabel", anyFailure, rules, "r.Known.Subtract(label.NewSet(r.ID))", "r.Retired"},
		{"decision_waits_for_clock", "retired_source", unsound, "destination/pruning.go", " && !r.Retired.Contains(source)", ""},
		{"retired_ledger_settles", "TestRetirementStops", "expected no settlement", "destination/evaluation.go", "r.IsSelfRetired()", "false"},
	})
}

// TestPlantedTermsBugs removes one check of terms, and expects a script to fail.
func TestPlantedTermsBugs(t *testing.T) {
	const failure, checks, rules = "--- FAIL: TestScripts/", "../../../proof/terms.go", receiptDirectory + "authorization.go"
	runPlantedBugs(t, []plantedBug{
		{"owner_sells_locked_receipt", "terms", failure, rules, "return !terms.HasLock() && !terms.HasFreeze() &&", "return !terms.HasFreeze() &&"},
		{"anybody_is_the_holder", "terms", failure, rules, "return slices.Equal(signers, r.AppendStateSigners(make([]PublicKey, 0, 2), state))", "return true"},
		{"separation_changes_only_the_id", "terms", failure, rules, "len(state.Backing) > 1 && ", ""},
		{"redemption_ignores_holder_signature", "terms", failure, "prepare_request.go", "addSignature(new(body.GetSignature(body.Holder, &body.HolderSignature)))", ""},
		{"redemption_ignores_freeze", "terms_freeze", failure, checks, "switch terms := state.Terms; {\n\tcase terms.HasFreeze():", "switch terms := state.Terms; {\n\tcase false:"},
		{"anybody_freezes", "terms_freeze", failure, checks, "case !slices.Equal(input.Authorization.Signers, m.NewAuthorization(rule, state).Signers):", "case false:"},
		{"suspension_is_ignored", "terms_freeze", failure, "source/export.go", "r.IsSuspended(&input.Owner, r.Block.Time) &&", "false &&"},
		{"freeze_is_backdated", "terms_dishonest_controller", failure, checks, "item.Terms.Freeze.Since < now", "false"},
		{"holder_outlasts_expiry", "terms_dishonest_controller", failure, checks, "state.Terms.Lock.IsExpired(now) && !isUnlock", "false && isUnlock"},
		{"issuer_trusts_controller", "terms_dishonest_controller", failure, "issuer/step.go", "s.isDeclined = !isAllowed ||", "s.isDeclined ="},
		{"issuer_accepts_any_separation", "terms_separation", failure, "issuer/parking.go", "return s.awaitedKey != nil &&", "return false &&"},
		{"parked_separation_stays", "terms_separation", failure, "issuer/parking.go", "r.wakeSteps(receipt.Digest(key))", "_ = key"},
		{"reclaim_drops_terms", "terms_separation", unsound, "../../common/reclaim/replacement.go", " Terms: stranded.Terms,", ""},
	})
}

func TestPlantedPartitionBugs(t *testing.T) {
	runPlantedBugs(t, []plantedBug{
		{"stale_reads_stay", "TestPartitionsExportOne", "exported twice|" + unsound, "schedule.go", "p.discardStaleSteps()", "_ = p"},
		{"order_overtakes_fault", "TestPartitionsDoNotOvertake", "expected a refusal", "schedule.go", "cmp.Or(bytes.IndexByte(routes, routeBarrier)+1, len(routes))", "cmp.Or(0, len(routes))"},
		{"partitions_exceed_their_budget", "TestLargeOrdersInPartitions", "expected neither|a block emits", "schedule.go", "partitionBudgetPercent = 75", "partitionBudgetPercent = 200"},
		{"messages_use_the_budget_of_requests", "TestMessagesInPartitions", "deferred a request", "inputs.go", "return block.RequestPhase", "return block.MessagePhase"},
		{"discarded_step_keeps_its_output", "TestRandomSchedules$", "--- FAIL", "partition.go", "p.output.truncate(mark.output)", ""},
		{"partition_rejects_dependent_request", "TestPartitionsSpendAnOutput", "expected it to be exported", "block/decisions.go", "decided == state.DecisionRejected", "false"},
	})
}
