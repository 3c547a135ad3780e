package upgrade

import (
	"testing"
)

func TestMigrationReportsNoGapDuringAHistoryCopy(t *testing.T) {
	f := newFixture(t, "a-1")
	f.store.AppendIssuance("a-1")
	f.store.PrunedCount, f.upgrader.config.IsCopyingHistory = 1, func() bool { return f.store.PrunedCount > 0 }
	f.expectSubmittedAfter(searchInterval)
	f.expectIssuancePaused(true)
	f.store.PrunedCount = 0
	f.expectSubmittedAfter(searchInterval, "a-1")
}
