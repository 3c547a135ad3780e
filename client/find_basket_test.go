package client

import (
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// newOutageRecords returns the records of receipts that went from exporter to thirdLedger through a ledger that is down.
func (n *fakeNetwork) newOutageRecords(ids []receipt.ID, exporter label.LedgerID) (records [][]Receipt) {
	for _, id := range ids {
		tombstone := message.ReceiptView{Status: message.StatusMoved, MovedTo: thirdLedger + 1, State: receipt.State{ID: id, Version: 1}}
		records = append(records, []Receipt{{ReceiptView: tombstone, Ledger: exporter}, {ReceiptView: *n.newView(id, 3, thirdLedger), Ledger: thirdLedger}})
	}
	return records
}

func TestIssuersOwnExportNeedsNoArchiveQuery(t *testing.T) {
	t.Parallel()
	network, ids := startFakeNetwork(t), newReceiptIDs(1)
	network.connectToLedgers(t)
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryRegistration {
			return encodeQuery(true)
		}
		if query.Kind == api.QueryHistory {
			t.Error("the search reads the archive, expected only the registry")
		}
		return encodeQuery(1)
	}})
	_, err := network.client.selectVerifiedRecords(newContext(t, hangTimeout), ids, network.newOutageRecords(ids, sourceLedger), label.NewRangeSet(3))
	requireNoError(t, err)
}

func TestConcurrentBasketSearchesFinishInTurn(t *testing.T) {
	t.Parallel()
	const basketCount, basketSize = 16, 32
	network, ids := startFakeNetwork(t), newReceiptIDs(basketCount*basketSize)
	var queried sync.Map
	var queriedCount atomic.Int64
	network.connectToLedgers(t)
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		var history api.HistoryQuery
		switch {
		case query.Kind == api.QueryHeight:
			return encodeQuery(1)
		case query.Kind != api.QueryHistory || json.Unmarshal(query.Body, &history) != nil:
			return encodeQuery(true)
		}
		if _, isRepeat := queried.Swap(history.ReceiptIDs[0], true); !isRepeat {
			queriedCount.Add(1)
		}
		time.Sleep(time.Millisecond)
		event := message.Event{
			Kind: message.EventIssued, Receipts: []message.ReceiptView{*network.newView(history.ReceiptIDs[0], 0, sourceLedger)}, Warrants: make([]message.WarrantDetails, 1),
		}
		return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: event.AppendTo(nil)}}})
	}})
	var searches sync.WaitGroup
	getCountAtFirstResult := sync.OnceValue(queriedCount.Load)
	for index := range basketCount {
		searches.Go(func() {
			basket := ids[index*basketSize:][:basketSize]
			_, err := network.client.selectVerifiedRecords(newContext(t, hangTimeout), basket, network.newOutageRecords(basket, destinationLedger), label.NewRangeSet(3))
			if err != nil {
				t.Error(err)
			}
			getCountAtFirstResult()
		})
	}
	searches.Wait()
	if count := getCountAtFirstResult(); count > int64(len(ids)/2) {
		t.Fatalf("the first search ended after the queries for %d of %d receipts, expected at most half", count, len(ids))
	}
}
