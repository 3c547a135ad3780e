package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// copyLocation selects one copy of an ID in a read. Variant is 0 if it is unknown.
type copyLocation struct {
	Ledger  label.LedgerID  `json:"ledger"`
	Variant receipt.Variant `json:"variant,omitzero"`
}

// locateCopies returns the last record of each ID in events, which are in causal order.
// An earlier record will not do: a ledger that has spent a receipt twice points to only one of the copies.
func locateCopies(events []display.Event) map[receipt.ID]copyLocation {
	locations := map[receipt.ID]copyLocation{}
	for index := range events {
		event := &events[index]
		for _, input := range event.Inputs {
			location, isKnown := locations[input.ID]
			switch {
			case event.Type == "settled": // The destination of a merge or split keeps the tombstone.
				location.Ledger = event.Ledger
				if len(event.Inputs) == 1 {
					location.Variant = computeInputVariant(event.Receipts)
				}
			case !isKnown:
				location.Ledger = input.Ledger
			}
			locations[input.ID] = location
		}
		for _, output := range event.Receipts {
			locations[output.ID] = copyLocation{event.Ledger, cmp.Or(output.Variant, locations[output.ID].Variant)}
		}
	}
	return locations
}

// computeInputVariant returns the variant of the only input of outputs. No event has the state of an input that was invented.
func computeInputVariant(outputs []display.Receipt) receipt.Variant {
	var input receipt.State
	quantities := map[label.LedgerID]uint64{}
	for _, output := range outputs {
		input.Kind = output.Kind
		for _, share := range output.Backing {
			quantities[share.Issuer] += share.Quantity
		}
	}
	for _, issuer := range slices.Sorted(maps.Keys(quantities)) {
		input.Backing = append(input.Backing, receipt.Share{Issuer: issuer, Quantity: quantities[issuer]})
	}
	return listing.ComputeVariant(&input)
}

// selectCopies returns the locations of the IDs in events.
func selectCopies(locations map[receipt.ID]copyLocation, events []display.Event) map[receipt.ID]copyLocation {
	selected := map[receipt.ID]copyLocation{}
	for index := range events {
		for _, input := range events[index].Inputs {
			selected[input.ID] = locations[input.ID]
		}
		for _, output := range events[index].Receipts {
			selected[output.ID] = locations[output.ID]
		}
	}
	return selected
}
