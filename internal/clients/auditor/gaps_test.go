package auditor

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The paths name ledger 2 as their exporter, but any feed can hold their missing moves.
func TestLaggingFeedSlowsInvestigations(t *testing.T) {
	const pathCount, version = 100, 20
	for isLagging, expectedCount := range map[bool]int{false: pathCount, true: int(time.Minute / (version * laggingDelayPerMove))} {
		a, start := &auditor{tracker: &tracker{paths: newPathTracker(1000)}}, time.Unix(1, 0)
		for index := range byte(pathCount) {
			a.tracker.paths.addMove(receipt.ID{index}, newMove(0, false, 0, 1), false, start)
			a.tracker.paths.addMove(receipt.ID{index}, newMove(version, false, 2, 1), false, start)
		}
		start = start.Add(2 * brokenPathDelay)
		for ledger := range testLedgerCount {
			if ledger != 3 || !isLagging {
				a.caughtUpAt[ledger].Store(start.UnixNano())
			}
		}
		var schedule gapSchedule
		takenCount := 0
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += gapInvestigationInterval {
			_, found := a.takeDuePath(&schedule, label.NewRangeSet(testLedgerCount), start.Add(elapsed))
			if found {
				takenCount++
			}
		}
		if takenCount < expectedCount || isLagging && takenCount > expectedCount {
			t.Errorf("%d investigations started in a minute with isLagging %t, expected %d", takenCount, isLagging, expectedCount)
		}
	}
}
