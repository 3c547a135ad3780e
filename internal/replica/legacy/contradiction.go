package legacy

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// preparedContradiction is what execution needs of a challenge.Contradiction.
type preparedContradiction struct {
	issuer       label.LedgerID
	exportTime   receipt.Timestamp
	witnessEpoch uint32
	// merged is nil unless the witness is a merge.
	merged *message.SettledInput
}

// openContradiction decodes the payload of a Contradiction request.
func (p *preparer) openContradiction(body *requestBody) error {
	contradiction, err := codec.Parse[challenge.Contradiction](body.Payload)
	if err != nil {
		return err
	}
	if holder := contradiction.Witness.Certified.Header.Ledger; holder != p.id {
		return fmt.Errorf("the witness is an event of ledger %d, expected %d", holder, p.id)
	}
	merged, err := contradiction.Check()
	if err != nil {
		return err
	}
	body.contradiction = &preparedContradiction{contradiction.Export.Author(), contradiction.ComputeExportTime(), contradiction.Witness.Certified.Header.Epoch, merged}
	return nil
}

// handleContradiction disputes the issuer permanently.
func (l *Ledger) handleContradiction(id receipt.OrderID, contradiction *preparedContradiction) {
	issuer := contradiction.issuer
	// Under earlier rules, an honest issuer exports the copy that it has restored after a false Return.
	announcedAt := receipt.Timestamp(l.getLedgerCounter(settingVersion3Times, issuer))
	// Replaced keys can certify an event that this ledger never had.
	hasReplacedKeys := contradiction.witnessEpoch != l.keyEpoch()
	if hasReplacedKeys || announcedAt == 0 || contradiction.exportTime <= announcedAt || contradiction.merged != nil && !l.hasConsumedBackingOf(contradiction.merged, issuer) {
		l.rejectRequest(id, message.ReasonNotConfirmed)
		return
	}
	l.settings.Put([]byte{settingContradicted}, l.getContradictedIssuers().Union(label.NewSet(issuer)).AppendTo(nil))
	l.disputed.Add(issuer)
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

func (l *Ledger) getContradictedIssuers() label.Set {
	return decodeSet(l.getSetting(settingContradicted))
}

// hasConsumedBackingOf reports whether input had backing of issuer, and was no forgery of another issuer under its ID.
func (l *Ledger) hasConsumedBackingOf(input *message.SettledInput, issuer label.LedgerID) bool {
	primary := l.getTombstone(input.ID)
	return primary.status == message.StatusConsumed && primary.version == input.Version && primary.variant != 0 &&
		primary.variant.FirstIssuer() == issuer && l.getSecondaryIssuers(input.ID).IsSubsetOf(label.NewSet(issuer))
}

// maybeRecordVersion3Time stores the send time of the first Announcement of rulesVersion3 by peer.
func (l *Ledger) maybeRecordVersion3Time(peer label.LedgerID) {
	if l.rulesVersion >= rulesVersion3 && l.hasAnnouncedRules(peer, rulesVersion3) && l.getLedgerCounter(settingVersion3Times, peer) == 0 {
		l.addToLedgerCounter(settingVersion3Times, peer, int(l.channelStates[peer].clock))
	}
}
