package ledgersim

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
)

type plantedBug struct {
	name                     string
	violates                 soundness.Invariant
	file, correct, defective string
}

const (
	rulesDirectory     = "../../replica/ledger/"
	clientRules        = "../../clients/tracking/commit.go"
	authorizationRules = "../../../receipt/authorization.go"
	kindChecks         = "../../../proof/kinds.go"
	termsChecks        = "../../../proof/terms.go"
)

// modelBugs are the faults of experiments/commit-model, except one in scriptedBugs and the nine that concern only its -issuer-decides.
var modelBugs = []plantedBug{
	{"saved_on_reservations", soundness.SavedIsFinal, clientRules, "case missing.IsEmpty():", "case missing.IsEmpty() || progress.IsSettled:"},
	{"saved_without_destination", soundness.SavedOnlyIfPersisted, clientRules, "&& !progress.IsSettled:", "&& !progress.IsSettled && progress.Registered.IsEmpty():"},
	{"decider_waits_for_all_issuers", soundness.IndependentReceiptsMove, rulesDirectory + "destination/evaluation.go",
		"case r.Block.Time > order.id.Deadline():", "case r.Block.Time > order.id.Deadline() && order.listMissingIssuers().IsEmpty():"},
	{"issuer_retains_no_settlement", soundness.NeverHalfApplied, rulesDirectory + "issuer/registration.go", "r.settlements.Put(reserved.orderID[:], r.valueBuffer)", ""},
	{"fast_sale_of_several_issuers", soundness.NeverHalfApplied, "../../../receipt/order.go", "o.Header.Issuers.Len() == 1 && ", ""},
	{"endorsement_needs_no_confirmation", soundness.OneController, rulesDirectory + "block/events.go", " || !holder.IsConfirmed() ||", " ||"},
	{"label_omits_source", soundness.LabelListsControllers, rulesDirectory + "destination/settlement.go",
		"joined.AddEdge(input.Controller, order.Header.Destination)", "joined.AddLedger(order.Header.Destination)"},
	{"restored_label_omits_decider", soundness.OneController, rulesDirectory + "source/outcome.go", "input.Label.AddEdge(returned.Author, r.ID)",
		"input.Label.Endorse(input.State.Backing.Issuers().Union(label.NewSet(r.ID)), r.ID)"},
	{"return_replaces_later_arrival", soundness.CausalReads + "|" + soundness.ControllerIsFinal, rulesDirectory + "source/outcome.go", "&returned.OrderID, input) {",
		"&returned.OrderID, input) && !func() bool { defer input.SetState(&returned.States[index]); return r.LoadRecord(returned.States[index].ID, input) }() {"},
	{"issuer_returns_at_seal", soundness.NeverHalfApplied, rulesDirectory + "issuer/retirement.go", "if !remaining.IsSubsetOf(", "if false && !remaining.IsSubsetOf("},
	{"recovery_is_not_forwarded", soundness.NeverHalfApplied, rulesDirectory + "issuer/retirement.go", "r.forwardSettlement(&orderID)", "r.settlements.Delete(orderID[:])"},
	{"recovery_needs_no_retirement", soundness.RefusedIsFinal, rulesDirectory + "issuer/retirement.go", " && r.Retired.Contains(reserved.destination)", ""},
	{"cancel_after_deadline", soundness.RefusedIsFinal, rulesDirectory + "destination/messages.go", "r.Block.Time <= orderID.Deadline() && ", ""},
	{"decision_ignores_channel_clock", soundness.NoFalseEvidence, rulesDirectory + "destination/pruning.go", "return r.Channels[source].Clock <= deadline &&", "return false &&"},
	{"source_exports_unconfirmed", soundness.NoMetalLost + "|" + soundness.CleanLabelIsGenuine, rulesDirectory + "source/export.go", "!cause.IsSet() && !confirmingIssuers.IsEmpty()", "false"},
	{"slot_ignores_issuers", soundness.IndependentReceiptsMove, rulesDirectory + "destination/slots.go", "return primary.variant != variant", "return false"},
	{"issuer_ignores_signature", soundness.ConditionsEnforced, rulesDirectory + "prepare_batch.go", "if step.Err != nil || !step.States[0].Backing.Contains(p.id) {", "if step != nil {"},
	{"arrival_replaces_confirmed_record", soundness.ControllerIsFinal, rulesDirectory + "destination/slots.go", "contents.status == message.StatusActive || ", ""},
	{"label_keeps_duplicates", "label entry .* is out of order", "../../../label/label.go", "index == len(l.Entries) || l.Entries[index].Ledger != ledger {\n\t\tl.Entries = append", "true {\n\t\tl.Entries = append"},
	{"decider_sends_no_forget", soundness.RecordsReleased, rulesDirectory + "destination/pruning.go", "r.forgotten.AddOrder(r.Context, issuers, orderID)", ""},
}

