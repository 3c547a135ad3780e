package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// newCashOwner returns the name of a new key that has one deposit of USD at each of issuers.
func (p profile) newCashOwner(amount string, issuers ...string) (name string) {
	name = strings.ToLower("owner-" + rand.Text())
	p.createKey(name)
	for _, issuer := range issuers {
		p.runCommand("issue", "--ledger", issuer, "--owner", name, "--kind", "usd", "--quantity", amount, "--warrant", rand.Text())
	}
	return name
}

func (p profile) requireTotals(owner, expected string) {
	p.t.Helper()
	_, totals, _ := strings.Cut(p.runCommand("holdings", "--owner", owner), "\nReceipts: ")
	requireDeepEqual(p.t, "totals of "+owner, strings.Join(strings.Split(strings.TrimSpace(totals), "\n")[1:], "; "), expected)
}

func (p profile) requireError(exitCode int, expected string, arguments ...string) {
	p.t.Helper()
	requireContains(p.t, p.requireExitCode(exitCode, arguments...).stderr, expected)
}

func (p profile) runCompactJSON(arguments ...string) string {
	return strings.Join(strings.Fields(p.runCommand(append(arguments, "--json")...)), "")
}

func listPaymentArguments(from, to, kind, quantity string, flags ...string) []string {
	return append([]string{"transfer", "--kind", kind, "--quantity", quantity, "--from-owner", from, "--to-owner", to, "--to-ledger", "2"}, flags...)
}

func TestCash(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "3")
	post := user.startPostClient() // The gateway must learn the registration while it runs.
	staleManifest, err := os.ReadFile(user.joinPath("manifest.json"))
	requireNoError(t, err)
	user.runCommand("kind", "register", "USD", "--decimals", "2", "--issuer", "0", "--issuer", "1")
	t.Run("units", func(t *testing.T) { testUnits(profile{t: t, directory: user.directory}, staleManifest) })
	for name, run := range map[string]func(profile){
		"issuers": testCashIssuers, "selection": testSelection, "concurrent selections": testConcurrentSelections,
		"many receipts": testSelectionOfManyReceipts, "remembered change": testRememberedChange, "rare receipts": testSelectionOfRareReceipts,
		"delivery against payment": testDeliveryAgainstPayment,
	} {
		t.Run(name, func(t *testing.T) { run(profile{t: t, directory: user.directory}) })
	}
	testCashTradeFile(user, post)
	testOutputsOfSales(user, post)
	testAmountsInJSON(user, post)
	requireContains(t, user.runCommand("reconcile"), "0.00 USD")

	owner := user.newCashOwner("7", "0", "1")
	user.runCommand("evidence", "declare", "1", "--reason", "test", "--yes")
	statement := user.runCommand("holdings", "--owner", owner, "--format", "csv")
	requireContains(t, statement, ",USD,700,0.01 USD,7.00,")
	requireContains(t, statement, ",unverified:USD,700,0.01 unverified USD,7.00,")
	for expected, arguments := range map[string][]string{
		`"difference_amount":"0.00"`: {"reconcile"}, `"amount":"999.99"`: {"exposure", "0"}, `"locked_amount":"0.00"`: {"stock"},
	} {
		requireContains(t, user.runCompactJSON(arguments...), expected)
	}
}

