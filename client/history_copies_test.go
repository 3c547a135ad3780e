package client

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newEventInput(id receipt.ID, version uint64, source label.LedgerID) message.SettledInput {
	return message.SettledInput{ReceiptVersion: message.ReceiptVersion{ID: id, Version: version}, Source: source}
}

func newArrivalEvent(ledger label.LedgerID, id receipt.ID, version uint64, inputs ...message.SettledInput) Event {
	view := message.ReceiptView{Status: message.StatusActive, State: receipt.State{ID: id, Version: version}}
	return Event{Ledger: ledger, Details: message.Event{Kind: message.EventSettled, Inputs: inputs, Receipts: []message.ReceiptView{view}}}
}

func newExportEvent(ledger label.LedgerID, id receipt.ID, version uint64) Event {
	return Event{Ledger: ledger, Details: message.Event{Kind: message.EventExported, Versions: []message.ReceiptVersion{{ID: id, Version: version}}}}
}

func TestHistoryOfADoubleSpendFollowsOneCopy(t *testing.T) {
	const liar = 1
	id, partID := receipt.ID{1}, receipt.ID{2}
	events := []Event{
		newArrivalEvent(0, id, 0), newExportEvent(0, id, 0), newArrivalEvent(liar, id, 1, newEventInput(id, 0, 0)), newExportEvent(liar, id, 1),
		newArrivalEvent(2, id, 2, newEventInput(id, 1, liar)),
		newArrivalEvent(3, id, 2, newEventInput(id, 1, liar)), newExportEvent(3, id, 2), newArrivalEvent(4, partID, 0, newEventInput(id, 2, 3)),
		newExportEvent(2, id, 2), newArrivalEvent(0, id, 3, newEventInput(id, 2, 2)),
	}
	realCopy, secondCopy := slices.Concat(events[:5], events[8:]), slices.Concat(events[:4], events[5:8])
	for _, test := range []struct {
		ledger   label.LedgerID
		id       receipt.ID
		expected []Event
	}{{0, id, realCopy}, {3, id, secondCopy}, {4, partID, secondCopy}, {liar, id, events}} {
		if actual := removeOtherCopies(events, test.ledger, test.id, label.Set{}); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("history of %v at ledger %d is %+v, expected %+v", test.id, test.ledger, actual, test.expected)
		}
	}
}

func TestHistoryThroughARetiredLedgerFollowsOneCopy(t *testing.T) {
	const retired = 1
	id, otherID, mergedID := receipt.ID{1}, receipt.ID{2}, receipt.ID{3}
	events := []Event{
		newArrivalEvent(0, id, 0), newExportEvent(0, id, 0),
		newArrivalEvent(2, id, 2, newEventInput(id, 1, retired)), newExportEvent(2, id, 2), newArrivalEvent(4, id, 4, newEventInput(id, 3, retired)),
		newArrivalEvent(3, id, 2, newEventInput(id, 1, retired)), newArrivalEvent(3, otherID, 0),
		newExportEvent(3, id, 2), newArrivalEvent(3, mergedID, 0, newEventInput(id, 2, 3), newEventInput(otherID, 0, 3)),
	}
	for index := range events {
		events[index].Height = uint64(index)
	}
	for _, test := range []struct {
		ledger          label.LedgerID
		id              receipt.ID
		expectedHeights []uint64
	}{
		{2, id, []uint64{0, 1, 2, 3, 4}},
		{4, id, []uint64{0, 1, 2, 3, 4}},
		{3, id, []uint64{0, 1, 5, 6, 7, 8}},
		{3, mergedID, []uint64{0, 1, 5, 6, 7, 8}},
	} {
		var heights []uint64
		for _, event := range removeOtherCopies(events, test.ledger, test.id, label.NewSet(retired)) {
			heights = append(heights, event.Height)
		}
		if !slices.Equal(heights, test.expectedHeights) {
			t.Errorf("history of %v at ledger %d has the heights %v, expected %v", test.id, test.ledger, heights, test.expectedHeights)
		}
	}
}

func TestGetHistoryOmitsTheOtherCopyFromARetiredLedger(t *testing.T) {
	network, id := startFakeNetwork(t), receipt.ID{1}
	network.client.adoptRetirements([][]byte{proof.NewRetirement(network.authority, network.client.Network(), destinationLedger, "test").AppendTo(nil)})
	input := message.SettledInput{ReceiptVersion: message.ReceiptVersion{ID: id}, Source: destinationLedger, OutputCount: 1}
	arrival := (&message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{input}, Receipts: []message.ReceiptView{*network.newView(id, 1, sourceLedger)}}).AppendTo(nil)
	events := encodeQuery(api.EventsResult{Events: []api.ArchivedEvent{{Height: 1, Event: arrival}, {Height: 2, Event: arrival}}})
	network.setScript(fakeScript{query: func(_ proof.ReplicaID, query *api.Query) []byte {
		return map[string][]byte{api.QueryHeight: encodeQuery(2), api.QueryHistory: events, api.QueryRetiredSteps: []byte("null")}[query.Kind]
	}})
	history, err := network.client.GetHistory(newContext(t, hangTimeout), sourceLedger, id)
	if err != nil || len(history.Events) != 1 {
		t.Errorf("event count is %d with error %v, expected the arrival of one copy", len(history.Events), err)
	}
}
