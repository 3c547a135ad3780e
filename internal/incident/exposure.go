package incident

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/auditfeed"
	"github.com/tevora-clearing/tessera/internal/codec"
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
	ID         receipt.ID        `json:"id"`
	Version    uint64            `json:"version"`
	Class      Class             `json:"class"`
	Kind       string            `json:"kind"`
	Quantity   uint64            `json:"quantity,string"`
	Owner      receipt.PublicKey `json:"owner"`
	Controller label.LedgerID    `json:"controller"`
	Status     string            `json:"status"`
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

// MeasureExposure scans the given controllers, or else all. It lists every receipt
// that stays at one of them during the call; one that moves meanwhile may be missing.
func MeasureExposure(ctx context.Context, c *client.Client, ledger label.LedgerID, controllers ...label.LedgerID) Exposure {
	parts, errs := CallLedgers(c.Keyring().LedgerCount(), func(controller label.LedgerID) ([]ExposedReceipt, error) {
		if len(controllers) > 0 && !slices.Contains(controllers, controller) {
			return nil, nil
		}
		return listExposedReceipts(ctx, c, controller, ledger)
	})
	receipts := slices.Concat(parts...)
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
		Receipts: append([]ExposedReceipt{}, receipts...), Failures: listFailures(errs),
	}
}

// listExposedReceipts scans two replicas, one of which is honest, and reads from
// a quorum the receipts on which they differ.
func listExposedReceipts(ctx context.Context, c *client.Client, controller, ledger label.LedgerID) (receipts []ExposedReceipt, err error) {
	var scans []map[receipt.ID][]byte
	for index := uint8(0); len(scans) < 2; index++ {
		if index == proof.ReplicaCount {
			return nil, err
		}
		// The first leader, replica 0, is asked last.
		replica, scan := proof.ReplicaID{Ledger: controller, Index: proof.ReplicaCount - 1 - index}, map[receipt.ID][]byte{}
		if _, err = scanReceipts(ctx, c, replica, auditfeed.ReceiptScan{Ledger: &ledger}, func(view *message.ReceiptView, encoded []byte) {
			scan[view.State.ID] = encoded
		}); err == nil {
			scans = append(scans, scan)
		}
	}
	addView := func(view *message.ReceiptView) {
		if state := &view.State; view.Label.Ledgers().Contains(ledger) {
			receipts = append(receipts, ExposedReceipt{
				state.ID, state.Version, classifyReceipt(view, ledger), state.Kind, state.Backing.Total(), state.Owner, controller, view.Status.String(),
			})
		}
	}
	var view message.ReceiptView
	differing := scans[1]
	for id, encoded := range scans[0] {
		if !bytes.Equal(differing[id], encoded) {
			differing[id] = nil
			continue
		}
		delete(differing, id)
		reader := codec.NewReader(encoded)
		view.Decode(&reader)
		addView(&view)
	}
	views, err := c.Read(ctx, controller, slices.Collect(maps.Keys(differing))...)
	for index := range views {
		addView(&views[index])
	}
	return receipts, err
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