func testUnits(p profile, staleManifest []byte) {
	owner := p.newCashOwner("1,000.05", "0")
	p.requireError(1, "cannot change its unit", "kind", "register", "USD", "--decimals", "3", "--issuer", "0")
	p.runCommand("issue", "--ledger", "2", "--owner", owner, "--kind", "XAU", "--quantity", "5kg", "--warrant", "bar")
	p.requireError(1, "XAU is in use as a metal", "kind", "register", "XAU", "--decimals", "2", "--issuer", "0")
	p.runCommand("kind", "register", "XAU", "--decimals", "2", "--issuer", "0", "--skip-usage-check")
	p.requireTotals(owner, "USD: 1000.05 USD; xau: 0.005 t")
	asOf := time.Now().UTC().Format(time.RFC3339Nano)
	requireContains(p.t, p.runCommand("holdings", "--owner", owner, "--as-of", asOf), "USD: 1000.05 USD\nxau: 5 kg")
	requireContains(p.t, p.runCommand("holdings", "--owner", owner, "--format", "csv"), ",USD,100005,0.01 USD,1000.05,")
	requireContains(p.t, p.runCommand("stock"), "1000.05 USD")
	requireContains(p.t, p.runCommand("stock", "--format", "csv"), "0,USD,100005,0,0,0.01 USD,1000.05,")
	change := runForResult[display.Outcome](p, listPaymentArguments(owner, owner, "USD", "0,05")...).Receipts[1].ID.String()
	p.requireError(2, "ambiguous", "split", change, "--quantity", "1,000")
	p.requireError(2, "not an amount of USD", "split", change, "--quantity", "1g")
	p.requireError(1, "exceed the receipt's total of 1000.00 USD", "split", change, "--quantity", "1000.01")
	part := runForResult[display.Outcome](p, "split", change, "--quantity", "12.5").Receipts[0]
	requireDeepEqual(p.t, "quantity and amount", fmt.Sprint(part.Quantity, " ", part.Amount), "1250 12.50")
	requireContains(p.t, p.runCommand("history", part.ID.String()), "1000.05 USD for warrant")
	proofPath, manifestPath := p.joinPath("cash-proof.json"), p.joinPath("stale-manifest.json")
	requireContains(p.t, p.runCommand("proof", "export", part.ID.String(), "--output", proofPath), "12.50 USD")
	requireNoError(p.t, os.WriteFile(manifestPath, staleManifest, 0o600))
	requireContains(p.t, p.runCommand("proof", "verify", proofPath, "--manifest", manifestPath), "UNKNOWN UNIT")
}

func testCashIssuers(p profile) {
	name, sdk := p.newCashOwner("10", "0", "1"), p.openClient()
	p.requireError(1, "may not issue USD", "issue", "--ledger", "2", "--owner", name, "--kind", "USD", "--quantity", "1", "--warrant", "forged")
	held := runForResult[struct{ Receipts []display.Receipt }](p, "holdings", "--owner", name).Receipts
	p.requireError(1, "mixed_issuers", "merge", held[0].ID.String(), held[1].ID.String(), "--to-ledger", "0")
	operator, err := client.LoadSigner(p.directory, sdk.Manifest().Ledgers[2].OperatorKey)
	requireNoError(p.t, err)
	for _, kind := range []string{"USD", "usd", "EUR"} { // The ledger must not rely on the client's check.
		content := sdk.BuildIssue(2, []message.Warrant{{Number: "forged", Kind: "tin/A", Quantity: receipt.Tonne, Owner: *held[0].Owner}}, client.Options{}).Request
		content.Warrants[0].Kind = kind
		request := client.NewRequest(sdk.Network(), content)
		request.SignAsOperator(operator)
		outcome, err := sdk.Submit(newContext(p.t), request)
		requireNoError(p.t, err)
		requireDeepEqual(p.t, "reason for "+kind, outcome.Reason, message.ReasonIssuerNotPermitted)
	}
}

func testSelection(p profile) {
	seller, buyer, holder := p.newCashOwner(""), p.newCashOwner(""), p.newCashOwner("")
	p.issueCopper("0", seller, "--indivisible")
	p.runCommand("lock", p.issueCopper("1", seller), p.issueCopper("2", seller), "--holder", holder, "--purpose", "delivery")
	p.runCommand("lock", p.issueCopper("1", buyer), "--holder", holder, "--purpose", "delivery")
	p.runCommand("freeze", p.issueCopper("0", seller), "--reference", "order 1")
	p.requireError(1, "25 t is available; a further 25 t is frozen; a further 50 t is locked", listPaymentArguments(seller, buyer, "copper/A", "30t")...)
	p.requireError(1, "cannot be split", listPaymentArguments(seller, buyer, "copper/A", "20t")...)
	p.issueCopper("1", seller)
	p.runCommand(listPaymentArguments(seller, buyer, "Copper/a", "30t")...)
	p.requireError(1, "nearest lower quantity found is 25 t", listPaymentArguments(seller, buyer, "copper/A", "30t", "--holder", holder)...)
	p.requireError(1, "50 t is available", listPaymentArguments(seller, buyer, "copper/A", "75t", "--holder", holder)...)
	p.runCommand(listPaymentArguments(seller, buyer, "copper/A", "50t", "--holder", holder)...)
	p.requireTotals(seller, "copper/A: 45 t")
	p.requireTotals(buyer, "copper/A: 105 t")
}

