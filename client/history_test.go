package client

import (
	"context"
	"encoding/json"
	"math"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func decodeQuery[T any](t *testing.T, query *api.Query) (parameters T) {
	if err := json.Unmarshal(query.Body, &parameters); err != nil {
		t.Errorf("body of query %q: %v", query.Kind, err)
	}
	return parameters
}

func TestLyingAndLaggingReplicaCannotHideNewestEvents(t *testing.T) {
	t.Parallel()
	const committedHeight = 2
	id := receipt.ID{1}
	for liar := range uint8(proof.ReplicaCount) {
		for _, claimedHeight := range []uint64{committedHeight - 1, math.MaxUint64} {
			network := startFakeNetwork(t)
			network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
				height, isLiar := uint64(committedHeight), replica.Index == liar
				if isLiar || replica.Index == (liar+1)%proof.ReplicaCount {
					height--
				}
				switch {
				case query.Kind == api.QueryHeight && isLiar:
					return encodeQuery(claimedHeight)
				case query.Kind == api.QueryHeight:
					return encodeQuery(height)
				case !isLiar && decodeQuery[api.HistoryQuery](t, query).MinHeight > height:
					return nil
				}
				var result api.EventsResult
				for version := range height {
					event := message.Event{Kind: message.EventExported, Versions: []message.ReceiptVersion{{ID: id, Version: version}}}
					result.Events = append(result.Events, api.ArchivedEvent{Height: version + 1, Event: event.AppendTo(nil)})
				}
				return encodeQuery(result)
			}})
			history, err := network.client.GetHistory(newContext(t, hangTimeout), sourceLedger, id)
			requireNoError(t, err)
			if len(history.Events) != committedHeight {
				t.Errorf("replica %d claims height %d: event count is %d, expected %d", liar, claimedHeight, len(history.Events), committedHeight)
			}
		}
	}
}

func TestHistoryOfOutgoingReceiptNeedsDestination(t *testing.T) {
	t.Parallel()
	version := message.ReceiptVersion{ID: receipt.ID{1}}
	for _, isDestinationDown := range []bool{false, true} {
		network := startFakeNetwork(t)
		ctx, cancel := context.WithCancel(newContext(t, hangTimeout))
		network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
			event := message.Event{Kind: message.EventExported, Ledger: destinationLedger, Versions: []message.ReceiptVersion{version}}
			switch {
			case replica.Ledger == destinationLedger && isDestinationDown:
				cancel()
				<-t.Context().Done()
			case query.Kind == api.QueryHeight:
				return encodeQuery(1)
			case replica.Ledger == destinationLedger:
				event = message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{{ReceiptVersion: version}}}
			}
			return encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: event.AppendTo(nil)}}})
		}})
		history, err := network.client.GetHistory(ctx, sourceLedger, version.ID)
		cancel()
		requireNoError(t, err)
		if history.Unavailable.Contains(destinationLedger) != isDestinationDown || (len(history.Events) == 2) == isDestinationDown {
			t.Errorf("isDestinationDown is %t: history has %d events and unavailable ledgers %v", isDestinationDown, len(history.Events), history.Unavailable)
		}
	}
}

func TestHistoryOfArchivesPrunedToDifferentHeights(t *testing.T) {
	t.Parallel()
	const committedHeight = 10
	// Replica 0 is honest in the first case only. The others' archives start at heights 3, 4 and 5.
	for _, firstReplicaStart := range []uint64{2, 1, committedHeight + 1} {
		network := startFakeNetwork(t)
		network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
			if query.Kind == api.QueryHeight {
				return encodeQuery(committedHeight)
			}
			start := max(2+uint64(replica.Index), decodeQuery[api.HistoryQuery](t, query).FromHeight)
			if replica.Index == 0 && firstReplicaStart != 2 {
				start = firstReplicaStart
			}
			result := api.EventsResult{Pruned: true}
			for height := start; height <= committedHeight; height++ {
				event := message.Event{Kind: message.EventEndorsed, Versions: []message.ReceiptVersion{{Version: height}}}
				result.Events = append(result.Events, api.ArchivedEvent{Height: height, Event: event.AppendTo(nil)})
			}
			return encodeQuery(result)
		}})
		history, err := network.client.GetHistory(newContext(t, hangTimeout), sourceLedger, receipt.ID{})
		requireNoError(t, err)
		if count := len(history.Events); count < 6 || count > 8 || !history.Pruned.Contains(sourceLedger) {
			t.Errorf("replica 0 starts at height %d: history has %d events and pruned ledgers %v, expected 6 to 8 events of a pruned ledger",
				firstReplicaStart, count, history.Pruned)
		}
	}
}
