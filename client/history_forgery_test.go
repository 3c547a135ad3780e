package client

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func newAssetState(id byte, version uint64, issuer label.LedgerID, quantity uint64) receipt.State {
	return receipt.State{ID: receipt.ID{id}, Version: version, Kind: "copper/A", Backing: receipt.Backing{{Issuer: issuer, Quantity: quantity}}}
}

// newLineageEvent returns an event of ledger 0. Those of one order have the same orderNumber.
func newLineageEvent(kind message.EventKind, orderNumber byte, inputs []receipt.State, outputs ...receipt.State) Event {
	event := message.Event{Kind: kind, ID: receipt.OrderID{orderNumber}}
	for _, input := range inputs {
		version := message.ReceiptVersion{ID: input.ID, Version: input.Version}
		if kind == message.EventSettled {
			event.Inputs = append(event.Inputs, message.SettledInput{ReceiptVersion: version})
		} else {
			event.Versions = append(event.Versions, version)
		}
	}
	for _, output := range outputs {
		event.Receipts = append(event.Receipts, message.ReceiptView{Status: message.StatusActive, State: output})
	}
	return Event{Details: event}
}

func expectLineage(t *testing.T, events []Event, state receipt.State, expectedIndexes ...uint64) {
	t.Helper()
	events = slices.Clone(events)
	for index := range events {
		events[index].Height = uint64(index)
	}
	if l, hasForgery := newLineage(events); hasForgery {
		events = l.selectEvents(&state, true, events)
	}
	var indexes []uint64
	for _, event := range events {
		indexes = append(indexes, event.Height)
	}
	if !slices.Equal(indexes, expectedIndexes) {
		t.Errorf("the history has events %v, expected %v", indexes, expectedIndexes)
	}
}

func TestHistorySeparatesAForgeryOfTheSameVersion(t *testing.T) {
	genuine, forged, other := newAssetState(1, 1, 1, 25), newAssetState(1, 1, 1, 2), newAssetState(2, 1, 1, 30)
	buildEvents := func(outcome message.EventKind, inputs []receipt.State, outputs ...receipt.State) (events []Event) {
		for _, state := range []receipt.State{genuine, forged, other} {
			events = append(events, newLineageEvent(message.EventSettled, 1, nil, state))
		}
		events = append(events, newLineageEvent(message.EventExported, 2, inputs[:1]))
		if outcome == message.EventRestored {
			inputs = nil
		}
		return append(events, newLineageEvent(outcome, 2, inputs, outputs...))
	}
	part := newAssetState(3, 0, 1, 1)
	split := buildEvents(message.EventSettled, []receipt.State{forged}, part, newAssetState(4, 0, 1, 1))
	expectLineage(t, split, genuine, 0)
	expectLineage(t, split, forged, 1, 3, 4)
	expectLineage(t, split, part, 1, 3, 4)
	expectLineage(t, []Event{split[0], split[4]}, genuine, 0) // No event has the forged state.

	expectLineage(t, split[:4], genuine, 0) // The forgery's export is open.
	inflated := buildEvents(message.EventSettled, []receipt.State{genuine}, newAssetState(1, 2, 1, 99))
	expectLineage(t, inflated, genuine, 0, 3)

	merged := newAssetState(3, 0, 1, 32)
	merge := buildEvents(message.EventSettled, []receipt.State{forged, other}, merged)
	expectLineage(t, merge, genuine, 0)
	expectLineage(t, merge, merged, 1, 2, 3, 4)

	merged = newAssetState(3, 0, 1, 55)
	merge = buildEvents(message.EventSettled, []receipt.State{genuine, other}, merged)
	expectLineage(t, merge, genuine, 0, 3, 4)
	expectLineage(t, merge, merged, 0, 2, 3, 4)

	expectLineage(t, buildEvents(message.EventRestored, []receipt.State{forged}, newAssetState(1, 2, 1, 2)), genuine, 0)
}

