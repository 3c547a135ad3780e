package ledger

import (
	"bytes"

	"github.com/tevora-clearing/tessera/receipt"
)

// AppendOwnedIDs appends the IDs of owner's live receipts in the table slots from
// start up to end, and reports whether no slot follows.
func (l *Ledger) AppendOwnedIDs(ids []byte, owner receipt.PublicKey, start, end uint64) (_ []byte, isLastRange bool) {
	var buffer record
	isLastRange = l.receipts.ScanRange(start, end, func(key, head []byte) {
		if head[0]&flagHasTail == 0 && !bytes.Contains(head, owner[:]) {
			return
		}
		if l.decodeRecord(receipt.ID(key), head, &buffer); buffer.state.Owner == owner {
			ids = append(ids, key...)
		}
	})
	return ids, isLastRange
}
