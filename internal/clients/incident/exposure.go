package incident

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Class says whether an endorsement can remove a ledger from a receipt's label.
type Class string

// The classes of exposed receipts.
const (
	// ClassEndorsable receipts are confirmed, so their controller can endorse them.
	ClassEndorsable Class = "endorsable"
	// ClassUnconfirmed receipts become endorsable if their issuers confirm them. A second copy never does.
	ClassUnconfirmed Class = "unconfirmed"
	// ClassControlled receipts are at the ledger or on their way to it.
	ClassControlled Class = "controlled"
	// ClassIssued receipts have backing from the ledger, which no endorsement removes.
	ClassIssued Class = "issued"
)

func classifyReceipt(view *message.ReceiptView, ledger label.LedgerID) Class {
	switch {
	case view.State.Backing.Contains(ledger):
		return ClassIssued
	case view.State.Controller == ledger || (view.Status == message.StatusOutgoing && view.MovedTo == ledger):
		return ClassControlled
	case view.Confirmed:
		return ClassEndorsable
	default:
		return ClassUnconfirmed
	}
}

// ExposedReceipt is a live receipt whose label names a ledger.
type ExposedReceipt struct {
	ID           receipt.ID        `json:"id"`
	Version      uint64            `json:"version"`
	Class        Class             `json:"class"`
	Kind         string            `json:"kind"`
	Quantity     uint64            `json:"quantity,string"`
	Amount       string            `json:"amount,omitempty"`
	Owner        receipt.PublicKey `json:"owner"`
	OwnerAddress receipt.Address   `json:"owner_address"`
	Controller   label.LedgerID    `json:"controller"`
	Status       string            `json:"status"`
	SlotKey      receipt.ID        `json:"slot_key,omitzero"`
	Variant      receipt.Variant   `json:"variant"`
	termsform.Terms
	// Warrant is set for an indivisible lot.
	Warrant *message.WarrantDetails `json:"warrant,omitempty"`
}

// Quantity is a sum of milligrams, or of the smallest unit of a registered kind, which can exceed 64 bits. Its JSON form is a decimal string.
type Quantity struct{ big.Int }

// MarshalJSON implements json.Marshaler.
func (q *Quantity) MarshalJSON() ([]byte, error) { return []byte(`"` + q.String() + `"`), nil }

func (q *Quantity) addUint64(value uint64) { q.Add(&q.Int, new(big.Int).SetUint64(value)) }

// Total sums the exposed receipts of one class and kind, and of one owner unless Owner is nil.
type Total struct {
	Class        Class              `json:"class"`
	Kind         string             `json:"kind"`
	Owner        *receipt.PublicKey `json:"owner,omitempty"`
	ReceiptCount int                `json:"receipt_count"`
	Quantity     *Quantity          `json:"quantity"`
	Amount       string             `json:"amount,omitempty"`
}

// Exposure lists the live receipts whose labels name Ledger.
type Exposure struct {
	Ledger        label.LedgerID   `json:"ledger"`
	TotalsByKind  []*Total         `json:"totals_by_kind"`
	TotalsByOwner []*Total         `json:"totals_by_owner"`
	Receipts      []ExposedReceipt `json:"receipts"`
	// Failures lists the controllers whose receipts are missing.
	Failures []Failure `json:"failures"`

	scannedCount int
}

// CheckAccess returns an error if the exposure is empty because the client may not measure it.
func (e *Exposure) CheckAccess() error { return CheckAccess(e.Failures, e.scannedCount) }

// MeasureExposure lists the receipts of the given controllers, or else of all.
// A receipt that moves among them during the call is listed once.
func MeasureExposure(ctx context.Context, c *client.Client, ledger label.LedgerID, controllers ...label.LedgerID) Exposure {
	scanned := label.NewSet(controllers...)
	if scanned.IsEmpty() {
		scanned = c.ListLedgers(ctx)
	}
	exposure, _, _ := MeasureExposurePart(ctx, c, ledger, scanned, api.ListCursor{}, 0)
	exposure.TotalsByKind, exposure.TotalsByOwner = SumExposure(c.Manifest(), exposure.Receipts)
	return exposure
}

// MeasureExposurePart returns the part at cursor, as listing.ListPart does, without totals.
func MeasureExposurePart(ctx context.Context, c *client.Client, ledger label.LedgerID, controllers label.Set, cursor api.ListCursor, maxCount int,
) (_ Exposure, current api.ListCursor, next *api.ListCursor) {
	part := listing.ListPart(ctx, func(window *listing.Window) listing.PartSource[*ExposedReceipt] {
		return &exposureSource{ledgerClient: c, manifest: c.Manifest(), ledger: ledger, window: window}
	}, controllers, cursor, maxCount)
	exposure := Exposure{Ledger: ledger, Receipts: make([]ExposedReceipt, len(part.Values)), Failures: listFailures(part.Errors), scannedCount: controllers.Len()}
	for index, exposed := range part.Values { // In a loop of their own, the cache misses overlap.
		exposure.Receipts[index] = *exposed
	}
	return exposure, part.Cursor, part.Next
}

// SumExposure returns the sorted totals of receipts.
func SumExposure(manifest *proof.Manifest, receipts []ExposedReceipt) (byKind, byOwner []*Total) {
	kinds, owners := totalSet{}, totalSet{}
	var quantity big.Int
	for index := range receipts {
		exposed := &receipts[index]
		owners.addReceipts(totalKey{class: exposed.Class, kind: exposed.Kind, owner: exposed.Owner, hasOwner: true}, 1, quantity.SetUint64(exposed.Quantity))
	}
	for _, total := range owners {
		kinds.addReceipts(totalKey{class: total.Class, kind: total.Kind}, total.ReceiptCount, &total.Quantity.Int)
	}
	return kinds.listSorted(manifest), owners.listSorted(manifest)
}

// totalSet holds totals by their class, kind and owner.
type totalSet map[totalKey]*Total

type totalKey struct {
	class Class
	kind  string
	owner receipt.PublicKey
	// hasOwner distinguishes the zero key, which can own receipts, from all owners.
	hasOwner bool
}

func (s totalSet) addReceipts(key totalKey, receiptCount int, quantity *big.Int) {
	total := s[key]
	if total == nil {
		total = &Total{Class: key.class, Kind: key.kind, Quantity: new(Quantity)}
		if key.hasOwner {
			total.Owner = new(key.owner)
		}
		s[key] = total
	}
	total.ReceiptCount += receiptCount
	total.Quantity.Add(&total.Quantity.Int, quantity)
}

func (s totalSet) listSorted(manifest *proof.Manifest) []*Total {
	keys := slices.SortedFunc(maps.Keys(s), func(a, b totalKey) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.kind, b.kind), bytes.Compare(a.owner[:], b.owner[:]))
	})
	sorted := make([]*Total, len(keys))
	for index, key := range keys {
		sorted[index] = s[key]
		sorted[index].Amount = manifest.FormatAmount(key.kind, s[key].Quantity.String())
	}
	return sorted
}
