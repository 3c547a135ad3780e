package auditor

import (
	"bytes"
	"context"
	"errors"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// Poll intervals after an answer with new blocks, and without.
	pollInterval     = 400 * time.Millisecond
	idlePollInterval = time.Second
	pollTimeout      = 2 * time.Second
	// maxHeightDifference is how far apart two replicas may be before the follower asks another pair.
	maxHeightDifference = 8
	// maxPendingSkips keeps the gaps of a running and of the next backfill below maxHeightRanges, past which they would count as audited.
	maxPendingSkips = maxHeightRanges / 4
)

// follower reads one ledger's observations. It accepts a block when two replicas give
// equal observations for it, so a lying replica can neither hide nor invent one.
type follower struct {
	*auditor
	ledger       label.LedgerID
	firstReplica uint8
	// height is that of the last audited block, or math.MaxUint64 before the first answer.
	height uint64
	// returnHeights holds the audited blocks whose restorations are not added yet.
	returnHeights []uint64
	// target is what the oldest poll that is not audited completely has reported. Its time is zero if there is none.
	target pollResult
	// backlogs has, if the last page was full, the number of blocks that each of the two replicas had beyond it.
	backlogs [2]uint64
	// skipped covers the blocks that had left the replicas' memory, and for which no backfill has started.
	skipped   auditquery.HeightRange
	skipCount int
	// isReadingSkipped is set while such a backfill runs.
	isReadingSkipped atomic.Bool
}

type pollResult struct {
	startTime time.Time
	height    uint64
}

func newFollower(a *auditor, ledger label.LedgerID, factory promauto.Factory) *follower {
	f := &follower{auditor: a, ledger: ledger, firstReplica: a.options.FirstReplica, height: math.MaxUint64}
	f.caughtUpAt[f.ledger].Store(time.Now().UnixNano())
	f.backfillDeadlines[ledger].Store(time.Now().Add(backfillStallTimeout).UnixNano())
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lag_seconds", Help: "Time since the auditor had checked every committed block of the ledger.",
		ConstLabels: prometheus.Labels{"ledger": strconv.Itoa(int(ledger))},
	}, func() float64 {
		if f.client.Keyring().RetiredLedgers().Contains(ledger) {
			return 0
		}
		return time.Since(time.Unix(0, f.caughtUpAt[f.ledger].Load())).Seconds()
	})
	return f
}

func (f *follower) followLedger(ctx context.Context) error {
	var backfills sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer backfills.Wait()
	defer cancel()
	isBackfillStarted, previousFirstReplica := false, f.firstReplica
	for failureCount := 0; ctx.Err() == nil; {
		startTime := time.Now()
		pair := replicaPair{ledger: f.ledger, firstReplica: f.firstReplica, isRetry: f.firstReplica != previousFirstReplica}
		recent := auditquery.RecentRange{After: f.height, PageBytes: auditquery.MaxRecentPageBytes}
		if failureCount > 0 { // The link may be too slow for a large page.
			recent.PageBytes = auditquery.PageBytes
		}
		pages, errs := f.queryPair(ctx, pair, auditquery.QueryRecentObservations, recent)
		previousFirstReplica = f.firstReplica
		isBoth := func(target error) bool { return errors.Is(errs[0], target) && errors.Is(errs[1], target) }
		if isBoth(client.ErrPermissionDenied) || isBoth(client.ErrUnauthenticated) {
			if f.refusingCount.Add(1) == int64(f.client.Keyring().RemainingLedgers().Len()) {
				return errs[0]
			}
			// A dishonest ledger must not be able to stop the auditor.
			timing.Sleep(ctx, manifestInterval)
			f.refusingCount.Add(-1)
		}
		if err := errors.Join(errs[:]...); err != nil {
			f.firstReplica++
			failureCount++
			if failureCount == proof.ReplicaCount {
				f.logger.Warn("cannot follow a ledger", "ledger", f.ledger, "error", err)
			}
			timing.Sleep(ctx, computeRetryDelay(failureCount))
			continue
		}
		failureCount = 0
		delay := f.auditPages(&pages[0], &pages[1])
		f.addRestorations(ctx, f.ledger, f.firstReplica, f.returnHeights, false)
		f.returnHeights = nil
		if !f.maybeReadSkippedBlocks(ctx, &backfills) {
			f.updateCaughtUpTime(pollResult{startTime, max(pages[0].Height, pages[1].Height)})
		}
		if !isBackfillStarted && f.height != math.MaxUint64 {
			isBackfillStarted = true
			b := newBackfill(f.auditor, f.ledger, f.height)
			backfills.Go(func() { b.readArchive(ctx) })
		}
		timing.Sleep(ctx, delay)
	}
	return nil
}

