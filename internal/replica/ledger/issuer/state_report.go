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
		if reported.Controller != report.Author {
			continue
		}
		encoded, digest := report.Payload[start:offset], reported.Digest()
		if !r.hasEntry(&reported.ID) && r.maybeDeleteDigestOf(encoded) {
			r.putEntry(entryResting, encoded)
		} else if r.isPending(digest) { // The step that produces it may have been parked without a preimage.
			r.preimages.Put(digest[:], (&digestPreimage{report.Author, report.Author, formState, reported}).encode())
		}
	}
	r.SendMessage(report.Author, &message.Message{Kind: message.KindStateQuery}, false)
}

// CleanUpDigests replaces the digests whose states this issuer has. It starts
// after an upgrade, and handles each state.TimerDigestCleanup until it has covered them all.
func (r *Rules) CleanUpDigests() {
	if r.digests.Len() == 0 || r.deleteOwnDigests() && r.convertPreimages() {
		r.PutSetting(state.SettingDigestCleanup, nil)
		r.maybeQueryStates()
	} else {
		r.DeferWork(state.TimerDigestCleanup, nil)
	}
	r.retryReadySteps()
}

// deleteOwnDigests covers the next receipts that rest at this ledger, whose records stand for their entries.
func (r *Rules) deleteOwnDigests() (isDone bool) {
	start := r.GetCounter(state.SettingDigestCleanup, 0)
	r.PutCounter(state.SettingDigestCleanup, 0, start+slotsPerCleanup)
	return r.Receipts.Heads.ScanRange(start, start+slotsPerCleanup, func(key, head []byte) {
		r.DecodeRecord(key, head, &r.record)
		if r.isOwnEntry(&r.record) {
			r.maybeDeleteDigestOf(r.record.EncodedState)
		}
	})
}

// convertPreimages makes entries of the next states that rules version 3 has kept.
func (r *Rules) convertPreimages() (isDone bool) {
	var converted []receipt.Digest
	state.ScanAll(r.preimages, func(key, value []byte) bool {
		known := decodePreimage(value)
		if known.form == formState && known.holder != r.ID && state.HasKey(r.digests, key) && !r.hasEntry(&known.state.ID) {
			converted = append(converted, receipt.Digest(key))
		}
		return len(converted) < slotsPerCleanup
	})
	for _, digest := range converted {
		value, _ := r.preimages.Get(digest[:])
		r.registerDigest(digest, value)
	}
	return len(converted) < slotsPerCleanup
}

// maybeQueryStates starts the reports again, because under rules version 3 one could precede the step that registered its state.
func (r *Rules) maybeQueryStates() {
	_, areAllLocated := r.digests.Scan(0, func(key, _ []byte) bool { return state.HasKey(r.preimages, key) })
	if areAllLocated && r.parkedSteps.Len() == 0 {
		return
	}
	for holder := range r.Known.Subtract(label.NewSet(r.ID)).All() {
		r.SendMessage(holder, &message.Message{Kind: message.KindStateQuery}, false)
	}
}

// isOwnEntry reports whether holder stands for a resting entry.
func (r *Registry) isOwnEntry(holder *state.Record) bool {
	return !holder.IsOutgoing && holder.State.Backing.Contains(r.shared.ID) && !holder.PendingIssuers.Contains(r.shared.ID)
}
