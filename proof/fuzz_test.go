package proof_test

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func expectCanonical(t *testing.T, value interface{ AppendTo([]byte) []byte }, encoded []byte) {
	t.Helper()
	if actual := value.AppendTo(nil); !bytes.Equal(actual, encoded) {
		t.Fatalf("%T decoded from %x encodes as %x", value, encoded, actual)
	}
}

// FuzzParseBinary gives each input to every binary decoder and verifier.
func FuzzParseBinary(f *testing.F) {
	for _, accusation := range listAccusations() {
		f.Add(accusation.AppendTo(nil))
	}
	chain := prooftest.Chain{Ledger: 1}
	statement := chain.ProveMessage(0, []byte("message"))
	f.Add(statement.AppendTo(nil))
	f.Add((&proof.Relay{Statements: []proof.StatementProof{statement}}).AppendTo(nil))
	f.Add(chain.SendMessages(0, []byte("first"), []byte("second")).Encoded)
	f.Add(chain.ChangeKeys().AppendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		keyring := prooftest.NewKeyring(3)
		for _, kind := range []message.RequestKind{message.RequestEvidence, message.RequestDeclareFaulty} {
			if accusation, err := proof.ParseAccusation(kind, encoded); err == nil {
				expectCanonical(t, accusation, encoded)
				_, _ = accusation.VerifyAndDescribe(keyring)
			}
		}
		if delivery, err := proof.ParseDelivery(encoded); err == nil {
			expectCanonical(t, delivery, encoded)
			_ = delivery.VerifyInclusion()
		}
		if statement, err := proof.ParseStatementProof(encoded); err == nil {
			expectCanonical(t, &statement, encoded)
			_ = statement.Verify(keyring)
		}
		if relay, err := proof.ParseRelay(encoded); err == nil {
			expectCanonical(t, &relay, encoded)
			_ = relay.Verify(keyring)
		}
		if event, err := proof.ParseEventProof(encoded); err == nil {
			expectCanonical(t, &event, encoded)
		}
		_ = keyring.AddEpochChain(encoded)
	})
}

func FuzzParseFiles(f *testing.F) {
	f.Add(prooftest.NewManifest(2).Encode())
	for _, accusation := range listAccusations() {
		f.Add(proof.EncodeEvidenceFile(accusation))
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		_, _ = proof.ParseEvidenceFile(contents)
		if manifest, err := proof.ParseManifest(contents); err == nil {
			if again, err := proof.ParseManifest(manifest.Encode()); err != nil || again.Digest() != manifest.Digest() {
				t.Fatalf("manifest %s changes when encoded again: %v", contents, err)
			}
		}
	})
}
