package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSavedSaleSurvivesARetirementWithoutClaims(t *testing.T) {
	t.Parallel()
	operators := newProfile(t)
	cluster, err := chaos.StartCluster(t.Context(), operators.directory, devnet.Options{LedgerCount: 2, Policies: proof.DefaultPolicies()})
	requireNoError(t, err)
	stopDevnetAfterTest(operators, devnet.LoopbackHost)
	seller, buyer := operators.newOwner(), runForResult[display.Key](operators, "key", "create", "dave").PublicKey
	var sales [2]*client.Request
	for index := range sales {
		sales[index], err = seller.sdk.BuildTransfer([]receipt.State{seller.transferReceipt(seller.issueReceipt(0), 1).State}, 1, buyer, client.Options{Lifetime: waitTimeout})
		requireNoError(t, err)
		sales[index].Sign(seller.signer)
	}
	seller.requireSaved(sales[0])
	_, err = cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Partition, Target: "1", Peers: "0"})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	outcome, err := seller.sdk.Submit(ctx, sales[1])
	requireNoError(t, err)
	requireDeepEqual(t, "status of the sale that the issuer lacks", outcome.Status, client.Pending)

	operators.runCommand("key", "create", "idle")
	gateway, feed := operators.startGatewayProcess(), make(chan string, 1)
	go func() {
		defer close(feed)
		feed <- gateway.sendRequest(t, "/v1/owners/idle/events?wait=10s", "")
	}()
	defer func() { requireContains(t, <-feed, "HTTP 200") }() // The retirement must not end a waiting feed.
	time.Sleep(time.Second)
	operators.runCommand("ledger", "retire", "1", "--reason", "unreachable", "--yes", "--force")
	outcome, err = seller.sdk.Watch(newContext(t), sales[1])
	requireNoError(t, err)
	requireDeepEqual(t, "status after the retirement", []any{outcome.Status, outcome.Reason}, []any{client.Refused, message.ReasonDestinationFaulty})
	holdings := runForResult[struct{ Receipts []display.Receipt }](operators, "holdings", "--owner", "dave")
	requireDeepEqual(t, "count of the buyer's receipts", len(holdings.Receipts), 1)
	kept, _, err := seller.sdk.ListHoldings(newContext(t), client.Owner{PublicKey: seller.signer.PublicKey(), Signer: seller.signer}, label.NewSet(0))
	requireNoError(t, err)
	requireDeepEqual(t, "count of the seller's receipts", len(kept), 1)
}
