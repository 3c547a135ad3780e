package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
)

// byteCountSize is the size of each ledger's entry in settingFaultyBytes.
const byteCountSize = 8

// CountFaultyBytes returns the size of the messages that sender has delivered since it became faulty, and of their Returns.
func (l *Ledger) CountFaultyBytes(sender label.LedgerID) int {
	counts, offset := l.getSetting(settingFaultyBytes), int(sender)*byteCountSize
	if offset >= len(counts) {
		return 0
	}
	return int(binary.BigEndian.Uint64(counts[offset:]))
}

// maybeAddFaultyBytes keeps the use of a faulty ledger's quota in replicated state, where it outlasts restarts and leaders.
func (l *Ledger) maybeAddFaultyBytes(batch *PreparedBatch) {
	byteCount := 0
	for _, encoded := range batch.Encoded {
		byteCount += len(encoded)
	}
	l.maybeChargeFaultyBytes(batch.Sender, byteCount)
}

func (l *Ledger) maybeChargeFaultyBytes(sender label.LedgerID, byteCount int) {
	if !l.faulty.Contains(sender) || l.rulesVersion < rulesVersion2 {
		return
	}
	byteCount += l.CountFaultyBytes(sender)
	previous, offset := l.getSetting(settingFaultyBytes), int(sender)*byteCountSize
	counts := make([]byte, max(len(previous), offset+byteCountSize))
	copy(counts, previous)
	binary.BigEndian.PutUint64(counts[offset:], uint64(byteCount))
	l.settings.Put([]byte{settingFaultyBytes}, counts)
}
