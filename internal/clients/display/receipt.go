// Package display defines the JSON forms and the wording that the command line
// and the gateway share.
package display

import (
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Receipt is the JSON form of a receipt. Controller is null unless the receipt is live,
// and so is Owner, except in the event and the outcome of a redemption.
type Receipt struct {
	ID       receipt.ID `json:"id"`
	Version  uint64     `json:"version"`
	Kind     string     `json:"kind"`
	Quantity uint64     `json:"quantity,string"`
	// Amount is Quantity in the unit of a registered kind, such as "1000.50".
	Amount     string             `json:"amount,omitempty"`
	Backing    receipt.Backing    `json:"backing"`
	Owner      *receipt.PublicKey `json:"owner"`
	Controller *label.LedgerID    `json:"controller"`
	Status     string             `json:"status"`
	Confirmed  bool               `json:"confirmed"`
	Label      Label              `json:"label"`
	TaintedBy  []int              `json:"tainted_by"`
	DisputedBy []int              `json:"disputed_by"`
	termsform.Terms
	// TaintUnverified reports that TaintedBy may be incomplete, because a ledger of the label has not reported its evidence.
	TaintUnverified bool `json:"taint_unverified,omitempty"`
	// ControllerUnverified is client.Receipt.IsControllerUnverified.
	ControllerUnverified bool `json:"controller_unverified,omitempty"`
	// UnavailableLedgers were asked, and did not answer.
	UnavailableLedgers []int `json:"unavailable_ledgers,omitempty"`
	// MovedTo is the destination of the order that exported or consumed the receipt.
	MovedTo *label.LedgerID `json:"moved_to,omitempty"`
	// ReclaimedAs holds the receipts by which the issuers replaced this one after a retirement.
	ReclaimedAs []receipt.ID `json:"reclaimed_as,omitempty"`
	// Shares says which issuers' metal a retirement has replaced, and which it has not.
	Shares []RetiredShare `json:"shares,omitempty"`
	// ReclaimsUnknownAt holds the ledgers that may have pruned the record of such a replacement.
	ReclaimsUnknownAt []int `json:"reclaims_unknown_at,omitempty"`
	// RetiredLedgers holds those at which the search ended, without a live record or a replacement.
	RetiredLedgers []int `json:"retired_ledgers,omitempty"`
	// OpenOrder is the order of an OUTGOING receipt.
	OpenOrder receipt.OrderID `json:"open_order_id,omitzero"`
	// Warrant is set where it was looked up, for a receipt that has the ID of its issuance. An indivisible lot always has the number.
	Warrant *message.WarrantDetails `json:"warrant,omitempty"`
	// OwnerAddress is Owner in the form that people read.
	OwnerAddress *string `json:"owner_address"`
	// SlotKey is the result of listing.ComputeSlotKey.
	SlotKey receipt.ID `json:"slot_key,omitzero"`
	// Variant is the result of listing.ComputeVariant, which is 0 unless the state is known.
	Variant receipt.Variant `json:"variant,omitzero"`
}

// RetiredShare is the JSON form of a client.RetiredShare.
type RetiredShare struct {
	client.RetiredShare
	Amount string `json:"amount,omitempty"`
}

// Label is the JSON form of a label.
type Label struct {
	Ledgers []int        `json:"ledgers"`
	Edges   []label.Edge `json:"edges"`
	Removed []int        `json:"removed"`
}

func listLedgers(ledgers label.Set) []int {
	numbers := make([]int, 0, ledgers.Len())
	for ledger := range ledgers.All() {
		numbers = append(numbers, int(ledger))
	}
	return numbers
}

// NewReceipt returns the JSON form of view, and shares its memory.
func NewReceipt(manifest *proof.Manifest, view *message.ReceiptView) Receipt {
	return newReceiptWithAddress(manifest, view, new(view.State.Owner.Address().String()))
}

func newReceiptWithAddress(manifest *proof.Manifest, view *message.ReceiptView, ownerAddress *string) Receipt {
	state := &view.State
	result := Receipt{
		ID: state.ID, Version: state.Version, Kind: manifest.GetDisplayKind(state), Quantity: state.Backing.Total(), Backing: receipt.Backing{},
		Status: view.Status.String(), Confirmed: view.Confirmed, OpenOrder: view.OrderID, SlotKey: listing.ComputeSlotKey(view),
		Label:     Label{Ledgers: listLedgers(view.Label.Ledgers()), Edges: view.Label.Edges(), Removed: listLedgers(view.Label.Removed)},
		TaintedBy: listLedgers(view.TaintedBy), DisputedBy: listLedgers(view.Label.DisputedBy), TaintUnverified: view.IsTaintUnverified,
	}
	result.Amount = manifest.GetAmount(result.Kind, result.Quantity)
	if view.HasState() {
		result.Backing, result.Variant = state.Backing, listing.ComputeVariant(state)
	}
	result.Terms = termsform.NewTerms(state.Terms)
	if result.Indivisible {
		result.Warrant = &message.WarrantDetails{Number: state.Terms.Warrant}
	}
	if view.HasState() || state.Owner != (receipt.PublicKey{}) {
		result.Owner, result.OwnerAddress = &state.Owner, ownerAddress
	}
	if view.Status.IsLive() {
		result.Controller = &state.Controller
	}
	if view.Status == message.StatusOutgoing || view.Status == message.StatusMoved || view.Status == message.StatusConsumed {
		result.MovedTo = &view.MovedTo
	}
	return result
}

// NewFoundReceipt returns the JSON form of the result of a search.
func NewFoundReceipt(manifest *proof.Manifest, found *client.Receipt) Receipt {
	result := NewReceipt(manifest, &found.ReceiptView)
	result.Kind = manifest.GetBalanceKind(&found.ReceiptView)
	result.ControllerUnverified, result.UnavailableLedgers = found.IsControllerUnverified, listLedgers(found.Unavailable)
	result.ReclaimedAs, result.RetiredLedgers = found.ReclaimedAs, listLedgers(found.Retired)
	result.ReclaimsUnknownAt = listLedgers(found.ReclaimsUnknownAt)
	for _, share := range found.Shares {
		result.Shares = append(result.Shares, RetiredShare{share, manifest.GetAmount(share.Kind, share.Quantity)})
	}
	return result
}

// NewReceipts returns the JSON forms of views. The result is never nil.
func NewReceipts(manifest *proof.Manifest, views []*message.ReceiptView) []Receipt {
	receipts := make([]Receipt, len(views))
	var ownerAddress *string
	for index, view := range views {
		// Encoding an address is costly, and holdings have one owner.
		if index == 0 || view.State.Owner != views[index-1].State.Owner {
			ownerAddress = new(view.State.Owner.Address().String())
		}
		receipts[index] = newReceiptWithAddress(manifest, view, ownerAddress)
	}
	return receipts
}

// NewHoldings is NewReceipts for a list that has totals, so each has the kind under which it is summed.
func NewHoldings(manifest *proof.Manifest, views []*message.ReceiptView) []Receipt {
	receipts := NewReceipts(manifest, views)
	for index, view := range views {
		receipts[index].Kind = manifest.GetBalanceKind(view)
	}
	return receipts
}

// ListPointers returns the address of each of views.
func ListPointers(views []message.ReceiptView) []*message.ReceiptView {
	pointers := make([]*message.ReceiptView, len(views))
	for index := range views {
		pointers[index] = &views[index]
	}
	return pointers
}
