package e2e

import (
	"context"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/client/endorsement"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestLedgerThatIsDownDelaysOnlyItsOwnEndorsements(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2", "--endorse", "manual")
	holder := user.newOwner()
	reachable := holder.transferReceipt(holder.transferReceipt(holder.issueReceipt(0), 1).State, 0).State.ID
	unreachable := holder.transferReceipt(holder.issueReceipt(0), 1).State.ID
	holder.waitForStatus(0, unreachable, message.StatusMoved)
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 1, Index: index}))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var result endorsement.Result
	done := make(chan error, 1)
	go func() {
		operator := wallet.Wallet{Client: holder.sdk, Profile: identity.Profile{Directory: user.directory}}
		var err error
		result, err = operator.EndorseReceipts(ctx, &wallet.Endorsements{Receipts: []string{reachable.String(), unreachable.String()}})
		done <- err
	}()
	waitUntil(t, func() error {
		views, err := holder.sdk.ReadClaims(newContext(t), 0, reachable)
		requireNoError(t, err)
		if views[0].Label.Ledgers().Contains(1) {
			return errors.New("the receipt at ledger 0 is not endorsed")
		}
		return nil
	})
	cancel()
	requireNoError(t, <-done)
	requireDeepEqual(t, "result count", len(result.Endorsed)+len(result.Failures), 2)
	last := result.Failures[len(result.Failures)-1]
	requireDeepEqual(t, "last failure", []any{last.ID, last.Status}, []any{unreachable, client.Pending})
}
