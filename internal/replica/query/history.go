package query

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxPageEvents ends a page of events at the next block boundary.
const maxPageEvents = 512

func (s *Service) handleHistory(q request, parameters api.HistoryQuery) (response, error) {
	// Unlike a receipt ID, a warrant number can be guessed.
	required := roleAny
	if parameters.Warrant != "" || len(parameters.WarrantDigitKeys) > 0 {
		required = roleOperator
	}
	err := cmp.Or(s.checkRole(q, required), s.checkHeight(parameters.MinHeight), checkHistoryReceiptCount(parameters.ReceiptIDs))
	if err != nil {
		return response{}, err
	}
	if count := len(parameters.WarrantDigitKeys); count > api.MaxHistoryReceipts {
		return response{}, newError(api.ErrorCode_INVALID, "warrant_digit_keys has %d keys, limit is %d", count, api.MaxHistoryReceipts)
	}
	showsOrderIDs := q.client.CanSeeLedger(s.loop.ID().Ledger)
	var warrantKeys []uint64
	if parameters.Warrant != "" {
		warrantKeys = s.config.Ledger.ListWarrantIndexKeys(parameters.Warrant)
	}
	return newEventsResponse(func(result *api.EventsResult) error {
		err := searchHistory(q.meter, &parameters, warrantKeys, showsOrderIDs, result)
		q.meter.needsOlderBlocks = result.Pruned
		return err
	}), nil
}

func checkHistoryReceiptCount(ids []receipt.ID) error {
	if len(ids) > api.MaxHistoryReceipts {
		return newError(api.ErrorCode_INVALID, "receipt_ids has %d IDs, limit is %d", len(ids), api.MaxHistoryReceipts)
	}
	return nil
}

// findReceiptHeights returns the ascending heights that the index has for ids or otherKeys, and ids as a set.
func findReceiptHeights(store archive.Store, ids []receipt.ID, otherKeys []uint64) (heights []uint64, isSelected map[receipt.ID]bool, err error) {
	keys, isSelected := slices.Clone(otherKeys), map[receipt.ID]bool{}
	for _, id := range ids {
		keys, isSelected[id] = append(keys, indexkey.ForReceipt(id)), true
	}
	heights, err = store.FindHeightsOfKeys(keys, 0)
	return heights, isSelected, err
}

// newEventsResponse returns what search finds in the archive.
func newEventsResponse(search func(*api.EventsResult) error) response {
	return response{build: func() ([]byte, error) {
		var result api.EventsResult
		err := search(&result)
		if err != nil {
			return nil, attachCode(api.ErrorCode_UNAVAILABLE, err)
		}
		return json.Marshal(result)
	}}
}

// searchHistory omits order IDs unless showsOrderIDs is set, because an ID gives
// access to the whole outcome, with all other receipts of a basket or an import.
func searchHistory(store archive.Store, parameters *api.HistoryQuery, warrantKeys []uint64, showsOrderIDs bool, result *api.EventsResult) error {
	firstHeight, _ := store.FirstHeight()
	warrantNumber := message.ComputeWarrantSkeleton(parameters.Warrant)
	heights, isSelected, err := findReceiptHeights(store, parameters.ReceiptIDs, slices.Concat(warrantKeys, parameters.WarrantDigitKeys))
	if err != nil {
		return err
	}
	matches := func(part *message.Event) bool {
		if !showsOrderIDs {
			part.ID = receipt.OrderID{}
		}
		return slices.ContainsFunc(part.Receipts, func(view message.ReceiptView) bool { return isSelected[view.State.ID] }) ||
			slices.ContainsFunc(part.Inputs, func(input message.SettledInput) bool { return isSelected[input.ID] }) ||
			len(part.Versions) > 0 && isSelected[part.Versions[0].ID] ||
			slices.ContainsFunc(indexkey.AppendWarrantDigitKeys(nil, part), func(key uint64) bool { return slices.Contains(parameters.WarrantDigitKeys, key) }) ||
			len(warrantKeys) > 0 && len(part.Warrants) > 0 && message.ComputeWarrantSkeleton(part.Warrants[0].Number) == warrantNumber
	}
	for index, height := range heights {
		// Blocks below firstHeight precede a gap, so their events would hide the missing ones.
		if height < max(parameters.FromHeight, firstHeight) {
			continue
		}
		store.PrefetchBlocks(heights[index:])
		events, err := archive.ReadEventList(store, height)
		if err != nil {
			return err
		}
		if err := appendMatchingEvents(&events.Certified.Header, events.List, matches, result); err != nil {
			return err
		}
		// The page's end must not depend on the index, whose false positives differ between replicas.
		if count := len(result.Events); count >= maxPageEvents || count > 0 && parameters.FirstOnly {
			result.NextHeight = height + 1
			break
		}
	}
	// Pruning or damage can remove blocks during the search, and recovery can add some.
	lastFirstHeight, _ := store.FirstHeight()
	if len(result.Events) > 0 && result.Events[0].Height < lastFirstHeight {
		return fmt.Errorf("the start of the archive moved from height %d to %d during the search", firstHeight, lastFirstHeight)
	}
	result.Pruned = max(firstHeight, lastFirstHeight) > max(parameters.FromHeight, 1)
	return nil
}

// appendMatchingEvents adds the matching parts of a block's events to result. matches may redact its argument.
func appendMatchingEvents(header *proof.Header, encodedEvents [][]byte, matches func(*message.Event) bool, result *api.EventsResult) error {
	var event, part message.Event
	for _, encoded := range encodedEvents {
		reader := codec.NewReader(encoded)
		reader.Advance(event.DecodeAt(reader.Position()))
		if reader.Finish() != nil {
			return reader.Err()
		}
		divideEvent(&event, &part, func() {
			if matches(&part) {
				result.Events = append(result.Events, api.ArchivedEvent{Height: header.Height, Time: header.Time, Event: part.AppendTo(nil)})
			}
		})
	}
	return nil
}

// divideEvent sets part to each receipt or settled item of event in turn, and
// calls visit. Knowing one ID thus reveals no other receipt of a basket or an import.
func divideEvent(event, part *message.Event, visit func()) {
	*part = *event
	part.AlreadyIssued = nil
	switch event.Kind {
	case message.EventRejected:
		visit()
	case message.EventSettled, message.EventReclaimed:
		for inputs := event.Inputs; len(inputs) > 0; {
			first, count := inputs[0], 0
			for ; count < len(inputs) && inputs[count].FirstOutput == first.FirstOutput; count++ {
				inputs[count].FirstOutput = 0
			}
			part.Inputs, part.Receipts, inputs = inputs[:count], event.Receipts[first.FirstOutput:][:first.OutputCount], inputs[count:]
			visit()
		}
	case message.EventIssued, message.EventRestored, message.EventRedeemed, message.EventStranded:
		for index := range event.Receipts {
			part.Receipts = event.Receipts[index : index+1]
			if event.Kind == message.EventIssued {
				part.Warrants = event.Warrants[index : index+1]
			}
			visit()
		}
	default:
		for index := range event.Versions {
			part.Versions = event.Versions[index : index+1]
			visit()
		}
	}
}
