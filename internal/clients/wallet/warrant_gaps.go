package wallet

import (
	"context"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
)

// AcceptWarrantGaps submits the request of client.BuildAcceptWarrantGaps, signed as the operator of ledger.
func (w *Wallet) AcceptWarrantGaps(ctx context.Context, ledger label.LedgerID, gapCount uint64) (client.Outcome, error) {
	return w.submitAsOperator(ctx, w.Client.BuildAcceptWarrantGaps(ledger, gapCount, client.Options{}))
}
