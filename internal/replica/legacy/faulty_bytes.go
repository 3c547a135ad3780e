package legacy

import "github.com/tevora-clearing/tessera/label"

// maybeAddFaultyBytes keeps the use of a faulty ledger's quota in replicated state, where it outlasts restarts and leaders.
func (l *Ledger) maybeAddFaultyBytes(batch *Batch) {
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
