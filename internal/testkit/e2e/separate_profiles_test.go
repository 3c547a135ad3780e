package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// parties are the separate profiles of a network that docs/operations.md sets up.
type parties struct {
	// broker is a participant with the keys alice, bob and carol, and buyer one with the key dave.
	authority, operator, broker, buyer profile
	keys                               map[string]display.Key
}

func TestSeparateProfiles(t *testing.T) {
	t.Parallel()
	alpha := newOperator(t, "Alpha", findFreeAddresses(t, proof.ReplicaCount))
	shared := parties{authority: newProfile(t), operator: alpha.profile, broker: newProfile(t), buyer: newProfile(t), keys: map[string]display.Key{}}
	startOperatorNetwork(shared.authority, alpha)
	enrollClient(shared.authority, shared.broker, "--name", "broker")
	enrollClient(shared.authority, shared.buyer, "--name", "buyer")
	for name, holder := range map[string]profile{"alice": shared.broker, "bob": shared.broker, "carol": shared.broker, "dave": shared.buyer} {
		shared.keys[name] = runForResult[display.Key](holder, "key", "create", name)
	}
	alpha.waitForLedger(0)
	for name, run := range map[string]func(*testing.T, parties){
		"mistyped recipient": testMistypedRecipient, "contacts": testContacts, "invalid manifest keys": testInvalidManifestKeys,
		"command preconditions": testCommandPreconditions, "second sale": testSecondSaleThroughGateway,
		"redemption": testSeparateRedemption, "gateway redemption": testSeparateRedemptionThroughGateways, "zero key": testExposureOfZeroKey,
		"saved trade proofs": testSavedTradeProofs,
	} {
		t.Run(name, func(t *testing.T) {
			p := shared
			p.authority.t, p.operator.t, p.broker.t, p.buyer.t = t, t, t, t
			run(t, p)
		})
	}
}

func (p *parties) issueTo(name string) (id string) {
	return p.operator.issueCopper("Alpha", p.keys[name].Address.String())
}

func (p *parties) requireOwner(id, name string) {
	p.buyer.t.Helper()
	requireDeepEqual(p.buyer.t, "owner", runForResult[display.Receipt](p.buyer, "show", id).OwnerAddress, new(p.keys[name].Address.String()))
}

// mistypeKey returns key with one wrong digit, such that it is still a point of the curve.
func mistypeKey(key receipt.PublicKey) string {
	for index := 0; ; index++ {
		mistyped := key
		mistyped[index/8] ^= 1 << (index % 8)
		if mistyped.Validate() == nil {
			return mistyped.String()
		}
	}
}

func testMistypedRecipient(t *testing.T, p parties) {
	id, dave := p.issueTo("alice"), p.keys["dave"]
	orderID := runForResult[display.Outcome](p.broker, "transfer", id, "--to-ledger", "0").OrderID
	for recipient, expected := range map[string]string{
		mistypeKey(dave.PublicKey): "no checksum", dave.PublicKey.String(): "no checksum", orderID.String(): "use the owner's address",
		strings.Repeat("0", 64): "anyone can sign", receipt.Address{}.String(): "anyone can sign",
		dave.Address.String()[:30] + p.keys["bob"].Address.String()[30:]: "fails its checksum",
	} {
		for _, result := range []commandResult{
			p.broker.tryCommand("transfer", id, "--to-ledger", "0", "--from-owner", "alice", "--to-owner", recipient),
			p.broker.tryCommand("order", "create", "--transfer", id+"="+recipient, "--to-ledger", "0", "--output", "mistyped.json"),
			p.operator.tryCommand("issue", "--ledger", "0", "--owner", recipient, "--kind", "copper/A", "--quantity", "1t", "--warrant", "MISTYPED"),
		} {
			requireContains(t, result.stderr, expected)
			requireDeepEqual(t, "isRejected", result.exitCode == 1 || result.exitCode == 2, true)
		}
	}
	p.requireOwner(id, "alice")
	requireContains(t, p.broker.runCommand("transfer", id, "--to-ledger", "0", "--from-owner", "alice", "--to-owner", dave.Address.String()), dave.Address.String())
	requireContains(t, p.broker.runCommand("history", id), dave.Address.String())
	requireContains(t, p.buyer.runCommand("key", "list"), dave.Address.String())
	requireContains(t, p.operator.runCommand("holdings", "--owner", dave.PublicKey.String(), "--ledger", "0"), id)
}

func testContacts(t *testing.T, p parties) {
	erin := runForResult[display.Key](newProfile(t), "key", "create", "erin")
	requireContains(t, p.broker.requireExitCode(2, "contact", "add", "erin", erin.PublicKey.String()).stderr, "--hex")
	requireDeepEqual(t, "contact", runForResult[display.Key](p.operator, "contact", "add", "erin", erin.PublicKey.String(), "--hex"), erin)
	p.broker.runCommand("contact", "add", "erin", erin.Address.String())
	requireContains(t, p.broker.runCommand("contact", "list"), erin.Address.String())
	for _, recipient := range []string{"erin", erin.PublicKey.String()} {
		output := p.broker.runCommand("transfer", p.issueTo("alice"), "--to-ledger", "0", "--from-owner", "alice", "--to-owner", recipient)
		requireContains(t, strings.Join(strings.Fields(output), " "), "Owner erin "+erin.Address.String())
	}
	p.broker.runCommand("contact", "remove", "erin")
	p.broker.requireExitCode(1, "transfer", p.issueTo("alice"), "--to-ledger", "0", "--from-owner", "alice", "--to-owner", erin.PublicKey.String())
}

