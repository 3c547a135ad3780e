package ledger_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// deliverFromLedger2 applies one message of ledger 2 at ledger 0.
func (n *network) deliverFromLedger2(encoded []byte) {
	n.enqueueMessage(2, sentMessage{to: 0, encoded: encoded, sendTime: n.now})
	n.deliverRoute(route{2, 0}, 1)
}

func (n *network) deliverFault(accusation proof.Accusation) {
	fault := message.Message{Kind: message.KindFault, Accused: accusation.Accused(), FaultKind: accusation.RequestKind(), Payload: accusation.AppendTo(nil)}
	n.deliverFromLedger2(fault.AppendTo(nil))
}

func (n *network) hasForwardedFault(accusation proof.Accusation) (found bool) {
	n.nodes[0].ScanForwardedFaults(func(_ label.LedgerID, fault faults.Fault) bool {
		found = found || bytes.Equal(fault.Payload, accusation.AppendTo(nil))
		return true
	})
	return found
}

func newSignedDeclaration(accused label.LedgerID, signer signing.Signer) *proof.Declaration {
	declaration := &proof.Declaration{Network: prooftest.Network, Ledger: accused}
	declaration.Sign(signer)
	return declaration
}

func TestLargeInvalidStatementHidesNoLaterOne(t *testing.T) {
	n, large := newProofNetwork(t), bytes.Repeat([]byte{byte(message.KindExport)}, message.MaxPayloadSize)
	n.deliverFromLedger2(large)
	n.deliverFromLedger2(large)
	if height := n.nodes[0].OldestNeededHeight(); height != math.MaxUint64 {
		t.Errorf("the archive is pinned at height %d, expected no pin", height)
	}
	n.deliverFromLedger2(large[:1])
	n.deliverFromLedger2(large)
	var recordedHeight uint64
	n.nodes[0].ScanInvalidStatements(func(_ label.LedgerID, height uint64) bool {
		recordedHeight = height
		return true
	})
	if pinnedHeight := n.nodes[0].OldestNeededHeight(); recordedHeight != 3 || pinnedHeight != 3 {
		t.Errorf("recorded height is %d and pinned height is %d, expected 3", recordedHeight, pinnedHeight)
	}
}

func TestFaultThatNeedsALaterManifestIsKept(t *testing.T) {
	n := newProofNetwork(t)
	for index, isKept := range []bool{true, true, false} {
		chain := prooftest.Chain{Ledger: label.LedgerID(10 + index)}
		statement := chain.ProveMessage(2, make([]byte, message.MaxPayloadSize-1000))
		evidence := &proof.Evidence{Kind: proof.EvidenceInvalidStatement, Statements: []proof.StatementProof{statement}}
		n.deliverFault(evidence)
		if n.hasForwardedFault(evidence) != isKept {
			t.Errorf("large evidence %d: isKept is %t, expected %t", index, !isKept, isKept)
		}
	}
	for name, declaration := range map[string]*proof.Declaration{
		"unknown ledger": newSignedDeclaration(3, prooftest.Authority), "unknown authority key": newSignedDeclaration(1, prooftest.Owner),
	} {
		n.deliverFault(declaration)
		if !n.hasForwardedFault(declaration) {
			t.Errorf("%s: the declaration was dropped", name)
		}
	}
}

func TestFaultThatRulesVersion2DroppedIsForwardedAfterTheUpgrade(t *testing.T) {
	n, declaration := newProofNetwork(t), newSignedDeclaration(1, prooftest.Owner)
	n.nodes[0].rulesVersion, n.nodes[2].rulesVersion = 2, 2
	request := &message.Request{Kind: message.RequestDeclareFaulty, Payload: declaration.AppendTo(nil)}
	n.addressRequest(2, request)
	n.requireNoError(n.submitRequest(2, request, false))
	n.deliverMessages()
	wasKept := n.hasForwardedFault(declaration)
	n.upgradeLedgers()
	n.deliverMessages()
	if isKept := n.hasForwardedFault(declaration); wasKept || !isKept {
		t.Errorf("ledger 0 has the declaration before the upgrade: %t, and after it: %t", wasKept, isKept)
	}
}
