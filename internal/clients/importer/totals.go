package importer

import (
	"maps"
	"slices"
	"strings"

	"github.com/shopspring/decimal"

	"github.com/tevora-clearing/tessera/message"
)

// Total is the sum of a file's warrants of one kind.
type Total struct {
	Kind         string `json:"kind"`
	WarrantCount int    `json:"warrant_count"`
	// Quantity is in milligrams or the smallest unit of a registered kind, and may exceed 64 bits.
	Quantity decimal.Decimal `json:"quantity"`
}

// ComputeTotals returns the totals of warrants, sorted by kind.
func ComputeTotals(warrants []message.Warrant) []Total {
	totals := map[string]Total{}
	for _, warrant := range warrants {
		total := totals[warrant.Kind]
		totals[warrant.Kind] = Total{warrant.Kind, total.WarrantCount + 1, total.Quantity.Add(decimal.NewFromUint64(warrant.Quantity))}
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b Total) int { return strings.Compare(a.Kind, b.Kind) })
}
