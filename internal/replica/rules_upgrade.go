package replica

import (
	"cmp"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// upgradeTimeout is how long three replicas that support the latest rules wait for the fourth.
	upgradeTimeout = 10 * time.Minute
	// announcementLifetime is how long an announcement counts. Replicas repeat theirs every
	// resubmitInterval. A downgraded one is silent, because its own latest rules are in effect.
	announcementLifetime = 10 * resubmitInterval
	// upgradeSettlingTime is how long the replicas need to exchange and repeat their announcements.
	upgradeSettlingTime = 4 * resubmitInterval
)

// rulesUpgrade decides when a ledger with older rules adopts the latest ones. A
// replica that lacks them cannot execute that block, and replicas are upgraded one at a time.
type rulesUpgrade struct {
	// announcedAt is when each other replica last announced the latest version, or 0.
	announcedAt [proof.ReplicaCount]receipt.Timestamp
	// quorumAt and unanimousAt are since when a quorum and all replicas have supported it, or 0.
	quorumAt, unanimousAt receipt.Timestamp
	// startedAt is when this replica started, and firstUnanimousAt is the first unanimousAt.
	// Neither changes again, so that a lying replica cannot keep an upgrade imminent.
	startedAt, firstUnanimousAt receipt.Timestamp
}

func (u *rulesUpgrade) recordAnnouncement(now receipt.Timestamp, index, version uint8) {
	u.updateSupport(now)
	u.announcedAt[index] = 0
	if version >= ledger.LatestRulesVersion {
		u.announcedAt[index] = now
	}
	u.updateSupport(now)
}

// updateSupport drops expired announcements, and starts or ends the periods of support.
func (u *rulesUpgrade) updateSupport(now receipt.Timestamp) {
	for index, announcedAt := range u.announcedAt {
		if now.Sub(announcedAt).Abs() > announcementLifetime {
			u.announcedAt[index] = 0
		}
	}
	updatePeriod := func(start *receipt.Timestamp, requiredCount int) {
		if u.countSupporters(0) < requiredCount {
			*start = 0
		} else if *start == 0 {
			*start = now
		}
	}
	updatePeriod(&u.quorumAt, proof.QuorumSize)
	updatePeriod(&u.unanimousAt, proof.ReplicaCount)
	u.firstUnanimousAt = cmp.Or(u.firstUnanimousAt, u.unanimousAt)
}

// countSupporters counts this replica and those whose last announcement is later than after.
func (u *rulesUpgrade) countSupporters(after receipt.Timestamp) int {
	count := 1
	for _, announcedAt := range u.announcedAt {
		if announcedAt > after {
			count++
		}
	}
	return count
}

// isDue counts only announcements that follow the end of the wait. An earlier one may be
// from a replica that was downgraded just before the last one was upgraded.
func (u *rulesUpgrade) isDue(now receipt.Timestamp) bool {
	expiry := now.Add(-announcementLifetime)
	return u.unanimousAt != 0 && u.countSupporters(max(u.unanimousAt, expiry)) == proof.ReplicaCount ||
		u.quorumAt != 0 && u.countSupporters(max(u.quorumAt.Add(upgradeTimeout), expiry)) >= proof.QuorumSize
}

func (r *Replica) hasOutdatedRules() bool {
	return r.committed.Header.Height > 0 && r.ledger.RulesVersion() < ledger.LatestRulesVersion
}

// isRulesUpgradeImminent reports whether the ledger may be about to adopt the latest rules.
func (r *Replica) isRulesUpgradeImminent() bool {
	upgrade := &r.detection.upgrade
	return r.hasOutdatedRules() && r.now.Sub(max(upgrade.startedAt, upgrade.firstUnanimousAt)).Abs() < upgradeSettlingTime
}

// selectRulesVersion returns Payload.RulesVersion for the next block.
func (r *Replica) selectRulesVersion() uint8 {
	if r.ledger.RulesVersion() < ledger.LatestRulesVersion && (r.committed.Header.Height == 0 || r.detection.upgrade.isDue(r.now)) {
		return ledger.LatestRulesVersion
	}
	return 0
}

// advanceRulesUpgrade runs every resubmitInterval.
func (r *Replica) advanceRulesUpgrade() {
	if !r.hasOutdatedRules() {
		r.maybeMigrateWarrants()
		return
	}
	for index := range uint8(proof.ReplicaCount) {
		if index != r.config.ID.Index {
			r.sendToReplica(index, []byte{FrameDetection, componentRulesVersion, ledger.LatestRulesVersion})
		}
	}
	if r.core.IsLeader() && r.detection.upgrade.isDue(r.now) {
		// An idle ledger commits nothing, so a read causes the block that raises the version.
		read := message.Request{
			Kind: message.RequestRead, Ledger: r.config.ID.Ledger, Deadline: r.getLedgerTime().Add(deadlineStep), ReceiptIDs: make([]receipt.ID, 1),
		}
		r.submitLocalRequest(read.AppendTo(nil))
	}
}
