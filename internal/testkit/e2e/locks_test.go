package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLocks(t *testing.T) {
	t.Parallel()
	p, _ := startTermsNetwork(t)
	p.runSubtest(t, "enforced and released pledges", testEnforcedAndReleasedPledges)
	p.runSubtest(t, "expiry", testLockExpiry)
	p.runSubtest(t, "split and redemption", testLockedSplitAndRedemption)
	p.runSubtest(t, "split by issuer", testLockedSplitByIssuer)
	p.runSubtest(t, "indivisible lot", testIndivisibleLot)
	p.runSubtest(t, "several orders", testLockInSeveralOrders)
	p.runSubtest(t, "bad input", testBadLockInput)
	p.devnet.runCommand("reconcile")
}

func testEnforcedAndReleasedPledges(t *testing.T, p *termsParties) {
	bank, buyer := p.addresses["bank"], p.addresses["buyer"]
	enforced, released, free := p.issueToSeller("0"), p.issueToSeller("0"), p.issueToSeller("0")
	p.seller.runCommand("transfer", enforced, released, "--to-ledger", "1")
	locked := p.pledgeToBank(enforced, released)
	p.requireTerms(locked.Receipts[0], "seller", "bank", "")
	p.bank.requireHoldings("--holder", "bank", enforced, released)
	p.bank.requireHoldings("--owner", "bank")
	p.seller.requireHoldings("--owner", "seller", enforced, released, free)
	p.buyer.requireExitCode(1, "holdings", "--holder", bank)

	proofPath := p.buyer.joinPath("proof.json")
	for _, command := range [][]string{{"show", enforced}, {"history", enforced}, {"proof", "export", enforced, "--output", proofPath}, {"proof", "verify", proofPath}} {
		requireContains(t, p.buyer.runCommand(command...), "LOCKED to "+bank+" for pledge")
	}
	requireContains(t, p.bank.runCommand("holdings", "--holder", "bank"), "LOCKED to bank for pledge")
	requireContains(t, p.devnet.runCommand("exposure", "0"), "LOCKED to "+bank)
	requireContains(t, p.devnet.runCommand("exposure", "0", "--csv"), bank+",pledge")

	for _, command := range [][]string{
		{"transfer", enforced, "--to-ledger", "2", "--to-owner", buyer}, {"transfer", enforced, "--to-ledger", "2", "--fast"}, {"unlock", enforced},
		{"split", enforced, "--quantity", "1t"}, {"merge", enforced, free, "--to-ledger", "1"}, {"lock", enforced, "--holder", buyer, "--purpose", "delivery"},
	} {
		refused := p.seller.requireRefusal("locked", bank, command...)
		requireDeepEqual(t, "recorded", *refused.Recorded, true)
		p.seller.requireRefusal("locked", bank, "order", "status", refused.OrderID.String())
	}
	p.bank.requireRefusal("locked", "the signature of its owner "+p.addresses["seller"], "split", enforced, "--quantity", "1t")
	p.bank.requireRefusal("locked", "must unlock it first", "merge", enforced, released, "--to-ledger", "1")
	p.bank.requireRefusal("locked", "must unlock it first", "lock", enforced, "--holder", buyer, "--purpose", "pledge")
	requireContains(t, p.buyer.requireExitCode(1, "transfer", enforced, "--to-ledger", "2", "--to-owner", "buyer").stderr, "sign as the lock's holder")

	sale := p.bank.runForOutcome(0, "transfer", enforced, "--to-ledger", "2", "--to-owner", buyer)
	p.requireTerms(p.showReceipt(enforced), "buyer", "", "")
	requireContains(t, p.buyer.runCommand("order", "proof", sale.OrderID.String(), "--output", proofPath), "holder-transfer")
	p.requireTerms(p.bank.runForOutcome(0, "unlock", released).Receipts[0], "seller", "", "")
	p.bank.requireRefusal("not_locked", released, "unlock", released)
	p.seller.requireRefusal("not_locked", released, "unlock", released)
	p.bank.requireHoldings("--holder", "bank")
	p.seller.runCommand("transfer", released, "--to-ledger", "2", "--to-owner", buyer)
	requireHolderFeed(t, p, locked.OrderID, sale.OrderID)
}

