package auditor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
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
// only the order, so they come from the events. A block that stays unread costs an investigation.
func (a *auditor) addRestorations(ctx context.Context, ledger label.LedgerID, firstReplica uint8, heights []uint64, isOld bool) {
	for _, height := range heights {
		selection := auditquery.HeightRange{After: height - 1, Through: height, EventKind: message.EventRestored}
		for attempt := 0; attempt < proof.ReplicaCount && ctx.Err() == nil; attempt++ {
			pages, errs := a.queryPair(ctx, ledger, firstReplica, auditquery.QueryEvents, selection)
			restorations := listRestorations(pages[0])
			if errors.Join(errs[:]...) != nil || len(pages[0].Items) != 1 || !slices.Equal(restorations, listRestorations(pages[1])) {
				firstReplica++
				continue
			}
			for _, restored := range restorations {
				a.tracker.paths.addMove(restored.exported.ID, newMove(restored.exported.Version, true, restored.destination, ledger), isOld, time.Now())
			}
			break
		}
	}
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
