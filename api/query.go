package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Query kinds that package client uses. Bodies are JSON unless noted.
const (
	// QueryKeys takes a KeysQuery and returns a KeysResult.
	QueryKeys = "keys"
	// QueryRequest takes a 32-byte order ID and returns the encoded
	// message.Request with that ID, if the ledger's archive has it.
	QueryRequest = "request"
	// QueryPartialOrder takes a 32-byte order ID and returns the encoded receipt.PartialOrder
	// of a message with that order, if the ledger's archive has one. An issuer receives only its own items.
	QueryPartialOrder = "partial-order"
	// QueryExport takes a 32-byte order ID and one byte for a source. It returns the encoded
	// message.Message with which that source has exported the order to this ledger, if the archive has it.
	QueryExport = "export"
	// QueryHeight takes no body and returns the committed height.
	QueryHeight = "height"
	// QueryHistory takes a HistoryQuery and returns an EventsResult.
	QueryHistory = "history"
	// QueryFeed takes a FeedQuery and returns an EventsResult.
	QueryFeed = "feed"
	// QueryHoldings takes a HoldingsQuery and returns a HoldingsResult.
	QueryHoldings = "holdings"
	// QueryCancel has the tag of an entry that the client has abandoned, and no response of its own. Its body is
	// the order ID of a Watch, or empty for a Query.
	QueryCancel = "cancel"
)

const (
	// MaxHistoryReceipts bounds HistoryQuery.ReceiptIDs.
	MaxHistoryReceipts = 256
	// HoldingsRangeSize is the number of table slots that one HoldingsQuery for all IDs scans.
	HoldingsRangeSize = 1 << 15
)

// KeysQuery says which keys the client knows.
type KeysQuery struct {
	ManifestVersion uint64    `json:"manifest_version"`
	Epoch           uint32    `json:"epoch"`
	Retired         label.Set `json:"retired,omitzero"`
}

// KeysResult has the replica's manifest and its ledger's epoch chain, each only
// if it is newer than the client's.
type KeysResult struct {
	Manifest   []byte `json:"manifest,omitempty"`
	EpochChain []byte `json:"epoch_chain,omitempty"`
	// Retirements holds the encoded proof.Retirement of each retired ledger that the client does not know of.
	Retirements [][]byte `json:"retirements,omitempty"`
}

// HistoryQuery selects the events that changed ReceiptIDs or that issued Warrant.
// Warrant numbers can be guessed, so only the operator and auditors may use one.
type HistoryQuery struct {
	ReceiptIDs []receipt.ID `json:"receipt_ids,omitempty"`
	Warrant    string       `json:"warrant,omitempty"`
	FromHeight uint64       `json:"from_height"`
	// WarrantDigitKeys selects the issuances of non-ASCII warrant numbers by a hash of their digits and quantity.
	// It has at most MaxHistoryReceipts values.
	WarrantDigitKeys []uint64 `json:"warrant_digit_keys,omitempty"`
	// MinHeight makes a replica with a lower committed height refuse the query.
	MinHeight uint64 `json:"min_height,omitempty"`
	// FirstOnly ends the search at the first block with a match.
	FirstOnly bool `json:"first_only,omitempty"`
}

// OwnerAccess names an owner. Unless the client is an auditor or the ledger's
// operator, it must also carry that owner's signature on its Digest.
type OwnerAccess struct {
	Owner     receipt.PublicKey `json:"owner"`
	Expiry    receipt.Timestamp `json:"expiry"`
	Signature receipt.Signature `json:"signature"`
	Membership
}

// Membership lets one member sign a query for an owner that is an account. It is zero for any other owner.
type Membership struct {
	Account *receipt.Account  `json:"account,omitempty"`
	Member  receipt.PublicKey `json:"member,omitzero"`
}

// IsValidFor reports whether m is zero, or shows that Member belongs to the account owner.
func (m *Membership) IsValidFor(owner receipt.PublicKey) bool {
	return *m == Membership{} || m.Account != nil && m.Account.HasMember(m.Member) && m.Account.ComputeKey() == owner
}

// GetSigner returns the key that signs for owner, if IsValidFor is true.
func (m *Membership) GetSigner(owner receipt.PublicKey) receipt.PublicKey {
	return cmp.Or(m.Member, owner)
}

