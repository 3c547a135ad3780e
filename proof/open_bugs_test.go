package proof_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestReplacedKeysForgeNoEvidence(t *testing.T) {
	knownbug.ExpectFailure(t, "replaced keys have forged evidence", func(t *testing.T) {
		var honest, thief prooftest.Chain
		keyring := prooftest.NewKeyring(2)
		if err := keyring.AddEpochChange(honest.ChangeKeys()); err != nil {
			t.Fatal(err)
		}
		if proof.FindEvidence(keyring, thief.ProveMessage(1, []byte{byte(message.KindExport)})) != nil {
			t.Fatal("replaced keys have forged evidence")
		}
	})
}
