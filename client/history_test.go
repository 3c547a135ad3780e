package client

import (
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
			if requireNoError(t, err); len(history.Events) != committedHeight {
				t.Errorf("replica %d claims height %d: event count is %d, expected %d", liar, claimedHeight, len(history.Events), committedHeight)
			}
		}
	}
}
