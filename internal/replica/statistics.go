package replica

import (
	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/ledger"
)

// Statistics are the sizes that metrics export. They may include the effects of
// one uncommitted block.
type Statistics struct {
	Records           ledger.RecordCounts
	Channels          []api.ChannelBacklog
	FaultyLedgerCount int
	SnapshotHeight    uint64
}

// Statistics returns the current sizes, in time linear in the number of ledgers.
func (r *Replica) Statistics() Statistics {
	return Statistics{
		Records: r.ledger.CountRecords(), Channels: r.listChannelBacklogs(),
		FaultyLedgerCount: r.ledger.FaultyLedgers().Len(), SnapshotHeight: r.store.SnapshotHeight(),
	}
}
