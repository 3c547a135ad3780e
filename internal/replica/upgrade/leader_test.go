package upgrade

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
)

type outdatedLedger struct{ Ledger }

func (outdatedLedger) RulesVersion() uint8 { return ledger.LatestRulesVersion - 1 }

func TestFollowerReplacesLeaderThatKeepsOldRules(t *testing.T) {
	host, requestCount := looptest.NewHost(), 0
	follower := New(host.Loop, Config{
		Ledger: outdatedLedger{}, GetCommittedHeight: func() uint64 { return 1 }, IsLeader: func() bool { return false },
		RequestViewChange: func() { requestCount++ },
	})
	for expectedCount, duration := range []time.Duration{upgradeTimeout, 15 * time.Second} {
		for range duration / announcementInterval {
			host.AdvanceTime(announcementInterval)
			follower.HandleAnnouncement(1, []byte{ledger.LatestRulesVersion})
			follower.HandleAnnouncement(2, []byte{ledger.LatestRulesVersion})
			follower.Advance()
		}
		if requestCount != expectedCount {
			t.Fatalf("the follower requested %d view changes within a further %s, expected %d", requestCount, duration, expectedCount)
		}
	}
}
