package client

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// An event names an input only by ID and version, which a forgery can share with the real receipt.
// An order conserves kind and backing, so its outputs show which of the two it has consumed.

// maxFilteredCandidates bounds the work per input, because a dishonest ledger can invent any number of states.
const maxFilteredCandidates = 64

// orderInput identifies an input in the export and in the outcome of one order.
type orderInput struct {
	orderID receipt.OrderID
	listing.HeldVersion
}

// assetTotal is a sum of states of one kind.
type assetTotal struct {
	kind       string
	quantities map[label.LedgerID]uint64
}

func sumAssets(views []message.ReceiptView) assetTotal {
	total := assetTotal{views[0].State.Kind, map[label.LedgerID]uint64{}}
	for index := range views {
		for _, share := range views[index].State.Backing {
			total.quantities[share.Issuer] += share.Quantity
		}
	}
	return total
}

func (t assetTotal) excludesState(state *receipt.State) bool {
	return state.Kind != t.kind || slices.ContainsFunc(state.Backing, func(share receipt.Share) bool { return share.Quantity > t.quantities[share.Issuer] })
}

func (t assetTotal) subtractState(state *receipt.State) {
	for _, share := range state.Backing {
		t.quantities[share.Issuer] -= share.Quantity
	}
}

func (t assetTotal) buildState(id receipt.ID) *receipt.State {
	state := &receipt.State{ID: id, Kind: t.kind}
	for issuer, quantity := range t.quantities {
		if quantity > 0 {
			state.Backing = append(state.Backing, receipt.Share{Issuer: issuer, Quantity: quantity})
		}
	}
	slices.SortFunc(state.Backing, func(a, b receipt.Share) int { return cmp.Compare(a.Issuer, b.Issuer) })
	return state
}

// indexInputs fills l.inputs, and reports whether an input has another asset than the states of its ID.
func (l *lineage) indexInputs(events []Event) (hasForgery bool) {
	for index := range events {
		event := &events[index].Details
		inputs := listing.AppendConsumedVersions(nil, events[index].Ledger, event)
		if event.Kind == message.EventRestored {
			for inputIndex, input := range inputs {
				l.addInput(orderInput{event.ID, input}, &event.Receipts[inputIndex].State)
			}
		} else if event.Kind == message.EventSettled && len(event.Receipts) > 0 {
			for inputIndex, candidates := range l.resolveInputs(inputs, sumAssets(event.Receipts)) {
				known := l.variants[inputs[inputIndex].ID]
				hasForgery = hasForgery || len(known) > 0 && !known[0].HasSameAsset(candidates[0])
				l.addInput(orderInput{event.ID, inputs[inputIndex]}, candidates...)
			}
		}
	}
	return hasForgery
}

func (l *lineage) addInput(input orderInput, candidates ...*receipt.State) {
	l.inputs[input] = candidates
	if known := l.withoutOpenExport[input.HeldVersion]; len(candidates) == 1 && len(known) < maxFilteredCandidates {
		l.withoutOpenExport[input.HeldVersion] = append(known, candidates[0])
	}
}

// resolveInputs returns at least one possible asset for each of inputs, which add up to total.
func (l *lineage) resolveInputs(inputs []listing.HeldVersion, total assetTotal) [][]*receipt.State {
	resolved := make([][]*receipt.State, len(inputs))
	var ambiguousIndexes []int
	for index, input := range inputs {
		resolved[index] = l.variants[input.ID]
		if len(resolved[index]) <= maxFilteredCandidates {
			resolved[index] = slices.DeleteFunc(slices.Clone(resolved[index]), total.excludesState)
		}
		if len(resolved[index]) == 1 && len(inputs) > 1 {
			total.subtractState(resolved[index][0])
			continue
		}
		ambiguousIndexes = append(ambiguousIndexes, index)
		if len(resolved[index]) == 0 {
			resolved[index] = []*receipt.State{{ID: input.ID}} // It matches no known asset.
		}
	}
	if len(ambiguousIndexes) == 1 {
		index := ambiguousIndexes[0]
		resolved[index] = []*receipt.State{total.buildState(inputs[index].ID)}
	}
	return resolved
}

// listCandidates returns the states that event may mean by held, or none if those are pruned.
func (l *lineage) listCandidates(event *Event, held listing.HeldVersion) []*receipt.State {
	consumed, hasOutcome := l.inputs[orderInput{event.Details.ID, held}]
	produced, isExport := l.produced[held], event.Details.Kind == message.EventExported
	if hasOutcome && (!isExport || len(produced) == 0) {
		return consumed
	}
	if !isExport || len(produced) > maxFilteredCandidates {
		return produced
	}
	candidates := slices.DeleteFunc(slices.Clone(produced), func(state *receipt.State) bool {
		if hasOutcome {
			return !slices.ContainsFunc(consumed, state.HasSameAsset)
		}
		return slices.ContainsFunc(l.withoutOpenExport[held], state.HasSameAsset)
	})
	if len(candidates) == 0 {
		return produced // A dishonest destination's outputs must not hide the source's export.
	}
	return candidates
}
