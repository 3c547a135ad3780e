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
			"\tif len(b.blocks) > 0 && b.blocks[0].height > 1 { return writeMark(marks, b.mark) }\n\tif err := log.Sync()"},
		{"killed_between_write_and_sync", "log.go", "err := log.Sync(); err != nil", "err := log.Sync(); false"},
		{"lock_survives_view_change", "view.go", "*cause++", "*cause++; c.lock = nil"},
		{"lock_survives_view_change", "report.go", "lock != nil && lock.BlockHash != proposal.Block.Hash()", "false"},
		{"lock_survives_view_change", "round.go", "if isRequired {\n\t\t// The lock", "if isRequired && false {\n\t\t// The lock"},
		{"restart_during_recovery", "state.go", "AppendBool(buffer, s.Recovering)", "AppendBool(buffer, false)"},
		{"replayed_report_after_wipe", "mark.go", "c.start.diskErr = CheckDisk(disk, c.marks)", "c.state.Recovering = false"},
		{"replayed_nonce", "restart.go", " && nonce == c.start.nonce", ""},
		{"report_justifies_one_height", "block.go", "view, committedHeight)", "view, 0)"},
		{"lost_timeout", "status.go", "RequestedView: c.getOwnRequestedView()",
			"RequestedView: c.state.RequestedView * min(1, c.state.RequestedView-c.state.View)"},
		{"empty_blocks_do_not_hide_censorship", "timers.go", "c.timers.oldestStart, c.timers.viewStart",
			"c.timers.oldestStart, c.timers.viewStart, c.timers.lastCommit"},
		{"idle_replica_behind", "timers.go", "if isResendDue || isStatusDue {", "if isResendDue {"},
		{"prepare_limit_counts_locked_block", "core.go", "max(c.log.HighestHeight(), c.CommittedHeight())", "c.CommittedHeight()"},
		{"prepare_after_catch_up", "round.go", "if c.unsyncedBytes > 0 {", "if false {"},
		{"catch_up_from_locked_block", "serve.go", "c.lock != nil && c.lock.Height == nextHeight", "false"},
		{"leader_advances_time", "round.go", "max(c.getParentTime(), c.timers.now.Wall.Add(c.options.ClockTolerance))",
			"max(c.getParentTime(), c.timers.now.Wall).Add(c.options.ClockTolerance)"},
		{"old_data_directory", "mark.go", "expected.isAheadOf(actual)", "false"},
		{"adoption", "adoption.go", "adoption.lockedHeight = c.getNextHeight()", ""},
		{"replica_data_rollback", "restart.go", "return c.lock == nil || height > c.lock.Height || view > c.lock.View()", "return false"},
		{"two_lost_replicas", "state.go", "second.Lock.outranks(first.Lock)", "false"},
		{"join_record_is_synced", "join.go", "c.state.Unjoined &^= 1 << from", "c.state.Unjoined &^= 1 << from; return"},
		{"recreated_disk_with_liar", "join.go", "join.peersWithoutRecord.Len() < proof.ReplicaCount-1", "false"},
		{"late_first_start", "commit.go", "\tif c.hasForgottenVote(certified) {", "\tif c.state.Unused || c.hasForgottenVote(certified) {"},
		{"partial_lock_needs_all_followers", "quorum.go", "if lock.Prepares.Signers.Contains(proof.LeaderIndex(lock.View())) {", "if false {"},
		{"partial_lock_needs_all_followers", "partial.go", "(c.index + PartCount - c.Leader())", "(c.index - c.Leader())"},
		{"partial_check_of_unsigned_message", "round.go", "!c.lock.IsPartial && block.assumedParts != 0", "false"},
		{"partial_check_of_unsigned_message", "commit.go", "\t\tc.confirmExecution()\n", ""},
		{"partial_prepare_of_liar", "partial.go", "c.checkParts(block, AllParts, 0,", "c.checkParts(block, 0, 0,"},
		{"view_change_backoff", "config.go", "8*time.Second", "8*time.Hour"},
		{"silent_state_divergence", "commit.go", "if c.executedHeader != certified.Header {", "if false {"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: defect.script, File: defect.file, Old: defect.correct, New: defect.defective,
			TestArguments: []string{".", "-run", "TestScripts/" + defect.script}, ExpectedOutput: "FAIL: TestScripts/" + defect.script,
		})
	}
	planted.Run(t, append(bugs, planted.Bug{
		Name: "no_pace_timeout", File: "view.go", Old: "c.pace.excess >= c.getCensorshipTimeout()", New: "false",
		TestArguments: []string{".", "-run", "TestBacklogPace"}, ExpectedOutput: "the view is",
	}, planted.Bug{
		Name: "vote_during_sync", File: "log.go", Old: "!c.stages[eventloop.LogStage].isBusy() && ", New: "",
		TestArguments: []string{".", "-run", "TestRandomSchedulesWithPartialChecks"}, ExpectedOutput: "with synced lock",
	}))
}
