package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// requireJSONOf compares text with what encoding/json, and so the gateway, writes for value.
func requireJSONOf(t *testing.T, value any, text *bytes.Buffer, writeError error) {
	t.Helper()
	var actual, expected any
	encoded, err := json.Marshal(value)
	err = errors.Join(writeError, err, json.Unmarshal(encoded, &expected), json.Unmarshal(text.Bytes(), &actual))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("output is %.900s with error %v, expected %.900s", text, err, encoded)
	}
}

func TestExposureJSONEqualsStandardEncoding(t *testing.T) {
	for _, receiptCount := range []int{0, listChunkSize + 1} {
		exposure := incident.Exposure{
			Ledger: 3, Receipts: make([]incident.ExposedReceipt, receiptCount), Failures: []incident.Failure{{Ledger: 1, Error: "down"}},
			TotalsByKind:  []*incident.Total{{Kind: `"<é>]`, Quantity: new(incident.Quantity)}},
			TotalsByOwner: []*incident.Total{{Owner: &receipt.PublicKey{1}, Quantity: new(incident.Quantity)}},
		}
		for index := range exposure.Receipts {
			exposure.Receipts[index].Quantity = uint64(index)
		}
		var text bytes.Buffer
		requireJSONOf(t, exposure, &text, writeExposureJSON(&text, &exposure))
	}
}

func TestHoldingsJSONEqualsStandardEncoding(t *testing.T) {
	state := receipt.State{Kind: "zinc/A", Backing: receipt.Backing{{Issuer: 2, Quantity: 1<<64 - 1}}}
	views := []*message.ReceiptView{
		{Status: message.StatusActive, State: state, Label: label.New(2)},
		{Status: message.StatusOutgoing, State: state, TaintedBy: label.NewSet(2), OrderID: receipt.OrderID{1}},
	}
	views[1].Label.AddEdge(2, 0)
	var text bytes.Buffer
	fields := map[string]any{"unavailable_ledgers": label.NewSet(1, 200)}
	err := writeReceiptsJSON(&text, newSinglePart(views), func(chunk []*message.ReceiptView) []display.Receipt { return display.NewReceipts(nil, chunk) }, func() map[string]any { return fields })
	fields["receipts"] = display.NewReceipts(nil, views)
	requireJSONOf(t, fields, &text, err)
}
