package auditor

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
)

const (
	// brokenPathDelay is how long a path stays broken before it is investigated. Each feed is polled
	// twice in that time. While the exporter's feed lags, the delay is up to laggingFeedDelay.
	brokenPathDelay  = 2*idlePollInterval + pollInterval
	laggingFeedDelay = time.Minute
	// gapInvestigationInterval separates the starts of two investigations, each of which searches every archive.
	gapInvestigationInterval = 500 * time.Millisecond
	// A lagging feed breaks the path of every receipt that passes through its ledger, and searches would make it lag more.
	// So investigations of such paths are separated by laggingDelayPerMove for each move searched, up to laggingFeedDelay.
	laggingDelayPerMove = 500 * time.Millisecond
	// While a feed is more than maxFeedLag behind, that delay applies to every path.
	maxFeedLag = idlePollInterval + pollTimeout
	// Whatever has broken the paths of honest ledgers must not load their replicas. So an investigation without
	// a challenge delays the next one by unchallengedDelayPerMove for each move, up to maxUnchallengedDelay.
	unchallengedDelayPerMove = 250 * time.Millisecond
	maxUnchallengedDelay     = 10 * time.Second
	// gapRetryDelay follows the start of an investigation that a ledger did not answer.
	gapRetryDelay = 30 * time.Second
	// firstMovesTimeout keeps a silent ledger from delaying a gap that the others' archives show.
	firstMovesTimeout = time.Second
	// maxRunningInvestigations applies to each exporter, which can prolong those of its own gaps.
	maxRunningInvestigations = 1 << 10
)

// investigateBrokenPaths turns the paths that stay broken into challenges, until ctx ends.
func (a *auditor) investigateBrokenPaths(ctx context.Context) {
	var investigations sync.WaitGroup
	defer investigations.Wait()
	paths := a.tracker.paths
	var schedule gapSchedule
	for ; ctx.Err() == nil; timing.Sleep(ctx, gapInvestigationInterval) {
		now := time.Now()
		a.maybeFinishStage(now)
		broken, found := a.takeDuePath(&schedule, a.client.Keyring().RemainingLedgers(), now)
		if !found {
			continue
		}
		schedule.runningIDs.Store(broken.id, broken.exporter)
		a.brokenPathCount.Inc()
		investigations.Go(func() {
			defer schedule.runningIDs.Delete(broken.id)
			isFinished, hasChallenged := a.investigateMoves(ctx, broken.id)
			schedule.updateNextTime(broken, hasChallenged, time.Now())
			if isFinished {
				paths.finishBrokenPath(broken, time.Now())
			}
		})
	}
}

type gapSchedule struct {
	nextExporter label.LedgerID
	// nextLaggingTime is the earliest start for a path that a lagging feed may explain.
	nextLaggingTime time.Time
	// nextTime is the earliest start for any path, in Unix nanoseconds.
	nextTime atomic.Int64
	// runningIDs maps the receipts under investigation, which can outlast gapRetryDelay, to their exporters.
	runningIDs sync.Map
}

func (s *gapSchedule) countRunningInvestigations() (byExporter [label.MaxLedgers]int) {
	for _, exporter := range s.runningIDs.Range {
		byExporter[exporter.(label.LedgerID)]++
	}
	return byExporter
}

// updateNextTime is called at the start and at the end of the investigation of broken.
func (s *gapSchedule) updateNextTime(broken brokenPath, hasChallenged bool, now time.Time) {
	delay := min(time.Duration(broken.ceiling/2)*unchallengedDelayPerMove, maxUnchallengedDelay)
	if hasChallenged {
		delay = 0
	}
	s.nextTime.Store(now.Add(delay).UnixNano())
}

func (a *auditor) takeDuePath(schedule *gapSchedule, ledgers label.Set, now time.Time) (brokenPath, bool) {
	if now.UnixNano() < schedule.nextTime.Load() {
		return brokenPath{}, false
	}
	allCaughtUpAt, isStarting := int64(math.MaxInt64), false
	for ledger := range ledgers.All() {
		allCaughtUpAt = min(allCaughtUpAt, a.caughtUpAt[ledger].Load())
		// Feeds start at different times, and only the first stage of a backfill adds the moves that a late one has missed.
		isStarting = isStarting || a.backfillDeadlines[ledger].Load() != 0 && a.finishedStageCounts[ledger].Load() == 0
	}
	// A ledger that is down also hides its arrivals from every search.
	isLagging := func(broken brokenPath) bool {
		return isStarting || allCaughtUpAt <= broken.since.UnixNano() || now.Sub(time.Unix(0, allCaughtUpAt)) > maxFeedLag
	}
	runningCounts := schedule.countRunningInvestigations()
	taken, found := a.tracker.paths.takeBrokenPath(schedule.nextExporter, now.Add(gapRetryDelay), func(broken brokenPath) bool {
		age, since := now.Sub(broken.since), broken.since.UnixNano()
		if age <= brokenPathDelay {
			return false
		}
		if _, isRunning := schedule.runningIDs.Load(broken.id); isRunning || isLagging(broken) && now.Before(schedule.nextLaggingTime) {
			return false
		}
		return runningCounts[broken.exporter] < maxRunningInvestigations && (a.caughtUpAt[broken.exporter].Load() > since || age > laggingFeedDelay)
	})
	if !found {
		return taken, false
	}
	schedule.nextExporter = taken.exporter + 1
	schedule.updateNextTime(taken, false, now)
	if isLagging(taken) {
		schedule.nextLaggingTime = now.Add(min(time.Duration(taken.ceiling/2)*laggingDelayPerMove, laggingFeedDelay))
	}
	return taken, true
}
