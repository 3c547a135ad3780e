package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The outcome of a Reclaim request has the receipts of many owners.
func TestFeedOmitsTheIDOfAReclaimRequest(t *testing.T) {
	state := prooftest.NewState(0, 1)
	part := message.Event{Kind: message.EventReclaimed, ID: receipt.OrderID{1}, Receipts: []message.ReceiptView{{State: state}}}
	isSelected := (&ownerFilter{owner: state.Owner}).matches(&part)
	if !isSelected || part.ID != (receipt.OrderID{}) {
		t.Errorf("the event is selected: %t, with ID %v; expected it without an ID", isSelected, part.ID)
	}
}
