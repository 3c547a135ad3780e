package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestTradeProofNeedsSignaturesAndTheDestinationsSettlement(t *testing.T) {
	type trade struct {
		request   *Request
		event     message.Event
		certifier label.LedgerID
	}
	network := startFakeNetwork(t)
	for expected, alter := range map[string]func(*trade){
		"":                         func(*trade) {},
		"not a required signature": func(altered *trade) { altered.request.Signatures[0].Signature[0]++ },
		"lacks the signature":      func(altered *trade) { altered.request.Signatures = nil },
		"event is ReadResult":      func(altered *trade) { altered.event.Kind = message.EventReadResult },
		"expected Settled of":      func(altered *trade) { altered.event.ID[31]++ },
		"other outputs":            func(altered *trade) { altered.event.Receipts[0].State.Version++ },
		"at ledger 0, expected":    func(altered *trade) { altered.certifier = sourceLedger },
	} {
		altered := trade{certifier: destinationLedger}
		altered.request, altered.event = network.newTransfer(t)
		alter(&altered)
		outcome := Outcome{certifiedEvent: *network.newCertifiedEvent(t, altered.certifier, altered.event)}
		registration := network.client.encodeEventProof(network.newCertifiedEvent(t, sourceLedger, newRegistered(altered.request, sourceLedger)))
		signedOrder, err := EncodeOrderFile(network.client.Network(), altered.request)
		requireNoError(t, err)
		file, err := encodeFile(tradeProofFile{network.client.newProofFile(tradeProofFormat, &outcome), signedOrder, issuerProofs{Registrations: []encodedEventProof{registration}}})
		requireNoError(t, err)

		_, err = VerifyTradeProof(network.client.Manifest(), append([]byte("\ufeff"), file...))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// The retirement of the destination can still refuse an order that no issuer has registered.
func TestProofOfADefaultOrderNeedsItsIssuer(t *testing.T) {
	f := newSaleFixture(t, Options{})
	f.answerIssuer = f.certifyRegistration
	outcome := f.requireSubmission(t, Saved, nil)
	stored, err := f.client.ParseTrustedOutcome(f.request, f.client.EncodeOutcome(&outcome))
	requireNoError(t, err)
	encoded, err := f.client.EncodeTradeProof(f.request, &stored)
	requireNoError(t, err)

	certify := func(ledger label.LedgerID, edit func(*message.Event)) []encodedEventProof {
		event := f.registered
		edit(&event)
		return []encodedEventProof{f.client.encodeEventProof(f.newCertifiedEvent(t, ledger, event))}
	}
	retire := func(authority Signer, ledger label.LedgerID) issuerProofs {
		return issuerProofs{Retirements: [][]byte{proof.NewRetirement(authority, f.client.Network(), ledger, "test").AppendTo(nil)}}
	}
	accuse := func(authority Signer, ledger label.LedgerID) issuerProofs {
		return issuerProofs{Accusations: []json.RawMessage{proof.EncodeEvidenceFile(&proof.NewRetirement(authority, f.client.Network(), ledger, "test").Declaration)}}
	}
	unsigned := certify(sourceLedger, func(*message.Event) {})
	unsigned[0].EventProof = bytes.Replace(unsigned[0].EventProof, f.request.ID[:], make([]byte, len(f.request.ID)), 1)
	var file tradeProofFile
	requireNoError(t, decodeFile(encoded, &file))
	for name, test := range map[string]struct {
		issuers       issuerProofs
		expectedError string
		isUncertified bool
	}{
		"as written":        {issuers: file.issuerProofs},
		"no registration":   {expectedError: "lacks the certificate of issuer 0"},
		"other certifier":   {issuers: issuerProofs{Registrations: certify(thirdLedger, func(*message.Event) {})}, expectedError: "other outputs"},
		"other order":       {issuers: issuerProofs{Registrations: certify(sourceLedger, func(event *message.Event) { event.ID[31]++ })}, expectedError: "other outputs"},
		"uncertified event": {issuers: issuerProofs{Registrations: unsigned}, expectedError: proof.ErrInvalidProof.Error()},
		"retired issuer":    {issuers: retire(f.authority, sourceLedger), isUncertified: true},
		"faulty issuer":     {issuers: accuse(f.authority, sourceLedger), isUncertified: true},
		"other retirement":  {issuers: retire(f.authority, thirdLedger), expectedError: "lacks the certificate"},
		"forged retirement": {issuers: retire(f.owner, sourceLedger), expectedError: "retirements[0]"},
		"forged accusation": {issuers: accuse(f.owner, sourceLedger), expectedError: "accusations[0]"},
	} {
		file.issuerProofs = test.issuers
		edited, err := encodeFile(file)
		requireNoError(t, err)
		trade, err := VerifyTradeProof(f.client.Manifest(), edited)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expectedError)
		}
		if trade.UncertifiedIssuers.Contains(sourceLedger) != test.isUncertified || trade.ListDependencies().IsEmpty() == test.isUncertified {
			t.Errorf("%s: uncertified issuers are %v and dependencies %v, expected some: %v", name, trade.UncertifiedIssuers, trade.ListDependencies(), test.isUncertified)
		}
	}
}