func expectSeparateDispute(t *testing.T, forgedIssuer label.LedgerID) {
	genuine, forged := newAssetState(1, 1, 1, 25), newAssetState(1, 1, forgedIssuer, 2)
	dispute := newLineageEvent(message.EventDisputed, 0, []receipt.State{forged})
	dispute.Details.Ledger = forgedIssuer
	events := []Event{newLineageEvent(message.EventSettled, 1, nil, forged), newLineageEvent(message.EventSettled, 2, nil, genuine), dispute}
	expectLineage(t, events, forged, 0, 2)
	expectLineage(t, events, genuine, 1)
}

func TestHistoryOmitsTheDisputeOfAnotherIssuersForgery(t *testing.T) { expectSeparateDispute(t, 2) }

func TestHistoryOmitsTheDisputeOfAForgeryWithTheSameIssuer(t *testing.T) {
	knownbug.ExpectFailure(t, `has events \[1 2\], expected \[1\]`, func(t *testing.T) { expectSeparateDispute(t, 1) })
}

// Replicas withhold order IDs from participants, so every event has order number 0.
func TestHistorySeparatesAForgeryWithoutOrderIDs(t *testing.T) {
	genuine, forged := newAssetState(1, 1, 1, 25), newAssetState(1, 1, 2, 2)
	genuinePart, forgedPart := newAssetState(2, 0, 1, 10), newAssetState(4, 0, 2, 1)
	arrival, forgedArrival := newLineageEvent(message.EventSettled, 0, nil, genuine), newLineageEvent(message.EventSettled, 0, nil, forged)
	split := newLineageEvent(message.EventSettled, 0, []receipt.State{genuine}, genuinePart, newAssetState(3, 0, 1, 15))
	forgedSplit := newLineageEvent(message.EventSettled, 0, []receipt.State{forged}, forgedPart, newAssetState(5, 0, 2, 1))
	expectLineage(t, []Event{arrival, forgedArrival, split, forgedSplit}, genuinePart, 0, 2)
	expectLineage(t, []Event{arrival, forgedArrival, forgedSplit, split}, forgedPart, 1, 2)

	dispute := newLineageEvent(message.EventDisputed, 0, []receipt.State{genuine})
	dispute.Details.Ledger = 1
	expectLineage(t, []Event{arrival, forgedArrival, forgedSplit, dispute}, genuine, 0, 3)

	export := newLineageEvent(message.EventExported, 0, []receipt.State{genuine})
	export.Details.Ledger, split.Ledger = 3, 3
	events, restored := []Event{arrival, forgedArrival, forgedSplit, export, split}, newAssetState(1, 2, 1, 25)
	expectLineage(t, events, genuinePart, 0, 3, 4)
	expectLineage(t, events, forgedPart, 1, 2)
	expectLineage(t, events[:4], forgedPart, 1, 2) // The export is open.
	expectLineage(t, []Event{arrival, forgedArrival, export, newLineageEvent(message.EventRestored, 0, nil, restored)}, restored, 0, 2, 3)
}

func TestHistoryOfAMergeKeepsBothAssetsOfOneID(t *testing.T) {
	genuine, forged := newAssetState(1, 1, 1, 25), newAssetState(1, 1, 1, 2)
	genuinePart, forgedPart, merged := newAssetState(2, 0, 1, 10), newAssetState(4, 0, 1, 1), newAssetState(6, 0, 1, 11)
	expectLineage(t, []Event{
		newLineageEvent(message.EventSettled, 1, nil, genuine),
		newLineageEvent(message.EventSettled, 2, nil, forged),
		newLineageEvent(message.EventSettled, 3, []receipt.State{genuine}, genuinePart, newAssetState(3, 0, 1, 15)),
		newLineageEvent(message.EventSettled, 4, []receipt.State{forged}, forgedPart, newAssetState(5, 0, 1, 1)),
		newLineageEvent(message.EventSettled, 5, []receipt.State{genuinePart, forgedPart}, merged),
	}, merged, 0, 1, 2, 3, 4)
}

