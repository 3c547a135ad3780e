package message

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// Reason says why a ledger rejected a request or refused an order.
type Reason uint8

// The reasons. Their values are part of the encoding.
const (
	ReasonNone Reason = iota
	ReasonInputNotActive
	ReasonInputMismatch
	ReasonUntrusted
	ReasonTainted
	ReasonDisputed
	ReasonDestinationFaulty
	ReasonDestinationUnresponsive
	ReasonSourceFaulty
	ReasonExpired
	ReasonInvalidItem
	ReasonVersionLimit
	ReasonConflict
	ReasonUnknownLedger
	ReasonWarrantIssued
	ReasonNotConfirmed
	ReasonNotOnlyIssuer
	ReasonStaleVersion
	ReasonInvalidManifest
	ReasonClockSkew
	ReasonLabelsTooLarge
	ReasonWarrantsNotMigrated
	ReasonIssuerUnresponsive
	ReasonChallengeOpen
	ReasonCancelled
	ReasonIssuerDeclined
	ReasonSourceUnresponsive
	ReasonEarlierRelease
	ReasonLocked
	ReasonFrozen
	ReasonIndivisible
	ReasonNotLocked
	ReasonNotFrozen
	ReasonLockExpired
	ReasonNoticePeriod
	ReasonWrongSigner
	ReasonIssuerNotPermitted
	ReasonMixedIssuers
	reasonCount
)

// version1ReasonCount ends the reasons of execution rules version 1.
const version1ReasonCount = ReasonLabelsTooLarge + 1

