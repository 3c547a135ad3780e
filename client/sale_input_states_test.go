package client

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// watchSaleWithoutStates lets the destination name claimedIssuer. Unless isSourcePruned, the
// input is on the second page of the source's history, which replica 1 tries to skip.
func watchSaleWithoutStates(t *testing.T, claimedIssuer label.LedgerID, isSourcePruned bool) (Outcome, error) {
	const inputHeight = 7
	network := startFakeNetwork(t)
	request := network.scriptReplies(t, destinationLedger, func(r reply) {
		r.certifyEditedOutput(func(output *message.ReceiptView) {
			output.State.Backing = receipt.Backing{{Issuer: claimedIssuer, Quantity: receipt.Tonne}}
		})
	})
	arrival := message.Event{Kind: message.EventSettled, Receipts: []message.ReceiptView{*network.newView(request.InputStates[0].ID, 0, sourceLedger)}}
	script := *network.script.Load()
	script.query = func(replica proof.ReplicaID, query *api.Query) []byte {
		var parameters api.HistoryQuery
		switch {
		case query.Kind != api.QueryHistory || json.Unmarshal(query.Body, &parameters) != nil:
			return nil
		case replica.Index == 1:
			return encodeQuery(api.EventsResult{NextHeight: math.MaxUint64})
		case isSourcePruned || parameters.FromHeight > inputHeight:
			return encodeQuery(api.EventsResult{Pruned: isSourcePruned})
		case parameters.FromHeight < inputHeight:
			return encodeQuery(api.EventsResult{NextHeight: inputHeight})
		}
		return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: inputHeight, Event: arrival.AppendTo(nil)}}})
	}
	network.setScript(script)
	request.InputStates = nil
	return network.client.Watch(newContext(t, hangTimeout), request)
}

func TestWatchedSaleWithAFalseIssuerIsNotSaved(t *testing.T) {
	t.Parallel()
	outcome, err := watchSaleWithoutStates(t, destinationLedger, false)
	requireOutcome(t, outcome, err, Pending, ErrDishonestLedger)
}

func TestWatchedSaleWithItsTrueIssuerIsSaved(t *testing.T) {
	t.Parallel()
	for _, isSourcePruned := range []bool{false, true} {
		outcome, err := watchSaleWithoutStates(t, sourceLedger, isSourcePruned)
		requireOutcome(t, outcome, err, Saved, nil)
	}
}

func TestWatchedSaleWithAFalseIssuerAndAPrunedSourceIsNotSaved(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "outcome is SAVED", func(t *testing.T) {
		outcome, err := watchSaleWithoutStates(t, destinationLedger, true)
		requireOutcome(t, outcome, err, Pending, ErrDishonestLedger)
	})
}
