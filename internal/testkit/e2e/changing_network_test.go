package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
)

// runningGateway calls a gateway process.
type runningGateway struct {
	URL       string `json:"url"`
	TokenFile string `json:"token_file"`
}

// startProcess runs a command until the test ends, and returns its standard output.
func (p profile) startProcess(arguments ...string) io.Reader {
	command := exec.CommandContext(p.t.Context(), executablePath, append([]string{"--dir", p.directory}, arguments...)...)
	output, err := command.StdoutPipe()
	requireNoError(p.t, err)
	requireNoError(p.t, command.Start())
	p.t.Cleanup(func() { _ = command.Wait() }) // The test's context kills it.
	return output
}

func (p profile) startGatewayProcess() (gateway runningGateway) {
	output := p.startProcess("gateway", "--listen", "127.0.0.1:0", "--json")
	requireNoError(p.t, json.NewDecoder(output).Decode(&gateway))
	return gateway
}

// sendRequest returns the status code and the body. With a body it is an idempotent POST.
func (g runningGateway) sendRequest(t *testing.T, path, body string) string {
	t.Helper()
	token, err := os.ReadFile(g.TokenFile)
	requireNoError(t, err)
	request, err := http.NewRequestWithContext(newContext(t), http.MethodGet, g.URL+path, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Idempotency-Key", "trade-1")
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return fmt.Sprintf("HTTP %d %s", response.StatusCode, content)
}

// changingNetwork is a network whose authority, operators and participants share no directory.
type changingNetwork struct {
	authority   profile
	alpha, beta *operator
}

// newParticipant returns a profile with the key "holder", that key's address, and its receipt at Alpha.
func (n *changingNetwork) newParticipant(t *testing.T) (participant profile, address, id string) {
	participant = newProfile(t)
	enrollClient(profile{t, n.authority.directory}, participant, "--name", "Acme")
	address = runForResult[struct{ Address string }](participant, "key", "create", "holder").Address
	return participant, address, profile{t, n.alpha.directory}.issueCopper("Alpha", address)
}

func copyProfile(source profile) profile {
	copied := newProfile(source.t)
	requireNoError(source.t, os.CopyFS(copied.directory, os.DirFS(source.directory)))
	return copied
}

func TestClientsOfChangingNetwork(t *testing.T) {
	t.Parallel()
	addresses := findFreeAddresses(t, 4*proof.ReplicaCount)
	n := &changingNetwork{authority: newProfile(t), alpha: newOperator(t, "Alpha", addresses[0:4]), beta: newOperator(t, "Beta", addresses[4:8])}
	startOperatorNetwork(n.authority, n.alpha, n.beta)
	enrollClient(n.authority, n.authority, "--name", "authority", "--role", "auditor")
	n.authority.waitForLedger(0)
	n.authority.waitForLedger(1)
	t.Run("mistyped order ID", n.testMistypedOrderID)
	t.Run("missing permission", n.testMissingPermission)
	t.Run("renewed certificate", n.testRenewedCertificate)
	gamma := newOperator(t, "Gamma", addresses[8:12])
	t.Run("admitted ledger", func(t *testing.T) { n.testAdmittedLedger(t, gamma) })
	t.Run("moved replicas", func(t *testing.T) { n.testMovedReplicas(t, addresses[12:16]) })
	t.Run("ledger that is down", n.testLedgerThatIsDown)
}

func (n *changingNetwork) testMistypedOrderID(t *testing.T) {
	participant, _, id := n.newParticipant(t)
	orderID := runForResult[display.Outcome](participant, "transfer", id, "--to-ledger", "Beta", "--deadline", "10m").OrderID
	requireContains(t, participant.runCommand("order", "status", orderID.String(), "--json"), `"recorded": true`)
	var expiring display.Outcome // Its ID is needed, whatever its outcome.
	requireNoError(t, json.Unmarshal([]byte(participant.tryCommand("transfer", id, "--to-ledger", "Beta", "--deadline", "1s", "--json").stdout), &expiring))
	orderID[len(orderID)-1] ^= 1
	expiring.OrderID[len(orderID)-1] ^= 1
	for exitCode, arguments := range map[int][]string{
		3: {"order", "status", expiring.OrderID.String(), "--timeout", "1m"},
		4: {"order", "status", orderID.String(), "--timeout", "3s"},
	} {
		firstLine, rest, _ := strings.Cut(participant.requireExitCode(exitCode, arguments...).stdout, "\n")
		requireContains(t, firstLine, "No ledger knows this order ID")
		requireContains(t, rest, "UNKNOWN  order")
		requireContains(t, participant.requireExitCode(exitCode, append(arguments, "--json")...).stdout, `"recorded": false`)
	}
}

func (n *changingNetwork) testMissingPermission(t *testing.T) {
	participant, address, id := n.newParticipant(t)
	alpha := profile{t, n.alpha.directory}
	holdings := alpha.requireExitCode(0, "holdings", "--owner", address)
	requireContains(t, holdings.stdout, id)
	requireContains(t, holdings.stderr, "Only Alpha")
	requireContains(t, alpha.requireExitCode(1, "holdings", "--owner", address, "--ledger", "Beta").stderr, "permission denied")
	requireContains(t, alpha.requireExitCode(1, "exposure", "Alpha").stderr, "incomplete: permission denied by Beta")
	denied := participant.requireExitCode(1, "exposure", "Alpha")
	requireContains(t, denied.stderr, "permission denied")
	requireDeepEqual(t, "output without permission", denied.stdout, "")
	gateway := participant.startGatewayProcess()
	requireContains(t, gateway.sendRequest(t, "/v1/ledgers/0/exposure", ""), "HTTP 403")
	requireContains(t, gateway.sendRequest(t, "/v1/warrants?number=W-1", ""), "HTTP 403")
	requireContains(t, gateway.sendRequest(t, "/v1/status", ""), `"backlog_error_code":"permission_denied"`)
}

func (n *changingNetwork) testRenewedCertificate(t *testing.T) {
	participant, _, id := n.newParticipant(t)
	files := identity.Profile{Directory: participant.directory}
	credentials, err := files.LoadCredentials()
	requireNoError(t, err)
	subject, err := identity.ParseCertificate(credentials.Certificate)
	requireNoError(t, err)
	authorityKey, err := identity.Profile{Directory: n.authority.directory}.LoadKey(identity.AuthorityKeyName)
	requireNoError(t, err)
	renewedExpiry := subject.Expiry
	subject.Expiry = time.Now().Add(3 * time.Second)
	expiring, err := identity.IssueCertificate(authorityKey, subject)
	requireNoError(t, err)
	requireNoError(t, os.Rename(files.CertificatePath(), participant.joinPath("renewed.pem")))
	requireNoError(t, identity.WriteCertificateFile(files.CertificatePath(), expiring))

	gateway := participant.startGatewayProcess()
	gateway.sendRequest(t, "/v1/receipts/"+id, "")
	statusBeforeRenewal := participant.tryCommand("status").stdout
	participant.runCommand("certificate", "install", "renewed.pem")
	time.Sleep(time.Until(subject.Expiry))
	waitUntil(t, func() error {
		if response := gateway.sendRequest(t, "/v1/receipts/"+id, ""); !strings.Contains(response, "ACTIVE") {
			return fmt.Errorf("response is %s, expected an ACTIVE receipt", response)
		}
		return nil
	})
	requireContains(t, statusBeforeRenewal, "Warning: the client certificate")
	requireContains(t, gateway.sendRequest(t, "/v1/status", ""), renewedExpiry.Format(time.RFC3339))
	requireContains(t, gateway.sendRequest(t, "/metrics", ""), fmt.Sprintf("tessera_certificate_expiry_timestamp_seconds %g", float64(renewedExpiry.Unix())))
	for _, expected := range []string{renewedExpiry.Format(time.RFC3339), `"binary_version"`, `"rules_version"`} {
		requireContains(t, participant.runCommand("status", "--json"), expected)
	}
}

func (n *changingNetwork) testAdmittedLedger(t *testing.T, gamma *operator) {
	participant, _, id := n.newParticipant(t)
	authority, auditor, outdated := profile{t, n.authority.directory}, newProfile(t), copyProfile(participant)
	enrollClient(authority, auditor, "--name", "auditor", "--role", "auditor")
	gateways := map[string]runningGateway{}
	for _, path := range []string{"/v1/owners/holder/holdings", "/v1/receipts/" + id} {
		gateways[path] = copyProfile(outdated).startGatewayProcess()
		requireContains(t, gateways[path].sendRequest(t, path, ""), `"controller":0`)
	}
	runningAuditor := copyProfile(auditor)
	runningAuditor.startProcess("audit")
	outdatedAuthority := copyProfile(authority)
	authority.runCommand("manifest", "add-ledger", gamma.joinPath("ledger.json"))
	gamma.joinNetwork(authority)
	authority.runCommand("manifest", "publish")
	authority.waitForLedger(2)
	participant.runCommand("transfer", id, "--to-ledger", "Gamma")
	for path, gateway := range gateways {
		requireContains(t, gateway.sendRequest(t, path, ""), `"controller":2`)
	}
	requireContains(t, outdated.runCommand("holdings", "--owner", "holder"), id)
	requireContains(t, outdated.runCommand("manifest", "show"), "Gamma")
	requireContains(t, auditor.runCommand("exposure", "Alpha"), id)
	waitUntil(t, func() error {
		if manifest := runningAuditor.runCommand("manifest", "show"); !strings.Contains(manifest, "Gamma") {
			return fmt.Errorf("the running auditor's manifest is %q, expected it to list Gamma", manifest)
		}
		return nil
	})
	// The authority's manifest is the source of the next version, so no command replaces it.
	requireContains(t, outdatedAuthority.runCommand("status"), "Gamma")
	requireContains(t, outdatedAuthority.requireExitCode(1, "manifest", "publish").stderr, "out of date")
}

func (n *changingNetwork) testMovedReplicas(t *testing.T, addresses []string) {
	participant, _, _ := n.newParticipant(t)
	authority, gateway := profile{t, n.authority.directory}, copyProfile(participant).startGatewayProcess()
	for index, address := range addresses {
		n.beta.stopReplica[index]()
		authority.runCommand("manifest", "set-address", address, "--ledger", "Beta", "--replica", strconv.Itoa(index))
		authority.runCommand("manifest", "publish")
		profile{t, n.beta.directory}.runCommand("manifest", "install", authority.joinPath("manifest.json"))
		n.beta.startReplica(index)
		authority.waitForLedger(1)
	}
	requireContains(t, participant.runCommand("status", "--ledger", "Beta"), "4/4")
	waitUntil(t, func() error { // The gateway reconnects after a backoff.
		status := gateway.sendRequest(t, "/v1/status", "")
		if !strings.HasPrefix(status, "HTTP 200") || strings.Contains(status, `"reachable":false`) {
			return fmt.Errorf("status is %s, expected every replica to be reachable", status)
		}
		return nil
	})
}

func (n *changingNetwork) testLedgerThatIsDown(t *testing.T) {
	participant, _, id := n.newParticipant(t)
	gateway := participant.startGatewayProcess()
	for _, stopReplica := range n.beta.stopReplica {
		stopReplica()
	}
	requireContains(t, participant.requireExitCode(1, "transfer", id, "--to-ledger", "Beta", "--timeout", "10s").stderr, "sent nothing")
	const lifetime = 8 * time.Second
	body := fmt.Sprintf(`{"receipts": [%q], "to_ledger": "Beta", "deadline": %q}`, id, lifetime)
	requireContains(t, gateway.sendRequest(t, "/v1/transfer", body), "HTTP 503")
	expiry := time.Now().Add(lifetime)
	requireDeepEqual(t, "status", runForResult[display.Receipt](participant, "show", id).Status, "ACTIVE")

	profile{t, n.authority.directory}.runCommand("evidence", "declare", "Gamma", "--reason", "empty warehouse", "--yes")
	listed := participant.requireExitCode(1, "evidence", "list", "--timeout", "3s")
	requireContains(t, listed.stdout, "empty warehouse")
	requireContains(t, listed.stderr, "incomplete: no answer from Beta (ledger 1)\n")

	for index := range proof.ReplicaCount {
		n.beta.startReplica(index)
	}
	participant.waitForLedger(1)
	time.Sleep(time.Until(expiry)) // The retry must not get the expired order of the first attempt.
	requireContains(t, gateway.sendRequest(t, "/v1/transfer", body), `"outcome":"SAVED"`)
}
