package auditor

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// One receipt alternates between ledgers 0 and 1 every minute. Ledger 2 has exported another one twice without an arrival.
func TestRecentGapIsFoundBeforeALongArchiveIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const height = 1 << 20
		honestID, forgedID := receipt.ID{1}, receipt.ID{2}
		a := newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil))
		paths := a.tracker.paths
		findStageHeight := func(_ context.Context, stage int64) uint64 { return height - uint64(computeStageAge(stage).Minutes()) }
		for ledger := range label.LedgerID(2) {
			b := newBackfill(a, ledger, height)
			paths.addMove(forgedID, newMove(5*uint64(ledger), false, 2, ledger), true, time.Now())
			go b.runStages(t.Context(), findStageHeight, func(ctx context.Context) {
				if b.remaining.Through%2 == uint64(ledger) {
					paths.addMove(honestID, newMove(b.remaining.Through, false, 1-ledger, ledger), true, time.Now())
				}
				b.remaining.Through--
				b.markAdvancing(0)
				timing.Sleep(ctx, time.Duration(1+9*ledger)*10*time.Millisecond)
			})
		}
		for step := 0; a.backfillStage.Load() < 2; step++ {
			time.Sleep(gapInvestigationInterval)
			a.maybeFinishStage(time.Now())
			if len(paths.broken) != int(min(a.backfillStage.Load(), 1)) || step > 100 {
				t.Fatalf("%d paths are broken at step %d of stage %d, expected the forged one from stage 1 on", len(paths.broken), step, a.backfillStage.Load())
			}
		}
	})
}