func requireHolderFeed(t *testing.T, p *termsParties, expectedOrders ...receipt.OrderID) {
	bank := parsePublicKey(t, p.addresses["bank"])
	signer, err := client.LoadSigner(p.bank.directory, bank)
	requireNoError(t, err)
	sdk, holder, position := p.bank.openClient(), client.Owner{PublicKey: bank, Signer: signer, AsHolder: true}, client.FeedPosition{}
	page, err := sdk.ResumeFeed(newContext(t), holder, sdk.ListLedgers(t.Context()), &position, 100)
	requireNoError(t, err)
	var settled string
	for _, event := range display.NewEvents(sdk.Manifest(), page.Events) {
		settled += fmt.Sprintln(event.Type, event.OrderID)
	}
	for _, id := range expectedOrders {
		requireContains(t, settled, "settled "+id.String())
	}
	holder.AsHolder = false
	_, err = sdk.ResumeFeed(newContext(t), holder, sdk.ListLedgers(t.Context()), &position, 100)
	requireContains(t, fmt.Sprint(err), "as_holder")
}

func testLockExpiry(t *testing.T, p *termsParties) {
	id, unexpired := p.issueToSeller("0"), p.issueToSeller("0")
	p.pledgeToBank(unexpired, "--expires", "30d")
	time.Sleep(time.Until(*p.pledgeToBank(id, "--expires", "3s").Receipts[0].Lock.ExpiresAt))
	p.seller.requireRefusal("locked", unexpired, "transfer", unexpired, "--to-ledger", "1")
	requireContains(t, p.buyer.runCommand("show", id), "The lock has expired")
	p.bank.requireRefusal("lock_expired", p.addresses["seller"], "transfer", id, "--to-ledger", "1", "--to-owner", "bank")
	p.requireTerms(p.seller.runForOutcome(0, "transfer", id, "--to-ledger", "1", "--to-owner", p.addresses["buyer"]).Receipts[0], "buyer", "", "")
}

func testLockedSplitAndRedemption(t *testing.T, p *termsParties) {
	id, operator := p.issueToSeller("0"), p.newOfficial("operator-0")
	p.pledgeToBank(id)
	p.devnet.requireExitCode(1, "redeem", id)
	path := p.seller.joinPath("split.json")
	screen := p.seller.runCommand("order", "create", "--split", id, "--quantity", "10t", "--output", path)
	requireContains(t, screen, "the lock's holder, "+p.addresses["bank"])
	requireContains(t, screen, "LOCKED to "+p.addresses["bank"])
	parts := signAndSubmit(path, p.seller, p.bank).Receipts
	for _, part := range parts {
		p.requireTerms(part, "seller", "bank", "")
	}
	part, path := parts[0].ID.String(), p.seller.joinPath("redemption.json")
	p.seller.requireRefusal("locked", p.addresses["bank"], "redeem", part)
	p.seller.runCommand("order", "create", "--redeem", part, "--output", path)
	redeemed := signAndSubmit(path, p.seller, operator, p.bank)
	requireDeepEqual(t, "status", redeemed.Receipts[0].Status, "REDEEMED")
	requireContains(t, p.devnet.runCommand("order", "proof", redeemed.OrderID.String(), "--output", p.seller.joinPath("redeemed.json")), "Valid proof of a redemption")
}

func testLockedSplitByIssuer(t *testing.T, p *termsParties) {
	for _, signer := range []profile{p.seller, p.bank, p.devnet} {
		merged := p.seller.runForOutcome(0, "merge", p.issueToSeller("0"), p.issueToSeller("1"), "--to-ledger", "2").Receipts[0].ID.String()
		p.pledgeToBank(merged)
		p.buyer.requireExitCode(1, "split", merged, "--by-issuer")
		parts := signer.runForOutcome(0, "split", merged, "--by-issuer").Receipts
		requireDeepEqual(t, "output count", len(parts), 2)
		for _, part := range parts {
			p.requireTerms(part, "seller", "bank", "")
		}
	}
}

