package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func requireRefusal(t *testing.T, outcome client.Outcome, err error, expected message.Reason) {
	t.Helper()
	if err != nil || outcome.Status != client.Refused || outcome.Reason != expected {
		t.Fatalf("outcome is %v (%v) with error %v, expected REFUSED (%v)", outcome.Status, outcome.Reason, err, expected)
	}
}

func TestCancelWithdrawsAnOrderUnlessItHasSettled(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "3")
	seller := user.newOwner()
	input := seller.transferReceipt(seller.issueReceipt(0), 1).State

	withdrawn := seller.signTransfer(input, 2)
	outcome, err := seller.sdk.Cancel(newContext(t), withdrawn, seller.signer)
	requireRefusal(t, outcome, err, message.ReasonCancelled)
	outcome, err = seller.sdk.Submit(newContext(t), withdrawn)
	requireRefusal(t, outcome, err, message.ReasonCancelled)

	settled := seller.signTransfer(seller.issueReceipt(0), 2)
	seller.requireSaved(settled)
	outcome, err = seller.sdk.CancelByID(newContext(t), settled.ID, func([]receipt.PublicKey) (client.Signer, error) { return seller.signer, nil })
	requireNoError(t, err)
	requireDeepEqual(t, "status after a late cancellation", outcome.Status, client.Saved)
}

func TestOrderBuiltByHandNeedsItsIssuers(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "2")
	seller := user.newOwner()
	input := seller.issueReceipt(0)
	order := receipt.Order{
		Header: receipt.OrderHeader{Destination: 1, Deadline: receipt.NewTimestamp(time.Now().Add(waitTimeout)), Mode: receipt.ModeFast},
		Items:  []receipt.Item{receipt.NewTransfer(&input, input.Owner)},
	}
	earlier, completed := client.NewOrder(seller.sdk.Network(), order, nil), client.NewOrder(seller.sdk.Network(), order, []receipt.State{input})
	earlier.Sign(seller.signer)
	outcome, err := seller.sdk.Submit(newContext(t), earlier)
	requireRefusal(t, outcome, err, message.ReasonEarlierRelease)
	completed.Sign(seller.signer)
	seller.requireSaved(completed)
}

func TestDefaultOrderWaitsAtItsSourceForTheConfirmationOfAFastOne(t *testing.T) {
	t.Parallel()
	operators := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, devnet.Options{LedgerCount: 3})
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	seller := operators.newOwner()
	input := seller.transferReceipt(seller.issueReceipt(0), 1).State
	endPartition, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "2", Peers: "0"})
	requireNoError(t, err)
	_, outcome := seller.sellFast(input, 2, seller.signer)
	resale := seller.signTransfer(outcome.Receipts[0].State, 1)
	// The client that has submitted the order is gone, so only the replica can propose it again.
	submitter := seller.openClient()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	outcome, err = submitter.Submit(ctx, resale)
	requireNoError(t, err)
	requireDeepEqual(t, "status before the confirmation", outcome.Status, client.Pending)
	submitter.Close()
	seller.requireActive(resale.InputStates[0])
	requireNoError(t, endPartition())
	outcome, err = seller.sdk.Watch(newContext(t), resale)
	requireNoError(t, err)
	requireDeepEqual(t, "status after the confirmation", outcome.Status, client.Saved)
}
