package proof_test

import (
	"os"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func newFork(low, high *proof.Delivery) *proof.Evidence {
	return &proof.Evidence{Kind: proof.EvidenceFork, Fork: proof.Fork{Low: low.Certified, High: high.Certified, Links: high.Links}}
}

// newEvidence makes ledger 1 certify each message, among others.
func newEvidence(kind proof.EvidenceKind, messages ...[]byte) *proof.Evidence {
	chain, evidence := prooftest.Chain{Ledger: 1}, &proof.Evidence{Kind: kind}
	for _, encoded := range messages {
		evidence.Statements = append(evidence.Statements, chain.SendMessages(2, []byte("other"), encoded).ProveMessage(0, 1))
	}
	return evidence
}

// listAccusations returns valid accusations of ledger 1, by a phrase of their descriptions.
func listAccusations() map[string]proof.Accusation {
	state := prooftest.NewState(1, 1)
	first, second := prooftest.NewTransfer(state, 0), prooftest.NewTransfer(state, 2)

	left := prooftest.Chain{Ledger: 1}
	left.AddEmptyBlocks(1)
	right := left
	sameHeight := newFork(left.SendMessages(0), right.SendMessages(2))
	right.AddEmptyBlocks(2)
	differentHeights := newFork(left.SendMessages(0), right.SendMessages(2))
	change := right.ChangeKeys()
	acrossEpochs := newFork(left.SendMessages(0), right.SendMessages(2))
	acrossEpochs.EpochChains[1] = change.AppendTo(nil)

	declaration := &proof.Declaration{Network: prooftest.Network, Ledger: 1, Reason: "empty warehouse"}
	declaration.Sign(prooftest.Authority)
	return map[string]proof.Accusation{
		"different blocks at height 2":  sameHeight,
		"different blocks at height 3":  differentHeights,
		"different blocks at height 4":  acrossEpochs,
		"exported version 0 of receipt": newEvidence(proof.EvidenceDoubleExport, first.Export, second.Export),
		"both settled and returned":     newEvidence(proof.EvidenceSettleAndReturn, prooftest.NewTransfer(first.Settled, 1).Settle, prooftest.NewTransfer(first.Settled, 1).Return),
		"the SettleNotice sent to":      newEvidence(proof.EvidenceSettleAndReturn, prooftest.NewTransfer(first.Settled, 1).SettleNotice, prooftest.NewTransfer(first.Settled, 1).Return),
		"owner signature":               newEvidence(proof.EvidenceInvalidStatement, first.ForgedExport),
		"destination is ledger 0":       newEvidence(proof.EvidenceInvalidStatement, first.Settle),
		"empty warehouse":               declaration,
	}
}

func explainPayload(keyring *proof.Keyring, kind message.RequestKind, payload []byte) (string, error) {
	accusation, err := proof.ParseAccusation(kind, payload)
	if err != nil {
		return "", err
	}
	return accusation.VerifyAndDescribe(keyring)
}

func TestEvidenceFileVerifiesFromManifest(t *testing.T) {
	for phrase, accusation := range listAccusations() {
		parsed, err := proof.ParseEvidenceFile(proof.EncodeEvidenceFile(accusation))
		expectError(t, err, nil, "")
		description, err := parsed.VerifyAndDescribe(prooftest.NewKeyring(3))
		if err != nil || parsed.Accused() != 1 || !strings.Contains(description, phrase) || !strings.Contains(description, "Operator 1") {
			t.Errorf("description is %q and error is %v, expected %q", description, err, phrase)
		}
	}
}

func TestDamagedEvidenceIsRefused(t *testing.T) {
	keyring, otherManifest := prooftest.NewKeyring(3), prooftest.NewManifest(3)
	otherManifest.Network[0]++
	for phrase, accusation := range listAccusations() {
		t.Run(phrase, func(t *testing.T) {
			kind, payload := accusation.RequestKind(), accusation.AppendTo(nil)
			_, err := explainPayload(proof.NewKeyring(otherManifest, symbolic.Verifier{}), kind, payload)
			expectError(t, err, proof.ErrInvalidEvidence, "network is")
			for offset := range payload {
				_, err := explainPayload(keyring, kind, payload[:offset])
				expectError(t, err, proof.ErrInvalidEvidence, "malformed")
				payload[offset] ^= 1
				_, err = explainPayload(keyring, kind, payload)
				if err == nil {
					t.Fatalf("evidence verifies with byte %d of %d changed", offset, len(payload))
				}
				payload[offset] ^= 1
			}
		})
	}
}

func TestHonestStatementsAreNotEvidence(t *testing.T) {
	outbound := prooftest.NewTransfer(prooftest.NewState(1, 1), 0)
	retry, other := prooftest.NewTransfer(outbound.Restored, 2), prooftest.NewTransfer(prooftest.NewState(1, 2), 2)
	settled, returned := prooftest.NewTransfer(prooftest.NewState(0, 3), 1), prooftest.NewTransfer(prooftest.NewState(0, 4), 1)

	honest, liar := prooftest.Chain{Ledger: 1}, prooftest.Chain{Ledger: 2}
	early := honest.SendMessages(0)
	honest.AddEmptyBlocks(3)
	late := honest.SendMessages(2)
	withoutLinks, withFalseLinks := newFork(early, late), newFork(early, late)
	withoutLinks.Fork.Links = proof.Links{}
	withFalseLinks.Fork.Links.Base[0]++
	twoAuthors := newEvidence(proof.EvidenceSettleAndReturn, returned.SettleNotice, returned.Return)
	twoAuthors.Statements[0] = liar.ProveMessage(0, returned.SettleNotice)

	for _, test := range []struct {
		evidence *proof.Evidence
		text     string
	}{
		{newFork(early, early), "same header at height 1"},
		{newFork(early, late), "same header at height 1"},
		{newFork(late, early), "covers heights 0 to 1"},
		{newFork(early, liar.SendMessages(0)), "expected one ledger"},
		{withoutLinks, "covers heights 4 to 5"},
		{withFalseLinks, "do not end at the parent"},
		{twoAuthors, "expected one ledger"},
		{newEvidence(proof.EvidenceDoubleExport, outbound.Export, outbound.Export), "both Exports belong to order"},
		{newEvidence(proof.EvidenceDoubleExport, outbound.Export, retry.Export), "no receipt version in common"},
		{newEvidence(proof.EvidenceDoubleExport, outbound.Export, other.Export), "no receipt version in common"},
		{newEvidence(proof.EvidenceDoubleExport, outbound.Export, outbound.Restore), "expected two Exports"},
		{newEvidence(proof.EvidenceDoubleExport, outbound.Export), "statement count is 1"},
		{newEvidence(proof.EvidenceSettleAndReturn, settled.Settle, returned.Return), "expected one order"},
		{newEvidence(proof.EvidenceSettleAndReturn, returned.Return, returned.Return), "expected Settle and Return"},
		{newEvidence(proof.EvidenceSettleAndReturn, settled.Settle, settled.SettleNotice), "expected Settle and Return"},
		{newEvidence(proof.EvidenceInvalidStatement, outbound.Export), "is valid"},
		{newEvidence(proof.EvidenceInvalidStatement, settled.Settle), "is valid"},
		{newEvidence(proof.EvidenceInvalidStatement, []byte{200}), "expected a statement"},
	} {
		expectError(t, test.evidence.Verify(prooftest.NewKeyring(3)), proof.ErrInvalidEvidence, test.text)
	}
}

func TestVerifyRelay(t *testing.T) {
	keyring := prooftest.NewKeyring(3)
	relay := proof.Relay{Statements: newEvidence(0, []byte("first"), []byte("second")).Statements}
	expectError(t, relay.Verify(keyring), nil, "")
	relay.Statements[1].Certified.Certificate.View++
	expectError(t, relay.Verify(keyring), proof.ErrInvalidCertificate, "vote signature")
	relay.Statements[0].Message = []byte("invented")
	expectError(t, relay.Verify(keyring), proof.ErrInvalidProof, "statement 0")
}

// TestVersion1EvidenceFile verifies files that a running network wrote. Later
// versions must still accept them, so never regenerate them.
func TestVersion1EvidenceFile(t *testing.T) {
	manifestFile, err := os.ReadFile("testdata/manifest_v1.json")
	expectError(t, err, nil, "")
	keyring, err := proof.ParseKeyring(manifestFile)
	expectError(t, err, nil, "")
	evidenceFile, err := os.ReadFile("testdata/evidence_v1.json")
	expectError(t, err, nil, "")
	accusation, err := proof.ParseEvidenceFile(evidenceFile)
	expectError(t, err, nil, "")
	if description, err := accusation.VerifyAndDescribe(keyring); !strings.Contains(description, "(ledger 1) exported version 1 of receipt") {
		t.Fatalf("description is %q and error is %v, expected a double export by ledger 1", description, err)
	}
}

func TestDoubleExportNeedsOneVariant(t *testing.T) {
	for issuer, isEvidence := range []bool{0: false, 1: true} {
		state := prooftest.NewState(1, 1)
		state.Backing[0].Issuer = label.LedgerID(issuer)
		forged := state.Clone()
		forged.Backing[0].Quantity++
		evidence := newEvidence(proof.EvidenceDoubleExport, prooftest.NewTransfer(state, 0).Export, prooftest.NewTransfer(forged, 2).Export)
		if err := evidence.Verify(prooftest.NewKeyring(3)); (err == nil) != isEvidence {
			t.Errorf("ledger 1 exports two quantities of issuer %d: error is %v, expected evidence: %t", issuer, err, isEvidence)
		}
	}
}
