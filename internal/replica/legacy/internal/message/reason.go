package message

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	livemessage "github.com/tevora-clearing/tessera/message"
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
	reasonCount
)

// ReasonEarlierRelease is a reason of rules version 4, which only the upgrade block gives.
const ReasonEarlierRelease = Reason(livemessage.ReasonEarlierRelease)

// version1ReasonCount ends the reasons that a ledger with execution rules version 1 can decode.
const version1ReasonCount = ReasonLabelsTooLarge + 1

// NamesIssuer reports whether an event or Decline with reason r also holds an issuer.
func (r Reason) NamesIssuer() bool { return r == ReasonIssuerUnresponsive }

// MapToVersion1 returns the closest reason that every ledger can decode. A statement
// must carry no other, because one that does not decode is evidence against its author.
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
