package legacy

import (
	"github.com/tevora-clearing/tessera/message"
)

// The versions of the execution rules. A ledger starts at version 0, and a block
// raises it with Block.RulesVersion, so that logged blocks keep their results.
const (
	// rulesWithProbes disputes a step only after a Probe or a timeout.
	rulesWithProbes uint8 = 1
	// rulesVersion2 is that of release 9fe2ba7, and rulesVersion3 that of 877c948.
	rulesVersion2 uint8 = 2
	rulesVersion3 uint8 = 3
	// UpgradeRulesVersion is selected by the last block that this package executes.
	UpgradeRulesVersion uint8 = 4
)

// getRequiredRulesVersion returns the first version that executes requests of kind.
// Earlier versions drop them, as a binary that cannot decode them does.
func getRequiredRulesVersion(kind message.RequestKind) uint8 {
	switch kind {
	case message.RequestMigrateWarrants, message.RequestAcceptWarrantGaps, message.RequestSetPolicy, message.RequestChallenge, message.RequestAnswer,
		message.RequestRetire, message.RequestAuthorityRelay, message.RequestReclaim:
		return rulesVersion2
	case message.RequestContradiction:
		return rulesVersion3
	default:
		return 0
	}
}

// HasHeartbeats reports whether rulesVersion excludes a ledger's own outages from its peers' time to acknowledge.
func HasHeartbeats(rulesVersion uint8) bool { return rulesVersion >= rulesVersion3 }

// HasContentsDigest reports whether the headers of a ledger with these rules commit to the compact form of their blocks.
func HasContentsDigest(rulesVersion uint8) bool { return rulesVersion >= rulesVersion3 }

// supportsRules reports whether minVersion is in effect. Before its first
// block, which selects the latest version, a ledger supports every version.
func (l *Ledger) supportsRules(minVersion uint8) bool {
	return l.rulesVersion >= minVersion || l.channelStates[l.id].clock == 0
}

// GetStoredRulesVersion returns the version in effect, which may be that of later rules.
func (l *Ledger) GetStoredRulesVersion() uint8 {
	if value := l.getSetting(settingRulesVersion); len(value) > 0 {
		return value[0]
	}
	return 0
}

func (l *Ledger) maybeRaiseRulesVersion(version uint8) {
	if version > l.rulesVersion {
		previousVersion := l.rulesVersion
		l.rulesVersion = version
		l.settings.Put([]byte{settingRulesVersion}, []byte{version})
		if l.block.Height > 1 {
			reachesVersion3 := previousVersion < rulesVersion3 && version >= rulesVersion3
			if reachesVersion3 {
				l.upgradeToVersion3(previousVersion)
			}
			l.sendAnnouncements(l.knownLedgers)
			l.repeatFaults(l.knownLedgers)
			if reachesVersion3 {
				l.beginStateReports()
			}
		}
	}
}