func testInvalidManifestKeys(t *testing.T, p parties) {
	content, err := os.ReadFile(p.operator.joinPath("ledger.json"))
	requireNoError(t, err)
	var ledger proof.LedgerInfo
	requireNoError(t, json.Unmarshal(content, &ledger))
	for invalid, expected := range map[receipt.PublicKey]string{{1}: "anyone can sign", {2}: "nobody can sign"} {
		for _, replaced := range []receipt.PublicKey{ledger.OperatorKey, ledger.Replicas[3].Key} {
			authority := newProfile(t)
			requireNoError(t, os.WriteFile(authority.joinPath("ledger.json"), []byte(strings.Replace(string(content), replaced.String(), invalid.String(), 1)), 0o600))
			requireContains(t, authority.requireExitCode(1, "manifest", "create", "ledger.json").stderr, expected)
		}
		requireContains(t, p.operator.requireExitCode(2, "ledger", "replace-key", invalid.String(), "--ledger", "0", "--replica", "0").stderr, expected)
		requireContains(t, p.authority.requireExitCode(2, "certificate", "issue", invalid.String(), "--name", "invalid", "--output", "invalid.pem").stderr, expected)
	}
}

func testCommandPreconditions(t *testing.T, p parties) {
	replacer := strings.NewReplacer("$ID", p.issueTo("alice"), "$OTHER", p.issueTo("alice"))
	for _, commandLine := range []string{
		"transfer $ID --to-ledger 0", "merge $ID $OTHER --to-ledger 0", "split $ID --quantity 1t", "redeem $ID",
		"order create --transfer $ID=bob --to-ledger 0 --output stale.json", "order create --redeem $ID --output stale.json",
	} {
		for _, flag := range []string{" --from-owner bob", " --expected-version 1"} {
			requireContains(t, p.broker.requireExitCode(1, strings.Fields(replacer.Replace(commandLine+flag))...).stderr, "precondition failed")
		}
	}
	p.broker.runCommand(strings.Fields(replacer.Replace("transfer $ID --to-ledger 0 --to-owner bob --from-owner alice --expected-version 0"))...)
	p.broker.runCommand(strings.Fields(replacer.Replace("merge $ID $OTHER --to-ledger 0 --to-owner carol --from-owner bob,alice --expected-version 1,0"))...)
}