// ruleBugs concern what the model omits.
var ruleBugs = []plantedBug{
	{"forget_precedes_acknowledgement", soundness.NeverHalfApplied, rulesDirectory + "destination/pruning.go", "isAcknowledged = false", ""},
	{"incomplete_reservation_is_confirmed", soundness.NeverHalfApplied + "|" + soundness.SavedIsFinal + "|" + soundness.ConditionsEnforced, rulesDirectory + "issuer/reservation.go", "return len(v.inputs) == v.inputCount && ", "return "},
	{"registry_reserves_twice", soundness.OneController, rulesDirectory + "issuer/statements.go", "entryPhase(state.GetFlags(head)) != entryResting || ", ""},
	{"destination_ignores_issuer_list", soundness.ConditionsEnforced, rulesDirectory + "destination/settlement.go", "return order.Header.HasIssuersOf(s.states)", "return true"},
	{"abandonment_ignores_parked_settle", soundness.RefusedIsFinal, rulesDirectory + "issuer/read.go", "return parked.outline.mode == receipt.ModeFast || ", "return "},
	{"undone_without_a_retired_source", soundness.RefusedIsFinal, rulesDirectory + "issuer/undone_orders.go", "!r.shared.Retired.Contains(parked.Source) || ", ""},
	{"anyone_cancels", soundness.ConditionsEnforced, rulesDirectory + "key_change.go", "body.Kind == message.RequestCancel && ", "false && "},
	{"anything_is_reclaimed", soundness.OneController, rulesDirectory + "issuer/retirement.go", " || !r.entry.isStranded(r.Retired) {", " {"},
}

// termsBugs are bypasses of terms. Those in package receipt are in the function that the source and the issuers share.
var termsBugs = []plantedBug{
	{"owner_sells_locked_receipt", soundness.TermsEnforced, authorizationRules, "return !terms.HasLock() && !terms.HasFreeze() &&", "return !terms.HasFreeze() &&"},
	{"holder_sells_frozen_receipt", soundness.TermsEnforced, authorizationRules, "terms.HasLock() && !terms.HasFreeze(), header", "terms.HasLock(), header"},
	{"lot_is_split", soundness.TermsEnforced, authorizationRules, "state.Terms.IsIndivisible() && item.Type != Transfer", "false"},
	{"split_drops_lock", soundness.TermsEnforced, authorizationRules, "case RuleOwner, RuleHolder, RuleExpiredLock:", "case RuleOwner, RuleHolder, RuleExpiredLock, RuleOwnerAndHolder:"},
	{"lock_expires_early", soundness.TermsEnforced, termsChecks, "if !state.Terms.Lock.IsExpired(now) {", "if false {"},
	{"notice_period_is_ignored", soundness.TermsEnforced, termsChecks, "< m.GetNoticePeriod():", "< -m.GetNoticePeriod()*100:"},
	{"issuer_trusts_controller", soundness.TermsEnforced, rulesDirectory + "issuer/step.go", "s.isDeclined = !isAllowed ||", "s.isDeclined ="},
	{"issuer_accepts_any_separation", soundness.TermsEnforced, rulesDirectory + "issuer/parking.go", "return s.awaitedKey != nil &&", "return false &&"},
	{"redemption_ignores_terms", soundness.TermsEnforced, rulesDirectory + "issuer/issuance.go", "(request, &holder.State,", "(request, &receipt.State{},"},
	{"reclaim_drops_terms", "required signers", "../../common/reclaim/replacement.go", " Terms: stranded.Terms,", ""},
}

