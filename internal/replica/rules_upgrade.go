package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// upgradeTimeout is how long three replicas that support the latest rules wait for the fourth.
const upgradeTimeout = 10 * time.Minute

// rulesUpgrade decides when a ledger with older rules adopts the latest ones. A
// replica that lacks them cannot execute that block, and replicas are upgraded one at a time.
type rulesUpgrade struct {
	// supporters are the other replicas that have announced the latest version.
	supporters proof.SignerSet
	// quorumAt is when they and this replica first were a quorum, or 0.
	quorumAt receipt.Timestamp
}

func (u *rulesUpgrade) recordAnnouncement(now receipt.Timestamp, index, version uint8) {
	if version >= ledger.LatestRulesVersion {
		u.supporters |= 1 << index
	}
	if u.quorumAt == 0 && u.supporters.Len()+1 >= proof.QuorumSize {
		u.quorumAt = now
	}
}

func (u *rulesUpgrade) isDue(now receipt.Timestamp) bool {
	return u.supporters.Len()+1 == proof.ReplicaCount || u.quorumAt != 0 && now.Sub(u.quorumAt) >= upgradeTimeout
}

// selectRulesVersion returns Payload.RulesVersion for the next block.
func (r *Replica) selectRulesVersion() uint8 {
	if r.ledger.RulesVersion() < ledger.LatestRulesVersion && (r.committed.Header.Height == 0 || r.detection.upgrade.isDue(r.now)) {
		return ledger.LatestRulesVersion
	}
	return 0
}

func (r *Replica) maybeAnnounceRulesVersion() {
	if r.committed.Header.Height == 0 || r.ledger.RulesVersion() == ledger.LatestRulesVersion {
		return
	}
	for index := range uint8(proof.ReplicaCount) {
		if index != r.config.ID.Index {
			r.sendToReplica(index, []byte{FrameDetection, componentRulesVersion, ledger.LatestRulesVersion})
		}
	}
}