func testConcurrentSelections(p profile) {
	payer, payee := p.newCashOwner("100", "0"), p.newCashOwner("")
	var group sync.WaitGroup
	for range 6 {
		group.Go(func() {
			if result := p.tryCommand(listPaymentArguments(payer, payee, "USD", "1.01")...); result.exitCode != 0 {
				p.t.Errorf("result is %+v, expected exit code 0", result)
			}
		})
	}
	group.Wait()
	p.requireTotals(payer, "USD: 93.94 USD")
	p.requireTotals(payee, "USD: 6.06 USD")
}

// One client pays from its last change, and must notice when that is too small or frozen.
func testRememberedChange(p profile) {
	name, sdk := p.newCashOwner("10.00", "0"), p.openClient()
	owner := *runForResult[struct{ Receipts []display.Receipt }](p, "holdings", "--owner", name).Receipts[0].Owner
	signer, err := client.LoadSigner(p.directory, owner)
	requireNoError(p.t, err)
	pay := func(cents, expectedInput uint64) (change receipt.ID) {
		p.t.Helper()
		payment := client.Payment{Source: client.Source{Kind: "USD", Owner: client.Owner{PublicKey: owner, Signer: signer}}, Quantity: cents, To: sdk.Manifest().Ledgers[0].OperatorKey}
		request, err := sdk.BuildPayments(newContext(p.t), nil, nil, []client.Payment{payment}, 1, client.Options{})
		requireNoError(p.t, err)
		requireDeepEqual(p.t, "quantity of the input", request.InputStates[0].Backing.Total(), expectedInput)
		request.Sign(signer)
		outcome, err := sdk.Submit(newContext(p.t), request)
		requireNoError(p.t, err)
		requireDeepEqual(p.t, "status", outcome.Status, client.Saved)
		return outcome.Receipts[1].State.ID
	}
	pay(100, 1000)
	for _, amount := range []string{"2.00", "50.00"} {
		p.runCommand("issue", "--ledger", "0", "--owner", name, "--kind", "USD", "--quantity", amount, "--warrant", rand.Text())
	}
	pay(100, 900) // A listing would give the smallest receipt that covers it.
	p.runCommand("freeze", pay(1000, 5000).String(), "--reference", "order 2")
	pay(100, 200)
}

func testSelectionOfManyReceipts(p profile) {
	payer, payee, path := p.newCashOwner(""), p.newCashOwner(""), p.joinPath("deposits.csv")
	file := "warrant;commodity;grade;quantity;unit;owner\n"
	for index := range 3000 {
		file += fmt.Sprintf("DEPOSIT-%d;USD;;1,50;;%s\n", index, payer)
	}
	requireNoError(p.t, os.WriteFile(path, []byte(file), 0o600))
	requireContains(p.t, p.runCompactJSON("import", path, "--ledger", "0", "--dry-run"), `"amount":"4500.00"`)
	requireContains(p.t, p.runCommand("import", path, "--ledger", "0"), "4500.00 USD")
	p.requireError(1, "4500.00 USD is available", listPaymentArguments(payer, payee, "USD", "4500.01")...)
	p.requireError(1, "the largest have 1536.00 USD", listPaymentArguments(payer, payee, "USD", "3000")...)
	p.runCommand("merge", "--kind", "USD", "--from-owner", payer, "--to-ledger", "0")
	p.runCommand(listPaymentArguments(payer, payee, "USD", "3000.01")...)
	p.requireTotals(payer, "USD: 1499.99 USD")
}

// The later parts of each list omit the receipts of the common size.
func testSelectionOfRareReceipts(p profile) {
	payer, payee, path := p.newCashOwner(""), p.newCashOwner(""), p.joinPath("cents.csv")
	var file strings.Builder
	file.WriteString("warrant,commodity,grade,quantity,unit,owner\n")
	for index := range 12000 {
		amount := "0.01"
		if index < 20 {
			amount = "100.00"
		}
		fmt.Fprintf(&file, "CENT-%d,USD,,%s,,%s\n", index, amount, payer)
	}
	requireNoError(p.t, os.WriteFile(path, []byte(file.String()), 0o600))
	p.runCommand("import", path, "--ledger", "0")
	p.requireError(1, "the largest have 2010.04 USD", listPaymentArguments(payer, payee, "USD", "2010.05")...)
	p.runCommand(listPaymentArguments(payer, payee, "USD", "2000.01")...)
	p.requireTotals(payer, "USD: 119.79 USD")
	lots := strings.NewReplacer("CENT-", "LOT-", "USD,,0.01,", "tin,A,25,t", "USD,,100.00,", "tin,A,1,t").Replace(file.String())
	requireNoError(p.t, os.WriteFile(path, []byte(lots), 0o600))
	p.runCommand("import", path, "--ledger", "1", "--indivisible")
	p.requireError(1, "no set of them has exactly 521 t; the nearest lower quantity found is 520 t", listPaymentArguments(payer, payee, "tin/A", "521t")...)
	p.runCommand(listPaymentArguments(payer, payee, "tin/A", "520t")...)
}

