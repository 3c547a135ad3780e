package execution

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Summary is an immutable copy of small values of the state after a block. The event loop
// reads that of the committed block, while the tables may hold later blocks or belong to the execute stage.
type Summary struct {
	// Header is the zero value at genesis.
	Header       proof.Header
	RulesVersion uint8
	KeyEpoch     uint32
	Manifest     *proof.Manifest
	Policy       message.Policy

	Faulty, Disputed, Retired label.Set
	// NextTimer is the earliest block time at which a block without inputs is due, or receipt.Never.
	NextTimer receipt.Timestamp
	// OldestNeededHeight is that of ledger.Ledger.
	OldestNeededHeight uint64
	Records            ledger.RecordCounts
	WarrantMigration   issuer.WarrantMigration
	// StateBytes is table.Store.SizeBytes. LogBytes is the total size of all blocks and their events.
	StateBytes, LogBytes int64
	// ParallelInputCount and DiscardedInputCount are those of ledger.Ledger, and not replicated.
	ParallelInputCount, DiscardedInputCount uint64
}

func (s *Summary) needsUpgrade() bool {
	return s.Header.Height > 0 && s.RulesVersion < legacy.UpgradeRulesVersion
}

// summarizeState requires tables that hold the state after header, with no open transaction.
func (e *Engine) summarizeState(header *proof.Header, rulesVersion uint8) *Summary {
	summary := &Summary{
		Header: *header, RulesVersion: rulesVersion, KeyEpoch: e.ledger.KeyEpoch(), Manifest: e.ledger.Manifest(), Policy: e.ledger.Policy(),
		Faulty: e.ledger.FaultyLedgers(), Disputed: e.ledger.DisputedLedgers(), Retired: e.ledger.RetiredLedgers(),
		NextTimer: header.Time, OldestNeededHeight: e.ledger.OldestNeededHeight(), StateBytes: e.tables.SizeBytes(), LogBytes: e.readLogBytes(),
		Records: e.ledger.CountRecords(), WarrantMigration: e.ledger.GetWarrantMigration(),
		ParallelInputCount: e.ledger.ParallelInputCount, DiscardedInputCount: e.ledger.DiscardedInputCount,
	}
	if !summary.needsUpgrade() {
		summary.NextTimer = min(e.ledger.NextTimer(), e.channels.GetNextHeartbeatTime(header.Time))
	}
	return summary
}

// needsTablesAtCommit reports whether the commit of the block after parent reads the tables, or changes what the next execution may assume.
func (e *Engine) needsTablesAtCommit(parent, summary *Summary) bool {
	return parent.needsUpgrade() || summary.RulesVersion != parent.RulesVersion || summary.KeyEpoch != parent.KeyEpoch ||
		summary.Manifest.Version != parent.Manifest.Version || summary.Faulty != parent.Faulty || summary.Retired != parent.Retired ||
		e.config.MayTakeSnapshot != nil && e.config.MayTakeSnapshot(parent.Header.Time, summary.Header.Time)
}
