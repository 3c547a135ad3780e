package ledger

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
)

// LatestRulesVersion is the version of the rules in this package. A block raises
// a ledger's version with BlockContext.RulesVersion, so that logged blocks keep their results.
const LatestRulesVersion uint8 = 4

// ErrUnknownRulesVersion matches the error for a block or snapshot of a later release.
var ErrUnknownRulesVersion = errors.New("unknown rules version")

// CheckRulesVersion returns an error unless this binary can execute version.
func CheckRulesVersion(version uint8) error {
	if version > LatestRulesVersion {
		return fmt.Errorf("%w: version is %d, this binary supports up to %d; upgrade the binary", ErrUnknownRulesVersion, version, LatestRulesVersion)
	}
	return nil
}

// maybeRaiseRulesVersion also completes an upgrade that the frozen rules have executed.
func (l *Ledger) maybeRaiseRulesVersion(version uint8) {
	context := l.context
	if version > context.GetRulesVersion() {
		context.PutSetting(state.SettingRulesVersion, []byte{version})
	}
	current := []byte{context.GetRulesVersion()}
	if bytes.Equal(context.GetSetting(state.SettingAnnouncedRules), current) {
		return
	}
	context.PutSetting(state.SettingAnnouncedRules, current)
	if context.Block.Height > 1 {
		context.PutLedgerSet(state.SettingEarlierLedgers, context.Known)
		// A peer's earlier rules may have dropped any of these.
		l.announcePolicy(context.Known)
		l.informOfFaults(context.Known)
		l.issuer.CleanUpDigests()
		if !context.Retired.IsEmpty() {
			l.issuer.ScheduleRegistryScan()
		}
	}
}

// maybeAnswerAnnouncement precedes the storing of author's Announcement. An upgraded author waits for one from each
// ledger before it lists its IDs, also from a ledger that needed no upgrade because it had no block.
func (l *Ledger) maybeAnswerAnnouncement(author label.LedgerID) {
	context := l.context
	if !context.Manifest.Network.HasOnlyHomeIDs() && context.GetSetting(state.SettingEarlierLedgers) == nil && context.GetAnnouncedRules(author) == 0 {
		l.announcePolicy(label.NewSet(author))
	}
}
