package incident

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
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
	ID         receipt.ID        `json:"id"`
	Version    uint64            `json:"version"`
	Class      Class             `json:"class"`
	Kind       string            `json:"kind"`
	Quantity   uint64            `json:"quantity,string"`
	Owner      receipt.PublicKey `json:"owner"`
	Controller label.LedgerID    `json:"controller"`
	Status     string            `json:"status"`
}

func (r *ExposedReceipt) getHeldVersion() heldVersion {
	return heldVersion{message.ReceiptVersion{ID: r.ID, Version: r.Version}, r.Controller}
}

// Quantity is a sum of milligrams, which can exceed 64 bits. Its JSON form is a decimal string.
type Quantity struct{ big.Int }

// MarshalJSON implements json.Marshaler.
func (q *Quantity) MarshalJSON() ([]byte, error) { return []byte(`"` + q.String() + `"`), nil }

func (q *Quantity) addUint64(value uint64) { q.Add(&q.Int, new(big.Int).SetUint64(value)) }

// Total sums the exposed receipts of one class and kind, and of one owner unless Owner is zero.
type Total struct {
	Class        Class             `json:"class"`
	Kind         string            `json:"kind"`
	Owner        receipt.PublicKey `json:"owner,omitzero"`
	ReceiptCount int               `json:"receipt_count"`
	Quantity     *Quantity         `json:"quantity"`
}

// Exposure lists the live receipts whose labels name Ledger.
type Exposure struct {
	Ledger        label.LedgerID   `json:"ledger"`
	TotalsByKind  []*Total         `json:"totals_by_kind"`
	TotalsByOwner []*Total         `json:"totals_by_owner"`
	Receipts      []ExposedReceipt `json:"receipts"`
	// Failures lists the controllers whose receipts are missing.
	Failures []Failure `json:"failures"`
}

// MeasureExposure scans the given controllers, or else all, and then applies the
// events of the blocks that they committed meanwhile. So a receipt that moves
// among them during the call is listed once.
func MeasureExposure(ctx context.Context, c *client.Client, ledger label.LedgerID, controllers ...label.LedgerID) Exposure {
	scans, errs := CallLedgers(c.Keyring().LedgerCount(), func(controller label.LedgerID) (*exposureScan, error) {
		if len(controllers) > 0 && !slices.Contains(controllers, controller) {
			return nil, nil
		}
		return scanExposure(ctx, c, controller, ledger)
	})
	advanceScans(ctx, scans, errs)
	receipts := []ExposedReceipt{}
	isConsumed := map[heldVersion]bool{}
	for _, scan := range scans {
		if scan != nil {
			receipts = append(receipts, scan.receipts...)
			maps.Copy(isConsumed, scan.isConsumed)
		}
	}
	receipts = slices.DeleteFunc(receipts, func(exposed ExposedReceipt) bool { return isConsumed[exposed.getHeldVersion()] })
	slices.SortFunc(receipts, func(a, b ExposedReceipt) int {
		return cmp.Or(bytes.Compare(a.ID[:], b.ID[:]), cmp.Compare(b.Version, a.Version), cmp.Compare(a.Controller, b.Controller))
	})
	// A source shows a receipt as OUTGOING until it hears that the destination has it.
	receipts = slices.CompactFunc(receipts, func(a, b ExposedReceipt) bool {
		if a.Version > b.Version {
			a, b = b, a
		}
		return a.ID == b.ID && a.Version < b.Version && a.Status == message.StatusOutgoing.String()
	})
	return Exposure{
		Ledger: ledger, TotalsByKind: sumReceipts(receipts, false), TotalsByOwner: sumReceipts(receipts, true),
		Receipts: receipts, Failures: listFailures(errs),
	}
}

func sumReceipts(receipts []ExposedReceipt, byOwner bool) []*Total {
	totals := map[Total]*Total{}
	for index := range receipts {
		exposed := &receipts[index]
		key := Total{Class: exposed.Class, Kind: exposed.Kind}
		if byOwner {
			key.Owner = exposed.Owner
		}
		total := totals[key]
		if total == nil {
			total = &Total{Class: key.Class, Kind: key.Kind, Owner: key.Owner, Quantity: new(Quantity)}
			totals[key] = total
		}
		total.ReceiptCount++
		total.Quantity.addUint64(exposed.Quantity)
	}
	sorted := slices.AppendSeq([]*Total{}, maps.Values(totals))
	slices.SortFunc(sorted, func(a, b *Total) int {
		return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Owner[:], b.Owner[:]))
	})
	return sorted
}
