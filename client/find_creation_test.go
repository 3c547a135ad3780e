package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// findClaimedReceipt searches an ID of issuer while sourceLedger is down. thirdLedger claims to have first held it at firstVersion.
func findClaimedReceipt(t *testing.T, issuer label.LedgerID, firstVersion uint64) error {
	network := startFakeNetwork(t)
	request := network.client.BuildIssue(issuer, []message.Warrant{{Number: "W-1", Kind: "copper/A", Quantity: receipt.Tonne, Owner: network.owner.PublicKey()}}, Options{})
	view := network.newView(request.ComputeIssuedStates(request.ID)[0].ID, firstVersion, thirdLedger)
	event := message.Event{Kind: message.EventIssued, ID: request.ID, Receipts: []message.ReceiptView{*view}, Warrants: make([]message.WarrantDetails, 1)}
	if firstVersion > 0 {
		event.Kind = message.EventSettled
	}
	network.setScript(fakeScript{
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			return [...]*message.ReceiptView{destinationLedger: {State: receipt.State{ID: id}}, thirdLedger: view}[replica.Ledger]
		},
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			switch query.Kind {
			case api.QueryHeight:
				return encodeQuery(1)
			case api.QueryRequest:
				return request.AppendTo(nil)
			}
			return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: event.AppendTo(nil)}}})
		},
	})
	network.connectToLedgers(t)
	_, err := network.client.FindReceipts(newContext(t, hangTimeout), view.State.ID)
	return err
}

func TestSearchRejectsACreationWithoutThePreimageOfItsID(t *testing.T) {
	t.Parallel()
	requireNoError(t, findClaimedReceipt(t, thirdLedger, 0))
	if err := findClaimedReceipt(t, sourceLedger, 0); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("error is %v, expected ErrUnavailable", err)
	}
}

func TestSearchRejectsAStaleCopyFromALedgerThatIsDown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the search has returned the copy", func(t *testing.T) {
		if findClaimedReceipt(t, sourceLedger, 1) == nil {
			t.Fatal("the search has returned the copy")
		}
	})
}

func TestIssuanceProvesTheIssuerOfAnIDWithoutAHome(t *testing.T) {
	for name, test := range map[string]struct {
		requestLedger label.LedgerID
		isPruned      bool
		isVerified    bool
	}{
		"real issuer":     {requestLedger: thirdLedger, isVerified: true},
		"forger":          {requestLedger: sourceLedger},
		"pruning or liar": {requestLedger: thirdLedger, isPruned: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			var request *Request
			var state receipt.State
			for request == nil || state.ID.GetHome() == thirdLedger {
				warrant := message.Warrant{Number: "W-1", Kind: "copper/A", Quantity: receipt.Tonne, Owner: network.owner.PublicKey()}
				request = network.client.BuildIssue(test.requestLedger, []message.Warrant{warrant}, Options{})
				state = request.ComputeEarlierIssuedStates(request.ID)[0]
			}
			issued, view := network.newConfirmedView(0, thirdLedger, thirdLedger), network.newConfirmedView(1, thirdLedger, destinationLedger)
			issued.State.ID, view.State.ID = state.ID, state.ID
			event := message.Event{Kind: message.EventIssued, ID: request.ID, Receipts: []message.ReceiptView{*issued}, Warrants: make([]message.WarrantDetails, 1)}
			script := newHomeScript(label.NewSet(sourceLedger), view, view)
			script.query = func(replica proof.ReplicaID, query *api.Query) []byte {
				switch {
				case query.Kind == api.QueryHeight:
					return encodeQuery(1)
				case replica.Ledger != thirdLedger || test.isPruned:
					return encodeQuery(api.EventsResult{Pruned: test.isPruned})
				case query.Kind == api.QueryRequest:
					return request.AppendTo(nil)
				}
				return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: event.AppendTo(nil)}}})
			}
			network.setScript(script)
			ctx := newContext(t, hangTimeout/4)
			found, err := network.client.FindReceipts(ctx, state.ID)
			for test.isVerified && ctx.Err() == nil && (err != nil || found[0].IsControllerUnverified) { // A loaded machine can delay an answer.
				found, err = network.client.FindReceipts(ctx, state.ID)
			}
			if len(found) != 1 || found[0].IsControllerUnverified == test.isVerified {
				t.Fatalf("result is %+v with error %v, expected IsControllerUnverified to be %t", found, err, !test.isVerified)
			}
		})
	}
}
