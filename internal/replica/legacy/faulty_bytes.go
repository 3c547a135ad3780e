package legacy

import "github.com/tevora-clearing/tessera/label"

// CountFaultyBytes returns the size of the messages that sender has delivered since it became faulty, and of their Returns.
func (l *Ledger) CountFaultyBytes(sender label.LedgerID) int {
	return l.getLedgerCounter(settingFaultyBytes, sender)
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
	l.addToLedgerCounter(settingFaultyBytes, sender, byteCount)
}
