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
