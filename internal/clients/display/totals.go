package display

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// KindTotal sums the receipts of one kind. Quantities are decimal, count milligrams or the smallest unit of a registered kind, and can exceed 64 bits.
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
	// The amounts are those quantities in the unit of a registered kind.
	Amount        string `json:"amount,omitempty"`
	SuspectAmount string `json:"suspect_amount,omitempty"`
	LockedAmount  string `json:"locked_amount,omitempty"`
	FrozenAmount  string `json:"frozen_amount,omitempty"`
}

// IsSuspect reports whether view is tainted or disputed.
func IsSuspect(view *message.ReceiptView) bool {
	return !view.TaintedBy.IsEmpty() || !view.Label.DisputedBy.IsEmpty()
}

// KindSums sums receipts by kind.
type KindSums map[string]*kindSum

type kindSum struct {
	receiptCount, suspectCount   int
	all, suspect, locked, frozen big.Int
}

// AddReceipts adds views to the sums.
func (s KindSums) AddReceipts(manifest *proof.Manifest, views []*message.ReceiptView) {
	var quantity big.Int
	for _, view := range views {
		kind := manifest.GetBalanceKind(view)
		sum := s[kind]
		if sum == nil {
			sum = new(kindSum)
			s[strings.Clone(kind)] = sum
		}
		sum.receiptCount++
		sum.all.Add(&sum.all, quantity.SetUint64(view.State.Backing.Total()))
		if IsSuspect(view) {
			sum.suspectCount++
			sum.suspect.Add(&sum.suspect, &quantity)
		}
		if view.State.Terms.HasLock() {
			sum.locked.Add(&sum.locked, &quantity)
		}
		if view.State.Terms.HasFreeze() {
			sum.frozen.Add(&sum.frozen, &quantity)
		}
	}
}

// ListTotals returns the totals, ordered by kind. The result is never nil.
func (s KindSums) ListTotals(manifest *proof.Manifest) []KindTotal {
	totals := []KindTotal{}
	for _, kind := range slices.Sorted(maps.Keys(s)) {
		sum := s[kind]
		all, suspect, locked, frozen := sum.all.String(), sum.suspect.String(), sum.locked.String(), sum.frozen.String()
		totals = append(totals, KindTotal{
			kind, sum.receiptCount, all, sum.suspectCount, suspect, locked, frozen,
			manifest.FormatAmount(kind, all), manifest.FormatAmount(kind, suspect), manifest.FormatAmount(kind, locked), manifest.FormatAmount(kind, frozen),
		})
	}
	return totals
}
