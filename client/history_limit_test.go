package client

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestTruncatedHistoryHasTheNewestEvents(t *testing.T) {
	// The settlement of version v is in block v of getController(v).
	const lastVersion, pageSize = MaxHistoryEvents + 3000, 1000
	getController := func(version uint64) label.LedgerID {
		if version == lastVersion-1 {
			return destinationLedger
		}
		return sourceLedger
	}
	network := startFakeNetwork(t)
	network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryHeight {
			return encodeQuery(lastVersion)
		}
		if query.Kind != api.QueryHistory {
			return nil
		}
		var result api.EventsResult
		for version := decodeQuery[api.HistoryQuery](t, query).FromHeight; version <= lastVersion && result.NextHeight == 0; version++ {
			input := message.SettledInput{ReceiptVersion: message.ReceiptVersion{Version: version - 1}, Source: getController(version - 1), SourceHeight: version - 1}
			if event := (message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{input}}); getController(version) == replica.Ledger {
				result.Events = append(result.Events, api.ArchivedEvent{Height: version, Time: receipt.Timestamp(version), Event: event.AppendTo(nil)})
			}
			if len(result.Events) == pageSize {
				result.NextHeight = version + 1
			}
		}
		return encodeQuery(result)
	}})
	history, err := network.client.GetHistory(newContext(t, 5*time.Minute), sourceLedger, receipt.ID{})
	requireNoError(t, err)
	if len(history.Events) != MaxHistoryEvents || !history.IsTruncated {
		t.Fatalf("event count is %d with IsTruncated %t, expected %d and true", len(history.Events), history.IsTruncated, MaxHistoryEvents)
	}
	for index, event := range history.Events {
		if expected := uint64(lastVersion - MaxHistoryEvents + 1 + index); event.Height != expected {
			t.Fatalf("event %d has height %d, expected %d", index, event.Height, expected)
		}
	}
}

func TestEventOfSeveralChunksCountsOnceTowardsTheHistoryLimit(t *testing.T) {
	// Each chunk has the shared events, and then one of its own.
	const chunkCount, sharedCount = 102, MaxHistoryEvents / 100
	network, ids := startFakeNetwork(t), make([]receipt.ID, chunkCount*api.MaxHistoryReceipts)
	for index := range ids {
		ids[index] = receipt.ID{byte(index / api.MaxHistoryReceipts), byte(index)}
	}
	event := (&message.Event{Kind: message.EventSettled, Inputs: make([]message.SettledInput, 1)}).AppendTo(nil)
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryHeight {
			return encodeQuery(sharedCount + chunkCount)
		}
		if query.Kind != api.QueryHistory {
			return nil
		}
		var result api.EventsResult
		for index := range uint64(sharedCount + 1) {
			result.Events = append(result.Events, api.ArchivedEvent{Height: index + 1, Event: event})
		}
		result.Events[sharedCount].Height += uint64(decodeQuery[api.HistoryQuery](t, query).ReceiptIDs[0][0])
		return encodeQuery(result)
	}})
	history, err := network.client.readHistory(newContext(t, 5*time.Minute), sourceLedger, ids)
	requireNoError(t, err)
	if count := len(sortCausally(history.events)); count != sharedCount+chunkCount {
		t.Fatalf("distinct event count is %d, expected %d", count, sharedCount+chunkCount)
	}
}
