package replica

import (
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// committedLedger answers from the committed block where its summary has the value, and so needs
// no tables for those methods. The others read the tables, which may hold uncommitted blocks.
type committedLedger struct {
	*ledger.Ledger
	engine *execution.Engine
}

func (c committedLedger) Manifest() *proof.Manifest { return c.engine.CommittedSummary().Manifest }

func (c committedLedger) FaultyLedgers() label.Set { return c.engine.CommittedSummary().Faulty }

func (c committedLedger) DisputedLedgers() label.Set { return c.engine.CommittedSummary().Disputed }

func (c committedLedger) RetiredLedgers() label.Set { return c.engine.CommittedSummary().Retired }

func (c committedLedger) GetWarrantMigration() issuer.WarrantMigration {
	return c.engine.CommittedSummary().WarrantMigration
}
