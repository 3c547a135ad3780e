package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRedemptionKeepsItsTerms(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "1")
	user.createKey("alice")
	issued := user.runForOutcome(0, "issue", "--ledger", "0", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W1")
	id := issued.Receipts[0].ID.String()
	redeemed := user.runForOutcome(0, "redeem", id)
	requireDeepEqual(t, "outcome", user.runForOutcome(0, "order", "status", redeemed.OrderID.String()), redeemed)
	checkRedemption(user, id)
	requireContains(t, user.requireExitCode(1, "order", "proof", issued.OrderID.String(), "--output", "issue.json").stderr, "neither an order nor a redemption")

	content, err := os.ReadFile(user.joinPath("redemption.json"))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(user.joinPath("redemption.json"), []byte(strings.Replace(string(content), "copper/A", "copper/B", 1)), 0o600))
	user.requireExitCode(1, "proof", "verify", "redemption.json")
}

// checkRedemption requires each view of the redemption of id, which is 25 t of copper that ledger 0 issued to alice, to say so.
func checkRedemption(user profile, id string) {
	t, sdk := user.t, user.openClient()
	events := runForResult[display.History](user, "history", id).Events
	owner, redemption := *events[0].Receipts[0].Owner, events[len(events)-1]
	feed, err := sdk.ReadFeed(newContext(t), client.Owner{PublicKey: owner}, label.NewSet(0), nil)
	requireNoError(t, err)
	feedIndex := slices.IndexFunc(feed.Events, func(event client.Event) bool { return event.Details.Kind == message.EventRedeemed })
	user.runCommand("order", "proof", redemption.OrderID.String(), "--output", "redemption.json")
	for name, actual := range map[string]display.Receipt{
		"history": redemption.Receipts[0],
		"feed":    display.NewReceipt(nil, &feed.Events[feedIndex].Details.Receipts[0]),
		"outcome": user.runForOutcome(0, "order", "status", redemption.OrderID.String()).Receipts[0],
		"proof":   user.runForOutcome(0, "proof", "verify", "redemption.json").Receipts[0],
	} {
		requireDeepEqual(t, name, fmt.Sprint(actual.Status, actual.Kind, actual.Quantity), fmt.Sprint("REDEEMED", "copper/A", 25*receipt.Tonne))
		requireDeepEqual(t, "owner in the "+name, actual.Owner, &owner)
	}
}
