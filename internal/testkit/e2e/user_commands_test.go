package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func requireDeepEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func runForResult[Result any](p profile, arguments ...string) (result Result) {
	p.t.Helper()
	p.runJSONCommand(&result, arguments...)
	return result
}

func (p profile) createKey(name string) (address string) {
	return runForResult[display.Key](p, "key", "create", name).Address.String()
}

func (p profile) issueCopper(ledger, owner string, flags ...string) (id string) {
	p.t.Helper()
	arguments := []string{"issue", "--ledger", ledger, "--owner", owner, "--kind", "copper/A", "--quantity", "25t", "--warrant", rand.Text()}
	return runForResult[display.Outcome](p, append(arguments, flags...)...).Receipts[0].ID.String()
}

func (p profile) listEventTypes(id string) string {
	var types []string
	for _, event := range runForResult[display.History](p, "history", id).Events {
		types = append(types, event.Type)
	}
	return strings.Join(types, " ")
}

func TestUserCommands(t *testing.T) {
	t.Parallel()
	shared, _ := startDevnet(t, "--ledgers", "3", "--endorse", "manual")
	for name, run := range map[string]func(*testing.T, profile){
		"receipt lifecycle": testReceiptLifecycle, "bad input": testBadCommandInput, "swap": testSwapAcrossProfiles,
		"privacy": testParticipantPrivacy, "large lists": testLargeLists, "SDK example": testSDKExample,
		"moving holdings": testHoldingsOfMovingReceipts,
	} {
		t.Run(name, func(t *testing.T) { run(t, profile{t: t, directory: shared.directory}) })
	}
}

func testReceiptLifecycle(t *testing.T, user profile) {
	seller, buyer := user.createKey("seller"), user.createKey("buyer")
	id := user.issueCopper("Antwerp", "seller", "--attribute", "brand=a,b=\x1b[2J")
	user.runCommand("transfer", id, "--to-ledger", "1")
	saved := runForResult[display.Outcome](user, "transfer", id, "--to-ledger", "chicago", "--from-owner", seller, "--to-owner", buyer, "--confirmed")
	requireDeepEqual(t, "order status", runForResult[display.Outcome](user, "order", "status", saved.OrderID.String()), saved)
	requireDeepEqual(t, "seller's receipt count", len(runForResult[display.Outcome](user, "holdings", "--owner", seller).Receipts), 0)
	requireDeepEqual(t, "buyer's holdings", runForResult[display.Outcome](user, "holdings", "--owner", buyer).Receipts, saved.Receipts)

	refused := user.requireExitCode(3, "transfer", id, "--to-ledger", "0", "--trust", "0, Chicago").stdout
	requireContains(t, refused, "untrusted")
	requireDeepEqual(t, "order status", user.requireExitCode(3, "order", "status", strings.Fields(refused)[2]).stdout, refused)
	user.runCommand("endorse", id)
	for _, expected := range []string{"must trust Antwerp (ledger 0), Chicago (ledger 2).", "Endorsed away: Baltimore", `"brand: a,b=\x1b[2J"`} {
		requireContains(t, user.runCommand("show", id), expected)
	}
	verifier := newProfile(t)
	exported := runForResult[display.ProvenReceipt](user, "proof", "export", id, "--output", verifier.joinPath("proof.json"))
	requireDeepEqual(t, "label", exported.Label.Ledgers, []int{0, 2})
	requireDeepEqual(t, "proof", runForResult[display.ProvenReceipt](verifier, "proof", "verify", "proof.json", "--manifest", user.joinPath("manifest.json")), exported)

	merged := runForResult[display.Outcome](user, "merge", id, user.issueCopper("0", buyer), "--to-ledger", "0").Receipts[0].ID.String()
	for _, tombstoneLedger := range []string{"", "0", "1", "2"} {
		requireContains(t, user.requireExitCode(3, "transfer", id, "--from-ledger", tombstoneLedger, "--to-ledger", "1").stdout, "input_not_active")
	}
	parts := runForResult[display.Outcome](user, "split", merged, "--quantity", "10t", "--quantity", "0.5kg").Receipts
	requireDeepEqual(t, "remainder", parts[2].Quantity, 40*receipt.Tonne-500*receipt.Gram)
	last := parts[2].ID.String()
	user.runCommand("redeem", last)
	requireContains(t, user.requireExitCode(3, "redeem", last).stdout, "input_not_active")
	requireDeepEqual(t, "status", runForResult[display.Receipt](user, "show", last).Status, "REDEEMED")
	requireDeepEqual(t, "history", user.listEventTypes(last),
		"issued exported settled exported settled endorsed issued exported exported settled exported settled redeemed")
	endorsement := runForResult[display.History](user, "history", last).Events[5]
	requireDeepEqual(t, "endorsement", []label.Set{endorsement.Dropped, endorsement.ConfirmedBy}, []label.Set{label.NewSet(1), label.NewSet(0)})

	neverSubmitted := receipt.NewOrderID(receipt.NewTimestamp(time.Now().Add(-time.Second)), [32]byte{1})
	requireContains(t, user.requireExitCode(3, "order", "status", neverSubmitted.String(), "--timeout", "1m").stdout, "expired")
}

