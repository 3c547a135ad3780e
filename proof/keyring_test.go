package proof_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// expectError checks that err matches expected and mentions text. A nil expected means success.
func expectError(t *testing.T, err, expected error, text string) {
	t.Helper()
	if !errors.Is(err, expected) || (err != nil && !strings.Contains(err.Error(), text)) {
		t.Fatalf("error is %v, expected %v with %q", err, expected, text)
	}
}

func TestVerifyCertificate(t *testing.T) {
	chain := prooftest.Chain{Ledger: 1}
	valid := chain.SendMessages(0).Certified
	for name, test := range map[string]struct {
		modify   func(*proof.CertifiedHeader)
		expected error
	}{
		"valid":           {func(*proof.CertifiedHeader) {}, nil},
		"other_view":      {func(c *proof.CertifiedHeader) { c.Certificate.View++ }, proof.ErrInvalidCertificate},
		"two_signers":     {func(c *proof.CertifiedHeader) { c.Certificate.Signers = 0b11 }, proof.ErrInvalidCertificate},
		"fifth_replica":   {func(c *proof.CertifiedHeader) { c.Certificate.Signers = 0b10011 }, proof.ErrInvalidCertificate},
		"repeated_signer": {func(c *proof.CertifiedHeader) { c.Certificate.Signatures[1] = c.Certificate.Signatures[0] }, proof.ErrInvalidCertificate},
		"other_ledger":    {func(c *proof.CertifiedHeader) { c.Header.Ledger = 0 }, proof.ErrInvalidCertificate},
		"unknown_ledger":  {func(c *proof.CertifiedHeader) { c.Header.Ledger = 2 }, proof.ErrUnknownLedger},
		"unknown_epoch":   {func(c *proof.CertifiedHeader) { c.Header.Epoch = 1 }, proof.ErrUnknownEpoch},
		"other_network": {func(c *proof.CertifiedHeader) {
			c.Header.Network[0]++
			*c = prooftest.CertifyHeader(c.Header, 0)
		}, proof.ErrInvalidCertificate},
	} {
		t.Run(name, func(t *testing.T) {
			certified := valid
			test.modify(&certified)
			expectError(t, prooftest.NewKeyring(2).VerifyCertificate(&certified), test.expected, "")
		})
	}
}

func TestAddSignatureSortsSigners(t *testing.T) {
	var certificate proof.Certificate
	for _, index := range []uint8{3, 0, 3, 2, 1} {
		certificate.AddSignature(index, [64]byte{index})
	}
	if expected := (proof.Certificate{Signers: 0b1101, Signatures: [3][64]byte{{0}, {2}, {3}}}); certificate != expected {
		t.Fatalf("certificate is %v, expected %v", certificate, expected)
	}
}

func TestKeyEpochs(t *testing.T) {
	chain := prooftest.Chain{}
	old := chain.SendMessages(1).Certified
	first, second := chain.ChangeKeys(), chain.ChangeKeys()
	current := chain.SendMessages(1).Certified

	keyring := prooftest.NewKeyring(2)
	expectError(t, keyring.VerifyCertificate(&current), proof.ErrUnknownEpoch, "epoch is 2")
	expectError(t, keyring.AddEpochChange(second), proof.ErrUnknownEpoch, "epoch is 1")
	expectError(t, errors.Join(keyring.AddEpochChange(first), keyring.AddEpochChange(second), keyring.AddEpochChange(first)), nil, "")

	peer := prooftest.NewKeyring(2)
	expectError(t, peer.AddEpochChain(keyring.EncodeEpochChain(0)), nil, "")
	expectError(t, peer.UpdateManifest(prooftest.NewManifest(3)), nil, "")
	expectError(t, errors.Join(peer.VerifyCertificate(&old), peer.VerifyCertificate(&current)), nil, "")

	current.Header.Epoch = 0
	byRetiredKeys := prooftest.CertifyHeader(current.Header, 0)
	expectError(t, peer.VerifyCertificate(&byRetiredKeys), proof.ErrInvalidCertificate, "epoch is 0, expected 2")
	expectError(t, peer.AddEpochChange(chain.EmitEvent(&message.Event{Kind: message.EventRelayed})), proof.ErrInvalidProof, "expected KeysChanged")
	expectError(t, peer.AddEpochChange(chain.EmitEvent(&message.Event{Kind: message.EventKeysChanged, Epoch: 3})), proof.ErrInvalidProof, "same key")
	forged := chain.ChangeKeys()
	forged.Event[len(forged.Event)-1]++
	expectError(t, peer.AddEpochChange(forged), proof.ErrInvalidProof, "does not commit")
}

func TestUpdateManifest(t *testing.T) {
	for text, modify := range map[string]func(*proof.Manifest){
		"network is":                   func(m *proof.Manifest) { m.Network[0]++ },
		"ledger count is 1":            func(m *proof.Manifest) { m.Ledgers = m.Ledgers[:1] },
		"keys or policies of ledger 0": func(m *proof.Manifest) { m.Ledgers[0].Replicas[2].Key[0]++ },
		"keys or policies of ledger 1": func(m *proof.Manifest) { m.Ledgers[1].OperatorKey[0]++ },
		"same operator name":           func(m *proof.Manifest) { m.Ledgers[2].Operator = "OPERATOR 0" },
		"not a number":                 func(m *proof.Manifest) { m.Ledgers[2].Operator = "1" },
		"printable":                    func(m *proof.Manifest) { m.Ledgers[2].Operator = "a\x1b[2J" },
		"same key":                     func(m *proof.Manifest) { m.Ledgers[2].Replicas[1] = m.Ledgers[2].Replicas[0] },
	} {
		next := prooftest.NewManifest(3)
		modify(next)
		next.Sign(prooftest.Authority)
		expectError(t, prooftest.NewKeyring(2).UpdateManifest(next), proof.ErrInvalidManifest, text)
	}

	keyring, next := prooftest.NewKeyring(2), prooftest.NewManifest(3)
	next.RevokedClients = []receipt.PublicKey{{1}}
	expectError(t, keyring.UpdateManifest(next), proof.ErrInvalidManifest, "signature")
	next.Sign(prooftest.Owner)
	expectError(t, keyring.UpdateManifest(next), proof.ErrInvalidManifest, "authority_key")
	next.Sign(prooftest.Authority)
	parsed, err := proof.ParseManifest(next.Encode())
	expectError(t, err, nil, "")
	expectError(t, errors.Join(keyring.UpdateManifest(parsed), keyring.UpdateManifest(prooftest.NewManifest(2))), nil, "")
	if keyring.Manifest().Digest() != next.Digest() {
		t.Fatalf("manifest version is %d, expected 3", keyring.Manifest().Version)
	}
}
