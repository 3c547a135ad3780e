package upgrade

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
)

func TestMigrationReportsNoGapDuringAHistoryCopy(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion, "a-1")
	f.store.AppendIssuance("a-1")
	f.store.PrunedCount, f.upgrader.config.IsCopyingHistory = 1, func() bool { return f.store.PrunedCount > 0 }
	f.expectSubmittedAfter(announcementInterval)
	f.expectIssuancePaused(true)
	f.store.PrunedCount = 0
	f.expectSubmittedAfter(announcementInterval, "a-1")
}
