package wallet

import (
	"context"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// IssueWarrants submits one request for warrants, signed as the operator of ledger.
func (w *Wallet) IssueWarrants(ctx context.Context, ledger label.LedgerID, warrants []message.Warrant) (client.Outcome, error) {
	request, err := w.signAsOperator(w.Client.BuildIssue(ledger, warrants, client.Options{}))
	if err != nil {
		return client.Outcome{}, err
	}
	return w.Client.Submit(ctx, request)
}
