package upgrade

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
)

func TestRulesUpgradeWaitsForReplicas(t *testing.T) {
	// In a phase, each of its replicas announces the latest version once a second.
	type phase struct {
		replicas []uint8
		duration time.Duration
		isDue    bool
	}
	for name, phases := range map[string][]phase{
		"two replicas":               {{[]uint8{1}, 2 * upgradeTimeout, false}},
		"three replicas":             {{[]uint8{1, 2}, upgradeTimeout, false}, {[]uint8{1, 2}, 2 * time.Second, true}},
		"four replicas":              {{[]uint8{1, 2, 3}, 2 * time.Second, true}},
		"downgrade before the last":  {{[]uint8{1, 2}, time.Minute, false}, {[]uint8{2, 3}, 3 * time.Second, false}, {[]uint8{2, 3}, time.Minute, false}},
		"downgrade after the last":   {{[]uint8{1, 2, 3}, 2 * time.Second, true}, {[]uint8{2, 3}, time.Minute, false}},
		"downgrade ends the quorum":  {{[]uint8{1, 2}, time.Minute, false}, {[]uint8{2}, upgradeTimeout, false}, {[]uint8{1, 2}, time.Minute, false}},
		"downgrade of every replica": {{[]uint8{1, 2, 3}, 2 * time.Second, true}, {nil, time.Minute, false}},
	} {
		var support rulesSupport
		now := clock.Instant(1e15)
		for phaseIndex, current := range phases {
			for range current.duration / time.Second {
				now = now.Add(time.Second)
				for _, index := range current.replicas {
					support.recordAnnouncement(now, index, ledger.LatestRulesVersion)
				}
			}
			if actual := support.isDue(now); actual != current.isDue {
				t.Errorf("%s: isDue after phase %d is %t, expected %t", name, phaseIndex, actual, current.isDue)
			}
		}
	}
}

func TestAnnouncementOfOlderRulesWithdrawsSupport(t *testing.T) {
	var support rulesSupport
	now := clock.Instant(1e15)
	for _, index := range []uint8{1, 2, 3, 1, 2, 3} {
		now++
		support.recordAnnouncement(now, index, ledger.LatestRulesVersion)
	}
	wasDue := support.isDue(now)
	support.recordAnnouncement(now, 3, ledger.LatestRulesVersion-1)
	if !wasDue || support.isDue(now) {
		t.Errorf("isDue is %t before the downgrade and %t after it, expected true and false", wasDue, support.isDue(now))
	}
}
