package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// setReceiptScript makes the ledger of view show it. The replicas of unreachable end each stream.
func (n *fakeNetwork) setReceiptScript(view *message.ReceiptView, unreachable label.Set) {
	n.setScript(fakeScript{
		exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, _ *api.ResponseBatch) error {
			if unreachable.Contains(replica.Ledger) {
				return ErrUnavailable
			}
			return nil
		},
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			if replica.Ledger == view.State.Controller {
				return view
			}
			return &message.ReceiptView{State: receipt.State{ID: id}}
		},
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			if query.Kind == api.QueryHeight {
				return encodeQuery(1)
			}
			return encodeQuery(api.HoldingsResult{ReceiptIDs: view.State.ID[:], IsLastRange: true})
		},
	})
}

func TestTaintIsUnverifiedWhileALedgerOfTheLabelIsUnreachable(t *testing.T) {
	t.Parallel()
	network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
	c, view := network.client, network.newView(receipt.ID{1}, 1, destinationLedger)
	calls := map[string]func() (isUnverified bool, err error){
		"Read": func() (bool, error) {
			views, err := c.Read(ctx, destinationLedger, view.State.ID)
			return err == nil && views[0].IsTaintUnverified, err
		},
		"FindReceipts": func() (bool, error) {
			found, err := c.FindReceipts(ctx, view.State.ID)
			return err == nil && found[0].IsTaintUnverified, err
		},
		"ListHoldings": func() (bool, error) {
			views, _, err := c.ListHoldings(ctx, Owner{PublicKey: view.State.Owner}, label.NewSet(destinationLedger))
			if len(views) == 0 {
				return false, ErrUnavailable
			}
			return views[0].IsTaintUnverified, err
		},
		"VerifyTaint": func() (bool, error) {
			outcome := Outcome{Status: Saved, Receipts: []message.ReceiptView{*view}}
			err := c.VerifyTaint(ctx, &outcome)
			return !outcome.IsTaintVerified, err
		},
	}
	network.setReceiptScript(view, label.NewSet(sourceLedger))
	for name, call := range calls {
		isUnverified, err := call()
		for errors.Is(err, ErrUnavailable) && ctx.Err() == nil { // A loaded machine can delay the third ledger's report.
			isUnverified, err = call()
		}
		if err != nil || !isUnverified {
			t.Errorf("%s: isUnverified is %t and error is %v, expected true and no error", name, isUnverified, err)
		}
	}
	network.setReceiptScript(view, label.NewSet(thirdLedger))
	for name, call := range calls {
		for isUnverified, err := call(); isUnverified || err != nil; isUnverified, err = call() {
			if ctx.Err() != nil {
				t.Fatalf("%s: the taint stays unverified while only a ledger outside the label is down; error is %v", name, err)
			}
		}
	}
}

func TestOrderFileKeepsUnverifiedSearch(t *testing.T) {
	network := startFakeNetwork(t)
	request, _ := network.newTransfer(t)
	for _, expected := range []bool{false, true} {
		request.IsSearchUnverified = expected
		encoded, err := EncodeOrderFile(network.client.Network(), request)
		requireNoError(t, err)
		parsed, err := ParseOrderFile(network.client.Manifest(), encoded)
		requireNoError(t, err)
		if parsed.IsSearchUnverified != expected {
			t.Errorf("IsSearchUnverified is %t, expected %t", parsed.IsSearchUnverified, expected)
		}
	}
}

func TestOutcomeByIDReportsUnverifiedInputs(t *testing.T) {
	for name, test := range map[string]struct {
		editView    func(*message.ReceiptView)
		unreachable label.Set
		expected    bool
	}{
		"output":                  {editView: func(*message.ReceiptView) {}},
		"later version":           {editView: func(view *message.ReceiptView) { view.State.Version++ }},
		"unreachable ledger":      {editView: func(*message.ReceiptView) {}, unreachable: label.NewSet(thirdLedger), expected: true},
		"input is still active":   {editView: func(view *message.ReceiptView) { view.State.Version-- }, expected: true},
		"real receipt is unequal": {editView: func(view *message.ReceiptView) { view.State.Kind = "gold/A" }, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
			_, settled := network.newTransfer(t)
			view := settled.Receipts[0]
			settled.Inputs = []message.SettledInput{{ReceiptVersion: message.ReceiptVersion{ID: view.State.ID}, OutputCount: 1}}
			test.editView(&view)
			network.setReceiptScript(&view, label.Set{})
			network.connectToLedgers(t)
			network.setReceiptScript(&view, test.unreachable)
			outcome := Outcome{Status: Saved, Receipts: settled.Receipts, certifiedEvent: certifiedEvent{event: settled.AppendTo(nil)}}
			network.client.VerifyInputs(ctx, &outcome)
			for !test.expected && outcome.IsSearchUnverified && ctx.Err() == nil { // A loaded machine can delay an answer.
				network.client.VerifyInputs(ctx, &outcome)
			}
			if outcome.IsSearchUnverified != test.expected {
				t.Errorf("IsSearchUnverified is %t, expected %t", outcome.IsSearchUnverified, test.expected)
			}
		})
	}
}
