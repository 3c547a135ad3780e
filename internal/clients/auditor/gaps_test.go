package auditor

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The paths name ledger 2 as their exporter, but any feed can hold their missing moves.
func TestFalselyBrokenPathsSlowInvestigations(t *testing.T) {
	const pathCount, version = 100, 20
	const pollCount = int(time.Minute / gapInvestigationInterval)
	const slowCount = int(time.Minute / (version * laggingDelayPerMove))
	const unchallengedCount = int(time.Minute / (version * unchallengedDelayPerMove))
	for name, test := range map[string]struct {
		// Ledger 3 is current for the first currentPollCount polls.
		currentPollCount, minCount, maxCount int
		backfillDeadline, finishedStageCount int64
		// Otherwise each investigation ends at once with a challenge.
		isUnchallenged bool
	}{
		"no_lag":                     {currentPollCount: pollCount, minCount: pathCount, maxCount: pollCount},
		"lag_before_the_paths_broke": {minCount: slowCount, maxCount: slowCount},
		"later_outage":               {currentPollCount: 1, minCount: slowCount, maxCount: slowCount + int(maxFeedLag/gapInvestigationInterval) + 1},
		"first_backfill_stage":       {currentPollCount: pollCount, backfillDeadline: 1, minCount: slowCount, maxCount: slowCount},
		"later_backfill_stage":       {currentPollCount: pollCount, backfillDeadline: 1, finishedStageCount: 1, minCount: pathCount, maxCount: pollCount},
		"no_challenge":               {currentPollCount: pollCount, isUnchallenged: true, minCount: unchallengedCount, maxCount: unchallengedCount},
	} {
		a, start := &auditor{tracker: &tracker{paths: newPathTracker(1000)}}, time.Unix(1, 0)
		for index := range byte(pathCount) {
			a.tracker.paths.addMove(receipt.ID{index}, newMove(0, false, 0, 1), false, start)
			a.tracker.paths.addMove(receipt.ID{index}, newMove(version, false, 2, 1), false, start)
		}
		a.backfillDeadlines[3].Store(test.backfillDeadline)
		a.finishedStageCounts[3].Store(test.finishedStageCount)
		var schedule gapSchedule
		takenCount := 0
		for pollIndex := range pollCount {
			now := start.Add(2*brokenPathDelay + time.Duration(pollIndex)*gapInvestigationInterval)
			for ledger := range testLedgerCount {
				if ledger != 3 || pollIndex < test.currentPollCount {
					a.caughtUpAt[ledger].Store(now.UnixNano())
				}
			}
			taken, found := a.takeDuePath(&schedule, label.NewRangeSet(testLedgerCount), now)
			if found {
				takenCount++
			}
			if found && !test.isUnchallenged {
				schedule.updateNextTime(taken, true, now)
			}
		}
		if takenCount < test.minCount || takenCount > test.maxCount {
			t.Errorf("%s: %d investigations started in a minute, expected %d to %d", name, takenCount, test.minCount, test.maxCount)
		}
	}
}

func TestFeedIsCurrentOnlyThroughItsAuditedBlocks(t *testing.T) {
	f := &follower{auditor: &auditor{}}
	for index, poll := range []struct {
		reportedHeight, auditedHeight uint64
		expectedTime                  int64
	}{{10, 10, 1}, {12, 11, 1}, {14, 13, 2}, {1000, 14, 3}, {16, 15, 3}, {18, 17, 5}} {
		f.height = poll.auditedHeight
		f.updateCaughtUpTime(pollResult{time.Unix(0, int64(index+1)), poll.reportedHeight})
		if f.caughtUpAt[0].Load() != poll.expectedTime {
			t.Errorf("caughtUpAt is %d after poll %d, expected %d", f.caughtUpAt[0].Load(), index+1, poll.expectedTime)
		}
	}
}
