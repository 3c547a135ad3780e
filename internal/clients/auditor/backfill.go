package auditor

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// backfillDelayFactor times the duration of a query separates it from the next,
	// so a replica reads its archive for an auditor at most 5% of the time.
	backfillDelayFactor = 19
	// A query takes fewer blocks after one that exceeded either of these.
	backfillQueryDuration = 500 * time.Millisecond
	backfillQueryBytes    = auditquery.PageBytes / 4
	// backfillStallTimeout is how long after it was due a query must have succeeded.
	backfillStallTimeout = pollTimeout + idlePollInterval
)

// backfill audits archived blocks, newest first: those that precede the auditor's start
// and are not in its checkpoint, or those that a follower has skipped.
type backfill struct {
	*auditor
	ledger       label.LedgerID
	firstReplica uint8
	// isOld is false for skipped blocks. They count as new, and only the replicas' query budgets limit their rate.
	isOld bool
	// remaining is the range that is being read. It is empty only if earlier is.
	remaining auditquery.HeightRange
	earlier   heightSet
	// stageHeight is the highest block that the current stage omits.
	stageHeight uint64
	// queryBlockCount is the size of the next query.
	queryBlockCount uint64
	// prunedPairCount is the number of successive pairs of replicas that lacked the next block.
	prunedPairCount int
	// isRetry is set if the last query failed.
	isRetry bool
	// needsLeader is set once a replica has lacked a block, since the leader may be one of only two that have it.
	needsLeader bool
	// returnHeights is as for a follower.
	returnHeights []uint64
}

func newBackfill(a *auditor, ledger label.LedgerID, height uint64) *backfill {
	b := &backfill{auditor: a, ledger: ledger, firstReplica: a.options.FirstReplica, isOld: true, queryBlockCount: 1}
	b.earlier, b.returnHeights = a.progress.listUnaudited(ledger, auditquery.HeightRange{After: height - min(height, a.options.HistoryBlocks), Through: height})
	b.maybeStartEarlierRange()
	return b
}

func newSkippedBackfill(a *auditor, ledger label.LedgerID, firstReplica uint8, skipped auditquery.HeightRange) *backfill {
	b := &backfill{auditor: a, ledger: ledger, firstReplica: firstReplica % proof.ReplicaCount, queryBlockCount: 1}
	b.earlier, _ = a.progress.listUnaudited(ledger, skipped)
	b.maybeStartEarlierRange()
	return b
}

func (b *backfill) maybeStartEarlierRange() {
	last := len(b.earlier) - 1
	if b.remaining.After == b.remaining.Through && last >= 0 {
		b.remaining, b.earlier = b.earlier[last], b.earlier[:last]
	}
}

func (b *backfill) countRemainingBlocks() uint64 {
	count := b.remaining.Through - b.remaining.After
	for _, heights := range b.earlier {
		count += heights.Through - heights.After
	}
	return count
}

func (b *backfill) countStageBlocks() uint64 {
	return b.remaining.Through - min(max(b.remaining.After, b.stageHeight), b.remaining.Through)
}

func (b *backfill) getNextRange() auditquery.HeightRange {
	return auditquery.HeightRange{After: b.remaining.Through - min(b.queryBlockCount, b.countStageBlocks()), Through: b.remaining.Through}
}

func (b *backfill) readArchive(ctx context.Context) {
	b.backfillBlockCount.Add(float64(b.countRemainingBlocks()))
	b.addRestorations(ctx, b.ledger, b.firstReplica, b.returnHeights, true)
	b.returnHeights = nil
	b.runStages(ctx, b.findStageHeight, b.readNextRange)
}

func (b *backfill) readSkippedBlocks(ctx context.Context) {
	b.backfillBlockCount.Add(float64(b.countRemainingBlocks()))
	for ctx.Err() == nil && b.countRemainingBlocks() > 0 {
		b.readNextRange(ctx)
	}
}

// computeDelay returns the pause that follows queries of the given duration.
func (b *backfill) computeDelay(duration time.Duration) time.Duration {
	if !b.isOld {
		return 0
	}
	return backfillDelayFactor * duration
}

// readNextRange makes one query, and waits until the next one is due.
func (b *backfill) readNextRange(ctx context.Context) {
	startTime, previousCount := time.Now(), b.countRemainingBlocks()
	pages, errs := b.queryPair(ctx, selectArchivePair(b.ledger, b.firstReplica, b.isRetry || b.needsLeader), auditquery.QueryObservations, b.getNextRange())
	delay := b.handlePages(pages, errors.Join(errs[:]...), time.Since(startTime))
	startTime, b.isRetry = time.Now(), b.countRemainingBlocks() == previousCount
	b.addRestorations(ctx, b.ledger, b.firstReplica, b.returnHeights, b.isOld)
	b.returnHeights = nil
	b.backfillBlockCount.Sub(float64(previousCount - b.countRemainingBlocks()))
	if b.countRemainingBlocks() == 0 {
		return
	}
	delay += b.computeDelay(time.Since(startTime))
	if b.isOld && !b.isRetry {
		b.markAdvancing(delay)
	}
	timing.Sleep(ctx, delay)
}

// handlePages audits the answers for getNextRange if they are complete and
// equal, and returns the delay before the next query.
func (b *backfill) handlePages(pages [2]auditquery.Page, err error, duration time.Duration) time.Duration {
	heights, blocks := b.getNextRange(), pages[0].Items
	b.needsLeader = b.needsLeader || errors.Is(err, client.ErrPruned)
	if errors.Is(err, client.ErrPruned) && b.queryBlockCount == 1 {
		b.prunedPairCount++
	} else {
		b.prunedPairCount = 0
	}
	if b.prunedPairCount > archivePairCount {
		if b.isOld {
			b.logger.Warn("the backfill ends at pruned blocks", "ledger", b.ledger, "through_height", heights.Through)
		} else {
			b.logger.Error("skipping pruned blocks, which stay unaudited", "ledger", b.ledger, "through_height", heights.Through)
		}
		b.remaining.After, b.earlier = b.remaining.Through, nil
		return 0
	}
	if err != nil || uint64(len(blocks)) != heights.Through-heights.After || !slices.EqualFunc(blocks, pages[1].Items, bytes.Equal) {
		b.firstReplica++
		b.queryBlockCount = 1
		return idlePollInterval + duration
	}
	size := 0
	for _, block := range slices.Backward(blocks) {
		hasReturn := b.auditBlock(b.ledger, b.remaining.Through, block, b.isOld)
		if hasReturn {
			b.returnHeights = append(b.returnHeights, b.remaining.Through)
		}
		b.remaining.Through--
		size += len(block)
	}
	b.maybeStartEarlierRange()
	if duration > backfillQueryDuration || size > backfillQueryBytes {
		b.queryBlockCount = max(b.queryBlockCount/2, 1)
	} else {
		b.queryBlockCount = min(2*b.queryBlockCount, auditquery.MaxPageBlocks)
	}
	return b.computeDelay(duration)
}
