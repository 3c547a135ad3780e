package auditor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// restoration is an exported version that its destination returned.
type restoration struct {
	exported    message.ReceiptVersion
	destination label.LedgerID
}

// addRestorations adds the moves back to ledger in its blocks at heights. The observation of a Return names
// only the order, so they come from the events.
func (a *auditor) addRestorations(ctx context.Context, ledger label.LedgerID, firstReplica uint8, heights []uint64, isOld bool) {
	firstReplica %= proof.ReplicaCount
	for _, height := range heights {
		selection := auditquery.HeightRange{After: height - 1, Through: height, EventKind: message.EventRestored}
		initialReplica := firstReplica
		restorations := readRestorations(ctx, &firstReplica, func() ([2]auditquery.Page, [2]error) {
			return a.queryPair(ctx, selectArchivePair(ledger, firstReplica, firstReplica != initialReplica), auditquery.QueryEvents, selection)
		})
		if ctx.Err() != nil {
			return
		}
		a.progress.mutex.Lock()
		for _, restored := range restorations {
			a.tracker.paths.addMove(restored.exported.ID, newMove(restored.exported.Version, true, restored.destination, ledger), isOld, time.Now())
		}
		delete(a.progress.ledgers[ledger].returnHeights, height)
		a.progress.mutex.Unlock()
	}
}

// readRestorations advances firstReplica until a pair of replicas agrees or has pruned the block. It outlasts
// an outage, because each restoration that it skipped would cause a search of every archive.
func readRestorations(ctx context.Context, firstReplica *uint8, queryPair func() ([2]auditquery.Page, [2]error)) []restoration {
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		pages, errs := queryPair()
		if errors.Is(errs[0], client.ErrPruned) && errors.Is(errs[1], client.ErrPruned) {
			break
		}
		restorations := listRestorations(pages[0])
		if errors.Join(errs[:]...) == nil && len(pages[0].Items) == 1 && len(pages[1].Items) == 1 && slices.Equal(restorations, listRestorations(pages[1])) {
			return restorations
		}
		*firstReplica++
		timing.Sleep(ctx, computeRetryDelay(failureCount))
	}
	return nil
}

// listRestorations skips what does not decode. The comparison with a second replica detects that.
func listRestorations(page auditquery.Page) (restorations []restoration) {
	for _, block := range page.Items {
		reader := codec.NewReader(auditquery.SelectEvents(block, message.EventRestored))
		for reader.Len() > 0 {
			event, err := message.ParseEvent(reader.ReadBytes())
			if err != nil {
				continue
			}
			for _, view := range event.Receipts {
				restorations = append(restorations, restoration{message.ReceiptVersion{ID: view.State.ID, Version: view.State.Version - 1}, event.Ledger})
			}
		}
	}
	return restorations
}
