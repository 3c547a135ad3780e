package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSaleStaysSavedAfterItsOutputsAreSpent(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "3")
	seller := user.newOwner()
	buyer := seller
	buyer.signer = client.NewSigner(identity.GenerateKey())
	for _, test := range []struct {
		sources    []label.LedgerID
		buildOrder func([]receipt.State, label.LedgerID, receipt.PublicKey, client.Options) (*client.Request, error)
	}{
		{[]label.LedgerID{0}, seller.sdk.BuildTransfer},
		{[]label.LedgerID{1}, seller.sdk.BuildTransfer},
		{[]label.LedgerID{2}, seller.sdk.BuildTransfer},
		{[]label.LedgerID{2, 0, 0}, seller.sdk.BuildTransfer},
		{[]label.LedgerID{0, 1, 2}, seller.sdk.BuildMerge},
	} {
		var inputs []receipt.State
		for _, source := range test.sources {
			inputs = append(inputs, seller.transferReceipt(seller.issueReceipt(0), source).State)
		}
		sale, err := test.buildOrder(inputs, 1, buyer.signer.PublicKey(), client.Options{Lifetime: waitTimeout})
		requireNoError(t, err)
		sale.Sign(seller.signer)
		for _, output := range seller.requireSaved(sale).Receipts {
			buyer.transferReceipt(output.State, 0)
		}
		outcome, err := buyer.sdk.GetOutcome(newContext(t), sale.ID)
		requireNoError(t, err)
		requireDeepEqual(t, fmt.Sprintf("status of the sale from %d", test.sources), outcome.Status, client.Saved)
	}
}

func TestOpenOrderIsPendingAndReturnedOrderIsRefused(t *testing.T) {
	t.Parallel()
	operators := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, devnet.Options{LedgerCount: 2, Policies: proof.DefaultPolicies()})
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	seller := operators.newOwner()
	input := seller.issueReceipt(0)
	endFault, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "1", Peers: "0"})
	requireNoError(t, err)
	order, err := seller.sdk.BuildTransfer([]receipt.State{input}, 1, input.Owner, client.Options{Lifetime: 8 * time.Second})
	requireNoError(t, err)
	order.Sign(seller.signer)
	seller.sdk.SubmitAsync(t.Context(), order, func(client.Outcome, error) {})
	seller.waitForStatus(0, input.ID, message.StatusOutgoing)
	requireDeepEqual(t, "status of the open order", seller.getSaleStatus(order, time.Second), client.Pending)
	time.Sleep(time.Until(order.ID.Deadline().Time()))
	requireNoError(t, endFault())
	seller.waitForStatus(0, input.ID, message.StatusActive)
	requireDeepEqual(t, "status of the returned order", seller.getSaleStatus(order, waitTimeout), client.Refused)
}

// getSaleStatus asks a new client, so that no earlier answer of an issuer counts.
func (o owner) getSaleStatus(sale *client.Request, timeout time.Duration) client.Status {
	ctx, cancel := context.WithTimeout(o.t.Context(), timeout)
	defer cancel()
	outcome, _ := o.openClient().GetOutcome(ctx, sale.ID) // An error leaves the status Pending.
	return outcome.Status
}

func (o owner) sellFast(input receipt.State, destination label.LedgerID, buyer client.Signer) (*client.Request, client.Outcome) {
	o.t.Helper()
	sale, err := o.sdk.BuildTransfer([]receipt.State{input}, destination, buyer.PublicKey(), client.Options{Lifetime: waitTimeout, Fast: true})
	requireNoError(o.t, err)
	sale.Sign(o.signer)
	outcome, err := o.sdk.Submit(newContext(o.t), sale)
	requireNoError(o.t, err)
	requireDeepEqual(o.t, "status of the fast sale", outcome.Status, client.Saved)
	return sale, outcome
}

