package proof_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestEvidenceOfLargeExportsFitsInARequest(t *testing.T) {
	knownbug.ExpectFailure(t, "the double_export accusation has [0-9]+ bytes", func(t *testing.T) {
		var chain prooftest.Chain
		first := chain.ProveMessage(1, prooftest.NewLargeExport(prooftest.NewState(0, 1), 1, message.MaxPayloadSize/2))
		second := chain.ProveMessage(2, prooftest.NewLargeExport(prooftest.NewState(0, 1), 2, message.MaxPayloadSize/2))
		if err := proof.CheckAccusationLimits(proof.FindEvidence(prooftest.NewKeyring(3), first, second)); err != nil {
			t.Fatal(err)
		}
	})
}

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
