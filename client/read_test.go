package client

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestReadNeedsQuorumOrCertificate(t *testing.T) {
	const noAnswer, certifiedVersion = 0, 9
	for name, test := range map[string]struct {
		versions    [proof.ReplicaCount]uint64
		ordersReads bool
		expected    uint64
	}{
		"one stale replica":             {[...]uint64{1, 2, 2, 2}, false, 2},
		"one silent replica":            {[...]uint64{2, noAnswer, 2, 2}, false, 2},
		"two against two":               {[...]uint64{1, 1, 2, 2}, false, noAnswer},
		"two silent replicas":           {[...]uint64{1, 1, noAnswer, noAnswer}, false, noAnswer},
		"ordered read after a mismatch": {[...]uint64{1, 1, 2, noAnswer}, true, certifiedVersion},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, timeout := startFakeNetwork(t), hangTimeout
			script := fakeScript{read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
				if test.versions[replica.Index] == noAnswer {
					return nil
				}
				return network.newView(id, test.versions[replica.Index], replica.Ledger)
			}}
			if test.ordersReads {
				script.exchange = network.newReadCertifier(certifiedVersion)
			}
			network.setScript(script)
			if test.expected == noAnswer {
				timeout = pendingTimeout
			}
			ids := make([]receipt.ID, 2*message.MaxReceiptIDs+1)
			for index := range ids {
				ids[index] = receipt.ID{byte(index), byte(index >> 8)}
			}
			views, err := network.client.Read(newContext(t, timeout), sourceLedger, ids...)
			if test.expected == noAnswer {
				if !errors.Is(err, ErrUnavailable) {
					t.Fatalf("error is %v, expected %v", err, ErrUnavailable)
				}
				return
			}
			requireNoError(t, err)
			for index, id := range ids {
				if state := views[index].State; state.ID != id || state.Version != test.expected {
					t.Fatalf("view %d is %+v, expected ID %v and version %d", index, state, id, test.expected)
				}
			}
		})
	}
}

func (n *fakeNetwork) newReadCertifier(version uint64) func(proof.ReplicaID, *api.RequestBatch, *api.ResponseBatch) error {
	return func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		for _, submit := range batch.Submits {
			request, err := message.ParseRequest(submit.Request)
			if err != nil {
				return err
			}
			event := message.Event{Kind: message.EventReadResult, ID: request.ComputeID(n.client.Network())}
			for _, id := range request.ReceiptIDs {
				event.Receipts = append(event.Receipts, *n.newView(id, version, replica.Ledger))
			}
			n.addOutcomes(response, replica.Ledger, []uint64{submit.Tag}, event)
		}
		return nil
	}
}

// extendGracePeriods makes the client wait for every ledger, however loaded the machine is.
func (n *fakeNetwork) extendGracePeriods() {
	n.client.activeGracePeriod, n.client.recordGracePeriod = hangTimeout, hangTimeout
}

