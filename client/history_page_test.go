package client

import (
	"slices"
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

// A scripted archive has one event in each block up to archiveHeight.
const (
	archiveHeight   = 40
	archivePageSize = 8
)

// scriptedArchive answers a history query. A nil one fails.
type scriptedArchive func(fromHeight uint64) api.EventsResult

func newArchive(firstHeight uint64) scriptedArchive {
	return func(fromHeight uint64) api.EventsResult {
		result := api.EventsResult{Pruned: firstHeight > max(fromHeight, 1)}
		for height := max(firstHeight, fromHeight); height <= archiveHeight && result.NextHeight == 0; height++ {
			event := message.Event{Kind: message.EventEndorsed, Versions: []message.ReceiptVersion{{Version: height}}}
			result.Events = append(result.Events, api.ArchivedEvent{Height: height, Event: event.AppendTo(nil)})
			if len(result.Events) == archivePageSize {
				result.NextHeight = height + 1
			}
		}
		return result
	}
}

func TestHistoryIsLongestSuffixThatTwoReplicasShare(t *testing.T) {
	full, empty := newArchive(1), newArchive(archiveHeight+1)
	claimEmptyHistory := func(uint64) api.EventsResult { return api.EventsResult{} }
	inventEvent := func(fromHeight uint64) api.EventsResult {
		return api.EventsResult{Pruned: true, Events: []api.ArchivedEvent{{Height: fromHeight}}, NextHeight: fromHeight + 1}
	}
	serveFirstPage := func(fromHeight uint64) api.EventsResult {
		if fromHeight == 1 {
			return full(fromHeight)
		}
		return newArchive(30)(fromHeight)
	}
	for name, test := range map[string]struct {
		// A client asks replicas 1 and 2 first.
		archives      [proof.ReplicaCount]scriptedArchive
		expectedStart uint64
	}{
		"liar agrees with a wiped replica":    {[...]scriptedArchive{full, empty, empty, full}, 1},
		"liar denies all events":              {[...]scriptedArchive{full, claimEmptyHistory, empty, full}, 1},
		"one full and two pruned archives":    {[...]scriptedArchive{full, newArchive(20), newArchive(30), nil}, 20},
		"all archives differ":                 {[...]scriptedArchive{newArchive(3), newArchive(35), newArchive(25), newArchive(15)}, 15},
		"liar claims an early start":          {[...]scriptedArchive{inventEvent, newArchive(20), newArchive(30), nil}, 30},
		"liar confirms only the first page":   {[...]scriptedArchive{newArchive(30), full, serveFirstPage, newArchive(30)}, 30},
		"only one replica has any old events": {[...]scriptedArchive{full, claimEmptyHistory, empty, empty}, archiveHeight + 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startFakeNetwork(t)
			network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
				if query.Kind == api.QueryHeight {
					return encodeQuery(archiveHeight)
				}
				if archive := test.archives[replica.Index]; archive != nil {
					return encodeQuery(archive(decodeQuery[api.HistoryQuery](t, query).FromHeight))
				}
				return nil
			}})
			history, err := network.client.GetHistory(newContext(t, hangTimeout), sourceLedger, receipt.ID{})
			requireNoError(t, err)
			var heights, expected []uint64
			for _, event := range history.Events {
				heights = append(heights, event.Height)
			}
			for height := test.expectedStart; height <= archiveHeight; height++ {
				expected = append(expected, height)
			}
			if !slices.Equal(heights, expected) || history.Pruned.IsEmpty() != (test.expectedStart == 1) || !history.Unavailable.IsEmpty() {
				t.Fatalf("heights are %v, pruned ledgers %v and unavailable ledgers %v, expected heights %v", heights, history.Pruned, history.Unavailable, expected)
			}
		})
	}
}

func TestWarrantOfOneFullAndOnePrunedArchive(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	view := network.newView(receipt.ID{1}, 0, sourceLedger)
	issued := message.Event{Kind: message.EventIssued, Receipts: []message.ReceiptView{*view}, Warrants: []message.WarrantDetails{{Number: "W-1"}}}
	network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryHeight {
			return encodeQuery(archiveHeight)
		}
		result := api.EventsResult{Pruned: replica.Index != 0}
		if replica.Index == 0 || replica.Index == 3 {
			result.Events, result.NextHeight = []api.ArchivedEvent{{Height: 5, Event: issued.AppendTo(nil)}}, 6
		}
		return encodeQuery(result)
	}})
	if warrant, err := network.client.GetWarrant(newContext(t, hangTimeout), &view.State); err != nil || warrant.Number != "W-1" {
		t.Fatalf("warrant is %+v with error %v, expected W-1", warrant, err)
	}
}

func TestHistoryOfReceiptThatReturnsDuringTheCall(t *testing.T) {
	t.Parallel()
	// The settlement of version v is in block v of controllers[v].
	controllers := []label.LedgerID{destinationLedger, sourceLedger, destinationLedger, sourceLedger, destinationLedger}
	network := startFakeNetwork(t)
	var hasMoved atomic.Bool
	network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
		height := uint64(1)
		if replica.Ledger == destinationLedger || hasMoved.Load() {
			hasMoved.Store(true)
			height = uint64(len(controllers) - 1)
		}
		if query.Kind == api.QueryHeight {
			return encodeQuery(height)
		}
		var result api.EventsResult
		for version := uint64(1); version <= height; version++ {
			input := message.SettledInput{ReceiptVersion: message.ReceiptVersion{Version: version - 1}, Source: controllers[version-1], SourceHeight: version - 1}
			if event := (message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{input}}); controllers[version] == replica.Ledger {
				result.Events = append(result.Events, api.ArchivedEvent{Height: version, Event: event.AppendTo(nil)})
			}
		}
		return encodeQuery(result)
	}})
	history, err := network.client.GetHistory(newContext(t, hangTimeout), sourceLedger, receipt.ID{})
	requireNoError(t, err)
	if len(history.Events) != len(controllers)-1 {
		t.Fatalf("history has %d settlements, expected %d", len(history.Events), len(controllers)-1)
	}
}

func TestHistoryWaitsForAThrottledLedger(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	waitForBudget := sync.OnceFunc(func() { time.Sleep(pageTimeout + time.Second) })
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		if query.Kind == api.QueryHeight {
			return encodeQuery(archiveHeight)
		}
		if query.Kind != api.QueryHistory {
			return nil
		}
		waitForBudget()
		return encodeQuery(newArchive(1)(decodeQuery[api.HistoryQuery](t, query).FromHeight))
	}})
	history, err := network.client.GetHistory(newContext(t, 2*time.Minute), sourceLedger, receipt.ID{})
	requireNoError(t, err)
	if len(history.Events) != archiveHeight || !history.Unavailable.IsEmpty() {
		t.Fatalf("the history has %d events and unavailable ledgers %v, expected %d events", len(history.Events), history.Unavailable, archiveHeight)
	}
}
