package retirement

import (
	"context"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// submitRetirements makes ledger seal each retired ledger that it has not sealed yet.
func (r *run) submitRetirements(ctx context.Context, ledger label.LedgerID) error {
	progress, err := queryLedger[reclaim.Progress](ctx, r.Network, ledger, reclaim.QueryProgress, r.retired)
	if err != nil {
		return err
	}
	for _, retirement := range r.Keyring.ListRetirements(label.NewSet(slices.Collect(maps.Keys(progress.Seals))...)) {
		_, err = r.Network.SubmitRequest(ctx, ledger, message.RequestRetire, retirement)
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForSeals returns once issuer has ended every order that concerns a retired ledger.
func (r *run) waitForSeals(ctx context.Context, issuer label.LedgerID) error {
	for pollCount := 1; ; pollCount++ {
		progress, err := queryLedger[reclaim.Progress](ctx, r.Network, issuer, reclaim.QueryProgress, r.retired)
		if err != nil {
			return err
		}
		var awaited label.Set
		for retired := range r.retired.All() {
			awaited = awaited.Union(r.remaining.Subtract(progress.Seals[retired]))
		}
		switch {
		case awaited.IsEmpty() && !progress.IsResolving:
			return nil
		case pollCount%pollsPerReport != 0:
		case awaited.IsEmpty():
			r.ReportProgress("Ledger %d is still ending the open orders of ledgers %v.", issuer, r.retired)
		default:
			r.ReportProgress("Ledger %d waits for the seals of ledgers %v.", issuer, awaited)
		}
		err = r.Network.WaitForPoll(ctx)
		if err != nil {
			return err
		}
	}
}
