package retirement

import (
	"context"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxUnlocatedDigests bounds UnlocatedEntries.Digests.
const maxUnlocatedDigests = 1024

// UnlocatedEntries are those that Issuer cannot reclaim, because it knows neither their owners nor their ledgers.
type UnlocatedEntries struct {
	Issuer label.LedgerID `json:"issuer"`
	Count  int            `json:"count"`
	// Digests holds the first of them.
	Digests []receipt.Digest `json:"digests"`
}

func (r *run) listUnlocated(ctx context.Context, issuer label.LedgerID) (UnlocatedEntries, error) {
	entries := UnlocatedEntries{Issuer: issuer}
	for slot := uint64(0); ; {
		page, err := queryLedger[reclaim.UnlocatedPage](ctx, r.Network, issuer, reclaim.QueryUnlocated, slot)
		entries.Count += len(page.Digests)
		entries.Digests = append(entries.Digests, page.Digests[:min(len(page.Digests), maxUnlocatedDigests-len(entries.Digests))]...)
		if err != nil || page.NextSlot <= slot {
			return entries, err
		}
		slot = page.NextSlot
	}
}

func (r *run) reportUnlocated(ctx context.Context, issuer label.LedgerID) error {
	entries, err := r.listUnlocated(ctx, issuer)
	if err == nil && entries.Count > 0 {
		r.report.addUnlocated(entries)
	}
	return err
}