var reasonTexts = [reasonCount]struct{ name, description string }{
	ReasonNone:                    {"", ""},
	ReasonInputNotActive:          {"input_not_active", "an input is not ACTIVE at its source: it is unknown, spent or part of another open order"},
	ReasonInputMismatch:           {"input_mismatch", "an input's state digest or owner differs from the receipt's current state"},
	ReasonUntrusted:               {"untrusted", "a label or the destination is outside the order's trusted ledgers"},
	ReasonTainted:                 {"tainted", "an input is tainted and the order does not set allow_tainted"},
	ReasonDisputed:                {"disputed", "an input is disputed and the order does not set allow_tainted"},
	ReasonDestinationFaulty:       {"destination_faulty", "the destination ledger is faulty"},
	ReasonDestinationUnresponsive: {"destination_unresponsive", "the destination ledger has stopped acknowledging its channel"},
	ReasonSourceFaulty:            {"source_faulty", "a source ledger is faulty"},
	ReasonExpired:                 {"expired", "the deadline passed before the order could settle"},
	ReasonInvalidItem:             {"invalid_item", "an item does not apply to its inputs: kinds differ, backing is not conserved, a quantity overflows, or the header names other issuers"},
	ReasonVersionLimit:            {"version_limit", "an input's version is 2^63 or more"},
	ReasonConflict:                {"id_conflict", "a receipt ID conflicts with a record at the destination; a split with one output gives the receipt a new ID"},
	ReasonUnknownLedger:           {"unknown_ledger", "a ledger is not in the deciding ledger's manifest"},
	ReasonWarrantIssued:           {"warrant_issued", "the warrant number has already been issued"},
	ReasonNotConfirmed:            {"not_confirmed", "an issuer has not confirmed the receipt yet"},
	ReasonNotOnlyIssuer:           {"not_only_issuer", "a receipt can be redeemed only at its only issuer"},
	ReasonStaleVersion:            {"stale_version", "the manifest version, key epoch or policy version does not follow the current one"},
	ReasonInvalidManifest:         {"invalid_manifest", "the manifest is not a valid successor of the current one"},
	ReasonClockSkew:               {"clock_skew", "the deadline is over 2 hours after the destination's time, so its clock or the source's is wrong"},
	ReasonLabelsTooLarge:          {"labels_too_large", "the labels of one source's inputs have over 65,536 entries in all, or make its Export exceed 1.75 MiB; endorse them or use several orders"},
	ReasonWarrantsNotMigrated:     {"warrants_not_migrated", "the ledger cannot rule out a duplicate until its earlier warrant numbers are migrated; run tessera ledger migrate-warrants"},
	ReasonIssuerUnresponsive:      {"issuer_unresponsive", "the order needs the confirmation of an issuer that has stopped acknowledging its channel"},
	ReasonChallengeOpen:           {"challenge_open", "the auditor has another open challenge against that ledger"},
	ReasonCancelled:               {"cancelled", "a signer of the order or the authority has cancelled it"},
	ReasonIssuerDeclined:          {"issuer_declined", "an input lacks a valid signature or differs from the registry of its issuer, or that issuer's clock or manifest does not allow the order"},
	ReasonSourceUnresponsive:      {"source_unresponsive", "the order needs the inputs of a source that has stopped acknowledging its channel"},
	ReasonEarlierRelease:          {"earlier_release", "the order was signed for an earlier release; enter it again as a new order"},
	ReasonLocked:                  {"locked", "an input is locked: a transfer needs the signature of the lock's holder, and a split or redemption also the owner's; it cannot be merged, locked again or moved in fast mode"},
	ReasonFrozen:                  {"frozen", "the authority has frozen an input, or is freezing all that its owner holds; only the authority's signature can unfreeze it"},
	ReasonIndivisible:             {"indivisible", "an input is an indivisible lot, which cannot be split, merged or moved in fast mode"},
	ReasonNotLocked:               {"not_locked", "the order needs a lock, but an input has none"},
	ReasonNotFrozen:               {"not_frozen", "only a frozen receipt can be unfrozen or reassigned"},
	ReasonLockExpired:             {"lock_expired", "an input's lock has expired, so the order needs the signature of its owner instead of the holder's"},
	ReasonNoticePeriod:            {"notice_period", "an input has not been frozen for the network's notice period"},
	ReasonWrongSigner:             {"wrong_signer", "the order lacks the signature of the current key of the authority or, in a reassignment, of an issuer's operator"},
	ReasonIssuerNotPermitted:      {"issuer_not_permitted", "the deciding ledger's manifest does not permit that issuer for the kind; see 'tessera kind list'"},
	ReasonMixedIssuers:            {"mixed_issuers", "a receipt of a registered kind has one issuer, so those of different issuers cannot be merged"},
}

// String returns the stable identifier of r, such as "input_not_active".
func (r Reason) String() string {
	if r < reasonCount {
		return reasonTexts[r].name
	}
	return fmt.Sprintf("Reason(%d)", uint8(r))
}

// Describe returns the identifier of r followed by an explanation for users.
func (r Reason) Describe() string {
	if r == ReasonNone || r >= reasonCount {
		return r.String()
	}
	return reasonTexts[r].name + ": " + reasonTexts[r].description
}

// NamesIssuer reports whether an event or Decline with reason r also holds an issuer.
func (r Reason) NamesIssuer() bool { return r == ReasonIssuerUnresponsive || r == ReasonIssuerDeclined }

// MapToVersion1 returns the closest reason that the Return of an order of an earlier release
// may carry. Any other makes it malformed, and so evidence against its author.
func (r Reason) MapToVersion1() Reason {
	switch {
	case r < version1ReasonCount:
		return r
	case r == ReasonIssuerUnresponsive:
		return ReasonNotConfirmed
	case r == ReasonEarlierRelease:
		return ReasonExpired
	}
	return ReasonInvalidItem
}

// decodeReason reads a reason that is less than limit.
func decodeReason(reader *codec.Reader, limit Reason) Reason {
	reason := Reason(reader.ReadUint8())
	if reason == ReasonNone || reason >= limit {
		reader.Failf("reason is %d, expected 1 to %d", uint8(reason), uint8(limit-1))
	}
	return reason
}
