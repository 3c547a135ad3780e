package consensus

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// TestPlantedBugs puts back each defect that a script is named after.
func TestPlantedBugs(t *testing.T) {
	var bugs []planted.Bug
	for _, defect := range []struct{ script, file, correct, defective string }{
		{"vote_before_sync", "log.go", "\tif err := log.Sync()", "\tif len(b.blocks) > 0 { return writeMark(marks, b.mark) }\n\tif err := log.Sync()"},
		{"parent_certificate_synced_with_vote", "log.go", "\tif err := log.Sync()",
			"\tif len(b.blocks) > 0 && b.firstHeight > 1 { return writeMark(marks, b.mark) }\n\tif err := log.Sync()"},
		{"killed_between_write_and_sync", "log.go", "err := log.Sync(); err != nil", "err := log.Sync(); false"},
		{"lock_survives_view_change", "view.go", "*cause++", "*cause++; c.dropLock()"},
		{"lock_survives_view_change", "report.go", "lock != nil && lock.BlockHash != proposal.Block.Hash()", "false"},
		{"lock_survives_view_change", "prepare.go", "if lock != nil {\n\t\t// The lock", "if false {\n\t\t// The lock"},
		{"restart_during_recovery", "state.go", "AppendBool(buffer, s.Recovering)", "AppendBool(buffer, false)"},
		{"replayed_report_after_wipe", "mark.go", "c.start.diskErr = CheckDisk(disk, c.marks)", "c.state.Recovering = false"},
		{"replayed_nonce", "restart.go", " && nonce == c.start.nonce", ""},
		{"report_justifies_one_height", "block.go", "view, committedHeight)", "view, 0)"},
		{"lost_timeout", "status.go", "RequestedView: c.getOwnRequestedView()",
			"RequestedView: c.state.RequestedView * min(1, c.state.RequestedView-c.state.View)"},
		{"empty_blocks_do_not_hide_censorship", "timers.go", "c.timers.oldestStart, c.timers.viewStart",
			"c.timers.oldestStart, c.timers.viewStart, c.timers.lastCommit"},
		{"idle_replica_behind", "timers.go", "if isResendDue || isStatusDue {", "if isResendDue {"},
		{"prepare_limit_counts_locked_block", "core.go", "c.CommittedHeight() + MaxWindowBlocks", "c.CommittedHeight() + 1"},
		{"window_prepare_needs_synced_commit", "prepare.go", "\t\tc.syncLog()\n", ""},
		{"window_prepare_limit", "core.go", "c.CommittedHeight() + MaxWindowBlocks", "c.log.HighestHeight() + 1"},
		{"window_prepare_limit_needs_commit", "restart.go", "c.getNextHeight() <= c.start.prepareLimit", "c.getProposalHeight() <= c.start.prepareLimit"},
		{"window_locked_chain_is_proposed_whole", "report.go", "lock != nil && lock.BlockHash != proposal", "lock != nil && lock.Height == proposal.Block.Height && lock.BlockHash != proposal"},
		{"window_locked_chain_is_proposed_whole", "block.go", " || l.View() == other.View() && l.Height > other.Height", ""},
		{"window_nonce_is_a_barrier", "window.go", "len(block.Nonces) > 0 || ", ""},
		{"window_application_barrier", "window.go", " || c.application.IsBarrier(block)", ""},
		{"window_lost_certificate", "catchup.go", "return chain == nil", "return chain == nil || true"},
		{"window_partial_check_of_ancestor", "check.go", "index < completeCount", "index+1 == completeCount"},
		{"window_abandoned_lock", "restart.go", "else if c.hasAbandonedLock()", "else if false"},
		{"window_late_certificate", "round.go", "\t\tc.maybeRenewReports()\n", ""},
		{"window_old_data_directory", "mark.go", "cmp.Compare(m.VotedHeight(), disk.Mark().VotedHeight())", "0"},
		{"window_mark_behind_commit", "mark.go", "return m.VotedHeight() > other.CommittedHeight &&", "return m.CommittedHeight == other.CommittedHeight &&"},
		{"window_rebuild_ignores_abandoned_lock", "state.go", " || offset > 0 && d.LockedBlocks[offset].Parent != latest.committedBlockHash", ""},
		{"window_rebuild", "state.go", "secondLock.outranks(firstLock) || ", "second.CommittedHeight == latest.CommittedHeight && secondLock.outranks(firstLock) || "},
		{"window_snapshot_keeps_lock", "catchup.go", "\tc.restoreLockedChain()\n", "\tc.dropLock()\n\tc.restoreLockedChain()\n"},
		{"window_adoption", "adoption.go", "adoption.lock = lock", "adoption.lock = c.lock"},
		{"catch_up_from_locked_block", "serve.go", "block.Height == request.Height+uint64(len(blocks))", "false"},
		{"leader_advances_time", "prepare.go", "max(parentTime, c.timers.now.Wall.Add(c.options.ClockTolerance))",
			"max(parentTime, c.timers.now.Wall).Add(c.options.ClockTolerance)"},
		{"old_data_directory", "mark.go", "expected.isAheadOf(d)", "false"},
		{"adoption", "adoption.go", "adoption.lock = lock", ""},
		{"replica_data_rollback", "restart.go", "return c.lock == nil || height > c.lock.Height || view > c.lock.View()", "return false"},
		{"two_lost_replicas", "state.go", "secondLock.outranks(firstLock) ||", ""},
		{"join_record_is_synced", "join.go", "c.state.Unjoined &^= 1 << from", "c.state.Unjoined &^= 1 << from; return"},
		{"recreated_disk_with_liar", "join.go", "join.peersWithoutRecord.Len() < proof.ReplicaCount-1", "false"},
		{"late_first_start", "commit.go", "\tif c.hasForgottenVote(certified) {", "\tif c.state.Unused || c.hasForgottenVote(certified) {"},
		{"partial_lock_needs_all_followers", "quorum.go", "if lock.IsPartial && lock.Prepares.Signers.Contains(proof.LeaderIndex(lock.View())) {", "if false {"},
		{"partial_lock_needs_all_followers", "partial.go", "(c.index+FollowerCount-c.Leader())", "(c.index - c.Leader())"},
		{"partial_prepare_of_liar", "partial.go", "MessageParts&^(requestPart<<FollowerCount)", "MessageParts&(requestPart<<4|requestPart<<1)"},
		{"partial_check_of_unsigned_message", "partial.go", "!s.hasPartialLock && block.assumedParts != 0", "false"},
		{"partial_check_of_unsigned_message", "commit.go", "case executed.block.assumedParts != 0:", "case false:"},
		{"partial_lock_needs_all_followers", "check.go", "parts&^check.validParts,", "0,"},
		{"partial_lock_needs_all_followers", "partial.go", "AllParts &^ c.getRequestPart(1)", "AllParts &^ 1"},
		{"partial_vote_of_liar", "partial.go", "c.verifyCollected(&s.votes, proof.QuorumSize-1)", "c.verifyCollected(&s.votes, 1)"},
		{"partial_vote_of_liar", "quorum.go", "s.digest, s.checked, s.valid = digest, 0, 0", "s.digest = digest"},
		{"lagging_leader", "view.go", " || leader.isLagging && !c.hasCertificateOfView()", ""},
		{"view_change_backoff", "config.go", "8*time.Second", "8*time.Hour"},
		{"silent_state_divergence", "commit.go", "case executed.header == certified.Header:", "case true:"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: defect.script, File: defect.file, Old: defect.correct, New: defect.defective,
			TestArguments: []string{".", "-run", "TestScripts/" + defect.script + "$"}, ExpectedOutput: "FAIL: TestScripts/" + defect.script,
		})
	}
	planted.Run(t, append(bugs, planted.Bug{
		Name: "no_pace_timeout", File: "view.go", Old: "c.pace.excess >= c.getCensorshipTimeout()", New: "false",
		TestArguments: []string{".", "-run", "TestBacklogPace"}, ExpectedOutput: "the view is",
	}, planted.Bug{
		Name: "vote_during_sync", File: "log.go", Old: "\tc.unsyncedBytes = 0\n", New: "\tc.unsyncedBytes, c.syncedLock = 0, lock\n",
		TestArguments: []string{".", "-run", "TestRandomSchedulesWithPartialChecks"}, ExpectedOutput: "with synced lock",
	}))
}
