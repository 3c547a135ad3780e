package client

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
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

func TestSearchFindsReclaimsBeyondTheHistoryLimit(t *testing.T) {
	// The first ID's events alone reach the limit, and follow the reclaim of the second.
	const lastHeight, pageSize = MaxHistoryEvents + 1, 1000
	busyID, reclaimed := receipt.ID{1}, prooftest.NewState(sourceLedger, 1)
	settlement := (&message.Event{Kind: message.EventSettled, Inputs: make([]message.SettledInput, 1)}).AppendTo(nil)
	results := make([]Receipt, 2)
	results[0].State.ID, results[1].State.ID = busyID, receipt.ID{2}
	reclaim := message.Event{
		Kind: message.EventReclaimed, Inputs: []message.SettledInput{{ReceiptVersion: message.ReceiptVersion{ID: results[1].State.ID}}},
		Receipts: []message.ReceiptView{{Status: message.StatusActive, State: reclaimed, Label: label.New(sourceLedger)}},
	}
	network := startFakeNetwork(t)
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryHeight {
			return encodeQuery(lastHeight)
		}
		if query.Kind != api.QueryHistory {
			return nil
		}
		var result api.EventsResult
		parameters := decodeQuery[api.HistoryQuery](t, query)
		if parameters.FromHeight == 1 && slices.Contains(parameters.ReceiptIDs, reclaim.Inputs[0].ID) {
			result.Events = append(result.Events, api.ArchivedEvent{Height: 1, Event: reclaim.AppendTo(nil)})
		}
		for height := max(parameters.FromHeight, 2); slices.Contains(parameters.ReceiptIDs, busyID) && height <= lastHeight; height++ {
			if len(result.Events) == pageSize {
				result.NextHeight = height
				break
			}
			result.Events = append(result.Events, api.ArchivedEvent{Height: height, Event: settlement})
		}
		return encodeQuery(result)
	}})
	network.client.adoptRetirements([][]byte{proof.NewRetirement(network.authority, network.client.Network(), destinationLedger, "test").AppendTo(nil)})
	requireNoError(t, network.client.addReclaims(newContext(t, 5*time.Minute), results, label.NewSet(sourceLedger)))
	if found := results[1]; found.Status != message.StatusReclaimed || !slices.Equal(found.ReclaimedAs, []receipt.ID{reclaimed.ID}) {
		t.Errorf("status is %v and ReclaimedAs is %v, expected RECLAIMED and %v", found.Status, found.ReclaimedAs, reclaimed.ID)
	}
}

func TestSearchNamesTheLedgersThatMayHavePrunedAReclaim(t *testing.T) {
	network := startFakeNetwork(t)
	network.client.adoptRetirements([][]byte{proof.NewRetirement(network.authority, network.client.Network(), destinationLedger, "test").AppendTo(nil)})
	for isPruned, expected := range map[bool]label.Set{true: label.NewSet(sourceLedger), false: {}} {
		network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
			return map[string][]byte{api.QueryHeight: encodeQuery(9), api.QueryHistory: encodeQuery(api.EventsResult{Pruned: isPruned})}[query.Kind]
		}})
		results := make([]Receipt, 1)
		requireNoError(t, network.client.addReclaims(newContext(t, 5*time.Minute), results, label.NewSet(sourceLedger)))
		if results[0].ReclaimsUnknownAt != expected {
			t.Errorf("ReclaimsUnknownAt is %v, expected %v", results[0].ReclaimsUnknownAt, expected)
		}
	}
}