func TestFindReceipts(t *testing.T) {
	type record struct {
		status    message.Status
		version   uint64
		isTainted bool
	}
	unknown, outgoing, moved := &record{}, &record{status: message.StatusOutgoing}, &record{status: message.StatusMoved}
	active := &record{status: message.StatusActive, version: 1}
	for name, test := range map[string]struct {
		records        [3]*record // by ledger; nil is down
		expectedLedger label.LedgerID
		expectedStatus message.Status
		err            error
	}{
		"settled before the source knows": {[...]*record{outgoing, active, unknown}, destinationLedger, message.StatusActive, nil},
		"not yet settled":                 {[...]*record{outgoing, unknown, unknown}, sourceLedger, message.StatusOutgoing, nil},
		"destination is down":             {[...]*record{outgoing, nil, unknown}, sourceLedger, message.StatusOutgoing, nil},
		"unrelated ledger is down":        {[...]*record{moved, active, nil}, destinationLedger, message.StatusActive, nil},
		"invented tombstone":              {[...]*record{moved, active, {message.StatusRedeemed, 7, false}}, destinationLedger, message.StatusActive, nil},
		"invented tombstone in transit":   {[...]*record{outgoing, unknown, {message.StatusRedeemed, 7, false}}, sourceLedger, message.StatusOutgoing, nil},
		"tainted second copy":             {[...]*record{moved, active, {message.StatusActive, 7, true}}, destinationLedger, message.StatusActive, nil},
		"unknown everywhere":              {records: [...]*record{unknown, unknown, unknown}},
		"undetected second copy":          {records: [...]*record{moved, active, active}, err: ErrDuplicateReceipt},
		"possible controller is down":     {records: [...]*record{unknown, unknown, nil}, err: ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, timeout := startFakeNetwork(t), hangTimeout
			network.setScript(fakeScript{read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
				record := test.records[replica.Ledger]
				if record == nil {
					return nil
				}
				view := network.newView(id, record.version, replica.Ledger)
				view.Status, view.MovedTo = record.status, destinationLedger
				if record.isTainted {
					view.TaintedBy.Add(replica.Ledger)
				}
				return view
			}})
			if errors.Is(test.err, ErrUnavailable) {
				timeout = pendingTimeout
			}
			if !slices.Contains(test.records[:], nil) {
				network.extendGracePeriods()
			}
			network.connectToLedgers(t)
			found, err := network.client.LocateReceipts(newContext(t, timeout), receipt.ID{1})
			if !errors.Is(err, test.err) || err == nil && (found[0].Ledger != test.expectedLedger || found[0].Status != test.expectedStatus) {
				t.Fatalf("result is %+v with error %v, expected %v at ledger %d with error %v", found, err, test.expectedStatus, test.expectedLedger, test.err)
			}
		})
	}
}

func TestInventedExportCannotLeadToInventedTombstone(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.extendGracePeriods()
	var hasAnswered [proof.ReplicaCount]atomic.Bool
	network.setScript(fakeScript{read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		view := network.newView(id, 0, replica.Ledger)
		switch {
		case replica.Ledger == sourceLedger:
			view.Status, view.MovedTo = message.StatusOutgoing, destinationLedger
		case replica.Ledger == destinationLedger:
			view.Status = message.StatusUnknown
		case replica.Index >= proof.QuorumSize:
			return nil // Both reads then use the same replicas.
		case hasAnswered[replica.Index].Swap(true):
			view.Status, view.State.Version = message.StatusRedeemed, 8
		default:
			view.Status, view.State.Version, view.MovedTo = message.StatusOutgoing, 7, replica.Ledger
		}
		return view
	}})
	found, err := network.client.LocateReceipts(newContext(t, hangTimeout), receipt.ID{1})
	if err != nil || found[0].Ledger != sourceLedger || found[0].Status != message.StatusOutgoing {
		t.Fatalf("result is %+v with error %v, expected OUTGOING at ledger %d", found, err, sourceLedger)
	}
}

func TestLyingAndLaggingReplicaCannotHideHoldings(t *testing.T) {
	t.Parallel()
	network, owned := startFakeNetwork(t), receipt.ID{1}
	for liar := range uint8(proof.ReplicaCount) {
		network.setScript(fakeScript{
			query: func(replica proof.ReplicaID, query *api.Query) []byte {
				if query.Kind == api.QueryHeight {
					return encodeQuery(1)
				}
				if replica.Index == liar || replica.Index == (liar+1)%proof.ReplicaCount {
					return encodeQuery(api.HoldingsResult{IsLastRange: true})
				}
				return encodeQuery(api.HoldingsResult{ReceiptIDs: owned[:], IsLastRange: true})
			},
			read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
				return network.newView(id, 0, replica.Ledger)
			},
		})
		views, _, err := network.client.ListHoldings(newContext(t, hangTimeout), Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger))
		requireNoError(t, err)
		if len(views) != 1 {
			t.Fatalf("with liar %d the holdings are %+v, expected %v", liar, views, owned)
		}
	}
}

func TestQueryMatchingIgnoresOneLiar(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	for liar := range uint8(proof.ReplicaCount) {
		network.setScript(fakeScript{query: func(replica proof.ReplicaID, _ *api.Query) []byte {
			return encodeQuery(replica.Index != liar)
		}})
		answer, err := network.client.QueryMatching(newContext(t, hangTimeout), sourceLedger, "test", nil)
		requireNoError(t, err)
		if string(answer) != "true" {
			t.Fatalf("answer is that of the lying replica %d", liar)
		}
	}
}

