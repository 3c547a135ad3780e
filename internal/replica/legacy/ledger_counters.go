package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
)

// byteCountSize is the size of each ledger's entry in a setting that has one counter per ledger.
const byteCountSize = 8

func (l *Ledger) getLedgerCounter(setting byte, id label.LedgerID) int {
	counts, offset := l.getSetting(setting), int(id)*byteCountSize
	if offset >= len(counts) {
		return 0
	}
	return int(binary.BigEndian.Uint64(counts[offset:]))
}

func (l *Ledger) addToLedgerCounter(setting byte, id label.LedgerID, delta int) {
	count := l.getLedgerCounter(setting, id) + delta
	previous, offset := l.getSetting(setting), int(id)*byteCountSize
	counts := make([]byte, max(len(previous), offset+byteCountSize))
	copy(counts, previous)
	binary.BigEndian.PutUint64(counts[offset:], uint64(count))
	l.settings.Put([]byte{setting}, counts)
}
