package replica

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRulesUpgradeWaitsForReplicas(t *testing.T) {
	const now = receipt.Timestamp(1e15)
	var upgrade rulesUpgrade
	upgrade.recordAnnouncement(now, 3, ledger.LatestRulesVersion-1)
	for index, expected := range [][2]bool{{false, false}, {false, true}, {true, true}} {
		upgrade.recordAnnouncement(now, uint8(index+1), ledger.LatestRulesVersion)
		if actual := [2]bool{upgrade.isDue(now), upgrade.isDue(now.Add(upgradeTimeout))}; actual != expected {
			t.Errorf("with %d upgraded replicas, isDue before and after the timeout is %v, expected %v", index+2, actual, expected)
		}
	}
}
