package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func (p profile) requirePolicy(expected message.Policy) {
	p.t.Helper()
	var shown message.Policy
	var status struct {
		Ledgers []struct{ Policies message.Policy }
	}
	p.runJSONCommand(&shown, "policy", "show", "--ledger", "0")
	p.runJSONCommand(&status, "status", "--ledger", "0")
	if shown != expected || status.Ledgers[0].Policies != expected {
		p.t.Fatalf("policy show has %+v and status has %+v, expected %+v", shown, status.Ledgers[0].Policies, expected)
	}
}

func TestPolicyChange(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "2")
	user.requirePolicy(message.Policy{RequireConfirmed: true})
	sdk, err := client.Open(user.directory)
	requireNoError(t, err)
	defer sdk.Close()
	signRelaxation := func(signerLedger label.LedgerID) *client.Request {
		operator, err := client.LoadSigner(user.directory, network.Manifest.Ledgers[signerLedger].OperatorKey)
		requireNoError(t, err)
		request := sdk.BuildSetPolicy(0, message.Policy{}, client.Options{Lifetime: waitTimeout})
		request.SignAsOperator(operator)
		return request
	}
	_, err = sdk.Submit(newContext(t), signRelaxation(1))
	if !errors.Is(err, client.ErrInvalidRequest) {
		t.Fatalf("error for another operator's signature is %v, expected %v", err, client.ErrInvalidRequest)
	}
	user.requireExitCode(2, "policy", "set", "--ledger", "0")
	user.requireExitCode(2, "policy", "set", "--ledger", "0", "--endorse", "never")

	delayed := signRelaxation(0)
	user.runCommand("policy", "set", "--ledger", "0", "--endorse", "manual", "--accept-unconfirmed-from", "Baltimore")
	outcome, err := sdk.Submit(newContext(t), delayed)
	if err != nil || outcome.Reason != message.ReasonStaleVersion {
		t.Fatalf("the delayed request is %v with reason %v and error %v, expected %v", outcome.Status, outcome.Reason, err, message.ReasonStaleVersion)
	}
	user.runCommand("devnet", "down")
	user.runCommand("devnet", "up", "--detach")
	user.requirePolicy(message.Policy{Version: 1, ManualEndorsement: true, RequireConfirmed: true, AcceptedSources: label.NewSet(1)})
	user.runCommand("policy", "set", "--ledger", "0", "--require-confirmed=false", "--accept-unconfirmed-from", "")
	user.requirePolicy(message.Policy{Version: 2, ManualEndorsement: true})
	requireContains(t, user.runCommand("status"), "tessera policy set --ledger 0 --require-confirmed")
}

func TestOrdersNameAnIssuerThatIsDown(t *testing.T) {
	t.Parallel()
	user, network := startDevnet(t, "--ledgers", "3")
	id := user.issueCopper("Antwerp", user.createKey("holder"))
	user.runCommand("transfer", id, "--to-ledger", "1")
	for index := range uint8(proof.ReplicaCount) {
		requireNoError(t, network.KillReplica(proof.ReplicaID{Index: index}))
	}
	requireContains(t, user.requireExitCode(1, "show", id, "--ledger", "0", "--timeout", "1s").stderr, "Antwerp (ledger 0) did not answer")
	// The first orders wait with a warning. They stall the channel, after which the source refuses new ones.
	waitUntil(t, func() error {
		result := user.requireExitCode(3, "transfer", id, "--from-ledger", "1", "--to-ledger", "2", "--deadline", "12s")
		if strings.Contains(result.stdout, "expired") {
			requireContains(t, result.stderr, "the issuer Antwerp (ledger 0) is not ready")
		}
		if !strings.Contains(result.stdout, "its channel: Antwerp (ledger 0)") {
			return fmt.Errorf("output is %q, expected a refusal that names the issuer", result.stdout)
		}
		return nil
	})
}
