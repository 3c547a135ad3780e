package block

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// EmitEvent appends event to the block, and indexes it.
func (c *Context) EmitEvent(event *message.Event) { c.emitReceipts(event, nil) }

// emitReceipts is EmitEvent with the statesAndLabels of Event.AppendWithEncodedReceipts.
func (c *Context) emitReceipts(event *message.Event, statesAndLabels [][]byte) {
	if !c.Disputed.IsEmpty() {
		statesAndLabels = nil // The stored labels lack the disputes that FillView adds.
	}
	c.encodeBuffer = event.AppendWithEncodedReceipts(c.encodeBuffer[:0], statesAndLabels)
	c.Output.EmitEvent(c.encodeBuffer)
	c.ChargeWork(len(c.encodeBuffer))
	c.OwnerKeys = indexkey.AppendEventOwnerKeys(c.OwnerKeys, event)
	c.addIndexKeys(indexkey.AppendEventKeys(c.indexKeys[:0], event))
}

// IndexStatement lets the archive find a received statement by its order and by the receipts that it consumes or produces.
func (c *Context) IndexStatement(statement *Message) {
	if statement.Author == c.ID {
		return // It is in no block's payload, so a rebuilt index would lack its keys.
	}
	if statement.Kind == message.KindSettle {
		statement.EnsureSteps()
	}
	c.addIndexKeys(indexkey.AppendStatementKeys(c.indexKeys[:0], &statement.Statement, c.ID))
}

// IndexNewIDs lets the archive find the request of order by the receipts that it creates.
func (c *Context) IndexNewIDs(orderID *receipt.OrderID, order *receipt.Order) {
	c.addIndexKeys(indexkey.AppendNewIDKeys(c.indexKeys[:0], orderID, &receipt.PartialOrder{Order: *order}, c.ID))
}

// addIndexKeys keeps the memory of keys as c.indexKeys.
func (c *Context) addIndexKeys(keys []uint64) {
	c.indexKeys = keys
	for _, key := range keys {
		c.Output.AddIndexKey(key)
	}
}

// ActivateRecords endorses and stores new ACTIVE records, then emits event with their views, followed
// by their endorsements. The statement that produced them arrived no earlier than receivedHeight.
func (c *Context) ActivateRecords(records []state.Record, receivedHeight uint64, event *message.Event) {
	dropped, statesAndLabels := make([]label.Set, 0, 1), make([][]byte, 0, 1)
	c.views = codec.Resize(c.views, len(records))
	for index := range records {
		record := &records[index]
		record.PinnedHeight = receivedHeight
		if !record.IsConfirmed() {
			c.PinHeight(receivedHeight)
			c.MaybeReleaseRecordPin(record)
		}
		dropped = append(dropped, c.MaybeEndorseRecord(record))
		c.FillView(&c.views[index], record)
		statesAndLabels = append(statesAndLabels, c.StoreRecord(record))
	}
	event.Receipts = c.views
	c.emitReceipts(event, statesAndLabels)
	for index := range records {
		c.EmitEndorsement(&records[index], dropped[index])
	}
}

// MaybeEndorseRecord applies the auto policy to holder and returns the ledgers
// that it dropped. The policy never drops a faulty ledger.
func (c *Context) MaybeEndorseRecord(holder *state.Record) (dropped label.Set) {
	if holder.IsOutgoing || !holder.IsConfirmed() || c.Policies[c.ID].ManualEndorsement {
		return label.Set{}
	}
	issuers := holder.State.Backing.Issuers()
	if !c.Faulty.IsEmpty() && holder.Label.Ledgers().Subtract(issuers).Intersects(c.Faulty) {
		return label.Set{}
	}
	return holder.Label.Endorse(issuers, c.ID)
}

// EmitEndorsement records that the label of holder has lost dropped, unless that is empty.
func (c *Context) EmitEndorsement(holder *state.Record, dropped label.Set) {
	if !dropped.IsEmpty() {
		c.EmitEvent(&message.Event{
			Kind: message.EventEndorsed, Ledgers: dropped, ConfirmedBy: holder.State.Backing.Issuers(),
			Versions: []message.ReceiptVersion{{ID: holder.State.ID, Version: holder.State.Version}},
		})
	}
}

// ReadReceipts returns the answers to reads of ids. They share no memory with the ledger.
func (c *Context) ReadReceipts(ids []receipt.ID) []message.ReceiptView {
	views := make([]message.ReceiptView, len(ids))
	for index, id := range ids {
		c.LoadView(id, new(state.Record), &views[index])
	}
	return views
}