func TestParkedResaleIsSavedOnlyOnceItsIssuerHasConfirmedIt(t *testing.T) {
	t.Parallel()
	const pendingTimeout = 3 * time.Second
	operators := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, devnet.Options{LedgerCount: 4})
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	seller := operators.newOwner()
	buyer := seller
	buyer.signer = client.NewSigner(identity.GenerateKey())
	input := seller.transferReceipt(seller.issueReceipt(0), 1).State
	// The issuer would fetch the Export of ledger 1 from ledger 2 if it could reach that.
	endPartition, err := cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "1,2", Peers: "0"})
	requireNoError(t, err)
	_, outcome := seller.sellFast(input, 2, seller.signer)
	sale, outcome := seller.sellFast(outcome.Receipts[0].State, 3, buyer.signer)
	requireDeepEqual(t, "ledgers that the fast outcome depends on", outcome.DependsOn, outcome.Receipts[0].Label.Ledgers())
	requireDeepEqual(t, "status while the Settle is parked", buyer.getSaleStatus(sale, time.Second), client.Pending)

	killIssuer := chaos.Fault{Kind: chaos.Kill, Target: "0"}
	restartIssuer, err := cluster.InjectFault(t.Context(), killIssuer)
	requireNoError(t, err)
	requireDeepEqual(t, "status while the issuer is down", buyer.getSaleStatus(sale, pendingTimeout), client.Pending)
	buyer.sellFast(outcome.Receipts[0].State, 3, buyer.signer)
	requireDeepEqual(t, "status once the output is spent", buyer.getSaleStatus(sale, pendingTimeout), client.Pending)

	requireNoError(t, restartIssuer())
	requireNoError(t, endPartition())
	buyer.waitForConfirmation(3, input.ID)
	requireDeepEqual(t, "status after the confirmation", buyer.getSaleStatus(sale, waitTimeout), client.Saved)
}

func (o owner) waitForConfirmation(ledger label.LedgerID, id receipt.ID) {
	o.t.Helper()
	waitUntil(o.t, func() error {
		if !o.readReceipt(ledger, id).Confirmed {
			return fmt.Errorf("receipt %s is unconfirmed", id)
		}
		return nil
	})
}

func TestFastSaleOfAConfirmedUnendorsedReceiptNeedsNoIssuer(t *testing.T) {
	t.Parallel()
	operators := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, devnet.Options{LedgerCount: 3, Policies: proof.Policies{ManualEndorsement: true}})
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	seller := operators.newOwner()
	input := seller.transferReceipt(seller.transferReceipt(seller.issueReceipt(0), 1).State, 2).State
	seller.waitForConfirmation(2, input.ID)
	_, err = cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "1", Peers: "0"})
	requireNoError(t, err)
	sale, _ := seller.sellFast(input, 1, client.NewSigner(identity.GenerateKey()))
	operators.runCommand("policy", "set", "--ledger", "1", "--require-confirmed=true")
	outcome, err := seller.openClient().GetFastOutcome(newContext(t), sale.ID)
	requireNoError(t, err)
	requireDeepEqual(t, "fast status after a change of the policy", outcome.Status, client.Saved)
	requireDeepEqual(t, "status for a caller that needs the issuer", seller.getSaleStatus(sale, 3*time.Second), client.Pending)
}

func TestSaleWithAProofStaysSavedIfItsIssuerIsKilledAtOnce(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	seller := user.newOwner()
	buyer := client.NewSigner(identity.GenerateKey())
	sale, err := seller.sdk.BuildTransfer([]receipt.State{seller.issueReceipt(0)}, 1, buyer.PublicKey(), client.Options{Lifetime: waitTimeout})
	requireNoError(t, err)
	sale.Sign(seller.signer)
	outcome, err := seller.sdk.Submit(newContext(t), sale)
	requireNoError(t, err)
	requireDeepEqual(t, "status of the sale", outcome.Status, client.Saved)
	_, err = seller.sdk.SaveTradeProof(newContext(t), sale, &outcome)
	requireNoError(t, err)
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Index: index}))
	}
	requireDeepEqual(t, "status during the issuer's outage", seller.getSaleStatus(sale, waitTimeout), client.Saved)
}