func testDeliveryAgainstPayment(p profile) {
	seller, buyer, path := p.newCashOwner(""), p.newCashOwner("200000.00", "0", "1"), p.joinPath("sale.json")
	lot := p.issueCopper("2", seller, "--indivisible")
	screen := p.runCommand("order", "create", "--transfer", lot+"="+buyer, "--pay", buyer+":"+seller+":USD:246250.00", "--to-ledger", "1", "--output", path)
	requireContains(p.t, strings.Join(strings.Fields(screen), " "), buyer+" out USD 246250.00 USD")
	for _, amount := range []string{"-246250.00", "153750.00"} {
		requireContains(p.t, p.runCompactJSON("order", "show", path), `"amount":"`+amount+`"`)
	}
	p.runCommand("order", "sign", path, "--key", seller, "--yes")
	p.requireExitCode(1, "order", "submit", path)
	p.runCommand("order", "sign", path, "--key", buyer, "--yes")
	p.runCommand("order", "submit", path)
	p.requireTotals(seller, "USD: 246250.00 USD")
	p.requireTotals(buyer, "USD: 153750.00 USD; copper/A: 25 t")
}

func testCashTradeFile(p profile, post func(expectedStatus int, path, body string) string) {
	names := strings.NewReplacer("SELLER", p.newCashOwner(""), "BUYER", p.newCashOwner(""))
	seller := names.Replace("SELLER")
	file := names.Replace(`id,op,receipts,kind,quantity,from_owner,to_owner,to_ledger,pay_kind,pay_amount,owner,ledger,warrant
deposit,issue,,USD,"1,000.00",,,,,,BUYER,0,wire-1
unpaid,transfer,,copper/A,1t,SELLER,BUYER,1,USD,1000.01,,,
first,transfer,,copper/A,10t,SELLER,BUYER,1,USD,400.50,,,
second,transfer,` + p.issueCopper("1", seller) + `,,,SELLER,BUYER,2,USD,599.50,,,
fee,transfer,,USD,999.99,SELLER,BUYER,0,,,,,
`)
	p.issueCopper("2", seller)
	requireContains(p.t, post(http.StatusBadRequest, "batch", strings.Replace(file, "999.99", "9999.999", 1)), "line 6")
	results := post(http.StatusOK, "batch", file)
	requireContains(p.t, results, `{"ERROR":1,"PENDING":0,"REFUSED":0,"SAVED":4,"SKIPPED":0}`)
	requireContains(p.t, results, "1000.00 USD is available")
	requireDeepEqual(p.t, "replayed trades", strings.Count(post(http.StatusOK, "batch", file), `"replayed":true`), 4)
	p.requireTotals(seller, "USD: 0.01 USD; copper/A: 15 t")
	p.requireTotals(names.Replace("BUYER"), "USD: 999.99 USD; copper/A: 35 t")
}

// Sales in both directions cover both orders of the two keys.
func testOutputsOfSales(p profile, post func(expectedStatus int, path, body string) string) {
	first, second, bank := p.newCashOwner("50.00", "0"), p.newCashOwner("50.00", "0"), p.newCashOwner("")
	p.issueCopper("1", first)
	p.issueCopper("1", second)
	file := strings.NewReplacer("FIRST", first, "SECOND", second, "BANK", bank).Replace(`id,op,receipts,kind,quantity,from_owner,to_owner,to_ledger,pay_kind,pay_amount,holder,purpose
sale-1,transfer,,copper/A,10t,FIRST,SECOND,1,USD,1.00,,
sale-2,transfer,,copper/A,9t,SECOND,FIRST,1,USD,2.00,,
sale-3,transfer,,copper/A,1t,FIRST,BANK,1,,,,
move-1,transfer,sale-1#1,,,,,2,,,,
pledge-1,lock,move-1#1,,,,,,,,BANK,pledge
pledge-2,lock,sale-2#1,,,,,,,,BANK,pledge
`)
	requireContains(p.t, post(http.StatusOK, "batch", file), `{"ERROR":0,"PENDING":0,"REFUSED":0,"SAVED":6,"SKIPPED":0}`)
	_, totals, _ := strings.Cut(p.runCommand("holdings", "--holder", bank), "\nReceipts: ")
	requireDeepEqual(p.t, "pledged totals", strings.Fields(totals)[:4], []string{"2", "copper/A:", "19", "t"})
}

