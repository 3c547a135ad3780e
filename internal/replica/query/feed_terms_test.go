package query

import (
	"reflect"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Anybody can name itself as the holder of any receipt, so the owner's feed must not report that rejection as the owner's.
func TestFeedsOfAnOrderThatAHolderSigns(t *testing.T) {
	holder := receipt.PublicKey{0xb0}
	input := receipt.Input{ID: receipt.ID{1}, Owner: seller, Authorization: &receipt.Authorization{Rule: receipt.RuleHolder, Signers: []receipt.PublicKey{holder}}}
	request := message.Request{Kind: message.RequestOrder, Order: receipt.Order{Items: []receipt.Item{{Type: receipt.Transfer, Inputs: []receipt.Input{input}, Owner: buyer}}}}
	id := request.ComputeID(receipt.NetworkID{})
	rejected := (&message.Event{Kind: message.EventRejected, ID: id, Reason: message.ReasonNotLocked}).AppendTo(nil)
	exported := (&message.Event{Kind: message.EventExported, ID: id, Versions: []message.ReceiptVersion{{ID: input.ID}}}).AppendTo(nil)
	for name, test := range map[string]struct {
		filter   ownerFilter
		expected []api.ArchivedEvent
	}{
		"owner":           {ownerFilter{owner: seller}, []api.ArchivedEvent{{Event: rejected, IsForeign: true}, {Event: exported}}},
		"holder":          {ownerFilter{owner: holder, isHolder: true}, []api.ArchivedEvent{{Event: rejected}, {Event: exported}}},
		"holder as owner": {ownerFilter{owner: holder}, nil},
		"owner as holder": {ownerFilter{owner: seller, isHolder: true}, nil},
	} {
		test.filter.selectRequests(receipt.NetworkID{}, [][]byte{request.AppendTo(nil)})
		var result api.EventsResult
		err := test.filter.appendEvents(&blockdata.Events{List: [][]byte{rejected, exported}}, &result)
		if err != nil || !reflect.DeepEqual(result.Events, test.expected) {
			t.Errorf("%s: events are %v with error %v, expected %v", name, result.Events, err, test.expected)
		}
	}
}
