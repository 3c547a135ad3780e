package issuer

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Rules versions 0 to 2 kept no preimages. So after its upgrade from those, each ledger reports its
// states to their issuers, one range of slots per StateQuery. An issuer makes entries of the registered ones.
const (
	slotsPerStateReport = 1024
	// slotsPerCleanup takes a few milliseconds.
	slotsPerCleanup = 8 << 10
)

// HandleStateQuery answers issuer with the next range of this ledger's states.
func (r *Rules) HandleStateQuery(issuer label.LedgerID) {
	start, report := uint64(r.GetLedgerCounter(state.SettingReportedSlots, issuer)), message.Message{Kind: message.KindStateReport}
	r.AddToLedgerCounter(state.SettingReportedSlots, issuer, slotsPerStateReport)
	isLastRange := r.Receipts.Heads.ScanRange(start, start+slotsPerStateReport, func(key, head []byte) {
		r.DecodeRecord(key, head, &r.record)
		if r.record.State.Backing.Contains(issuer) {
			report.Payload = append(report.Payload, r.record.EncodedState...)
		}
	})
	if !isLastRange || len(report.Payload) > 0 {
		r.SendMessage(issuer, &report, false)
	}
}

// HandleStateReport needs no trust in the author, because only a registered digest selects a state.
func (r *Rules) HandleStateReport(report *block.Message) {
	var reported receipt.State
	for offset := 0; offset < len(report.Payload); {
		start := offset
		var err error
		offset, err = reported.DecodeAt(report.Payload, offset)
		if err != nil {
			return
		}
		if encoded := report.Payload[start:offset]; reported.Controller == report.Author && !r.hasEntry(&reported.ID) && r.maybeDeleteDigestOf(encoded) {
			r.putEntry(entryResting, encoded)
		}
	}
	r.SendMessage(report.Author, &message.Message{Kind: message.KindStateQuery}, false)
}

// DeleteOwnDigests deletes the digests of the receipts that rest at this ledger, whose records stand for their entries.
// It starts after an upgrade, and handles each state.TimerDigestCleanup until it has covered all receipts.
func (r *Rules) DeleteOwnDigests() {
	start := r.GetCounter(state.SettingDigestCleanup, 0)
	isLastRange := r.digests.Len() == 0 || r.Receipts.Heads.ScanRange(start, start+slotsPerCleanup, func(key, head []byte) {
		if r.DecodeRecord(key, head, &r.record); r.isOwnEntry(&r.record) {
			r.maybeDeleteDigestOf(r.record.EncodedState)
		}
	})
	if isLastRange {
		r.PutSetting(state.SettingDigestCleanup, nil)
		return
	}
	r.PutCounter(state.SettingDigestCleanup, 0, start+slotsPerCleanup)
	r.DeferWork(state.TimerDigestCleanup, nil)
}

// isOwnEntry reports whether holder stands for a resting entry.
func (r *Registry) isOwnEntry(holder *state.Record) bool {
	return !holder.IsOutgoing && holder.State.Backing.Contains(r.shared.ID) && !holder.PendingIssuers.Contains(r.shared.ID)
}
