package client

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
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
		altered, response := trade{certifier: destinationLedger}, new(api.ResponseBatch)
		altered.request, altered.event = network.newTransfer(t)
		alter(&altered)
		network.addOutcomes(response, altered.certifier, []uint64{1}, altered.event)
		certified, err := proof.ParseCertifiedHeader(response.Headers[0].CertifiedHeader)
		requireNoError(t, err)
		outcome := Outcome{certifiedEvent: certifiedEvent{certified: &certified, event: response.Outcomes[0].Event, eventCount: 1}}
		signedOrder, err := EncodeOrderFile(network.client.Network(), altered.request)
		requireNoError(t, err)
		file, err := encodeFile(tradeProofFile{network.client.newProofFile(tradeProofFormat, &outcome), signedOrder})
		requireNoError(t, err)

		_, err = VerifyTradeProof(network.client.Manifest(), append([]byte("\ufeff"), file...))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// The retirement of the destination can still refuse an order that no issuer has registered.
func TestProofOfADefaultOrderNeedsItsIssuer(t *testing.T) {
	knownbug.ExpectFailure(t, "verifies without a Registered event", func(t *testing.T) {
		network, response := startFakeNetwork(t), new(api.ResponseBatch)
		request, settled := network.newTransfer(t)
		if header := &request.Order.Header; header.Mode == receipt.ModeFast || header.Issuers.Contains(destinationLedger) {
			t.Fatalf("mode is %v and issuers are %v, expected a default order that awaits an issuer", header.Mode, header.Issuers)
		}
		network.addOutcomes(response, destinationLedger, []uint64{1}, settled)
		certified, err := proof.ParseCertifiedHeader(response.Headers[0].CertifiedHeader)
		requireNoError(t, err)
		file, err := network.client.EncodeTradeProof(request, &Outcome{
			Status: Saved, OrderID: request.ID, certifiedEvent: certifiedEvent{certified: &certified, event: response.Outcomes[0].Event, eventCount: 1},
		})
		requireNoError(t, err)
		if _, err := VerifyTradeProof(network.client.Manifest(), file); err == nil {
			t.Error("the proof verifies without a Registered event")
		}
	})
}
