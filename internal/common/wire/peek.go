package wire

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// PeekExported returns the order ID and the destination of a well-formed,
// encoded EventExported without decoding the rest.
func PeekExported(encoded []byte) (id receipt.OrderID, destination label.LedgerID) {
	return receipt.OrderID(encoded[1:]), label.LedgerID(encoded[1+len(id)])
}

// PeekOrderID returns the ID of an encoded event whose kind has one.
func PeekOrderID(encoded []byte) receipt.OrderID { return receipt.OrderID(encoded[1:]) }

// PeekOutcome returns the kind and request ID of an encoded outcome event
// without decoding the rest. It reports false for a history event.
func PeekOutcome(encoded []byte) (kind message.EventKind, id receipt.OrderID, isOutcome bool) {
	if len(encoded) <= len(id) || !message.EventKind(encoded[0]).IsOutcome() {
		return 0, id, false
	}
	return message.EventKind(encoded[0]), receipt.OrderID(encoded[1:]), true
}

// PeekKind returns the kind of an encoded message, or 0 if encoded is empty.
func PeekKind(encoded []byte) message.Kind {
	if len(encoded) == 0 {
		return 0
	}
	return message.Kind(encoded[0])
}