func TestProofOfAnOrderWithASkippedIssuerHasTheReason(t *testing.T) {
	f := newSaleFixture(t, Options{})
	outcome := Outcome{Status: Saved, OrderID: f.request.ID, certifiedEvent: *f.newCertifiedEvent(t, destinationLedger, f.settled)}
	if _, err := f.client.EncodeTradeProof(f.request, &outcome); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error without a reason is %v, expected %v", err, ErrUnavailable)
	}
	declaration := &proof.NewRetirement(f.authority, f.client.Network(), sourceLedger, "test").Declaration
	f.setScript(fakeScript{query: func(proof.ReplicaID, *api.Query) []byte {
		return encodeQuery(auditquery.Fault{Kind: declaration.RequestKind(), Payload: declaration.AppendTo(nil)})
	}})
	for _, exclude := range []func(){
		func() {
			f.client.verifyAccusations(newContext(t, hangTimeout), thirdLedger, label.NewSet(sourceLedger))
		},
		func() {
			f.client.faults.accusations.Clear()
			f.client.adoptRetirements([][]byte{proof.NewRetirement(f.authority, f.client.Network(), sourceLedger, "test").AppendTo(nil)})
		},
	} {
		exclude()
		encoded, err := f.client.EncodeTradeProof(f.request, &outcome)
		requireNoError(t, err)
		_, err = VerifyTradeProof(f.client.Manifest(), encoded)
		requireNoError(t, err)
	}
}

func TestProofOfAFastOrderGetsTheCertificateOfItsIssuer(t *testing.T) {
	f := newSaleFixture(t, Options{Fast: true})
	f.client.profile.Directory, f.answerIssuer = t.TempDir(), f.certifyRegistration
	for index, isFast := range []bool{true, false, true} {
		f.request.Fast = isFast
		outcome := f.requireSubmission(t, Saved, nil)
		_, err := f.client.SaveTradeProof(t.Context(), f.request, &outcome)
		requireNoError(t, err)
		encoded, err := f.client.ExportTradeProof(t.Context(), f.request.ID)
		requireNoError(t, err)
		trade, err := VerifyTradeProof(f.client.Manifest(), encoded)
		requireNoError(t, err)
		if dependencies := trade.ListDependencies(); dependencies.IsEmpty() == (index == 0) {
			t.Errorf("proof %d depends on %v, expected dependencies only in the first", index, dependencies)
		}
	}
}

func (n *fakeNetwork) newCertifiedEvent(t *testing.T, ledger label.LedgerID, event message.Event) *certifiedEvent {
	response := new(api.ResponseBatch)
	n.addOutcomes(response, ledger, []uint64{1}, event)
	certified, err := proof.ParseCertifiedHeader(response.Headers[0].CertifiedHeader)
	requireNoError(t, err)
	return &certifiedEvent{certified: &certified, event: response.Outcomes[0].Event, eventCount: 1}
}
