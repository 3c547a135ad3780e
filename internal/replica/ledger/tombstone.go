package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const tombstoneSize = 10

// tombstone is what remains of a receipt ID that is no longer live here.
type tombstone struct {
	status  message.Status
	movedTo label.LedgerID
	version uint64
}

func (t tombstone) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, byte(t.status), byte(t.movedTo)), t.version)
}

func decodeTombstone(value []byte) tombstone {
	return tombstone{message.Status(value[0]), label.LedgerID(value[1]), binary.BigEndian.Uint64(value[2:])}
}

func (l *Ledger) getTombstone(id receipt.ID) (tombstone, bool) {
	value, found := l.tombstones.Get(id[:])
	if !found {
		return tombstone{}, false
	}
	return decodeTombstone(value), true
}

// retireReceipt replaces any record of id by a tombstone.
func (l *Ledger) retireReceipt(id receipt.ID, retired tombstone) {
	l.receipts.Delete(id[:])
	l.receiptTails.Delete(id[:])
	l.tombstones.Put(id[:], retired.appendTo(make([]byte, 0, tombstoneSize)))
}

func (l *Ledger) hasAnyRecord(id receipt.ID) bool {
	return hasKey(l.receipts, id[:]) || hasKey(l.tombstones, id[:])
}
