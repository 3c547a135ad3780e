package archive

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// OrderRecords is what an issuer's archive has of one order.
type OrderRecords struct {
	// OutputIDs is keyed by the index of an item of which the issuer has an Export or a Settle.
	OutputIDs map[int][]receipt.ID
	// Destination is valid unless OutputIDs is empty.
	Destination label.LedgerID
	HasReturn   bool

	network receipt.NetworkID
	issuer  label.LedgerID
	id      receipt.OrderID
}

// FindOrderRecords searches store, the archive of issuer, for the statements of order id.
// It ignores the blocks after lastHeight.
func FindOrderRecords(store Store, network receipt.NetworkID, issuer label.LedgerID, id receipt.OrderID, lastHeight uint64) (*OrderRecords, error) {
	records := &OrderRecords{OutputIDs: map[int][]receipt.ID{}, network: network, issuer: issuer, id: id}
	heights, err := findOrderHeights(store, id)
	if err != nil {
		return nil, err
	}
	for _, height := range heights {
		if height > lastHeight {
			continue
		}
		if err := records.addReceivedStatements(store, height); err != nil {
			return nil, err
		}
		if err := records.addOwnExport(store, height); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (r *OrderRecords) addReceivedStatements(store Store, height uint64) error {
	deliveries, relayed, err := ReadStatements(store, height)
	for index := range relayed {
		// A relayed step that cannot apply is not parked, so it would look like an applied one.
		if wire.PeekKind(relayed[index].Message) == message.KindReturn {
			r.addStatement(relayed[index].Author(), relayed[index].Message)
		}
	}
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			for _, encoded := range batch.Messages {
				r.addStatement(delivery.Sender(), encoded)
			}
		}
	}
	return err
}

func (r *OrderRecords) addStatement(author label.LedgerID, encoded []byte) {
	// An order ID starts with the deadline, which a statement's order header also has.
	if !wire.PeekKind(encoded).IsStatement() || !bytes.Contains(encoded, r.id[:8]) {
		return
	}
	statement, err := transition.ParseStatement(r.network, author, encoded)
	if err != nil || statement.OrderID != r.id {
		return
	}
	r.Destination = statement.Order.Header.Destination
	r.HasReturn = r.HasReturn || statement.Kind == message.KindReturn
	// The destination's own Export is followed by a Settle, and it could lack a valid signature.
	if statement.Kind != message.KindSettle && (statement.Kind != message.KindExport || author == r.Destination) {
		return
	}
	for _, step := range statement.Steps {
		if step.Err == nil && slices.ContainsFunc(step.States, func(state receipt.State) bool { return state.Backing.Contains(r.issuer) }) {
			r.maybeAddItem(step.Position.Item, step.Item)
		}
	}
}

// addOwnExport derives the Export that the issuer has sent to itself, if any, from the order.
func (r *OrderRecords) addOwnExport(store Store, height uint64) error {
	events, err := ReadEventList(store, height)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(events.List, func(event []byte) bool {
		return message.EventKind(event[0]) == message.EventExported && rankDecision(event, r.id) > 0
	})
	if index < 0 {
		return nil
	}
	exported, err := message.ParseEvent(events.List[index])
	if err != nil {
		return err
	}
	encoded, _, err := findRequestInBlock(store, height, r.network, r.id)
	if err != nil {
		return err
	}
	request, err := message.ParseRequest(encoded)
	if err != nil {
		return err
	}
	r.Destination = request.Order.Header.Destination
	for itemIndex := range request.Order.Items {
		item := &request.Order.Items[itemIndex]
		// A merge always has a Settle. Its input from this ledger can lack this ledger's backing.
		if item.Type != receipt.Merge && slices.ContainsFunc(exported.Versions, func(input message.ReceiptVersion) bool { return input.ID == item.Inputs[0].ID }) {
			r.maybeAddItem(itemIndex, item)
		}
	}
	return nil
}

func (r *OrderRecords) maybeAddItem(itemIndex int, item *receipt.Item) {
	if _, found := r.OutputIDs[itemIndex]; found {
		return
	}
	outputIDs := make([]receipt.ID, item.OutputCount())
	for index := range outputIDs {
		outputIDs[index] = item.Inputs[0].ID
		if item.Type != receipt.Transfer {
			outputIDs[index] = receipt.DeriveID(r.id, receipt.Position{Item: itemIndex, Index: index})
		}
	}
	r.OutputIDs[itemIndex] = outputIDs
}