func testIndivisibleLot(t *testing.T, p *termsParties) {
	const warrant = "=LME «7»"
	path := p.devnet.joinPath("lots.csv")
	requireNoError(t, os.WriteFile(path, []byte("warrant,commodity,grade,quantity,unit,owner\nLME-8,copper,A,25,t,"+p.addresses["seller"]+"\n"), 0o600))
	p.devnet.runCommand("import", path, "--ledger", "0", "--indivisible")
	p.devnet.runCommand("import", path, "--ledger", "0", "--indivisible")
	requireContains(t, p.devnet.requireExitCode(1, "import", path, "--ledger", "0").stderr, `"indivisible" is "false"`)
	requireContains(t, p.seller.runCommand("holdings", "--owner", "seller"), `indivisible lot of warrant "LME-8"`)

	id := p.issueToSeller("0", "--indivisible", "--warrant", warrant)
	p.seller.requireRefusal("indivisible", warrant, "split", id, "--quantity", "1t")
	p.seller.requireRefusal("indivisible", warrant, "split", id, "--by-issuer")
	p.seller.requireRefusal("indivisible", warrant, "merge", id, p.issueToSeller("0"), "--to-ledger", "0")
	requireContains(t, p.devnet.runCommand("exposure", "0", "--csv"), ",'"+warrant)
	p.seller.runCommand("transfer", id, "--to-ledger", "1", "--fast")
	p.pledgeToBank(id)
	path = p.bank.joinPath("sale.json")
	requireContains(t, p.bank.runCommand("order", "create", "--transfer", id+"="+p.addresses["buyer"], "--to-ledger", "2", "--output", path), warrant)
	sold := signAndSubmit(path, p.bank).Receipts[0]
	p.requireTerms(sold, "buyer", "", "")
	requireDeepEqual(t, "warrant", []any{sold.Indivisible, sold.Warrant.Number}, []any{true, warrant})
}

func testLockInSeveralOrders(t *testing.T, p *termsParties) {
	rows := "warrant,commodity,grade,quantity,unit,owner\n"
	for index := range receipt.MaxInputs + 1 {
		rows += fmt.Sprintf("T-%d,tin,A,5,t,%s\n", index, p.addresses["buyer"])
	}
	requireNoError(t, os.WriteFile(p.devnet.joinPath("tin.csv"), []byte(rows), 0o600))
	p.devnet.runCommand("import", "tin.csv", "--ledger", "0")
	p.devnet.runCommand("import", "tin.csv", "--ledger", "1")
	ids := listReceiptIDs(runForResult[display.Outcome](p.buyer, "holdings", "--owner", "buyer").Receipts)
	lock := []string{"lock", "--holder", p.addresses["seller"], "--purpose", "delivery"}

	p.buyer.runCommand(append(lock, ids[len(ids)-1])...)
	p.buyer.requireRefusal("locked", ids[len(ids)-1], append(lock, ids...)...)
	spent := p.devnet.issueCopper("0", p.addresses["buyer"])
	remainder := p.buyer.runForOutcome(0, "split", spent, "--quantity", "25t").Receipts[0].ID.String()
	requireContains(t, p.buyer.requireExitCode(3, append(lock, ids[0], remainder, spent)...).stderr, spent+" is CONSUMED")
	requireContains(t, p.buyer.requireExitCode(1, "order", "create", "--unlock", remainder+","+spent, "--output", "unlock.json").stderr, spent+" is CONSUMED")
	p.seller.requireHoldings("--holder", "seller", ids[len(ids)-1])

	locked := runForResult[display.BatchOutcome](p.buyer, append(lock, ids[:len(ids)-1]...)...)
	requireDeepEqual(t, "locked receipts", listReceiptIDs(locked.Receipts), ids[:len(ids)-1])
	p.seller.requireHoldings("--holder", "seller", ids...)
	requireDeepEqual(t, "line count", len(strings.Fields(p.seller.runCommand(append([]string{"unlock", "--quiet"}, ids...)...))), len(ids))
	p.seller.requireHoldings("--holder", "seller")
}

func testBadLockInput(t *testing.T, p *termsParties) {
	id, bank := p.issueToSeller("0"), p.addresses["bank"]
	for expected, arguments := range map[string][]string{
		"purpose is":      {"lock", id, "--holder", bank, "--purpose", "loan"},
		`duration is ""`:  {"lock", id, "--holder", bank, "--purpose", "pledge", "--expires", ""},
		`duration is "0s`: {"lock", id, "--holder", bank, "--purpose", "pledge", "--expires", "0s"},
		"holder: ":        {"lock", id, "--holder", bank[:len(bank)-1], "--purpose", "pledge"},
		"--reference":     {"freeze", id, "--reference", " "},
		"either receipt":  {"freeze", id, "--owner", bank, "--reference", "x"},
		"only one of":     {"order", "create", "--unlock", id, "--unfreeze", id, "--output", "order.json"},
		"need lock":       {"order", "create", "--unlock", id, "--purpose", "pledge", "--output", "order.json"},
	} {
		requireContains(t, p.seller.requireExitCode(2, arguments...).stderr, expected)
	}
	requireContains(t, p.seller.requireExitCode(1, "lock", id, id, "--holder", bank, "--purpose", "pledge").stderr, "twice")
	p.requireTerms(p.showReceipt(id), "seller", "", "")
}
