package legacy

import (
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// version1GracePeriod is how long a ledger that has skipped rulesVersion2 allows the others for their upgrades.
const version1GracePeriod = 7 * 24 * time.Hour

// upgradeToVersion3 precedes the Announcements of the new rules.
func (l *Ledger) upgradeToVersion3(previousVersion uint8) {
	if previousVersion < rulesVersion2 {
		l.settings.Put([]byte{settingVersion1PeersUntil}, appendTime(nil, l.block.Time.Add(version1GracePeriod)))
	}
	if !l.retired.IsEmpty() {
		l.settings.Put([]byte{settingEarlierSeals}, l.retired.AppendTo(nil))
		l.releasePinsOfRetiredIssuers()
	}
	// Only an upgrade or a policy change informs all ledgers, this one included. So a ledger that was
	// created with rulesVersion2, whose operator chose to omit RequireConfirmed, keeps its policy.
	predatesVersion2 := previousVersion < rulesVersion2 || l.informedPeers.Contains(l.id)
	if policy := l.announced[l.id].policy; predatesVersion2 && !l.hasChangedPolicy() && !policy.RequireConfirmed {
		policy.Version, policy.RequireConfirmed = 1, true
		l.putAnnouncement(l.id, announcement{l.rulesVersion, policy})
	}
}

// mayHaveVersion1Peers reports whether a peer without an Announcement is taken to run rules before rulesVersion2.
// That must end, because a dishonest ledger can omit its Announcement and one that is down sends none.
func (l *Ledger) mayHaveVersion1Peers() bool {
	return l.rulesVersion < rulesVersion3 || l.block.Time < receipt.Timestamp(getUint64(l.settings, []byte{settingVersion1PeersUntil}))
}
