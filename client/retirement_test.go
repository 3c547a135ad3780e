package client

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRetirementIsKeptInTheProfile(t *testing.T) {
	network := startFakeNetwork(t)
	credentials := network.client.identity.Load().credentials
	config := Config{Manifest: network.client.Manifest(), Certificate: credentials.Certificate, Key: credentials.Key, ProfileDirectory: t.TempDir()}
	first, err := New(config)
	requireNoError(t, err)
	first.adoptRetirements([][]byte{proof.NewRetirement(network.authority, first.Network(), destinationLedger, "test").AppendTo(nil)})
	first.Close()

	second, err := New(config)
	requireNoError(t, err)
	defer second.Close()
	request, _ := network.newTransfer(t)
	_, err = second.Submit(newContext(t, pendingTimeout), second.MarkNew(request))
	if !errors.Is(err, ErrLedgerRetired) {
		t.Errorf("error is %v, expected %v, although no replica reports the retirement", err, ErrLedgerRetired)
	}
}

func TestOrderAtARetiredLedgerThatIsCutOffIsNotSaved(t *testing.T) {
	network := startFakeNetwork(t)
	states := []receipt.State{network.newView(receipt.ID{1}, 0, sourceLedger).State}
	request, err := network.client.BuildTransfer(states, sourceLedger, receipt.PublicKey{3}, Options{})
	requireNoError(t, err)
	request.Sign(network.owner)
	outputs, err := receipt.ApplyOrder(request.ID, &request.Order, states)
	requireNoError(t, err)
	view := network.newView(states[0].ID, 1, sourceLedger)
	view.State = outputs[0]
	keys := encodeQuery(api.KeysResult{Retirements: [][]byte{proof.NewRetirement(network.authority, network.client.Network(), sourceLedger, "test").AppendTo(nil)}})
	network.setScript(fakeScript{
		decide: func(_ proof.ReplicaID, tag uint64, response *api.ResponseBatch) {
			network.addOutcomes(response, sourceLedger, []uint64{tag}, message.Event{Kind: message.EventSettled, ID: request.ID, Receipts: []message.ReceiptView{*view}})
		},
		exchange: func(replica proof.ReplicaID, _ *api.RequestBatch, response *api.ResponseBatch) error {
			if replica.Ledger != sourceLedger {
				response.Queries = append(response.Queries, &api.QueryResult{Tag: refreshTag, Body: keys})
			}
			return nil
		},
	})
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Pending, ErrLedgerRetired)
}

func TestTwoRetiredLedgersDoNotConfirmEachOther(t *testing.T) {
	network := startFakeNetwork(t)
	network.extendGracePeriods()
	request := network.scriptReplies(t, destinationLedger, func(r reply) { r.certifyEvent(r.Ledger, r.settled) })
	var keys api.KeysResult
	for _, ledger := range []label.LedgerID{sourceLedger, destinationLedger} {
		keys.Retirements = append(keys.Retirements, proof.NewRetirement(network.authority, network.client.Network(), ledger, "test").AppendTo(nil))
		network.client.getSession(ledger).fetchKeys(newContext(t, hangTimeout))
	}
	script := *network.script.Load()
	script.exchange = func(replica proof.ReplicaID, _ *api.RequestBatch, response *api.ResponseBatch) error {
		if replica.Ledger == thirdLedger {
			time.Sleep(activeGracePeriod / 6)
			response.Queries = append(response.Queries, &api.QueryResult{Tag: refreshTag, Body: encodeQuery(keys)})
		}
		return nil
	}
	network.setScript(script)
	outcome, err := network.client.Submit(newContext(t, hangTimeout), request)
	requireOutcome(t, outcome, err, Pending, ErrLedgerRetired)
}