func testBadCommandInput(t *testing.T, user profile) {
	id := user.issueCopper("0", user.createKey("holder"), "--warrant", "W-1")
	replacer := strings.NewReplacer("$ID", id, "$UNKNOWN", strings.Repeat("0", 32), "$FOREIGN", user.issueCopper("0", newProfile(t).createKey("other")),
		"$GOLD", user.issueCopper("0", "holder", "--kind", "gold/A"), "$ISSUE", "issue --ledger 0 --owner holder --kind copper/A --warrant W-1")
	for _, test := range []struct {
		commandLine string
		exitCode    int
		expected    string
	}{
		{"order withdraw", 2, "unknown command"},
		{"order cancel 12", 2, "neither a file nor an order ID"},
		{"transfer $ID", 2, "to-ledger"},
		{"transfer $ID --to-ledger 1 --timeout 0s", 2, "--timeout is 0s"},
		{"split $ID --quantity 1t --by-issuer", 2, "by-issuer"},
		{"gateway --listen 0.0.0.0:0", 2, "not a loopback address"},
		{"transfer 12 --to-ledger 1", 2, "hexadecimal"},
		{"transfer $ID --to-ledger 3", 1, "unknown ledger"},
		{"transfer $ID --to-ledger 1 --trust=", 1, "unknown ledger"},
		{"transfer $ID --to-ledger 1 --to-owner nobody", 1, `no key named "nobody"`},
		{"transfer $ID --to-ledger 1 --deadline 2h", 2, "deadline"},
		{"transfer $ID $ID --to-ledger 1", 1, "malformed order"},
		{"transfer $UNKNOWN --to-ledger 1", 1, "UNKNOWN"},
		{"transfer $FOREIGN --to-ledger 1", 1, "no private key"},
		{"merge $ID $GOLD --to-ledger 1", 1, "differ in kind"},
		{"split $ID --quantity 26t", 1, "invalid request"},
		{"key create holder", 1, "exists"},
		{"$ISSUE --quantity 25", 2, "unit"},
		{"$ISSUE --quantity 25t", 3, "warrant_issued"},
	} {
		result := user.requireExitCode(test.exitCode, strings.Fields(replacer.Replace(test.commandLine))...)
		requireContains(t, result.stdout+result.stderr, test.expected)
	}
	after := runForResult[display.Receipt](user, "show", id)
	requireDeepEqual(t, "status and version", []any{after.Status, after.Version}, []any{"ACTIVE", uint64(0)})
}

func testSwapAcrossProfiles(t *testing.T, authority profile) {
	first, second := newProfile(t), newProfile(t)
	enrollClient(authority, first, "--name", "first")
	enrollClient(authority, second, "--name", "second")
	owners := []string{first.createKey("owner"), second.createKey("owner")}
	ids := []string{authority.issueCopper("0", owners[0]), authority.issueCopper("1", owners[1], "--kind", "gold/A")}
	path := first.joinPath("swap.json")
	first.runCommand("order", "create", "--transfer", ids[0]+"="+owners[1], "--transfer", ids[1]+"=owner", "--to-ledger", "2", "--output", path)
	first.runCommand("order", "sign", path, "--yes")
	requireContains(t, first.requireExitCode(1, "order", "submit", path).stderr, owners[1])
	terms := strings.Join(strings.Fields(second.runCommand("order", "show", path)), " ")
	requireContains(t, terms, "owner gives gold/A 25 t at Baltimore")
	requireContains(t, terms, "owner receives copper/A 25 t at Antwerp")
	second.runCommand("order", "sign", path, "--yes")
	saved := runForResult[display.Outcome](second, "order", "submit", path)
	requireDeepEqual(t, "owners", []string{saved.Receipts[1].Owner.Address().String(), saved.Receipts[0].Owner.Address().String()}, owners)
	requireDeepEqual(t, "repeated outcome", runForResult[display.Outcome](first, "order", "submit", path), saved)
}

func testSDKExample(t *testing.T, user profile) {
	output, err := exec.CommandContext(t.Context(), "go", "run", "../../../examples/transfer", user.directory).CombinedOutput()
	requireContains(t, string(output), "SAVED: 1000 of 1000")
	requireNoError(t, err)
}

func TestUserCommandsWhileLedgerIsDown(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2", "--endorse", "manual")
	id := user.issueCopper("0", user.createKey("holder"))
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Ledger: 1, Index: index}))
	}
	user.runCommand("transfer", id, "--to-ledger", "0")
	requireContains(t, user.requireExitCode(1, "transfer", id, "--to-ledger", "1", "--deadline", "8s", "--timeout", "4s").stderr, "sent nothing")
	orderID := user.submitDuringOutage(id, 1, 8*time.Second, 4*time.Second)
	user.requireExitCode(4, "order", "status", orderID, "--timeout", "1s")
	// This waits longer than the deadline, which must not end OUTGOING.
	holdings := user.requireExitCode(1, "holdings", "--owner", "holder")
	requireContains(t, holdings.stdout, "OUTGOING to Baltimore")
	requireContains(t, holdings.stderr, "no answer from Baltimore")
	shown := runForResult[display.Receipt](user, "show", id)
	requireDeepEqual(t, "status and taint_unverified", []any{shown.Status, shown.TaintUnverified}, []any{"OUTGOING", true})
	requireContains(t, user.requireExitCode(3, "transfer", id, "--from-ledger", "0", "--to-ledger", "0").stdout, "input_not_active")

	user.runCommand("devnet", "up", "--detach")
	requireContains(t, user.requireExitCode(3, "order", "status", orderID, "--timeout", "1m").stdout, "expired")
	waitUntil(t, func() error {
		if types := user.listEventTypes(id); types != "issued exported settled exported restored" {
			return fmt.Errorf("history is %q, expected it to end with the restoration", types)
		}
		return nil
	})
}

func TestDemoShowsEachStepAndCleansUp(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	command := exec.Command(executablePath, "demo")
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	for _, expected := range []string{"Endorsed away: Baltimore", "label {0,1,2,3,4,5,6,7,8,9}", "REFUSED", "is killed", "Done."} {
		requireContains(t, string(output), expected)
	}
	requireNoError(t, err)
	entries, err := os.ReadDir(temporaryDirectory)
	requireNoError(t, err)
	requireDeepEqual(t, "count of remaining files", len(entries), 0)
}
