package query

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFeedHasTheRejectionOfASourceThatIsTheDestination(t *testing.T) {
	id := receipt.OrderID{1}
	filter := ownerFilter{owner: seller, inputs: map[receipt.OrderID][]receipt.ID{id: {{1}}}, namesOwner: map[receipt.OrderID]bool{id: true}}
	encodeEvent := func(kind message.EventKind) []byte {
		return (&message.Event{Kind: kind, ID: id, Reason: message.ReasonExpired, Versions: []message.ReceiptVersion{{ID: receipt.ID{1}}}}).AppendTo(nil)
	}
	refused, rejected, exported := encodeEvent(message.EventRefused), encodeEvent(message.EventRejected), encodeEvent(message.EventExported)
	if selected := filter.selectEvents([][]byte{refused}); len(selected) != 1 || !slices.Equal(selected[0], rejected) {
		t.Errorf("the selected events are %x, expected the rejection %x", selected, rejected)
	}
	if selected := filter.selectEvents([][]byte{exported, refused}); slices.ContainsFunc(selected, func(event []byte) bool { return slices.Equal(event, rejected) }) {
		t.Error("an exported order is reported as rejected")
	}
}

// Release 9fe2ba7 lists the rejection and the settlement of this block.
func TestFeedEventsKeepTheIndexesOfEarlierReleases(t *testing.T) {
	var requests [][]byte
	encodeDecision := func(kind message.EventKind, source label.LedgerID) []byte {
		request := message.Request{Kind: message.RequestOrder}
		request.Order.Items = []receipt.Item{{Type: receipt.Transfer, Inputs: []receipt.Input{{ID: receipt.ID{1}, Owner: seller, Source: source}}, Owner: buyer}}
		requests = append(requests, request.AppendTo(nil))
		return (&message.Event{Kind: kind, ID: request.ComputeID(receipt.NetworkID{}), Reason: message.ReasonExpired}).AppendTo(nil)
	}
	settled := (&message.Event{Kind: message.EventSettled, Inputs: []message.SettledInput{{OwnerPrefix: [12]byte(seller[:])}}}).AppendTo(nil)
	refused, foreign := encodeDecision(message.EventRefused, 0), encodeDecision(message.EventRejected, 1)
	filter := ownerFilter{owner: seller}
	filter.selectRequests(receipt.NetworkID{}, requests)
	var result api.EventsResult
	err := filter.appendEvents(&blockdata.Events{List: [][]byte{refused, foreign, settled}}, &result)
	expected := []api.ArchivedEvent{{Event: foreign, IsForeign: true}, {Event: settled}, {Event: encodeDecision(message.EventRejected, 0)}}
	if err != nil || !reflect.DeepEqual(result.Events, expected) {
		t.Errorf("events are %v with error %v, expected %v", result.Events, err, expected)
	}
}
