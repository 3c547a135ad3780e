package display

import (
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/message"
)

// KindTotal sums the receipts of one kind. Quantities are decimal milligrams, and can exceed 64 bits.
type KindTotal struct {
	Kind         string `json:"kind"`
	ReceiptCount int    `json:"receipt_count"`
	Quantity     string `json:"quantity"`
	// The suspect part is tainted or disputed.
	SuspectCount    int    `json:"suspect_count"`
	SuspectQuantity string `json:"suspect_quantity"`
	// A receipt can be both locked and frozen. An expired lock counts until an order clears it.
	LockedQuantity string `json:"locked_quantity"`
	FrozenQuantity string `json:"frozen_quantity"`
}

func isSuspect(view *message.ReceiptView) bool {
	return !view.TaintedBy.IsEmpty() || !view.Label.DisputedBy.IsEmpty()
}

// ListSuspectFirst returns the tainted or disputed ones of views, and then the others.
func ListSuspectFirst(views []*message.ReceiptView) []*message.ReceiptView {
	var suspect, others []*message.ReceiptView
	for _, view := range views {
		if isSuspect(view) {
			suspect = append(suspect, view)
		} else {
			others = append(others, view)
		}
	}
	return append(suspect, others...)
}

// SumByKind returns the totals of views, ordered by kind. The result is never nil.
func SumByKind(views []*message.ReceiptView) []KindTotal {
	viewsByKind := map[string][]*message.ReceiptView{}
	for _, view := range views {
		viewsByKind[view.State.Kind] = append(viewsByKind[view.State.Kind], view)
	}
	totals := []KindTotal{}
	for _, kind := range slices.Sorted(maps.Keys(viewsByKind)) {
		total := KindTotal{Kind: kind, ReceiptCount: len(viewsByKind[kind])}
		var sum, suspectSum, lockedSum, frozenSum, quantity big.Int
		for _, view := range viewsByKind[kind] {
			sum.Add(&sum, quantity.SetUint64(view.State.Backing.Total()))
			if isSuspect(view) {
				total.SuspectCount++
				suspectSum.Add(&suspectSum, &quantity)
			}
			if view.State.Terms.HasLock() {
				lockedSum.Add(&lockedSum, &quantity)
			}
			if view.State.Terms.HasFreeze() {
				frozenSum.Add(&frozenSum, &quantity)
			}
		}
		total.Quantity, total.SuspectQuantity = sum.String(), suspectSum.String()
		total.LockedQuantity, total.FrozenQuantity = lockedSum.String(), frozenSum.String()
		totals = append(totals, total)
	}
	return totals
}
