package upgrade

import (
	"cmp"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// announcementInterval is the period of a replica's announcements.
	announcementInterval = time.Second
	// upgradeTimeout is how long three replicas that support the latest rules wait for the fourth.
	upgradeTimeout = 10 * time.Minute
	// announcementLifetime is how long an announcement counts. Replicas repeat theirs every
	// announcementInterval. A downgraded one is silent, because its own latest rules are in effect.
	announcementLifetime = 10 * announcementInterval
	// upgradeSettlingTime is how long the replicas need to exchange and repeat their announcements.
	upgradeSettlingTime = 4 * announcementInterval
)

// rulesSupport decides when a ledger with older rules adopts the latest ones. A
// replica that lacks them cannot execute that block, and replicas are upgraded one at a time.
type rulesSupport struct {
	// announcedAt is when each other replica last announced the latest version, or 0.
	announcedAt [proof.ReplicaCount]clock.Instant
	// quorumAt and unanimousAt are since when a quorum and all replicas have supported it, or 0.
	quorumAt, unanimousAt clock.Instant
	// startedAt is when this replica started, and firstUnanimousAt is the first unanimousAt.
	// Neither changes again, so that a lying replica cannot keep an upgrade imminent.
	startedAt, firstUnanimousAt clock.Instant
}

func (s *rulesSupport) recordAnnouncement(now clock.Instant, index, version uint8) {
	s.updateSupport(now)
	s.announcedAt[index] = 0
	if version >= ledger.LatestRulesVersion {
		s.announcedAt[index] = now
	}
	s.updateSupport(now)
}

// updateSupport drops expired announcements, and starts or ends the periods of support.
func (s *rulesSupport) updateSupport(now clock.Instant) {
	for index, announcedAt := range s.announcedAt {
		if now.Sub(announcedAt) > announcementLifetime {
			s.announcedAt[index] = 0
		}
	}
	updatePeriod := func(start *clock.Instant, requiredCount int) {
		if s.countSupporters(0) < requiredCount {
			*start = 0
		} else if *start == 0 {
			*start = now
		}
	}
	updatePeriod(&s.quorumAt, proof.QuorumSize)
	updatePeriod(&s.unanimousAt, proof.ReplicaCount)
	s.firstUnanimousAt = cmp.Or(s.firstUnanimousAt, s.unanimousAt)
}

// countSupporters counts this replica and those whose last announcement is later than after.
func (s *rulesSupport) countSupporters(after clock.Instant) int {
	count := 1
	for _, announcedAt := range s.announcedAt {
		if announcedAt > after {
			count++
		}
	}
	return count
}

// isDue counts only announcements that follow the end of the wait. An earlier one may be
// from a replica that was downgraded just before the last one was upgraded.
func (s *rulesSupport) isDue(now clock.Instant) bool {
	expiry := now.Add(-announcementLifetime)
	return s.unanimousAt != 0 && s.countSupporters(max(s.unanimousAt, expiry)) == proof.ReplicaCount ||
		s.quorumAt != 0 && s.countSupporters(max(s.quorumAt.Add(upgradeTimeout), expiry)) >= proof.QuorumSize
}
