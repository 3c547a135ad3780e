package message

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// PeekExported returns the order ID and the destination of a well-formed,
// encoded EventExported without decoding the rest.
func PeekExported(encoded []byte) (id receipt.OrderID, destination label.LedgerID) {
	return receipt.OrderID(encoded[1:]), label.LedgerID(encoded[1+len(id)])
}
