package compaction_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const saleCount = 500

// buildSales returns a block of sales inside one ledger, of receipts with terms.
func buildSales(t *testing.T, terms *receipt.Terms) storagetypes.Entry {
	_, stored := readStoredFrame(t)
	certified, err := proof.ParseCertifiedHeader(stored[0].CertifiedHeader)
	requireNoError(t, err)
	var payload blockdata.Payload
	var events []byte
	for index := range saleCount {
		hash := sha256.Sum256(fmt.Append(nil, index))
		state := receipt.State{ID: receipt.ID(hash[:]), Kind: "copper/A", Backing: receipt.Backing{{Quantity: 25}}, Owner: sha256.Sum256([]byte{byte(index % 8)}), Terms: terms}
		states, item := []receipt.State{state}, receipt.NewTransfer(&state, sha256.Sum256([]byte{byte(index % 5)}))
		item.Authorize(states, 0)
		request := message.Request{Kind: message.RequestOrder, Order: receipt.Order{Header: receipt.OrderHeader{Deadline: 1e15 + receipt.Timestamp(index)}, Items: []receipt.Item{item}}}
		request.Order.SetIssuers(states)
		request.Signatures = []message.OwnerSignature{{Owner: request.Order.AppendSigners(nil)[0]}}
		id := request.ComputeID(certified.Header.Network)
		outputs, err := receipt.ApplyOrder(id, &request.Order, states)
		requireNoError(t, err)
		input := message.NewSettledInput(&state)
		input.OutputCount = 1
		settled := message.Event{
			Kind: message.EventSettled, ID: id, Inputs: []message.SettledInput{input},
			Receipts: []message.ReceiptView{{Status: message.StatusActive, State: outputs[0], Label: label.New(0), Confirmed: true}},
		}
		payload.Requests, events = append(payload.Requests, request.AppendTo(nil)), codec.AppendBytes(events, settled.AppendTo(nil))
	}
	return storagetypes.Entry{CertifiedHeader: stored[0].CertifiedHeader, Block: (&consensus.Block{Height: 1, Payload: payload.Encode()}).AppendTo(nil), Events: events}
}

// The frame must still derive each order ID, and store each key once.
func TestSalesWithTermsCompressLikeOthers(t *testing.T) {
	measure := func(terms *receipt.Terms) int {
		return requireRoundTrip(t, new(compaction.FrameEncoder), []storagetypes.Entry{buildSales(t, terms)})
	}
	limitBytes := measure(nil) + 3*saleCount
	if actual := measure(&receipt.Terms{Lock: receipt.Lock{Holder: sha256.Sum256(nil), Purpose: receipt.PurposeDelivery}, Warrant: "W-1"}); actual > limitBytes {
		t.Errorf("the frame has %d bytes, expected at most %d", actual, limitBytes)
	}
}
