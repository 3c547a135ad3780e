package legacy

import (
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// Output receives the effects of a block. It must copy its arguments.
type Output interface {
	// SendMessage appends a message to the channel to another ledger, which
	// may be missing from the manifest. A client is waiting for an urgent one.
	SendMessage(to label.LedgerID, encoded []byte, urgent bool)
	// EmitEvent appends an encoded message.Event to the block.
	EmitEvent(encoded []byte)
	// AddIndexKey makes the archive find the block under key. Keys may repeat.
	AddIndexKey(key uint64)
}

func (l *Ledger) sendMessage(to label.LedgerID, outgoing *message.Message, urgent bool) {
	l.sendStatement(to, outgoing, nil, urgent)
}

// sendStatement is sendMessage with the encodedOrder of Message.AppendWithEncodedOrder.
func (l *Ledger) sendStatement(to label.LedgerID, outgoing *message.Message, encodedOrder []byte, urgent bool) {
	l.sendEncoded(to, outgoing.AppendWithEncodedOrder(nil, encodedOrder), urgent)
}

// sendEncoded may retain encoded.
func (l *Ledger) sendEncoded(to label.LedgerID, encoded []byte, urgent bool) {
	if l.retired.Contains(to) {
		return
	}
	l.chargeWork(len(encoded))
	if to == l.id {
		l.localMessages = append(l.localMessages, encoded)
		return
	}
	if !l.informedPeers.Contains(to) {
		l.sendAnnouncements(label.NewSet(to))
	}
	l.output.SendMessage(to, encoded, urgent)
}

func (l *Ledger) emitEvent(event *message.Event) { l.emitReceipts(event, nil) }

// emitReceipts is emitEvent with the statesAndLabels of Event.AppendWithEncodedReceipts.
func (l *Ledger) emitReceipts(event *message.Event, statesAndLabels [][]byte) {
	if !l.disputed.IsEmpty() {
		statesAndLabels = nil // The stored labels lack the disputes that fillView adds.
	}
	l.encodeBuffer = event.AppendWithEncodedReceipts(l.encodeBuffer[:0], statesAndLabels)
	l.output.EmitEvent(l.encodeBuffer)
	l.chargeWork(len(l.encodeBuffer))
	l.ownerKeys = indexkey.AppendEventOwnerKeys(l.ownerKeys, event)
	l.addIndexKeys(indexkey.AppendEventKeys(l.indexKeys[:0], event))
}

// addIndexKeys keeps the memory of keys as l.indexKeys.
func (l *Ledger) addIndexKeys(keys []uint64) {
	l.indexKeys = keys
	for _, key := range keys {
		l.output.AddIndexKey(key)
	}
}