// startPostClient runs the profile's gateway. The result posts body and requires expectedStatus.
func (p profile) startPostClient() func(expectedStatus int, path, body string) string {
	t, address := p.t, findFreeAddresses(p.t, 1)[0]
	command := exec.CommandContext(t.Context(), executablePath, "--dir", p.directory, "gateway", "--listen", address)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	waitUntil(t, func() error {
		response, err := http.Get("http://" + address)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	token, err := os.ReadFile(p.joinPath("gateway", "token"))
	requireNoError(t, err)
	return func(expectedStatus int, path, body string) string {
		t.Helper()
		request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, "http://"+address+"/v1/"+path, strings.NewReader(body))
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != expectedStatus {
			t.Fatalf("POST %s %s: response is %d %s with error %v, expected status %d", path, body, response.StatusCode, content, err, expectedStatus)
		}
		return string(content)
	}
}

func extractOrderFile(t *testing.T, response string) string {
	var described struct{ File json.RawMessage }
	requireNoError(t, json.Unmarshal([]byte(response), &described))
	return string(described.File)
}

func testSecondSaleThroughGateway(t *testing.T, p parties) {
	id, post := p.issueTo("alice"), p.broker.startPostClient()
	formatSale := func(fields string) string { return fmt.Sprintf(`{"receipts": [%q], "to_ledger": 0, %s}`, id, fields) }
	post(200, "transfer", formatSale(`"from_owner": "alice", "expected_version": 0, "to_owner": "bob"`))
	requireContains(t, post(400, "transfer", formatSale(`"to_owner": "carol"`)), "from_owner is required")
	requireContains(t, post(409, "transfer", formatSale(`"from_owner": "alice", "to_owner": "carol"`)), "precondition_failed")
	requireContains(t, post(409, "transfer", formatSale(`"from_owner": ["bob"], "expected_version": "0", "to_owner": "carol"`)), "expected_version")
	for _, unset := range []string{`"from_owner": null`, `"from_owner": ""`, `"from_owner": []`, `"expected_version": null`, `"expected_version": [null]`} {
		post(400, "transfer", formatSale(unset))
	}
	file := extractOrderFile(t, post(200, "orders/create", fmt.Sprintf(`{"to_ledger": 0, "transfers": [{"receipt": %q, "to_owner": "carol"}]}`, id)))
	requireContains(t, post(400, "orders/sign", file), "key is required")
	requireContains(t, post(400, "orders/sign?key=alice", file), "not a signer")
	p.requireOwner(id, "bob")

	id = p.issueTo("dave")
	p.buyer.startPostClient()(200, "transfer", formatSale(fmt.Sprintf(`"to_owner": "%v"`, p.keys["carol"].Address)))
	p.requireOwner(id, "carol")
}

func (p profile) signWithAnswer(path, answer string) error {
	command := exec.CommandContext(newContext(p.t), executablePath, "--dir", p.directory, "order", "sign", path)
	command.Stdin = strings.NewReader(answer)
	return command.Run()
}

func testSeparateRedemption(t *testing.T, p parties) {
	for _, signers := range [][2]profile{{p.buyer, p.operator}, {p.operator, p.buyer}} {
		id, path := p.issueTo("dave"), newProfile(t).joinPath("redemption.json")
		requireContains(t, signers[0].requireExitCode(1, "redeem", id).stderr, "order create --redeem")
		requireContains(t, signers[0].runCommand("order", "create", "--redeem", id, "--output", path), "redeems  copper/A  25 t")
		requireContains(t, p.buyer.runCommand("order", "show", path), "Not signed by  the operator of Alpha")
		requireContains(t, p.broker.requireExitCode(1, "order", "sign", path, "--yes").stderr, "no available key is a signer")
		for _, answer := range []string{"n\n", "\n", "", "yes, but later\n"} {
			if signers[0].signWithAnswer(path, answer) == nil {
				t.Fatalf("order sign succeeded with the answer %q", answer)
			}
		}
		requireDeepEqual(t, "count of missing signers", len(runForResult[display.Order](p.broker, "order", "show", path).MissingSigners), 2)
		requireNoError(t, signers[0].signWithAnswer(path, "y\n"))
		requireContains(t, signers[0].requireExitCode(1, "order", "submit", path).stderr, "lacks the signatures")
		signers[1].runCommand("order", "sign", path, "--yes")
		saved := runForResult[display.Outcome](signers[1], "order", "submit", path)
		requireDeepEqual(t, "repeated outcome", runForResult[display.Outcome](signers[0], "order", "submit", path), saved)
		requireDeepEqual(t, "status", runForResult[display.Receipt](p.buyer, "show", id).Status, "REDEEMED")
	}
}

func testSeparateRedemptionThroughGateways(t *testing.T, p parties) {
	id, postAsOwner, postAsOperator := p.issueTo("alice"), p.broker.startPostClient(), p.operator.startPostClient()
	file := extractOrderFile(t, postAsOwner(200, "orders/create", fmt.Sprintf(`{"redeem": %q, "from_owner": "alice"}`, id)))
	file = extractOrderFile(t, postAsOwner(200, "orders/sign?key=alice", file))
	requireContains(t, postAsOwner(400, "orders/submit", file), "lacks the signatures")
	requireContains(t, postAsOperator(200, "orders/show", file), `"type":"redeem"`)
	requireContains(t, postAsOperator(200, "orders/submit", extractOrderFile(t, postAsOperator(200, "orders/sign", file))), "REDEEMED")
}

// An older client can still give a receipt to the zero key.
func testExposureOfZeroKey(t *testing.T, p parties) {
	sdk, err := client.Open(p.operator.directory)
	requireNoError(t, err)
	defer sdk.Close()
	signer, err := client.LoadSigner(p.operator.directory, sdk.Manifest().Ledgers[0].OperatorKey)
	requireNoError(t, err)
	request := client.NewRequest(sdk.Network(), sdk.BuildIssue(0, []message.Warrant{{Number: "ZERO", Kind: "tin/A", Quantity: receipt.Tonne}}, client.Options{}).Request)
	request.SignAsOperator(signer)
	_, err = sdk.Submit(newContext(t), request)
	requireNoError(t, err)
	totals := strings.Join(strings.Fields(p.operator.runCommand("exposure", "0", "--totals")), " ")
	requireDeepEqual(t, "count of totals for all owners", strings.Count(totals, "tin/A all"), 1)
	requireContains(t, totals, "tin/A "+receipt.Address{}.String())
	requireContains(t, p.operator.runCommand("exposure", "0", "--totals", "--json"), `"owner":"`+strings.Repeat("0", 64))
}

func testSavedTradeProofs(t *testing.T, p parties) {
	sale := runForResult[display.Outcome](p.broker, "transfer", p.issueTo("alice"), "--to-ledger", "0", "--from-owner", "alice", "--to-owner", p.keys["dave"].Address.String())
	orderID := sale.OrderID.String()
	p.buyer.runCommand("order", "status", orderID)
	for _, party := range []profile{p.broker, p.buyer} {
		path := party.joinPath("proofs", "ledger-0", orderID+".json")
		requireContains(t, party.runCommand("proof", "verify", path), "Valid proof of a trade")
		requireNoError(t, os.Truncate(path, 100))
		party.runCommand("order", "status", orderID)
		party.runCommand("proof", "verify", path)
	}
}
