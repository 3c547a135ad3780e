package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const paddingSize = 4_000_000

// newProofNetwork returns the network whose certificates prooftest signs.
func newProofNetwork(t *testing.T) *network {
	n := newNetwork(t, nil, label.Set{}, 0)
	for range 3 {
		n.addLedger(prooftest.NewManifest(3), false, 0)
	}
	return n
}

// listPaddedEvidence returns the payload of a fork of ledger 1, and copies of it with unused parts.
func listPaddedEvidence() (minimal []byte, padded map[string][]byte) {
	left := prooftest.Chain{Ledger: 1}
	change := left.ChangeKeys()
	left.AddEmptyBlocks(5)
	right := left
	low := left.SendMessages(0)
	right.AddEmptyBlocks(1)
	high := right.SendMessages(2)
	encodeFork := func(links proof.Links, extraChanges ...*proof.EpochChange) []byte {
		evidence := proof.Evidence{Kind: proof.EvidenceFork, Fork: proof.Fork{Low: low.Certified, High: high.Certified, Links: links}}
		evidence.EpochChains = [2][]byte{change.AppendTo(nil), change.AppendTo(nil)}
		for _, extra := range extraChanges {
			evidence.EpochChains[1] = extra.AppendTo(evidence.EpochChains[1])
		}
		return evidence.AppendTo(nil)
	}
	known, later := *change, right.ChangeKeys()
	known.Event, later.Event = make([]byte, paddingSize), make([]byte, paddingSize)
	return encodeFork(proof.Links{}), map[string][]byte{
		"later epoch":             encodeFork(proof.Links{}, later),
		"known epoch":             encodeFork(proof.Links{}, &known),
		"repeated epoch":          encodeFork(proof.Links{}, change),
		"epoch of another ledger": encodeFork(proof.Links{}, (&prooftest.Chain{Ledger: 2}).ChangeKeys()),
		"unused links":            encodeFork(high.Links),
	}
}

func TestPaddedEvidenceIsRejected(t *testing.T) {
	n := newProofNetwork(t)
	minimal, padded := listPaddedEvidence()
	padded["trailing byte"] = append(slices.Clone(minimal), 0)
	for name, payload := range padded {
		if err := n.submitPayload(message.RequestEvidence, payload); !errors.Is(err, ledger.ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected %v", name, err, ledger.ErrInvalidProof)
		}
	}
	n.requireNoError(n.submitPayload(message.RequestEvidence, minimal))
}

func (n *network) submitPayload(kind message.RequestKind, payload []byte) error {
	request := &message.Request{Kind: kind, Payload: payload}
	n.addressRequest(0, request)
	return n.submitRequest(0, request, true)
}

// A ledger on the released binary forwards padded evidence, which must still take effect.
func TestFaultMessageKeepsOnlyVerifiedBytes(t *testing.T) {
	requireStored := func(name string, payload, expected []byte) {
		n := newProofNetwork(t)
		fault := message.Message{Kind: message.KindFault, Accused: 1, FaultKind: message.RequestEvidence, Payload: payload}
		n.enqueueMessage(2, sentMessage{to: 0, encoded: fault.AppendTo(nil), sendTime: n.now})
		n.deliverRoute(route{2, 0}, 1)
		var stored []byte
		n.nodes[0].ScanForwardedFaults(func(_ label.LedgerID, fault faults.Fault) bool {
			stored = append(stored, fault.Payload...)
			return true
		})
		if !bytes.Equal(stored, expected) {
			t.Errorf("%s: stored payload has %d bytes, expected %d", name, len(stored), len(expected))
		}
	}
	minimal, padded := listPaddedEvidence()
	for name, payload := range padded {
		requireStored(name, payload, minimal)
	}
	requireStored("malformed", make([]byte, paddingSize), nil)
	statement := (&prooftest.Chain{Ledger: 1}).ProveMessage(2, bytes.Repeat([]byte{byte(message.KindExport)}, paddingSize))
	statement.Certified.Certificate.Signatures[0][0]++
	uncertified := proof.Evidence{Kind: proof.EvidenceInvalidStatement, Statements: []proof.StatementProof{statement}}
	requireStored("uncertified", uncertified.AppendTo(nil), nil)
}

func TestPaddedRelayIsRejected(t *testing.T) {
	n, chain := newProofNetwork(t), prooftest.Chain{Ledger: 1}
	settle := prooftest.NewTransfer(prooftest.NewState(0, 1), 1).Settle
	submitRelay := func(messages ...[]byte) error {
		var relay proof.Relay
		for _, encoded := range messages {
			relay.Statements = append(relay.Statements, chain.ProveMessage(2, encoded))
		}
		return n.submitPayload(message.RequestRelay, relay.AppendTo(nil))
	}
	for name, extra := range map[string][]byte{
		"repeated statement":         settle,
		"malformed message":          make([]byte, paddingSize),
		"another issuer's statement": prooftest.NewTransfer(prooftest.NewState(2, 1), 1).Settle,
	} {
		if err := submitRelay(settle, extra); !errors.Is(err, ledger.ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected %v", name, err, ledger.ErrInvalidProof)
		}
	}
	n.requireNoError(submitRelay(settle))
}
