package watch

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRepeatedWatchesHoldBoundedMemory(t *testing.T) {
	for _, tagCount := range []uint64{1, 100} {
		set, _, client := startWatch(&fakeState{})
		for index := range uint64(100) {
			set.HandleWatches(client.Reply.Session, []*api.Watch{{Tag: index % tagCount, OrderId: make([]byte, len(receipt.OrderID{}))}})
		}
		client.TakeResponse()
		if pendingBytes, limit := client.Sessions.PendingBytes(), int(min(tagCount, 4))*session.EntryOverheadBytes; pendingBytes > limit {
			t.Errorf("watches with %d tags hold %d bytes, expected at most %d", tagCount, pendingBytes, limit)
		}
	}
}

func TestExportToOwnLedgerIsNotReportedAsUnrecorded(t *testing.T) {
	var state fakeState
	set, host, client := startWatch(&state)
	exported := message.Event{Kind: message.EventExported, Ledger: host.Loop.ID().Ledger}
	set.respondWithAcceptance(exported.AppendTo(nil))
	state.blockTime++
	set.Sweep()
	if response := client.TakeResponse(); len(response.NotFound) != 0 || set.Len() != 1 {
		t.Errorf("response is {%v} with %d watches, expected a watch that waits for the refusal", response, set.Len())
	}
}

func TestSearchDuringHistoryCopyIsNotReportedAsPruned(t *testing.T) {
	set, _, client := startWatch(&fakeState{isCopying: true})
	set.finishSearch(set.queue[0], archive.SearchResult{FirstHeight: 4}, nil)
	client.ExpectError(t, api.ErrorCode_UNAVAILABLE)
}