func (m *Membership) bindDigest(owner receipt.PublicKey, digest [32]byte) [32]byte {
	if m.Member == (receipt.PublicKey{}) {
		return digest
	}
	return receipt.ComputeMemberDigest(owner, digest)
}

// Digest returns what the owner signs. It covers ledger, so that a replica
// cannot reuse the signature at another one.
func (a *OwnerAccess) Digest(network receipt.NetworkID, ledger label.LedgerID) [32]byte {
	buffer := append(append([]byte("tessera/owner-access\x00"), network[:]...), byte(ledger))
	return a.bindDigest(a.Owner, sha256.Sum256(binary.BigEndian.AppendUint64(buffer, uint64(a.Expiry))))
}

// FeedQuery selects an owner's events from FromHeight to ToHeight, inclusive.
type FeedQuery struct {
	OwnerAccess
	FromHeight uint64 `json:"from_height"`
	ToHeight   uint64 `json:"to_height"`
	// AsHolder selects the events of the receipts that are or were locked to Owner instead.
	AsHolder bool `json:"as_holder,omitempty"`
}

// EventsResult is one page of events in ledger order. Honest replicas with the
// same blocks return the same bytes.
type EventsResult struct {
	Events []ArchivedEvent `json:"events"`
	// NextHeight is where the next page starts, or 0 after the last page.
	NextHeight uint64 `json:"next_height"`
	// Pruned reports that the archive starts above the query's FromHeight.
	Pruned bool `json:"pruned,omitempty"`
}

// ArchivedEvent is an encoded message.Event, reduced to one receipt or one item
// of an order, so that it reveals nothing of the others. It has no proof.
type ArchivedEvent struct {
	Height uint64            `json:"height"`
	Time   receipt.Timestamp `json:"time"`
	Event  []byte            `json:"event"`
	// IsForeign marks a feed's rejection of an order whose signature by the owner the ledger has not
	// checked. A client must omit it, but count it in a cursor.
	IsForeign bool `json:"foreign,omitempty"`
}

// HoldingsQuery selects an owner's live receipts in one range of the receipt
// table, whose layout is the same on all replicas.
type HoldingsQuery struct {
	OwnerAccess
	// RangeIndex counts ranges of Window.HoldingsRangeSlots slots.
	RangeIndex uint32   `json:"range_index"`
	Window     IDWindow `json:"window,omitzero"`
	// AsHolder selects the receipts that are locked to Owner instead.
	AsHolder bool `json:"as_holder,omitempty"`
	HoldingsFilter
	// MinHeight makes a replica with a lower committed height refuse the query.
	MinHeight uint64 `json:"min_height,omitempty"`
}

// HoldingsResult answers a HoldingsQuery.
type HoldingsResult struct {
	// ReceiptIDs holds concatenated 16-byte IDs.
	ReceiptIDs  []byte `json:"receipt_ids"`
	IsLastRange bool   `json:"is_last_range"`
}

// HoldingsFilter narrows a HoldingsQuery. A zero field selects all receipts.
type HoldingsFilter struct {
	Kind string `json:"kind,omitzero"`
	// OwnedBy is for a query with AsHolder.
	OwnedBy receipt.PublicKey `json:"owned_by,omitzero"`
	QuantityFilter
}

// QuantityFilter omits the receipts that a selection has no use for. A lot is indivisible, or is listed for a holder with OwnedBy.
type QuantityFilter struct {
	// MinDivisibleQuantity omits the smaller receipts that are not lots.
	MinDivisibleQuantity uint64 `json:"min_divisible_quantity,omitzero"`
	// OmittedLotQuantities omits the lots that have one of them.
	OmittedLotQuantities [8]uint64 `json:"omitted_lot_quantities,omitzero"`
}

// SelectsState reports whether f selects state.
func (f *HoldingsFilter) SelectsState(state *receipt.State) bool {
	hasOwner := f.OwnedBy != receipt.PublicKey{}
	switch {
	case f.Kind != "" && f.Kind != state.Kind, hasOwner && f.OwnedBy != state.Owner:
		return false
	case hasOwner || state.Terms.IsIndivisible():
		return !slices.Contains(f.OmittedLotQuantities[:], state.Backing.Total())
	}
	return state.Backing.Total() >= f.MinDivisibleQuantity
}
