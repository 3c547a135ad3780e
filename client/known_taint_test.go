package client

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestEveryViewHasTaintThatControllerOmits(t *testing.T) {
	network := startFakeNetwork(t)
	c, ctx, view := network.client, newContext(t, hangTimeout), network.newView(receipt.ID{1}, 1, destinationLedger)
	_, settled := network.newTransfer(t)
	network.setScript(fakeScript{
		read: func(proof.ReplicaID, receipt.ID) *message.ReceiptView { return view },
		exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
			for _, submit := range batch.Submits {
				request, err := message.ParseRequest(submit.Request)
				if err != nil {
					return err
				}
				network.addOutcomes(response, replica.Ledger, []uint64{submit.Tag},
					message.Event{Kind: message.EventReadResult, ID: request.ComputeID(c.Network()), Receipts: []message.ReceiptView{*view}})
			}
			return nil
		},
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			switch query.Kind {
			case api.QueryHeight:
				return encodeQuery(1)
			case api.QueryFeed:
				return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: settled.AppendTo(nil)}}})
			}
			return encodeQuery(api.Suspects{})
		},
	})
	network.connectToLedgers(t)
	c.faults.addProvenFault(sourceLedger)

	err := ErrUnavailable
	for errors.Is(err, ErrUnavailable) && !strings.Contains(err.Error(), "without that taint") && ctx.Err() == nil {
		_, err = c.ExportProof(ctx, destinationLedger, view.State.ID)
	}
	if !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
		t.Errorf("ExportProof returned %v, expected ErrUnavailable for a controller that may lack the evidence", err)
	}
	reader := NewAlertReader(c)
	for len(reader.suspects) == 0 && ctx.Err() == nil {
		reader.pollLedger(destinationLedger)
	}
	if faulty := reader.suspects[destinationLedger].Faulty; !faulty.Contains(sourceLedger) {
		t.Errorf("alerts cover ledgers %v, expected the issuer", faulty)
	}
	var page FeedPage
	for len(page.Events) == 0 {
		failFastContext, _ := WithFailFast(ctx) // The fake replicas have no subscriptions.
		page, err = c.ReadFeed(failFastContext, Owner{PublicKey: view.State.Owner}, label.NewSet(destinationLedger), nil)
		requireNoError(t, cmp.Or(err, ctx.Err()))
	}
	if taint := page.Events[0].Details.Receipts[0].TaintedBy; !taint.Contains(sourceLedger) {
		t.Errorf("the receipt in the feed is tainted by %v, expected the issuer", taint)
	}
}

func TestTaintCheckOfClosedClientReturnsErrClosed(t *testing.T) {
	network := startFakeNetwork(t)
	records := []Receipt{{ReceiptView: *network.newView(receipt.ID{1}, 1, destinationLedger), Ledger: destinationLedger}}
	network.client.Close()
	err := network.client.AddTaint(newContext(t, hangTimeout), records)
	if !errors.Is(err, ErrClosed) {
		t.Errorf("error is %v, expected ErrClosed", err)
	}
}
