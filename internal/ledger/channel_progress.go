package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ChannelProgress returns the highest send time applied from sender, and the time
// of the last block that applied one of its batches.
func (l *Ledger) ChannelProgress(sender label.LedgerID) (clock, appliedAt receipt.Timestamp) {
	l.refreshCache()
	return l.channelStates[sender].clock, l.channelStates[sender].appliedAt
}