func TestHistoryOmitsAMergeOfSeveralForgeries(t *testing.T) {
	knownbug.ExpectFailure(t, `has events \[0 4\], expected \[0\]`, func(t *testing.T) {
		genuine, forged := newAssetState(1, 1, 1, 25), []receipt.State{newAssetState(1, 1, 1, 20), newAssetState(2, 1, 1, 20)}
		var events []Event
		for _, state := range append([]receipt.State{genuine, newAssetState(2, 1, 1, 25)}, forged...) {
			events = append(events, newLineageEvent(message.EventSettled, 1, nil, state))
		}
		expectLineage(t, append(events, newLineageEvent(message.EventSettled, 2, forged, newAssetState(3, 0, 1, 40))), genuine, 0)
	})
}

func expectSeparateExports(t *testing.T, destination label.LedgerID) {
	var events []Event
	for index, quantity := range []uint64{25, 2} {
		inputs := []receipt.State{newAssetState(1, 1, 1, quantity)}
		export := newLineageEvent(message.EventExported, 0, inputs)
		settlement := newLineageEvent(message.EventSettled, 0, inputs, newAssetState(1, 2, 1, quantity))
		export.Details.Ledger, settlement.Ledger, settlement.Details.Inputs[0].SourceHeight = destination, destination, uint64(3*index+1)
		events = append(events, newLineageEvent(message.EventSettled, 0, nil, inputs...), export, settlement)
	}
	expectLineage(t, events, newAssetState(1, 2, 1, 25), 0, 1, 2)
}

func TestHistorySeparatesLocalExportsWithoutOrderIDs(t *testing.T) { expectSeparateExports(t, 0) }

func TestHistorySeparatesExportsToOneLedgerWithoutOrderIDs(t *testing.T) {
	expectSeparateExports(t, 3)
}

// Both records are live before either export, and one later block has proved both exports.
func TestHistorySeparatesOverlappingExportsWithoutOrderIDs(t *testing.T) {
	knownbug.ExpectFailure(t, `has events \[0 2 3 4\], expected \[0 2 4\]`, func(t *testing.T) {
		events := make([]Event, 6)
		for index, quantity := range []uint64{25, 2} {
			inputs := []receipt.State{newAssetState(1, 1, 1, quantity)}
			export, settlement := &events[2+index], &events[4+index]
			events[index], *export = newLineageEvent(message.EventSettled, 0, nil, inputs...), newLineageEvent(message.EventExported, 0, inputs)
			*settlement = newLineageEvent(message.EventSettled, 0, inputs, newAssetState(1, 2, 1, quantity))
			export.Details.Ledger, settlement.Ledger, settlement.Details.Inputs[0].SourceHeight = 3, 3, 3
		}
		expectLineage(t, events, newAssetState(1, 2, 1, 25), 0, 2, 4)
	})
}

func TestHistorySeparatesTheRedemptionAndTheReclaimOfAForgeryWithTheSameIssuer(t *testing.T) {
	genuine, forged := newAssetState(1, 1, 0, 25), newAssetState(1, 1, 0, 2)
	arrivals := []Event{newLineageEvent(message.EventSettled, 1, nil, forged), newLineageEvent(message.EventSettled, 2, nil, genuine)}
	redemption := newLineageEvent(message.EventRedeemed, 3, nil, genuine)
	redemption.Details.Receipts[0].Status = message.StatusRedeemed
	replacement := newAssetState(2, 0, 0, 25)
	reclaim := newLineageEvent(message.EventSettled, 3, []receipt.State{genuine}, replacement)
	reclaim.Details.Kind = message.EventReclaimed
	for _, last := range []Event{redemption, reclaim} {
		expectLineage(t, append(arrivals, last), genuine, 1, 2)
		expectLineage(t, append(arrivals, last), forged, 0)
	}
	expectLineage(t, append(arrivals, reclaim), replacement, 1, 2)
}
