package client

import (
	"context"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// computeProgress returns the progress at ledger after its answer current. A dispute that ended before the first read is not missed.
func (p AlertPosition) computeProgress(ledger label.LedgerID, current api.SuspectsResult) AlertProgress {
	previous, wasRead := p[ledger]
	progress := previous.removeEndedDisputes(current)
	for exporter, answered := range current.Answered {
		isReported := previous.Reported.Disputed.Contains(exporter) && answered.OpenedHeight <= previous.OpenedHeights[exporter]
		if wasRead && answered.AnswerHeight > previous.LastAnswerHeight && !isReported {
			progress.Missed.Add(exporter)
		}
		progress.LastAnswerHeight = max(progress.LastAnswerHeight, answered.AnswerHeight)
	}
	// The alerts of a present dispute cover the same receipts.
	progress.Missed = progress.Missed.Subtract(current.Disputed.Subtract(progress.Partial.Disputed))
	return progress
}

func (p *AlertProgress) listAnswerHeights(current api.SuspectsResult) map[label.LedgerID]uint64 {
	heights := map[label.LedgerID]uint64{}
	for exporter := range p.Missed.All() {
		heights[exporter] = current.Answered[exporter].AnswerHeight
	}
	return heights
}

// alertHoldings are an owner's receipts at one ledger.
type alertHoldings struct {
	views []*message.ReceiptView
	// answerHeights has, by exporter, the end of each missed dispute.
	answerHeights map[label.LedgerID]uint64
	// arrivalHeights has the arrivals after the first of answerHeights.
	arrivalHeights map[receiptCopy]uint64
}

// receiptCopy tells a receipt from a forgery under its ID. A slot key cannot, because events have none.
type receiptCopy struct {
	id      receipt.ID
	variant receipt.Variant
}

func identifyCopy(view *message.ReceiptView) receiptCopy {
	return receiptCopy{view.State.ID, listing.ComputeVariant(&view.State)}
}

// selectEarlierDisputes returns those of unreported that disputed view while the owner held it, and no longer do.
// One without an answer height has answered between the poll and the listing.
func (h *alertHoldings) selectEarlierDisputes(view *message.ReceiptView, unreported label.Set) (exporters label.Set) {
	for exporter := range unreported.Intersect(view.Label.Ledgers()).Subtract(view.Label.DisputedBy).All() {
		if answerHeight, isMissed := h.answerHeights[exporter]; !isMissed || h.arrivalHeights[identifyCopy(view)] <= answerHeight {
			exporters.Add(exporter)
		}
	}
	return exporters
}

// readArrivals sets h.arrivalHeights. It must follow the listing of h.views. It skips
// a feed that is pruned or takes over feedTimeout, so that no alert waits for it.
func (h *alertHoldings) readArrivals(ctx context.Context, c *Client, owner Owner, ledger label.LedgerID) error {
	if len(h.answerHeights) == 0 || len(h.views) == 0 {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	h.arrivalHeights = map[receiptCopy]uint64{}
	for height := slices.Min(slices.Collect(maps.Values(h.answerHeights))); ; {
		page, err := c.readLedgerFeed(readContext, owner, ledger, height)
		for _, event := range page.Events {
			for index := range event.Details.Receipts {
				if event.Details.Kind != message.EventDisputeNotice {
					h.arrivalHeights[identifyCopy(&event.Details.Receipts[index])] = event.Height
				}
			}
		}
		if err != nil || !page.HasMore {
			return ctx.Err()
		}
		height = page.Next[ledger]
	}
}
