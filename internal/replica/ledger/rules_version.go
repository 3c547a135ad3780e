package ledger

// The versions of the execution rules. A ledger starts at version 0, and a block
// raises it with BlockContext.RulesVersion, so that logged blocks keep their results.
const (
	// rulesWithProbes disputes a step only after a Probe or a timeout.
	rulesWithProbes uint8 = 1
	// rulesVersion2 has the changes that docs/protocol.md lists under "Rules versions".
	rulesVersion2 uint8 = 2
	// LatestRulesVersion is the highest version that this package can execute.
	LatestRulesVersion = rulesVersion2
)

// RulesVersion returns the version of the rules in effect.
func (l *Ledger) RulesVersion() uint8 {
	l.refreshCache()
	return l.rulesVersion
}

func (l *Ledger) loadRulesVersion() uint8 {
	if value := l.getSetting(settingRulesVersion); len(value) > 0 {
		return value[0]
	}
	return 0
}

func (l *Ledger) maybeRaiseRulesVersion(version uint8) {
	if version > l.rulesVersion {
		l.rulesVersion = version
		l.settings.Put([]byte{settingRulesVersion}, []byte{version})
	}
}
