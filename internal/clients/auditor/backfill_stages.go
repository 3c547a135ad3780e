package auditor

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/receipt"
)

// Old paths can be checked only when all backfills have reached the same time. So they advance
// in stages, and the delay until a gap is found depends on its age, not on that of the archive.
const (
	firstStageAge     = time.Hour
	stageGrowthFactor = 4
	// lastStage reaches back 120 years.
	lastStage = 10
	// resumeStallExtension lets ledgers restart together with the auditor. Until their blocks
	// since the checkpoint are read, each receipt that moved in them would have a broken path.
	resumeStallExtension = time.Minute
)

func computeStageAge(stage int64) time.Duration {
	return firstStageAge * time.Duration(math.Pow(stageGrowthFactor, float64(stage)))
}

// findStageHeight returns the height at which stage ends. It is 0 for a ledger that cannot tell.
func (b *backfill) findStageHeight(ctx context.Context, stage int64) (height uint64) {
	if stage >= lastStage {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	body, _ := json.Marshal(receipt.NewTimestamp(b.startTime.Add(-computeStageAge(stage)))) // A Timestamp always marshals.
	answer, err := b.client.QueryMatching(ctx, b.ledger, auditquery.QueryHeightBefore, body)
	if err != nil || boundedjson.Unmarshal(answer, &height) != nil {
		return 0
	}
	return height
}

// runStages calls readNextRange until no block remains, and pauses at each height from findStageHeight.
func (b *backfill) runStages(ctx context.Context, findStageHeight func(context.Context, int64) uint64, readNextRange func(context.Context)) {
	for ctx.Err() == nil && b.countRemainingBlocks() > 0 {
		stage := b.backfillStage.Load()
		b.markAdvancing(pollTimeout)
		b.stageHeight = findStageHeight(ctx, stage)
		for ctx.Err() == nil && b.countStageBlocks() > 0 {
			readNextRange(ctx)
		}
		b.finishedStageCounts[b.ledger].Store(stage + 1)
		for ctx.Err() == nil && b.countRemainingBlocks() > 0 && b.backfillStage.Load() == stage {
			b.markAdvancing(pollInterval)
			timing.Sleep(ctx, pollInterval)
		}
	}
	b.backfillDeadlines[b.ledger].Store(0)
}

// markAdvancing makes the other backfills wait for this one, whose next step is due after delay.
func (b *backfill) markAdvancing(delay time.Duration) {
	b.backfillDeadlines[b.ledger].Store(time.Now().Add(delay + backfillStallTimeout).UnixNano())
}

// awaitResumedBackfills makes the current stage wait for each ledger of the checkpoint.
func (a *auditor) awaitResumedBackfills() {
	a.stallExtension = resumeStallExtension
	for ledger := range a.progress.ledgers {
		if len(a.progress.ledgers[ledger].audited) > 0 {
			a.backfillDeadlines[ledger].Store(time.Now().UnixNano())
		}
	}
}

// maybeFinishStage joins the old paths unless a backfill is still in the current stage. It ignores stalled
// ones, so that a ledger that is down does not hold back the check of the others' paths.
func (a *auditor) maybeFinishStage(now time.Time) {
	a.stageMutex.Lock()
	defer a.stageMutex.Unlock()
	stage, isAwaited := a.backfillStage.Load(), false
	for ledger := range a.backfillDeadlines {
		if a.backfillDeadlines[ledger].Load() <= now.Add(-a.stallExtension).UnixNano() {
			continue
		}
		if a.finishedStageCounts[ledger].Load() <= stage {
			return
		}
		isAwaited = true
	}
	a.tracker.paths.joinOldPaths(now)
	a.stallExtension = 0
	if isAwaited {
		a.backfillStage.Add(1)
	}
}
