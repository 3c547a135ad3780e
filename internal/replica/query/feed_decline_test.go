package query

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFeedHasTheRejectionOfASourceThatIsTheDestination(t *testing.T) {
	id := receipt.OrderID{1}
	filter := ownerFilter{owner: seller, inputs: map[receipt.OrderID][]receipt.ID{id: {{1}}}}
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
