package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFetchedTradeProofVerifies(t *testing.T) {
	const exportHeight = 1 << 20
	for name, isExportOnly := range map[string]bool{"long history": false, "one source has no signatures": true} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			views := []message.ReceiptView{*network.newView(receipt.ID{1}, 1, sourceLedger), *network.newView(receipt.ID{2}, 1, destinationLedger)}
			views[1].State.Owner = network.authority.PublicKey()
			request, err := network.client.BuildTransfer([]receipt.State{views[0].State, views[1].State}, destinationLedger, receipt.PublicKey{3}, Options{})
			requireNoError(t, err)
			unsigned := request.AppendTo(nil)
			request.Sign(network.owner)
			request.Sign(network.authority)
			outputs, err := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
			requireNoError(t, err)
			event := message.Event{Kind: message.EventSettled, ID: request.ID}
			for index, output := range outputs {
				view := network.newView(output.ID, output.Version, destinationLedger)
				view.State = output
				event.Receipts = append(event.Receipts, *view)
				event.Inputs = append(event.Inputs, message.SettledInput{
					ReceiptVersion: message.ReceiptVersion{ID: output.ID, Version: 1}, Source: request.InputStates[index].Controller, SourceHeight: exportHeight,
				})
			}
			network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
				var history api.HistoryQuery
				switch {
				case query.Kind == api.QueryRequest && isExportOnly && replica.Ledger == sourceLedger:
					return unsigned
				case query.Kind == api.QueryRequest:
					return request.AppendTo(nil)
				case json.Unmarshal(query.Body, &history) != nil || history.FromHeight < exportHeight/2:
					return nil // The old history is too long to read.
				case history.FromHeight > exportHeight-100:
					return encodeQuery(api.EventsResult{})
				}
				arrival := message.Event{Kind: message.EventSettled, Receipts: views[replica.Ledger:][:1]}
				return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: exportHeight - 100, Event: arrival.AppendTo(nil)}}})
			}})
			outcome := Outcome{Status: Saved, OrderID: request.ID, certifiedEvent: *network.newCertifiedEvent(t, destinationLedger, event)}
			outcome.registrations = []certifiedEvent{*network.newCertifiedEvent(t, sourceLedger, newRegistered(request, sourceLedger))}
			file, err := network.client.fetchTradeProof(newContext(t, hangTimeout), &outcome)
			requireNoError(t, err)
			_, err = VerifyTradeProof(network.client.Manifest(), file)
			requireNoError(t, err)

			network.setScript(fakeScript{query: func(proof.ReplicaID, *api.Query) []byte { return nil }})
			_, err = network.client.fetchTradeProof(newContext(t, hangTimeout), &outcome)
			if !errors.Is(err, ErrPruned) || errors.Is(err, ErrNotFound) {
				t.Errorf("error without the order at its sources is %v, expected only %v", err, ErrPruned)
			}
		})
	}
}

func TestOrderFileOmitsSurplusSignature(t *testing.T) {
	network := startFakeNetwork(t)
	request, _ := network.newTransfer(t)
	request.Sign(network.authority)
	file, err := EncodeOrderFile(network.client.Network(), request)
	requireNoError(t, err)
	_, err = ParseOrderFile(network.client.Manifest(), file)
	requireNoError(t, err)
}

func TestOrderFileWithShadowedKeyIsRejected(t *testing.T) {
	network := startFakeNetwork(t)
	request, _ := network.newTransfer(t)
	file, err := EncodeOrderFile(network.client.Network(), request)
	requireNoError(t, err)
	for _, key := range []string{`"Input_States"`, `"input_states"`} {
		_, err = ParseOrderFile(network.client.Manifest(), bytes.Replace(file, []byte(`"input_states"`), []byte(`"input_states": [], `+key), 1))
		if !errors.Is(err, ErrInvalidFile) {
			t.Errorf("error with second key %s is %v, expected ErrInvalidFile", key, err)
		}
	}
}
