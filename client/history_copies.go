package client

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Where a trail meets a retired ledger, GetHistory reads the ID at all others. That also finds the other copies of a double spend,
// and so does the read at any ledger that another copy has passed through.

// trailSegment is a sequence of one ID's versions that events link without a gap.
type trailSegment struct {
	minVersion, maxVersion uint64
	// isExported means that the last version has left its ledger, so the trail may continue in another segment.
	isExported bool
}

func (s *trailSegment) mayPrecede(other *trailSegment) bool {
	return s.isExported && s.maxVersion <= other.minVersion
}

// findDoubleSpends returns the versions that several settlements among events consume.
func findDoubleSpends(events []Event) map[listing.HeldVersion]bool {
	isSettled, isSpentTwice := map[listing.HeldVersion]bool{}, map[listing.HeldVersion]bool{}
	for index := range events {
		if event := &events[index]; event.Details.Kind == message.EventSettled {
			for _, held := range listing.AppendConsumedVersions(nil, event.Ledger, &event.Details) {
				if isSettled[held] {
					isSpentTwice[held] = true
				}
				isSettled[held] = true
			}
		}
	}
	return isSpentTwice
}

// listEventSegments returns the segment of each ID in each of events, which are in causal order.
func listEventSegments(events []Event, retired label.Set) (eventSegments []map[receipt.ID]*trailSegment) {
	known, isSpentTwice := map[listing.HeldVersion]*trailSegment{}, findDoubleSpends(events)
	for index := range events {
		event, segments := &events[index], map[receipt.ID]*trailSegment{}
		versions := listing.AppendConsumedVersions(nil, event.Ledger, &event.Details)
		consumed, isConsuming := versions, len(versions) > 0
		for _, version := range event.Details.Versions {
			versions = append(versions, listing.HeldVersion{ReceiptVersion: version, Controller: event.Ledger})
		}
		for viewIndex := range event.Details.Receipts {
			view, controller := &event.Details.Receipts[viewIndex], event.Ledger
			if event.Details.Kind == message.EventStranded {
				controller = view.State.Controller
			}
			versions = append(versions, listing.HeldVersion{ReceiptVersion: listing.GetVersion(view), Controller: controller})
		}
		for _, held := range versions {
			if isSpentTwice[held] && event.Details.Kind == message.EventSettled && slices.Contains(consumed, held) {
				// Each copy starts a segment, and the common trail precedes both.
				segments[held.ID] = &trailSegment{minVersion: held.Version, maxVersion: held.Version + 1}
				if common := known[held]; common != nil {
					common.isExported = true
				}
				continue
			}
			segment := cmp.Or(segments[held.ID], known[held], &trailSegment{minVersion: held.Version})
			segments[held.ID], segment.maxVersion = segment, max(segment.maxVersion, held.Version)
			segment.isExported = event.Details.Kind == message.EventExported || segment.isExported && !isConsuming
			// A retired ledger may have exported that version twice, whereas each issuer reclaims its share of one copy.
			if !retired.Contains(held.Controller) || event.Details.Kind == message.EventStranded || event.Details.Kind == message.EventReclaimed {
				known[held] = segment
			}
		}
		eventSegments = append(eventSegments, segments)
	}
	return eventSegments
}

// removeOtherCopies removes the events that can neither precede nor follow those of the copy of id at ledger, or of its ancestors.
func removeOtherCopies(events []Event, ledger label.LedgerID, id receipt.ID, retired label.Set) []Event {
	eventSegments, selected := listEventSegments(events, retired), map[receipt.ID]*trailSegment{}
	for index, segments := range eventSegments {
		if segments[id] != nil && events[index].Ledger == ledger {
			selected[id] = segments[id]
		}
	}
	// The first pass selects the segments of the ancestors, which the second needs for the other copies' later events.
	selectOwnEvents(events, eventSegments, selected)
	return selectOwnEvents(events, eventSegments, selected)
}

// selectOwnEvents returns the events that fit the selected segments, and adds the segments of their inputs.
func selectOwnEvents(events []Event, eventSegments []map[receipt.ID]*trailSegment, selected map[receipt.ID]*trailSegment) []Event {
	isForeignID, kept := map[receipt.ID]bool{}, make([]Event, 0, len(events))
	for index, event := range slices.Backward(events) {
		isForeign, hasSelectedID := false, false
		for eventID, segment := range eventSegments[index] {
			own := selected[eventID]
			hasSelectedID = hasSelectedID || own != nil
			isForeign = isForeign || own != nil && own != segment && !own.mayPrecede(segment) && !segment.mayPrecede(own)
		}
		for eventID := range eventSegments[index] {
			isForeign = isForeign || !hasSelectedID && isForeignID[eventID]
		}
		for _, input := range event.Details.Inputs {
			if isForeign {
				isForeignID[input.ID] = true
			} else if selected[input.ID] == nil && hasSelectedID {
				selected[input.ID] = eventSegments[index][input.ID]
			}
		}
		if !isForeign {
			kept = append(kept, event)
		}
	}
	slices.Reverse(kept)
	return kept
}
