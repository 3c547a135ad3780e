package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// TestOperatorAndAuthorityKeysAreReplaced follows docs/keys.md.
func TestOperatorAndAuthorityKeysAreReplaced(t *testing.T) {
	t.Parallel()
	addresses, authority, outdated := findFreeAddresses(t, 2*proof.ReplicaCount), newProfile(t), newProfile(t)
	alpha, beta := newOperator(t, "Alpha", addresses[:4]), newOperator(t, "Beta", addresses[4:])
	startOperatorNetwork(authority, alpha, beta)
	enrollClient(authority, authority, "--name", "authority", "--role", "auditor")
	enrollClient(authority, outdated, "--name", "outdated")
	authority.waitForLedger(0)
	authority.waitForLedger(1)
	alice := alpha.createKey("alice")
	id := alpha.issueCopper("Alpha", alice)
	alpha.runCommand("proof", "export", id, "--output", "old.proof")
	alpha.runCommand("transfer", id, "--to-ledger", "Beta")
	authority.runCommand("evidence", "declare", "Beta", "--reason", "signed with the first key", "--yes")
	sdk := alpha.openClient()
	oldOperator, err := client.LoadSigner(alpha.directory, sdk.Manifest().Ledgers[0].OperatorKey)
	requireNoError(t, err)
	oldAuthority, err := client.LoadSigner(authority.directory, sdk.Manifest().AuthorityKey)
	requireNoError(t, err)

	signCommand := []string{"ledger", "sign-operator-key", "operator-2", "--ledger", "Alpha", "--output", "change.json"}
	requireContains(t, authority.requireExitCode(1, signCommand...).stderr, "present key")
	alpha.runCommand(signCommand...)
	authority.runCommand("manifest", "replace-operator-key", alpha.joinPath("change.json"))
	requireContains(t, authority.requireExitCode(1, "manifest", "replace-operator-key", alpha.joinPath("change.json")).stderr, "old_key")
	authority.runCommand("manifest", "replace-authority-key", "authority-2")
	authority.runCommand("manifest", "publish")
	requireNoError(t, os.Remove(alpha.joinPath("keys", "operator.key")))
	requireNoError(t, os.Remove(authority.joinPath("keys", "authority.key")))
	alpha.issueCopper("Alpha", alice)
	request := sdk.BuildSetPolicy(0, message.Policy{}, client.Options{})
	request.SignAsOperator(oldOperator)
	_, err = sdk.Submit(newContext(t), request)
	requireContains(t, fmt.Sprint(err), "the current key of the operator of ledger 0")

	requireContains(t, authority.requireExitCode(1, "manifest", "revoke-authority-keys").stderr, "renew this profile's certificate")
	enrollClient(authority, authority, "--name", "authority", "--role", "auditor")
	enrollClient(authority, alpha.profile, "--name", "Alpha", "--role", "operator", "--ledger", "Alpha")
	outdated.runCommand("show", id)
	authority.runCommand("manifest", "revoke-authority-keys")
	authority.runCommand("manifest", "publish")
	waitUntil(t, func() error {
		result := outdated.tryCommand("show", id, "--ledger", "Alpha")
		if !strings.Contains(result.stderr, "revoked authority key") {
			return fmt.Errorf("result is %+v, expected a refusal of the certificate", result)
		}
		return nil
	})
	retirement := proof.NewRetirement(oldAuthority, sdk.Network(), 1, "signed with the revoked key")
	_, err = alpha.openClient().Submit(newContext(t), client.NewRequest(sdk.Network(), message.Request{
		Kind: message.RequestRetire, Deadline: request.Deadline.Add(waitTimeout), Payload: retirement.AppendTo(nil),
	}))
	requireContains(t, fmt.Sprint(err), "signature does not verify")

	// A replica with an empty disk has only the first manifest, and must then be part of the quorum.
	alpha.stopReplica[0]()
	requireNoError(t, os.RemoveAll(alpha.joinReplicaPath(0, "data")))
	alpha.startReplica(0)
	authority.waitForLedger(0)
	alpha.stopReplica[1]()
	alpha.issueCopper("Alpha", alice)
	alpha.runCommand("proof", "verify", "old.proof")
	requireContains(t, authority.runCommand("evidence", "list"), "signed with the first key")
	authority.runCommand("ledger", "retire", "Beta", "--reason", "test", "--yes")
	requireDeepEqual(t, "status", runForResult[display.Receipt](alpha.profile, "show", id).Status, "RECLAIMED")
}
