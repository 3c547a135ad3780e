package retirement

import (
	"context"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
)

// EstimateReclaims returns what RetireLedger would report for ledger if its open orders were refused. It submits nothing.
func EstimateReclaims(ctx context.Context, config Config, ledger label.LedgerID) (Report, error) {
	r := newRun(config, ledger)
	err := r.callLedgers(ctx, r.remaining, r.estimateStranded)
	if err == nil {
		err = r.callLedgers(ctx, r.remaining, r.estimateUnresolved)
	}
	if err == nil {
		err = r.callLedgers(ctx, r.remaining, r.reportUnlocated)
	}
	return r.report.buildReport(r.retired), err
}

func (r *run) estimateStranded(ctx context.Context, issuer label.LedgerID) error {
	return r.listStranded(ctx, issuer, func(page *reclaim.StrandedPage) error {
		for index := range page.States {
			r.report.addShare(&page.States[index], issuer)
		}
		return nil
	})
}

func (r *run) estimateUnresolved(ctx context.Context, issuer label.LedgerID) error {
	for cursor := new(reclaim.Cursor); cursor != nil; {
		page, err := queryLedger[reclaim.UnresolvedPage](ctx, r.Network, issuer, reclaim.QueryUnresolved, reclaim.UnresolvedQuery{Retired: r.retired, Cursor: *cursor})
		if err != nil {
			return err
		}
		states, err := reclaim.ParseStates(page.States)
		if err != nil {
			return err
		}
		for index := range states {
			r.report.addShare(&states[index], issuer)
		}
		cursor = page.Next
	}
	return nil
}
