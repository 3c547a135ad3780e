package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

// termsParties has a profile with one key for each party. The devnet's profile has those of the authority and the operators.
type termsParties struct {
	devnet, seller, bank, buyer profile
	addresses                   map[string]string
}

func startTermsNetwork(t *testing.T, flags ...string) (*termsParties, *devnet.Network) {
	root, network := startDevnet(t, append([]string{"--ledgers", "3"}, flags...)...)
	p := &termsParties{devnet: root, seller: newProfile(t), bank: newProfile(t), buyer: newProfile(t), addresses: map[string]string{}}
	for name, party := range map[string]profile{"seller": p.seller, "bank": p.bank, "buyer": p.buyer} {
		enrollClient(root, party, "--name", name)
		p.addresses[name] = party.createKey(name)
	}
	return p, network
}

func (p *termsParties) runSubtest(t *testing.T, name string, run func(*testing.T, *termsParties)) {
	t.Run(name, func(t *testing.T) {
		copied := *p
		copied.devnet.t, copied.seller.t, copied.bank.t, copied.buyer.t = t, t, t, t
		run(t, &copied)
	})
}

// newOfficial returns a participant's profile with only the devnet's key called name.
func (p *termsParties) newOfficial(name string) profile {
	t := p.devnet.t
	official := newProfile(t)
	enrollClient(p.devnet, official, "--name", name)
	key, err := os.ReadFile(p.devnet.joinPath("keys", name+".key"))
	requireNoError(t, err)
	requireNoError(t, os.MkdirAll(official.joinPath("keys"), 0o700))
	requireNoError(t, os.WriteFile(official.joinPath("keys", name+".key"), key, 0o600))
	return official
}

func (p *termsParties) issueToSeller(ledger string, flags ...string) (id string) {
	return p.devnet.issueCopper(ledger, p.addresses["seller"], flags...)
}

func (p *termsParties) pledgeToBank(arguments ...string) display.Outcome {
	p.seller.t.Helper()
	return p.seller.runForOutcome(0, slices.Concat([]string{"lock", "--holder", p.addresses["bank"], "--purpose", "pledge"}, arguments)...)
}

// requireRefusal runs a command that must exit with 3 and reason, whose text must contain detail.
func (p profile) requireRefusal(reason, detail string, arguments ...string) display.Outcome {
	p.t.Helper()
	outcome := p.runForOutcome(3, arguments...)
	if outcome.Outcome != "REFUSED" || !strings.HasPrefix(outcome.Reason, reason+": ") || !strings.Contains(outcome.Reason, detail) {
		p.t.Fatalf("tessera %v: outcome is %s with reason %q, expected REFUSED with %q and %q", arguments, outcome.Outcome, outcome.Reason, reason, detail)
	}
	return outcome
}

// requireTerms checks the owner, the lock's holder and the freeze's reference of a receipt, each by the party's name or empty.
func (p *termsParties) requireTerms(actual display.Receipt, owner, holder, freezeReference string) {
	p.buyer.t.Helper()
	terms := [3]string{*actual.OwnerAddress}
	if actual.Lock != nil {
		terms[1] = actual.Lock.HolderAddress.String()
	}
	if actual.Freeze != nil {
		terms[2] = actual.Freeze.Reference
	}
	requireDeepEqual(p.buyer.t, "owner, holder and freeze", terms, [3]string{p.addresses[owner], p.addresses[holder], freezeReference})
}

func (p *termsParties) showReceipt(id string) display.Receipt {
	p.buyer.t.Helper()
	return runForResult[display.Receipt](p.buyer, "show", id)
}

func listReceiptIDs(receipts []display.Receipt) (ids []string) {
	for _, listed := range receipts {
		ids = append(ids, listed.ID.String())
	}
	return slices.Sorted(slices.Values(ids))
}

func (p profile) requireHoldings(flag, party string, expectedIDs ...string) {
	p.t.Helper()
	requireDeepEqual(p.t, "holdings "+flag, listReceiptIDs(runForResult[display.Outcome](p, "holdings", flag, party).Receipts), slices.Sorted(slices.Values(expectedIDs)))
}

// signAndSubmit lets each of signers sign the order file at path, and checks that it cannot be submitted before the last has.
func signAndSubmit(path string, signers ...profile) display.Outcome {
	signers[0].t.Helper()
	for _, signer := range signers {
		requireContains(signer.t, signer.requireExitCode(1, "order", "submit", path).stderr, "lacks the signatures")
		signer.runCommand("order", "sign", path, "--yes")
	}
	return signers[0].runForOutcome(0, "order", "submit", path)
}
