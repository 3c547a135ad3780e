package client

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// setAccusationScript makes the other ledgers accuse sourceLedger while isAccused is set.
// sourceLedger always shows its receipts without a taint.
func (n *fakeNetwork) setAccusationScript(signer Signer, isAccused *atomic.Bool) {
	declaration := proof.Declaration{Network: n.client.Network(), Ledger: sourceLedger, Reason: "test"}
	declaration.Sign(signer)
	n.setScript(fakeScript{
		exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
			for _, submit := range batch.Submits {
				read, err := message.ParseRequest(submit.Request)
				if err != nil {
					return err
				}
				n.addOutcomes(response, replica.Ledger, []uint64{submit.Tag}, message.Event{
					Kind: message.EventReadResult, ID: read.ComputeID(n.client.Network()),
					Receipts: []message.ReceiptView{*n.newView(read.ReceiptIDs[0], 0, sourceLedger)},
				})
			}
			if replica.Ledger != sourceLedger && isAccused.Load() {
				response.FaultyLedgers = []byte{byte(sourceLedger)}
			}
			return nil
		},
		query: func(proof.ReplicaID, *api.Query) []byte {
			return encodeQuery(auditquery.Fault{Kind: declaration.RequestKind(), Payload: declaration.AppendTo(nil)})
		},
		read: func(_ proof.ReplicaID, id receipt.ID) *message.ReceiptView { return n.newView(id, 0, sourceLedger) },
	})
}

func TestFirstReadHasTaintThatControllerOmits(t *testing.T) {
	t.Parallel()
	for _, isForged := range []bool{false, true} {
		network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
		signer, expected := network.authority, label.NewSet(sourceLedger)
		if isForged {
			signer, expected = network.owner, label.Set{}
		}
		var isAccused atomic.Bool
		isAccused.Store(true)
		network.setAccusationScript(signer, &isAccused)
		views, err := network.client.Read(ctx, sourceLedger, receipt.ID{1})
		requireNoError(t, err)
		if views[0].TaintedBy != expected {
			t.Errorf("isForged is %t: receipt is tainted by %v, expected %v", isForged, views[0].TaintedBy, expected)
		}
		views, err = network.client.ReadClaims(ctx, sourceLedger, receipt.ID{1})
		requireNoError(t, err)
		if !views[0].TaintedBy.IsEmpty() {
			t.Errorf("the controller's claim is tainted by %v, expected no ledger", views[0].TaintedBy)
		}
	}
}

func TestReadHasTaintThatIsReportedLater(t *testing.T) {
	t.Parallel()
	network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
	var isAccused atomic.Bool
	network.setAccusationScript(network.authority, &isAccused)
	for {
		views, err := network.client.Read(ctx, sourceLedger, receipt.ID{1})
		requireNoError(t, err)
		if views[0].TaintedBy == label.NewSet(sourceLedger) {
			break
		}
		isAccused.Store(true)
		// A fake replica sends a batch only in response to one.
		_, err = network.client.QueryReplica(ctx, proof.ReplicaID{Ledger: thirdLedger}, api.QueryStatus, nil)
		requireNoError(t, err)
		requireNoError(t, ctx.Err())
	}
	if !isAccused.Load() {
		t.Fatal("receipt is tainted before the accusation")
	}
}

func TestFaultyControllerCannotExportCleanProof(t *testing.T) {
	t.Parallel()
	for _, expected := range []error{nil, ErrDishonestLedger} {
		network := startFakeNetwork(t)
		var isAccused atomic.Bool
		isAccused.Store(expected != nil)
		network.setAccusationScript(network.authority, &isAccused)
		if _, err := network.client.ExportProof(newContext(t, hangTimeout), sourceLedger, receipt.ID{1}); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
}

func TestVerifyTaintCompletesOutputs(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	var isAccused atomic.Bool
	isAccused.Store(true)
	network.setAccusationScript(network.authority, &isAccused)
	outcome := Outcome{Status: Saved, Receipts: []message.ReceiptView{*network.newView(receipt.ID{1}, 0, sourceLedger)}}
	requireNoError(t, network.client.VerifyTaint(newContext(t, hangTimeout), &outcome))
	expected := label.NewSet(sourceLedger)
	if !outcome.IsTaintVerified || outcome.Receipts[0].TaintedBy != expected {
		t.Errorf("IsTaintVerified is %t and TaintedBy is %v, expected true and %v", outcome.IsTaintVerified, outcome.Receipts[0].TaintedBy, expected)
	}
}