func TestOneReplicaCannotHideOrInventHoldings(t *testing.T) {
	t.Parallel()
	network, owned, foreign := startFakeNetwork(t), receipt.ID{1}, receipt.ID{2}
	for liar := range uint8(proof.ReplicaCount) {
		for _, claimsLastRange := range []bool{false, true} {
			network.setScript(fakeScript{
				query: func(replica proof.ReplicaID, query *api.Query) []byte {
					if query.Kind == api.QueryHeight {
						return encodeQuery(1)
					}
					if replica.Index == liar {
						return encodeQuery(api.HoldingsResult{ReceiptIDs: foreign[:], IsLastRange: claimsLastRange})
					}
					return encodeQuery(api.HoldingsResult{ReceiptIDs: owned[:], IsLastRange: true})
				},
				read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
					view := network.newView(id, 0, replica.Ledger)
					if id == foreign {
						view.State.Owner[0] ^= 1
					}
					return view
				},
			})
			views, _, err := network.client.ListHoldings(newContext(t, hangTimeout), Owner{PublicKey: network.owner.PublicKey()}, label.NewSet(sourceLedger))
			requireNoError(t, err)
			if len(views) != 1 || views[0].State.ID != owned {
				t.Fatalf("with liar %d the holdings are %+v, expected only %v", liar, views, owned)
			}
		}
	}
}

func TestSortCausallyIgnoresClockSkew(t *testing.T) {
	id, merged := receipt.ID{1}, receipt.ID{2}
	produce := func(id receipt.ID, version uint64, status message.Status) []message.ReceiptView {
		return []message.ReceiptView{{Status: status, State: receipt.State{ID: id, Version: version}}}
	}
	refer := func(version uint64) []message.ReceiptVersion {
		return []message.ReceiptVersion{{ID: id, Version: version}}
	}
	consume := func(version uint64) []message.SettledInput {
		return []message.SettledInput{{ReceiptVersion: refer(version)[0]}}
	}
	expected := []Event{
		{Ledger: 0, Details: message.Event{Kind: message.EventIssued, Receipts: produce(id, 0, message.StatusActive), Warrants: make([]message.WarrantDetails, 1)}},
		{Ledger: 0, Details: message.Event{Kind: message.EventExported, Versions: refer(0)}},
		{Ledger: 0, Details: message.Event{Kind: message.EventRestored, Receipts: produce(id, 1, message.StatusActive)}},
		{Ledger: 0, Details: message.Event{Kind: message.EventExported, Versions: refer(1)}},
		{Ledger: 1, Details: message.Event{Kind: message.EventSettled, Inputs: consume(1), Receipts: produce(id, 2, message.StatusActive)}},
		{Ledger: 1, Details: message.Event{Kind: message.EventEndorsed, Versions: refer(2)}},
		{Ledger: 1, Details: message.Event{Kind: message.EventExported, Versions: refer(2)}},
		{Ledger: 2, Details: message.Event{Kind: message.EventSettled, Inputs: consume(2), Receipts: produce(merged, 0, message.StatusActive)}},
		{Ledger: 2, Details: message.Event{Kind: message.EventRedeemed, Receipts: produce(merged, 0, message.StatusRedeemed)}},
	}
	for index := range expected {
		// Each ledger's clock is far behind that of the previous one.
		expected[index].Height, expected[index].Time = uint64(index), receipt.Timestamp(index-100*int(expected[index].Ledger))
	}
	repeated := slices.Concat(expected, expected)
	slices.Reverse(repeated)
	if sorted := sortCausally(repeated); !slices.EqualFunc(sorted, expected, func(a, b Event) bool { return a.Height == b.Height }) {
		t.Fatalf("events are %+v, expected %+v", sorted, expected)
	}
}

// BenchmarkRead includes the work of the scripted replicas.
func BenchmarkRead(b *testing.B) {
	network := startFakeNetwork(b)
	view := network.newView(receipt.ID{1}, 0, sourceLedger)
	network.setScript(fakeScript{read: func(proof.ReplicaID, receipt.ID) *message.ReceiptView { return view }})
	runPipelined(b, func(done func(isCorrect bool)) {
		network.client.ReadAsync(b.Context(), sourceLedger, view.State.ID, func(_ message.ReceiptView, err error) { done(err == nil) })
	})
}
