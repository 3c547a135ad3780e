package proof_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// newKeyringAfterKeyChange returns a Keyring in which ledger 0 has replaced its genesis keys.
func newKeyringAfterKeyChange(t *testing.T) *proof.Keyring {
	keyring := prooftest.NewKeyring(2)
	if err := keyring.AddEpochChange(new(prooftest.Chain).ChangeKeys()); err != nil {
		t.Fatal(err)
	}
	return keyring
}

func TestReplacedKeysForgeNoEvidence(t *testing.T) {
	knownbug.ExpectFailure(t, "replaced keys have forged evidence", func(t *testing.T) {
		var thief prooftest.Chain
		if proof.FindEvidence(newKeyringAfterKeyChange(t), thief.ProveMessage(1, []byte{byte(message.KindExport)})) != nil {
			t.Fatal("replaced keys have forged evidence")
		}
	})
}

func TestReplacedKeysForgeNoRelay(t *testing.T) {
	knownbug.ExpectFailure(t, "the forged relay verifies", func(t *testing.T) {
		var thief prooftest.Chain
		relay := proof.Relay{Statements: []proof.StatementProof{thief.ProveMessage(1, []byte("forged"))}}
		if relay.Verify(newKeyringAfterKeyChange(t)) == nil {
			t.Fatal("the forged relay verifies")
		}
	})
}

func TestReplacedKeysForgeNoEventProof(t *testing.T) {
	knownbug.ExpectFailure(t, "the forged proof verifies", func(t *testing.T) {
		var thief prooftest.Chain
		if thief.EmitEvent(&message.Event{Kind: message.EventReadResult}).Verify(newKeyringAfterKeyChange(t)) == nil {
			t.Fatal("the forged proof verifies")
		}
	})
}
