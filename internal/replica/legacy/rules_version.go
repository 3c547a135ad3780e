package legacy

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
)

// The versions of the execution rules. A ledger starts at version 0, and a block
// raises it with BlockContext.RulesVersion, so that logged blocks keep their results.
const (
	// rulesWithProbes disputes a step only after a Probe or a timeout.
	rulesWithProbes uint8 = 1
	// rulesVersion2 and rulesVersion3 have the changes that docs/protocol.md lists under "Rules versions".
	rulesVersion2 uint8 = 2
	rulesVersion3 uint8 = 3
	// LatestRulesVersion is the highest version that this package can execute.
	LatestRulesVersion = rulesVersion3
)

// ErrUnknownRulesVersion matches the error for a block or snapshot of a later release.
var ErrUnknownRulesVersion = errors.New("unknown rules version")

// CheckRulesVersion returns an error unless this package can execute version.
func CheckRulesVersion(version uint8) error {
	if version > LatestRulesVersion {
		return fmt.Errorf("%w: version is %d, this binary supports up to %d; upgrade the binary", ErrUnknownRulesVersion, version, LatestRulesVersion)
	}
	return nil
}

// CheckStoredRulesVersion is CheckRulesVersion for the tables. It decodes no other
// record, because later rules may have changed their formats.
func (l *Ledger) CheckStoredRulesVersion() error { return CheckRulesVersion(l.loadRulesVersion()) }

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

// RulesVersion returns the version of the rules in effect.
func (l *Ledger) RulesVersion() uint8 {
	l.refreshCache()
	return l.rulesVersion
}

// supportsRules reports whether minVersion is in effect. Before its first
// block, which selects the latest version, a ledger supports every version.
func (l *Ledger) supportsRules(minVersion uint8) bool {
	return l.rulesVersion >= minVersion || l.channelStates[l.id].clock == 0
}

func (l *Ledger) loadRulesVersion() uint8 {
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