// kindBugs let cash have an issuer that is not permitted, or several.
var kindBugs = []plantedBug{
	{"any_ledger_issues_cash", soundness.KindsEnforced, kindChecks, "info.Code == kind && info.Issuers.Contains(ledger)", "true"},
	{"destination_accepts_any_issuer", soundness.KindsEnforced, kindChecks, "!backing.Issuers().IsSubsetOf(info.Issuers)", "false"},
	{"issuers_are_merged", soundness.KindsEnforced, kindChecks, "case len(backing) > 1:", "case false:"},
	{"issuer_trusts_destination", soundness.KindsEnforced, rulesDirectory + "issuer/step.go", "r.Manifest.CheckKind(output.Kind, r.mergedBacking) != message.ReasonNone", "false"},
}

// accountBugs let fewer members than the threshold act for an account.
var accountBugs = []plantedBug{
	{"one_member_suffices", soundness.ConditionsEnforced, rulesDirectory + "signature_batch.go", "b.valid[use.start:use.end]", "b.valid[use.start:use.start+1]"},
	{"any_definition_fits", soundness.ConditionsEnforced, "../../../message/signatures.go", "if signature.Owner != *key {", "if signature.Owner = *key; false {"},
	{"approval_is_not_bound", soundness.ConditionsEnforced, "../../../receipt/account.go", "accountKey[:]...), digest", "accountKey[:0]...), digest"},
	{"issuer_trusts_account", soundness.ConditionsEnforced, rulesDirectory + "prepare_batch.go", "if ranges[index].end == 0 {", "if ranges[index].end == 0 && m.Signatures[index].Account == nil {"},
}

// scriptedBugs need the schedules of scripted_test.go. The first is one of the model.
var scriptedBugs = []plantedBug{
	{"settle_overrides_veto", soundness.ConditionsEnforced, rulesDirectory + "issuer/statements.go", " || r.step.outline.mode != receipt.ModeFast", ""},
	{"sealed_overtakes_recovered", soundness.SavedIsFinal, rulesDirectory + "seal.go", "if !l.issuer.NeedsResolution() {", "if true {"},
	{"any_return_is_deferred", soundness.NoMetalLost, rulesDirectory + "source/outcome.go",
		"case r.findReturnedExport(returned) == nil:", "case r.findOpenExport(&returned.OrderID, returned.Author) == nil:"},
	{"relay_applies_parked_step", soundness.RecordsReleased, rulesDirectory + "issuer/statements.go", " && !state.HasKey(r.parkedSteps, new(r.step.makeKey())[:])", ""},
	{"retirement_ignores_deferred_steps", soundness.NoMetalLost, rulesDirectory + "issuer/read.go", "return hasDeferredSteps ||", "return hasDeferredSteps && false ||"},
}

func (b plantedBug) convert(arguments ...string) planted.Bug {
	return planted.Bug{
		Name: b.name, File: b.file, Old: b.correct, New: b.defective,
		TestArguments: append([]string{"."}, arguments...), ExpectedOutput: "soundness violation.*(" + string(b.violates) + ")",
	}
}

func TestPlantedBugs(t *testing.T) {
	var bugs []planted.Bug
	for _, bug := range append(modelBugs, ruleBugs...) {
		bugs = append(bugs, bug.convert("-run", "^TestSeeds$", "-seeds", "30000", "-expected-failure", string(bug.violates)))
	}
	for _, bug := range termsBugs {
		converted := bug.convert("-run", "^TestTermsSeeds$", "-seeds", "30000", "-expected-failure", string(bug.violates))
		converted.Name = "terms_" + bug.name
		bugs = append(bugs, converted)
	}
	for _, bug := range kindBugs {
		converted := bug.convert("-run", "^TestKindSeeds$", "-seeds", "30000", "-expected-failure", string(bug.violates))
		converted.Name = "kind_" + bug.name
		bugs = append(bugs, converted)
	}
	for _, bug := range accountBugs {
		converted := bug.convert("-run", "^TestAccountSeeds$", "-seeds", "30000", "-expected-failure", string(bug.violates))
		converted.Name = "account_" + bug.name
		bugs = append(bugs, converted)
	}
	for _, bug := range scriptedBugs {
		bugs = append(bugs, bug.convert("-skip", "Seed|Planted"))
	}
	planted.Run(t, bugs)
}
