package retirement

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxPassCount bounds the passes over one registry. An honest issuer's second pass finds nothing.
	maxPassCount = 8
	// maxOpenReclaims bounds the uncommitted requests to one issuer, so that its blocks keep room for other clients' orders.
	maxOpenReclaims = 4
	// minBatchSize is the number of listed IDs at which they are submitted.
	minBatchSize = 4 * maxOpenReclaims * message.MaxReceiptIDs
	// batchesPerReport is the number of batches between two reports of an issuer's progress.
	batchesPerReport = 8
)

// listStranded passes each page of issuer's stranded entries to visit. The pages come from replicas that have
// every block committed before the call, so a replica that is behind cannot confirm a liar's omission.
func (r *run) listStranded(ctx context.Context, issuer label.LedgerID, visit func(page *reclaim.StrandedPage) error) error {
	height, err := r.Network.GetHeight(ctx, issuer)
	if err != nil {
		return err
	}
	for query := (reclaim.StrandedQuery{Retired: r.retired, MinHeight: height}); ; {
		answer, err := queryEncoded(ctx, r.Network, issuer, reclaim.QueryStranded, query)
		if err != nil {
			return err
		}
		page, err := reclaim.ParseStrandedPage(answer)
		if err == nil {
			err = visit(&page)
		}
		switch {
		case err != nil || page.NextSlot == 0:
			return err
		case page.NextSlot <= query.StartSlot:
			return fmt.Errorf("the next slot of its registry is %d, expected more than %d", page.NextSlot, query.StartSlot)
		}
		query.StartSlot = page.NextSlot
	}
}

// reclaimStranded returns once a pass over issuer's registry has found no stranded entry.
func (r *run) reclaimStranded(ctx context.Context, issuer label.LedgerID) error {
	for passCount := 1; ; passCount++ {
		err := r.waitForSeals(ctx, issuer)
		if err != nil {
			return err
		}
		listedCount, err := r.runReclaimPass(ctx, issuer)
		switch {
		case err != nil:
			return err
		case listedCount == 0:
			return r.reportUnlocated(ctx, issuer)
		case passCount == maxPassCount:
			return fmt.Errorf("it has listed %d stranded receipts in pass %d over its registry, expected none", listedCount, passCount)
		}
	}
}

func (r *run) runReclaimPass(ctx context.Context, issuer label.LedgerID) (listedCount int, err error) {
	var batch []receipt.ID
	batchCount := 0
	err = r.listStranded(ctx, issuer, func(page *reclaim.StrandedPage) error {
		for index := range page.States {
			batch = append(batch, page.States[index].ID)
		}
		isLast := page.NextSlot == 0
		if len(batch) < minBatchSize && !isLast {
			return nil
		}
		err := r.submitReclaims(ctx, issuer, batch)
		listedCount, batchCount, batch = listedCount+len(batch), batchCount+1, batch[:0]
		if err == nil && listedCount > 0 && (isLast || batchCount%batchesPerReport == 0) {
			r.ReportProgress("Ledger %d has reclaimed %d receipts.", issuer, listedCount)
		}
		return err
	})
	return listedCount, err
}

// submitReclaims reports only what its own requests have replaced. The issuer skips an ID that another run has reclaimed.
func (r *run) submitReclaims(ctx context.Context, issuer label.LedgerID, ids []receipt.ID) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(r.MaxConcurrency, maxOpenReclaims))
	for chunk := range slices.Chunk(ids, message.MaxReceiptIDs) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			event, err := r.Network.SubmitRequest(ctx, issuer, message.RequestReclaim, reclaim.EncodeIDs(chunk))
			if err != nil {
				return err
			}
			for index := range event.Receipts {
				r.report.addShare(&event.Receipts[index].State, issuer)
			}
			return nil
		})
	}
	return group.Wait()
}
