package detection

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func (f *fixture) submitOversizedEvidence(accused label.LedgerID) {
	chain := prooftest.Chain{Ledger: accused}
	malformed := chain.ProveMessage(0, bytes.Repeat([]byte{byte(message.KindExport)}, message.MaxPayloadSize))
	host{f.detector}.SubmitAccusation(proof.FindEvidence(f.keyring, malformed))
}

func TestOversizedInvalidStatementGetsItsAuthorAccused(t *testing.T) {
	knownbug.ExpectFailure(t, `accused.*expected`, func(t *testing.T) {
		const accused = 2
		f := newFixture(t)
		f.submitOversizedEvidence(accused)
		f.expectAccusedAfter(resubmitInterval, accused)
	})
}

func TestOversizedEvidenceSuppressesNoAccusation(t *testing.T) {
	const sender, accused = 1, 2
	f := newFixture(t)
	f.submitOversizedEvidence(accused)
	f.expectAccusedAfter(resubmitInterval)
	f.forwarded[sender] = []faults.Fault{newDeclaredFault(accused, prooftest.Authority)}
	f.expectAccusedAfter(resubmitInterval, accused)
}

func TestForwardedAccusationIsVerifiedAgainWithANewManifest(t *testing.T) {
	const sender, admitted = 1, ledgerCount
	f := newFixture(t)
	f.forwarded[sender] = []faults.Fault{newDeclaredFault(admitted, prooftest.Authority)}
	f.expectAccusedAfter(resubmitInterval)
	f.manifest = prooftest.NewManifest(ledgerCount + 1)
	if err := f.keyring.UpdateManifest(f.manifest); err != nil {
		t.Fatal(err)
	}
	f.advanceTime(resubmitInterval)
	f.expectAccusedAfter(resubmitInterval, admitted)
}
