package faults

import (
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Contradiction is what execution needs of a challenge.Contradiction.
type Contradiction struct {
	issuer       label.LedgerID
	exportTime   receipt.Timestamp
	namesIssuers bool
	witnessEpoch uint32
	// merged is nil unless the witness is a merge.
	merged *message.SettledInput
}

// NewContradiction checks submitted, except for its proofs.
func NewContradiction(submitted *challenge.Contradiction) (*Contradiction, error) {
	merged, err := submitted.Check()
	if err != nil {
		return nil, err
	}
	export, err := message.ParseMessage(submitted.Export.Message)
	return &Contradiction{
		submitted.Export.Author(), submitted.ComputeExportTime(), export.Order.Header.NamesIssuers(), submitted.Witness.Certified.Header.Epoch, merged,
	}, err
}

// HandleContradiction disputes the issuer permanently.
func (r *Rules) HandleContradiction(id receipt.OrderID, contradiction *Contradiction) {
	issuer := contradiction.issuer
	// Before rules version 3, an honest issuer exported the copy that it had restored after a false Return.
	announcedAt := receipt.Timestamp(r.GetLedgerCounter(state.SettingVersion3Times, issuer))
	mayPredateVersion3 := !contradiction.namesIssuers && (announcedAt == 0 || contradiction.exportTime <= announcedAt)
	// Replaced keys can certify an event that this ledger never had.
	hasReplacedKeys := contradiction.witnessEpoch != r.GetKeyEpoch()
	if hasReplacedKeys || mayPredateVersion3 || contradiction.merged != nil && !r.hasConsumedBackingOf(contradiction.merged, issuer) {
		r.RejectRequest(id, message.ReasonNotConfirmed)
		return
	}
	r.PutLedgerSet(state.SettingContradicted, r.getContradictedIssuers().Union(label.NewSet(issuer)))
	r.Disputed.Add(issuer)
	r.AcknowledgeRequest(id)
}

func (r *Records) getContradictedIssuers() label.Set {
	return r.shared.GetLedgerSet(state.SettingContradicted)
}

// hasConsumedBackingOf reports whether input had backing of issuer, and was no forgery of another issuer under its ID.
func (r *Rules) hasConsumedBackingOf(input *message.SettledInput, issuer label.LedgerID) bool {
	primary := r.GetTombstone(input.ID)
	return primary.Status == message.StatusConsumed && primary.Version == input.Version && primary.Variant != 0 &&
		primary.Variant.FirstIssuer() == issuer && r.GetSecondaryIssuers(input.ID).IsSubsetOf(label.NewSet(issuer))
}

// RecordAnnouncementTime stores the send time of the first Announcement of a peer with rules version 3 or later.
func (r *Rules) RecordAnnouncementTime(announcement *block.Message) {
	const version3 = 3
	if peer := announcement.Author; announcement.RulesVersion >= version3 && r.GetLedgerCounter(state.SettingVersion3Times, peer) == 0 {
		r.AddToLedgerCounter(state.SettingVersion3Times, peer, int(r.Channels[peer].Clock))
	}
}
