package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// In each case, the issuer sourceLedger has exported version 0 to destinationLedger,
// and thirdLedger shows a record of version 2.
func TestPlantedRecordDoesNotReplaceExportedReceipt(t *testing.T) {
	id := receipt.ID{1}
	keepView := func(*message.ReceiptView) {}
	for name, test := range map[string]struct {
		sourceStatus                  message.Status
		editView                      func(*message.ReceiptView)
		isRegistered, isDestinationUp bool
		err                           error
	}{
		"real receipt has left the destination": {sourceStatus: message.StatusMoved, editView: keepView, isRegistered: true},
		"copy":                                  {sourceStatus: message.StatusMoved, editView: keepView, err: ErrUnavailable},
		"copy of an outgoing receipt":           {sourceStatus: message.StatusOutgoing, editView: keepView, err: ErrUnavailable},
		"copy while all ledgers answer":         {sourceStatus: message.StatusOutgoing, editView: keepView, isDestinationUp: true, err: ErrDuplicateReceipt},
		"liar claims to be the issuer": {sourceStatus: message.StatusMoved, err: ErrUnavailable, editView: func(view *message.ReceiptView) {
			view.State.Backing[0].Issuer = thirdLedger
		}},
		"tombstone": {sourceStatus: message.StatusMoved, err: ErrUnavailable, editView: func(view *message.ReceiptView) {
			view.Status = message.StatusRedeemed
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, timeout := startFakeNetwork(t), hangTimeout
			issued := message.Event{
				Kind: message.EventIssued, Receipts: []message.ReceiptView{*network.newView(id, 0, sourceLedger)}, Warrants: make([]message.WarrantDetails, 1),
			}
			views := [...]*message.ReceiptView{network.newView(id, 0, sourceLedger), nil, network.newView(id, 2, thirdLedger)}
			views[sourceLedger].Status, views[sourceLedger].MovedTo = test.sourceStatus, destinationLedger
			test.editView(views[thirdLedger])
			if test.isDestinationUp {
				views[destinationLedger] = &message.ReceiptView{State: receipt.State{ID: id}}
			}
			encodedState := views[thirdLedger].State.AppendTo(nil)
			network.setScript(fakeScript{
				read: func(replica proof.ReplicaID, _ receipt.ID) *message.ReceiptView { return views[replica.Ledger] },
				query: func(replica proof.ReplicaID, query *api.Query) []byte {
					switch query.Kind {
					case api.QueryHeight:
						return encodeQuery(1)
					case api.QueryHistory:
						return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: issued.AppendTo(nil)}}})
					}
					// Replica 1 of the issuer lies too.
					return encodeQuery(replica.Ledger == thirdLedger || replica.Index == 1 || test.isRegistered && bytes.Equal(query.Body, encodedState))
				},
			})
			if errors.Is(test.err, ErrUnavailable) {
				timeout = recordGracePeriod + pendingTimeout
			}
			network.connectToLedgers(t)
			found, err := network.client.LocateReceipts(newContext(t, timeout), id)
			if !errors.Is(err, test.err) || err == nil && found[0].Ledger != thirdLedger {
				t.Fatalf("result is %+v with error %v, expected error %v", found, err, test.err)
			}
		})
	}
}

func TestPlantedRecordDoesNotReplaceMovingReceipt(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	var hasSettled [proof.ReplicaCount]atomic.Bool
	network.setScript(fakeScript{read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		view := network.newView(id, uint64(replica.Ledger), replica.Ledger)
		switch {
		case replica.Index >= proof.QuorumSize:
			return nil // All reads then use the same replicas.
		case replica.Ledger == sourceLedger:
			view.Status, view.MovedTo = message.StatusMoved, destinationLedger
		case replica.Ledger == destinationLedger && !hasSettled[replica.Index].Swap(true):
			return &message.ReceiptView{State: receipt.State{ID: id}}
		}
		return view
	}})
	if found, err := network.client.LocateReceipts(newContext(t, hangTimeout), receipt.ID{1}); !errors.Is(err, ErrDuplicateReceipt) {
		t.Fatalf("result is %+v with error %v, expected %v", found, err, ErrDuplicateReceipt)
	}
}

