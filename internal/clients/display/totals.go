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
		var sum, suspectSum, quantity big.Int
		for _, view := range viewsByKind[kind] {
			sum.Add(&sum, quantity.SetUint64(view.State.Backing.Total()))
			if isSuspect(view) {
				total.SuspectCount++
				suspectSum.Add(&suspectSum, &quantity)
			}
		}
		total.Quantity, total.SuspectQuantity = sum.String(), suspectSum.String()
		totals = append(totals, total)
	}
	return totals
}
