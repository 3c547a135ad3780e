package upgrade

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
)

// Only a later block that raises the rules changes the default policy of release b3ceb6e.
func TestLedgerOfFirstReleaseWithoutBlocksIsUpgraded(t *testing.T) {
	f := newFixture(t, 0)
	f.height, f.isLeader, f.store.HasFirstReleaseFormat = 0, true, true
	for range 2 {
		for _, index := range []uint8{1, 2, 3} {
			f.upgrader.HandleAnnouncement(index, []byte{ledger.LatestRulesVersion})
		}
		f.advanceTime(announcementInterval)
	}
	for _, expected := range []uint8{firstReleaseRulesVersion, ledger.LatestRulesVersion} {
		if version := f.upgrader.SelectRulesVersion(); version != expected || f.blockRequestCount == 0 {
			t.Fatalf("block %d has rules version %d after %d requests, expected a request and version %d", f.height+1, version, f.blockRequestCount, expected)
		}
		f.height, f.rulesVersion = f.height+1, expected
	}
}