func TestSearchNamesLedgersThatMayHoldTheRealReceipt(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.setScript(fakeScript{read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
		return [...]*message.ReceiptView{nil, {State: receipt.State{ID: id}}, network.newView(id, 1, thirdLedger)}[replica.Ledger]
	}})
	found, err := network.client.LocateReceipts(newContext(t, hangTimeout), receipt.ID{1})
	requireNoError(t, err)
	if !found[0].Unavailable.Contains(sourceLedger) || found[0].Unavailable.Contains(thirdLedger) {
		t.Fatalf("unavailable ledgers are %v, expected ledger %d", found[0].Unavailable, sourceLedger)
	}
}

func TestCleanPlantedCopyDoesNotReplaceActiveReceipt(t *testing.T) {
	for name, editRealView := range map[string]func(view *message.ReceiptView, isFirstRead bool){
		"disputed": func(view *message.ReceiptView, _ bool) { view.Label.DisputedBy.Add(sourceLedger) },
		"endorsable": func(view *message.ReceiptView, _ bool) {
			view.Confirmed, view.TaintedBy = true, label.NewSet(thirdLedger+1)
		},
		"sold during the search": func(view *message.ReceiptView, isFirstRead bool) {
			if !isFirstRead {
				view.State.Version++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			network.connectToLedgers(t)
			var hasAnswered [proof.ReplicaCount]atomic.Bool
			network.setScript(fakeScript{
				query: func(proof.ReplicaID, *api.Query) []byte { return nil },
				read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
					view := network.newView(id, 1, replica.Ledger)
					switch {
					case replica.Index >= proof.QuorumSize:
						return nil
					case replica.Ledger == sourceLedger:
						return &message.ReceiptView{State: receipt.State{ID: id}}
					case replica.Ledger == destinationLedger:
						editRealView(view, !hasAnswered[replica.Index].Swap(true))
					}
					return view
				},
			})
			if found, err := network.client.LocateReceipts(newContext(t, hangTimeout), receipt.ID{1}); !errors.Is(err, ErrDuplicateReceipt) {
				t.Fatalf("result is %+v with error %v, expected %v", found, err, ErrDuplicateReceipt)
			}
		})
	}
}

func TestSearchWaitsForSlowLedger(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	network.connectToLedgers(t)
	network.setScript(fakeScript{
		query: func(proof.ReplicaID, *api.Query) []byte { return nil },
		read: func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView {
			switch replica.Ledger {
			case sourceLedger:
				time.Sleep(2 * activeGracePeriod)
			case destinationLedger:
				return &message.ReceiptView{State: receipt.State{ID: id}}
			}
			return network.newView(id, 1, replica.Ledger)
		},
	})
	found, err := network.client.LocateReceipts(newContext(t, hangTimeout), receipt.ID{1})
	if !errors.Is(err, ErrDuplicateReceipt) {
		t.Fatalf("result is %+v with error %v, expected %v", found, err, ErrDuplicateReceipt)
	}
}

func TestSearchDuringOutageReadsOneBlockOfHistory(t *testing.T) {
	t.Parallel()
	const exportedVersion = 200
	network, id := startFakeNetwork(t), receipt.ID{1}
	views := [...]*message.ReceiptView{network.newView(id, exportedVersion, sourceLedger), nil, network.newView(id, exportedVersion+2, thirdLedger)}
	views[sourceLedger].Status, views[sourceLedger].MovedTo = message.StatusMoved, destinationLedger
	issued := message.Event{
		Kind: message.EventIssued, Receipts: []message.ReceiptView{*network.newView(id, 0, sourceLedger)}, Warrants: make([]message.WarrantDetails, 1),
	}
	network.setScript(fakeScript{
		read: func(replica proof.ReplicaID, _ receipt.ID) *message.ReceiptView { return views[replica.Ledger] },
		query: func(_ proof.ReplicaID, query *api.Query) []byte {
			var history api.HistoryQuery
			switch {
			case query.Kind == api.QueryHeight:
				return encodeQuery(exportedVersion)
			case query.Kind != api.QueryHistory:
				return encodeQuery(true)
			case json.Unmarshal(query.Body, &history) == nil && history.FirstOnly:
				return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: issued.AppendTo(nil)}}, NextHeight: 2})
			}
			t.Error("the search reads the whole history, expected only its first block")
			return nil
		},
	})
	network.connectToLedgers(t)
	found, err := network.client.LocateReceipts(newContext(t, hangTimeout), id)
	if err != nil || found[0].Ledger != thirdLedger {
		t.Fatalf("result is %+v with error %v, expected the record of ledger %d", found, err, thirdLedger)
	}
}
