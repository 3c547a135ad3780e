package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const misdecodingCause = "a wrong encoding may have changed the number"

func (p profile) importWarrants(exitCode int, numbers []string, flags ...string) commandResult {
	p.t.Helper()
	file := "warrant,commodity,grade,quantity,unit,owner\n" + strings.Join(numbers, ",copper,A,25,t,alice\n") + ",copper,A,25,t,alice\n"
	requireNoError(p.t, os.WriteFile(p.joinPath("warrants.csv"), []byte(file), 0o600))
	return p.requireExitCode(exitCode, append([]string{"import", "warrants.csv", "--ledger", "0"}, flags...)...)
}

func TestMisdecodedWarrantIsNotIssuedAgain(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "1")
	user.createKey("alice")
	originals := []string{"MALMÖ-1", "KRAKÓW-1", "КУРСК-1", "上海-1"}
	requireContains(t, user.importWarrants(0, originals).stdout, "Issued: 4")

	for _, number := range []string{"MALMÃ–-1", "MALM√ñ-1", "KRAKĂ“W-1", "ÊÓÐÑÊ-1", "涓婃捣-1"} {
		requireContains(t, user.importWarrants(1, []string{"NEW-1", number}).stderr, misdecodingCause)
	}
	requireContains(t, user.importWarrants(1, []string{"MALM√ñ-1"}, "--dry-run").stderr, `"MALM√ñ-1" has the kind, the quantity and the ASCII characters of the issued "MALMÖ-1"`)
	issue := strings.Fields("issue --ledger 0 --owner alice --kind copper/A --quantity 25t --warrant")
	requireContains(t, user.requireExitCode(1, append(issue, "KRAK?W-1")...).stderr, "--literal-numbers")

	gateway := user.startGatewayProcess()
	const body = `{"ledger": 0, "owner": "alice", "kind": "copper/A", "quantity": "25t", "warrant": "KRAK脫W-1"}`
	for range 2 { // The retry has the same idempotency key.
		requireContains(t, gateway.sendRequest(t, "/v1/issue", body), "HTTP 400")
	}

	holder := user.newOwner()
	warrants := []message.Warrant{{Number: "MALM├û-1", Kind: "copper/A", Quantity: 25 * receipt.Tonne, Owner: holder.signer.PublicKey()}}
	_, err := holder.getDriver().SubmitAsOperator(newContext(t), holder.sdk.BuildIssue(0, warrants, client.Options{}))
	if !errors.Is(err, client.ErrMisdecodedWarrant) {
		t.Errorf("the SDK's error is %v, expected ErrMisdecodedWarrant", err)
	}

	// Other numbers, another kind, another quantity and a list that has grown are new warrants.
	requireContains(t, user.importWarrants(0, append(originals, "哈尔滨-1", "NEW-1")).stdout, "Issued: 2")
	requireContains(t, user.importWarrants(0, []string{"MALMÖ-2", "KÖLN-1", "上海-1"}).stdout, "Issued: 2")
	user.issueCopper("0", "alice", "--warrant", "MALMÅ-1", "--quantity", "24t")
	user.issueCopper("0", "alice", "--warrant", "MALMÄ-1", "--kind", "tin/A")
	user.runCommand(append(issue, "MALMÜ-1", "--literal-numbers")...)
	requireContains(t, user.importWarrants(0, []string{"MALMÉ-1"}, "--literal-numbers").stdout, "Issued: 1")
	requireContains(t, gateway.sendRequest(t, "/v1/issue?literal_numbers=true", body), "SAVED")

	// A replica indexes the blocks of an earlier release in the same way.
	user.runCommand("devnet", "down")
	runs, _ := filepath.Glob(user.joinPath("data", "*", "archive", "*.postings"))
	if len(runs) == 0 {
		t.Fatal("the replicas have no index file, expected some to remove")
	}
	for _, path := range runs {
		requireNoError(t, os.Remove(path))
	}
	requireNoError(t, network.Start(newContext(t)))
	requireContains(t, user.importWarrants(1, []string{"MALM√ñ-2"}).stderr, misdecodingCause)
}

func TestMisdecodedWarrantIsNotIssuedAgainAfterPruning(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "1", "--retention-size", "1MiB")
	user.createKey("alice")
	user.importWarrants(0, []string{"MALMÖ-1", "КУРСК-1"})
	user.newOwner().pruneArchives(label.NewSet(0))
	for _, number := range []string{"MALM√ñ-1", "ÊÓÐÑÊ-1"} {
		requireContains(t, user.importWarrants(1, []string{number}).stderr, misdecodingCause)
	}
	requireContains(t, user.importWarrants(0, []string{"MALMÖ-1", "MALMÖ-2"}, "--skip-comparison").stdout, "Issued: 1")
}

// The list needs several queries, and its issuances several pages.
func TestLongMisdecodedListIsRefused(t *testing.T) {
	t.Parallel()
	user, _ := startDevnet(t, "--ledgers", "1")
	user.createKey("alice")
	numbers := make([]string, 2*message.MaxWarrants)
	for index := range numbers {
		numbers[index] = fmt.Sprint("КУРСК-", index)
	}
	user.importWarrants(0, numbers)
	var err error
	numbers[len(numbers)-1], err = charmap.KOI8R.NewDecoder().String(numbers[len(numbers)-1])
	requireNoError(t, err)
	requireContains(t, user.importWarrants(1, numbers).stderr, `of the issued "КУРСК-8191"`)
}
