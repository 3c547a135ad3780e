package archive

import (
	"iter"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ListIndexKeys derives the index keys of a committed block from its contents, so that the
// index can be built without executing it. The result has every key that the execution
// added, and the owner keys. What does not decode had no effect, and has no key.
func ListIndexKeys(entry *storagetypes.Entry) []uint64 {
	var payload blockdata.Payload
	block, err := consensus.ParseBlock(entry.Block)
	if err == nil {
		payload, _ = blockdata.ParsePayload(block.Payload)
	}
	certified, _ := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	deliveries, _ := payload.ParseDeliveries()
	collector := keyCollector{network: certified.Header.Network, ledger: certified.Header.Ledger, keys: AppendOwnerKeys(nil, payload.Requests, entry.Events)}
	for event := range iterateEvents(entry.Events, func(message.EventKind) bool { return true }) {
		collector.addEvent(event)
	}
	for orderID, order := range IterateOrders(collector.network, payload.Requests) {
		if order.Header.Issuers.Contains(certified.Header.Ledger) {
			collector.keys = indexkey.AppendNewIDKeys(collector.keys, &orderID, order, collector.ledger)
		}
	}
	for author, encoded := range IterateMessages(deliveries, payload.Requests) {
		collector.addStatement(author, encoded)
	}
	collector.keys = AppendEarlyDeliveryKeys(collector.keys, certified.Header.Time, deliveries)
	deliveries = slices.DeleteFunc(deliveries, func(delivery *proof.Delivery) bool { return !compaction.HasProof(delivery) })
	return gossip.AppendIndexKeys(collector.keys, deliveries)
}

// iterateEvents yields the events of the selected kinds in a block's stored events. It reuses the Event.
func iterateEvents(encodedEvents []byte, isSelected func(message.EventKind) bool) iter.Seq[*message.Event] {
	return func(yield func(*message.Event) bool) {
		var event message.Event
		for reader := codec.NewReader(encodedEvents); reader.Len() > 0; {
			encoded := reader.ReadBytes()
			if len(encoded) == 0 || !isSelected(message.EventKind(encoded[0])) {
				continue
			}
			_, err := event.DecodeAt(encoded, 0)
			if err == nil && !yield(&event) {
				return
			}
		}
	}
}

type keyCollector struct {
	network   receipt.NetworkID
	ledger    label.LedgerID
	keys      []uint64
	statement transition.Statement
}

func (c *keyCollector) addEvent(event *message.Event) {
	c.keys = indexkey.AppendEventKeys(c.keys, event)
	for _, warrant := range event.Warrants {
		c.keys = append(c.keys, indexkey.ForWarrant(warrant.Number), indexkey.ForWarrant(message.NormalizeWarrantNumber(warrant.Number)))
	}
}

func (c *keyCollector) addStatement(author label.LedgerID, encoded []byte) {
	// A SettleNotice has only an order ID, and replaces the Settle at an issuer.
	kind := wire.PeekKind(encoded)
	if !kind.IsStatement() && kind != message.KindSettleNotice {
		return
	}
	err := c.statement.Parse(c.network, author, encoded)
	if err == nil {
		c.keys = indexkey.AppendStatementKeys(c.keys, &c.statement, c.ledger)
	}
}

// AppendOwnerKeys appends the key of every owner whose feed may have an event of a block.
// They are not among the keys of the execution, which releases must agree on.
func AppendOwnerKeys(keys []uint64, requests [][]byte, encodedEvents []byte) []uint64 {
	var request message.Request
	for _, encoded := range requests {
		err := request.Parse(encoded)
		if err == nil {
			keys = indexkey.AppendRequestOwnerKeys(keys, &request)
		}
	}
	// These two are frequent, and name no owner.
	mayNameOwner := func(kind message.EventKind) bool {
		return kind != message.EventExported && kind != message.EventEndorsed
	}
	for event := range iterateEvents(encodedEvents, mayNameOwner) {
		keys = indexkey.AppendEventOwnerKeys(keys, event)
	}
	return keys
}

// IterateOrders yields the orders among requests that have a merge or a split, and their IDs. It reuses the order.
func IterateOrders(network receipt.NetworkID, requests [][]byte) iter.Seq2[receipt.OrderID, *receipt.PartialOrder] {
	return func(yield func(receipt.OrderID, *receipt.PartialOrder) bool) {
		var order receipt.PartialOrder
		for _, encoded := range requests {
			if len(encoded) == 0 || encoded[0] != byte(message.RequestOrder) {
				continue
			}
			_, err := order.Order.DecodeAt(encoded, 1)
			createsIDs := err == nil && (order.HasItemType(receipt.Merge) || order.HasItemType(receipt.Split))
			if createsIDs && !yield(order.Order.ComputeID(network), &order) {
				return
			}
		}
	}
}

// IterateInputs decodes an order or a redemption into request, and yields its inputs. Other requests have none.
func IterateInputs(request *message.Request, encoded []byte) iter.Seq[*receipt.Input] {
	return func(yield func(*receipt.Input) bool) {
		hasInputs := len(encoded) > 0 && (encoded[0] == byte(message.RequestOrder) || encoded[0] == byte(message.RequestRedeem))
		if !hasInputs || request.Parse(encoded) != nil {
			return
		}
		if request.Kind == message.RequestRedeem {
			yield(&request.Input)
			return
		}
		for _, input := range request.Order.Inputs {
			if !yield(input) {
				return
			}
		}
	}
}