// maybeReadSkippedBlocks reports whether any skipped block is still unaudited.
func (f *follower) maybeReadSkippedBlocks(ctx context.Context, backfills *sync.WaitGroup) (hasSkippedBlocks bool) {
	if f.isReadingSkipped.Load() {
		return true
	}
	if f.skipped == (auditquery.HeightRange{}) {
		return false
	}
	b := newSkippedBackfill(f.auditor, f.ledger, f.firstReplica, f.skipped)
	f.skipped, f.skipCount = auditquery.HeightRange{}, 0
	f.isReadingSkipped.Store(true)
	backfills.Go(func() {
		defer f.isReadingSkipped.Store(false)
		b.readSkippedBlocks(ctx)
	})
	return true
}

// skipBlocks continues after height, and leaves the blocks up to it to a backfill. A replica reads
// its archive more slowly than a busy ledger grows, so a feed that read them itself would stay behind.
func (f *follower) skipBlocks(height uint64) {
	if f.skipCount == maxPendingSkips {
		return
	}
	f.skipCount++
	if f.skipped == (auditquery.HeightRange{}) {
		f.skipped.After = f.height
	}
	f.height, f.skipped.Through, f.backlogs = height, height, [2]uint64{}
}

// updateCaughtUpTime counts a poll only once every block that it reported is audited. If the ledger
// stops before that, the paths through the unread blocks would otherwise pass for real gaps.
func (f *follower) updateCaughtUpTime(latest pollResult) {
	switch {
	case f.height == math.MaxUint64:
	case f.height >= latest.height:
		f.caughtUpAt[f.ledger].Store(latest.startTime.UnixNano())
		f.target = pollResult{}
	case f.target.startTime.IsZero():
		f.target = latest
	case f.height >= f.target.height:
		f.caughtUpAt[f.ledger].Store(f.target.startTime.UnixNano())
		f.target = latest
	case latest.height < f.target.height: // A lying replica may have reported that height.
		f.target = latest
	}
}

func computeRetryDelay(failureCount int) time.Duration {
	return min(time.Duration(failureCount)*pollInterval/proof.ReplicaCount, idlePollInterval)
}

// auditPages audits the blocks on which two answers agree, and returns the delay before the next poll.
func (f *follower) auditPages(first, second *auditquery.Page) time.Duration {
	lowest, highest := min(first.Height, second.Height), max(first.Height, second.Height)
	if f.height == math.MaxUint64 {
		// A false low height would move the archive from the backfill to this feed, which has no rate limit.
		if highest-lowest > maxHeightDifference {
			f.firstReplica++
			return pollInterval / proof.ReplicaCount
		}
		f.height = lowest
		return 0
	}
	if baseHeight := min(max(first.Cursor, second.Cursor), lowest); baseHeight > f.height {
		f.skipBlocks(baseHeight + (lowest-baseHeight)/4) // The oldest blocks are about to leave the memory too.
		f.firstReplica++
		return pollInterval / proof.ReplicaCount
	}
	blockCount, byteCount := 0, 0
	for ; blockCount < min(len(first.Items), len(second.Items)) && bytes.Equal(first.Items[blockCount], second.Items[blockCount]); blockCount++ {
		f.height++
		byteCount += len(first.Items[blockCount])
		hasReturn := f.auditBlock(f.ledger, f.height, first.Items[blockCount], false)
		if hasReturn {
			f.returnHeights = append(f.returnHeights, f.height)
		}
	}
	isPageFull := (byteCount >= auditquery.PageBytes || blockCount == auditquery.MaxPageBlocks) && lowest > f.height
	isCatchingUp := f.updateBacklogs(isPageFull, first.Height, second.Height)
	switch {
	case isCatchingUp:
		return 0
	case isPageFull:
		f.firstReplica++
		return 0
	case highest > f.height && (blockCount == 0 || highest-f.height > maxHeightDifference):
		f.firstReplica++
		return pollInterval / proof.ReplicaCount
	case blockCount == 0:
		return idlePollInterval
	default:
		return pollInterval
	}
}

// updateBacklogs reports whether full pages gain on both replicas' heights. One of these
// is true, so a lying replica cannot keep the follower behind by sending its pages slowly.
func (f *follower) updateBacklogs(isPageFull bool, firstHeight, secondHeight uint64) (isCatchingUp bool) {
	previous, current := f.backlogs, [2]uint64{firstHeight - f.height, secondHeight - f.height}
	isCatchingUp = isPageFull && (previous == [2]uint64{} || current[0] < previous[0] && current[1] < previous[1])
	f.backlogs = [2]uint64{}
	if isCatchingUp {
		f.backlogs = current
	}
	return isCatchingUp
}
