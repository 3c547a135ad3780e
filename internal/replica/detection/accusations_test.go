package detection

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestOversizedEvidenceSuppressesNoAccusation(t *testing.T) {
	const sender, accused = 1, 2
	f, chain := newFixture(t), prooftest.Chain{Ledger: accused}
	malformed := chain.ProveMessage(0, bytes.Repeat([]byte{byte(message.KindExport)}, message.MaxPayloadSize))
	host{f.detector}.SubmitAccusation(proof.FindEvidence(f.keyring, malformed))
	f.expectAccusedAfter(resubmitInterval)
	f.forwarded[sender] = []ledger.Fault{newDeclaredFault(accused, prooftest.Authority)}
	f.expectAccusedAfter(resubmitInterval, accused)
}

func TestForwardedAccusationIsVerifiedAgainWithANewManifest(t *testing.T) {
	const sender, admitted = 1, ledgerCount
	f := newFixture(t)
	f.forwarded[sender] = []ledger.Fault{newDeclaredFault(admitted, prooftest.Authority)}
	f.expectAccusedAfter(resubmitInterval)
	f.manifest = prooftest.NewManifest(ledgerCount + 1)
	if err := f.keyring.UpdateManifest(f.manifest); err != nil {
		t.Fatal(err)
	}
	f.advanceTime(resubmitInterval)
	f.expectAccusedAfter(resubmitInterval, admitted)
}
