package sim

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/planted"
)

// TestPlantedBugs requires random seeds, or the named scenario, to catch each bug.
func TestPlantedBugs(t *testing.T) {
	const randomSeeds, forgerySeeds = "TestSeeds", "TestForgedSignatureSeeds"
	var bugs []planted.Bug
	for _, bug := range []struct{ name, test, file, correct, defective string }{
		{"vote_before_sync", randomSeeds, "../../replica/consensus/log.go", "\tif err := log.Sync()",
			"\tif len(b.blocks) > 0 { return nil }\n\tif err := log.Sync()"},
		{"vote_during_sync", "TestLargeBlockSeeds", "../../replica/consensus/log.go", "\tc.unsyncedBytes = 0\n", "\tc.unsyncedBytes, c.syncedLock = 0, lock\n"},
		{"unlock_on_timer", randomSeeds, "../../replica/consensus/view.go", "*cause++", "*cause++; c.FinishStages(); c.dropLock()"},
		{"wiped_replica_votes", randomSeeds, "../../replica/consensus/restart.go",
			"return c.CanServeReads() && c.hasCurrentKey()", "return c.start.isFinished && c.err == nil && c.hasCurrentKey()"},
		{"lost_position_trusted", "TestDamageSeeds", "../../replica/storage/position.go", "position.hasValidCopy ||", "true ||"},
		{"repair_stores_other_keys", "TestLogRepair", "../../replica/statesync/log_repair.go", "storedKeys, _ :=", "_, storedKeys :="},
		{"statement_keys_not_derived", randomSeeds, "../../replica/archive/keys.go", "collector.addStatement(author, encoded)", "_, _ = author, encoded"},
		{"unindexed_blocks_ignored", "TestCompactionSeeds", "../../replica/storage/index_build.go", "source == nil || source.lastTime < query.minTime", "true"},
		{"mark_ignored", "TestOldDiskSeeds", "../../replica/consensus/mark.go", "expected.isAheadOf(d)", "false"},
		{"file_identity_ignored", "TestOldDiskSeeds", "../../replica/storage/mark.go", "case identity == expectedIdentity:", "case true:"},
		{"no_prepare_limit", randomSeeds, "../../replica/consensus/restart.go", "c.getNextHeight() <= c.start.prepareLimit", "false"},
		{"window_lock_height_ignored", "TestWindowSeeds", "../../replica/consensus/block.go", " || l.View() == other.View() && l.Height > other.Height", ""},
		{"window_key_change_is_no_barrier", "TestWindowSeeds", "../../replica/blockdata/barrier.go", "kind == message.RequestChangeReplicaKeys || ", ""},
		{"window_lost_certificate_awaited", "TestWindowSeeds", "../../replica/consensus/catchup.go", "return chain == nil", "return chain == nil || true"},
		{"followers_omit_one_request_part", forgerySeeds, "../../replica/consensus/partial.go", "AllParts &^ c.getRequestPart(1)", "AllParts &^ 1"},
		{"one_follower_checks_messages", forgerySeeds, "../../replica/consensus/partial.go", "MessageParts&^(requestPart<<FollowerCount)", "requestPart<<FollowerCount"},
		{"messages_never_checked", forgerySeeds, "../../replica/execution/parts.go", "if parts.Contains(index) {", "if (parts & consensus.RequestParts).Contains(index) {"},
		{"reported_lock_ignored", randomSeeds, "../../replica/consensus/report.go", "if report.Lock.outranks(highest) {", "if report.Lock == nil {"},
		{"certificate_not_verified", randomSeeds, "../../replica/consensus/commit.go", "if !c.verifyCertificate(certified) {", "if false {"},
		{"no_censorship_timer", randomSeeds, "../../replica/consensus/timers.go",
			"c.timers.oldestStart, c.timers.viewStart", "c.timers.oldestStart, c.timers.viewStart, c.timers.lastCommit"},
		{"no_follower_quota", "TestBacklogs/honest_leader/requests", "../../replica/mempool/forwarding.go", "case entry.isForwarded:", "case false:"},
		{"no_silence_monitor", "TestSilentLeaderIsReplaced", "../../replica/consensus/view.go", "\tc.monitorSilence()\n", "c.monitor.expectsBlock = false\n"},
		{"slow_leader_stays", "TestThreeHealthyReplicas", "../../replica/consensus/leader_monitor.go", "m.slowTime == limit", "false"},
		{"slow_watcher_stays", "TestThreeHealthyReplicas", "../../clients/tracking/machine.go", "m.maybeSampleWatch(t)", ""},
		{"leader_blamed_for_distance", "TestEquallySlowReplicas", "../../replica/consensus/leader_monitor.go", "roundTripMultiple = 4", "roundTripMultiple = 0"},
		{"no_disk_probe", "TestEquallySlowReplicas", "../../replica/consensus/own_stall.go", "c.syncState()", ""},
		{"no_pace_timeout", "TestBacklogs/crawling_leader/requests", "../../replica/consensus/pace.go", "blockAllowance = 125 * time.Millisecond", "blockAllowance = time.Hour"},
		{"proposal_resent_on_timer", "TestBacklogs/large_proposal", "../../replica/consensus/ping.go", "len(frame) >= min(largeFrameBytes, c.congestionWindow/4)", "false"},
		{"dispute_on_silence", "TestCensoringLeaderCausesNoDispute", "../../replica/ledger/block/probe.go", "SilenceTimeout = time.Minute", "SilenceTimeout = 0"},
		{"read_from_one_replica", randomSeeds, "client.go", "senders[key].Len() < proof.QuorumSize", "senders[key].Len() < 1"},
		{"expiry_from_one_replica", randomSeeds, "../../clients/tracking/responses.go", "t.expired.Len() >= proof.QuorumSize", "t.expired.Len() >= 1"},
		{"read_ignores_last_vote", "TestConsensusFaults/read_between", "../../replica/query/scheduler.go",
			"s.startReads()",
			"for i := range s.dueReads { s.dueReads[i].height = 0; s.config.Consensus.(*consensus.Core).RevertExecution() }; s.startReads()"},
		{"answer_before_commit", "TestWindowSeeds", "../../replica/eventloop/read_point.go", "if p.isPending {", "if false {"},
		{"answer_after_revert", "TestWindowSeeds", "../../replica/execution/window.go", "ReadPoint.Resolve(false)", "ReadPoint.Resolve(true)"},
		{"label_omits_source", randomSeeds, "../../../label/label.go", "func (l *Label) AddEdge(from, to LedgerID) {",
			"func (l *Label) AddEdge(from, to LedgerID) { l.Entries = slices.DeleteFunc(l.Entries, " +
				"func(e Entry) bool { return e.Ledger == from && len(l.Entries) > 1 }); from = to"},
		{"label_omits_returning_ledger", randomSeeds, "../../replica/ledger/source/outcome.go", "input.Label.AddEdge(returned.Author, r.ID)",
			"input.Label = label.New(r.ID); input.Label.AddLedgers(input.State.Backing.Issuers())"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: bug.name, File: bug.file, Old: bug.correct, New: bug.defective,
			TestArguments: []string{
				".", "-timeout", "1h", "-run", bug.test,
				"-seeds", "2000", "-old-disk-seeds", "500", "-large-block-seeds", "2000", "-window-seeds", "2000", "-forgery-seeds", "500",
			},
			ExpectedOutput: ErrViolation.Error(),
		})
	}
	planted.Run(t, bugs)
}