// A response has "quantity": "1050" for 10.50 USD, which must not pay 1050.00 USD.
func testAmountsInJSON(p profile, post func(expectedStatus int, path, body string) string) {
	payer, payee := p.newCashOwner("9000.00", "0"), p.newCashOwner("")
	deposit := runForResult[struct{ Receipts []display.Receipt }](p, "holdings", "--owner", payer).Receipts[0].ID
	parties := fmt.Sprintf(`"from_owner":%q,"to_owner":%q`, payer, payee)
	for _, request := range [][2]string{
		{"transfer", `{"kind":"USD","quantity":"1050","to_ledger":0,` + parties + `}`},
		{"transfer", `{"kind":"USD","quantity":"1.00","pay_kind":"usd","pay_amount":" 1050","to_ledger":0,` + parties + `}`},
		{"batch", `{"id":"cents","op":"transfer","kind":"USD","quantity":"1050","to_ledger":0,` + parties + `}`},
		{"orders/create", `{"to_ledger":0,"payments":[{"kind":"USD","quantity":"1050",` + parties + `}]}`},
		{"orders/create", fmt.Sprintf(`{"split":"%v","quantities":["1050"]}`, deposit)},
		{"split", fmt.Sprintf(`{"receipt":"%v","quantities":["1050"]}`, deposit)},
		{"issue", fmt.Sprintf(`{"ledger":0,"owner":%q,"kind":"USD","quantity":"1050","warrant":"cents"}`, payer)},
	} {
		requireContains(p.t, post(http.StatusBadRequest, request[0], request[1]), "smallest unit")
	}
	post(http.StatusOK, "transfer", `{"kind":"USD","quantity":"1050 USD","to_ledger":0,`+parties+`}`)
	requireContains(p.t, post(http.StatusOK, "batch", fmt.Sprintf("id,op,kind,quantity,from_owner,to_owner,to_ledger\nwhole,transfer,USD,1050,%s,%s,0\n", payer, payee)), `"SAVED":1`)
	p.requireTotals(payee, "USD: 2100.00 USD")
}

// The smallest receipt that covers the payment is that of the issuer that is down.
func TestSelectionAvoidsIssuerThatIsDown(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	user.runCommand("kind", "register", "USD", "--decimals", "2", "--issuer", "0,1")
	payer, payee := user.newCashOwner("20.00", "1"), user.newCashOwner("")
	user.runCommand(listPaymentArguments(payer, payer, "USD", "20.00")...)
	user.runCommand("issue", "--ledger", "0", "--owner", payer, "--kind", "USD", "--quantity", "500.00", "--warrant", "large")
	killLedger(t, network, 1)
	paid := runForResult[display.Outcome](user, listPaymentArguments(payer, payee, "USD", "10.00")...).Receipts[0]
	requireDeepEqual(t, "backing of the payment", fmt.Sprint(paid.Backing), fmt.Sprint(receipt.Backing{{Issuer: 0, Quantity: 1000}}))
}

// Version 1 issued kinds as they were typed, which a request that bypasses BuildIssue still can.
func TestSelectionOfKindInAnotherSpelling(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "0 mg is available", func(t *testing.T) {
		user, _ := startDevnet(t, "--ledgers", "3")
		name, sdk := user.newCashOwner(""), user.openClient()
		owner := runForResult[display.Receipt](user, "show", user.issueCopper("0", name)).Owner
		operator, err := client.LoadSigner(user.directory, sdk.Manifest().Ledgers[0].OperatorKey)
		requireNoError(t, err)
		content := sdk.BuildIssue(0, []message.Warrant{{Number: "old", Kind: "tin/A", Quantity: receipt.Tonne, Owner: *owner}}, client.Options{}).Request
		content.Warrants[0].Kind = "Tin/a"
		request := client.NewRequest(sdk.Network(), content)
		request.SignAsOperator(operator)
		outcome, err := sdk.Submit(newContext(t), request)
		requireNoError(t, err)
		requireDeepEqual(t, "status of the issuance", outcome.Status, client.Saved)
		user.runCommand(listPaymentArguments(name, name, "Tin/a", "1t")...)
	})
}
