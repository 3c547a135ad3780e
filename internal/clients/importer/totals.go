package importer

import (
	"maps"
	"slices"
	"strings"

	"github.com/shopspring/decimal"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// Total is the sum of a file's warrants of one kind.
type Total struct {
	Kind         string `json:"kind"`
	WarrantCount int    `json:"warrant_count"`
	// Quantity is in milligrams or the smallest unit of a registered kind, and may exceed 64 bits.
	Quantity decimal.Decimal `json:"quantity"`
	Amount   string          `json:"amount,omitempty"`
}

// ComputeTotals returns the totals of warrants, sorted by kind.
func ComputeTotals(manifest *proof.Manifest, warrants []message.Warrant) []Total {
	totals := map[string]Total{}
	for _, warrant := range warrants {
		total := totals[warrant.Kind]
		totals[warrant.Kind] = Total{Kind: warrant.Kind, WarrantCount: total.WarrantCount + 1, Quantity: total.Quantity.Add(decimal.NewFromUint64(warrant.Quantity))}
	}
	for kind, total := range totals {
		total.Amount = manifest.FormatAmount(kind, total.Quantity.String())
		totals[kind] = total
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b Total) int { return strings.Compare(a.Kind, b.Kind) })
}
