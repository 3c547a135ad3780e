package archive

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func getEarliestDecisionTime(id receipt.OrderID) receipt.Timestamp {
	return max(id.Deadline(), 0).Add(-transition.DecisionHorizon)
}

// CoversOrder reports whether store has every block that can concern id.
func CoversOrder(store Store, id receipt.OrderID) bool {
	isCovered, _ := CoversSince(store, getEarliestDecisionTime(id))
	return isCovered
}

func findOrderHeights(store Store, id receipt.OrderID) ([]uint64, error) {
	heights, err := store.FindHeightsSince(indexkey.ForOrder(id), int64(getEarliestDecisionTime(id)))
	store.PrefetchBlocks(heights)
	return heights, err
}

// SearchResult is what the archive has about one request.
type SearchResult struct {
	// Events is the block with the most final decision, or nil.
	Events *blockdata.Events
	// IsCovered is set if the archive, or the index of its pruned blocks, had every block that could hold a decision.
	IsCovered bool
	// FirstHeight is where the searched part of the archive starts.
	FirstHeight uint64
}

// SearchDecision finds the decision on id.
func SearchDecision(store Store, id receipt.OrderID) (SearchResult, error) {
	return searchEvents(store, id, rankDecision)
}

// SearchRegistration finds this issuer's Registered event for id.
func SearchRegistration(store Store, id receipt.OrderID) (SearchResult, error) {
	return searchEvents(store, id, func(event []byte, id receipt.OrderID) int {
		if message.EventKind(event[0]) == message.EventRegistered && wire.PeekOrderID(event) == id {
			return finalRank
		}
		return 0
	})
}

// finalRank is that of an event that no other one outranks.
const finalRank = 2

// searchEvents finds the block with the event of the highest positive rank. A final one needs no complete search.
func searchEvents(store Store, id receipt.OrderID, rankEvent func([]byte, receipt.OrderID) int) (SearchResult, error) {
	// Pruning shrinks the archive during the search, and recovery extends it.
	wasCovered, firstHeightBefore := CoversSince(store, getEarliestDecisionTime(id))
	heights, searchErr := findOrderHeights(store, id)
	var result SearchResult
	highestRank := 0
	for _, height := range heights {
		events, err := ReadEvents(store, height)
		if err != nil {
			return SearchResult{}, err
		}
		for _, event := range events.List {
			rank := rankEvent(event, id)
			if rank > highestRank {
				highestRank, result.Events = rank, events
			}
		}
	}
	if searchErr != nil && highestRank < finalRank {
		return SearchResult{}, searchErr
	}
	var err error
	isCovered, firstHeight := CoversSince(store, getEarliestDecisionTime(id))
	result.IsCovered, result.FirstHeight = wasCovered && isCovered, firstHeightBefore
	if wasCovered {
		result.FirstHeight = max(firstHeightBefore, firstHeight)
	}
	if result.Events == nil && !result.IsCovered {
		result.IsCovered, err = store.LacksKeyBelow(indexkey.ForOrder(id), max(firstHeightBefore, firstHeight), int64(getEarliestDecisionTime(id)))
	}
	return result, err
}

// rankDecision returns 0 if event does not decide id, 1 for a source's decision and otherwise finalRank.
func rankDecision(event []byte, id receipt.OrderID) int {
	kind, eventID, isOutcome := wire.PeekOutcome(event)
	isExport := message.EventKind(event[0]) == message.EventExported
	if isExport {
		eventID, _ = wire.PeekExported(event)
	}
	switch {
	case eventID != id || (!isOutcome && !isExport):
		return 0
	case isExport || kind == message.EventRejected:
		return 1
	default:
		return finalRank
	}
}

// FindSettlementHeights returns the height that settled each of orders, or 0.
func FindSettlementHeights(store Store, orders []receipt.OrderID) ([]uint64, error) {
	return findEventHeights(store, orders, message.EventSettled)
}

// FindRegistrationHeights returns the height at which this issuer has registered each of orders, or 0.
func FindRegistrationHeights(store Store, orders []receipt.OrderID) ([]uint64, error) {
	return findEventHeights(store, orders, message.EventRegistered)
}

func findEventHeights(store Store, orders []receipt.OrderID, kind message.EventKind) ([]uint64, error) {
	heights := make(map[receipt.OrderID]uint64, len(orders))
	for _, id := range orders {
		heights[id] = 0
	}
	err := visitOrderBlocks(store, orders, func(id receipt.OrderID) bool { return heights[id] > 0 }, func(height uint64) error {
		events, err := ReadEventList(store, height)
		if err != nil {
			return err
		}
		for _, event := range events.List {
			if message.EventKind(event[0]) != kind {
				continue
			}
			id := wire.PeekOrderID(event)
			if _, isListed := heights[id]; isListed {
				heights[id] = height
			}
		}
		return nil
	})
	results := make([]uint64, len(orders))
	for index, order := range orders {
		results[index] = heights[order]
	}
	return results, err
}

// visitOrderBlocks reads the blocks of ids in ascending order, until isFound holds for all. It searches
// for them at once, since a search can wait for object storage. One that fails matters only if an ID is not found.
func visitOrderBlocks(store Store, ids []receipt.OrderID, isFound func(receipt.OrderID) bool, readBlock func(height uint64) error) error {
	keys, minTime := make([]uint64, len(ids)), receipt.Never
	for index, id := range ids {
		keys[index], minTime = indexkey.ForOrder(id), min(minTime, getEarliestDecisionTime(id))
	}
	heights, searchErr := store.FindHeightsOfKeys(keys, int64(minTime))
	missing := slices.Clone(ids)
	for index, height := range heights {
		store.PrefetchBlocks(heights[index:])
		if err := readBlock(height); err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, isFound)
		if len(missing) == 0 {
			return nil
		}
	}
	return searchErr
}

// FindRequest returns the encoded request id, or nil if the archive lacks it.
func FindRequest(store Store, network receipt.NetworkID, id receipt.OrderID) ([]byte, error) {
	heights, searchErr := findOrderHeights(store, id)
	var unsigned []byte
	for _, height := range heights {
		encoded, isSigned, err := findRequestInBlock(store, height, network, id)
		if isSigned || err != nil {
			return encoded, err
		}
		if len(encoded) > len(unsigned) { // A later block may have the whole order, or the client's request with the signatures.
			unsigned = encoded
		}
	}
	if searchErr != nil {
		return nil, searchErr
	}
	return unsigned, nil
}

// findRequestInBlock returns the encoded request id if the block at height has it, from
// a client, in a cancellation or in a source's message, and otherwise nil.
func findRequestInBlock(store Store, height uint64, network receipt.NetworkID, id receipt.OrderID) (_ []byte, isSigned bool, _ error) {
	payload, err := ReadPayload(store, height)
	if err != nil {
		return nil, false, err
	}
	var request message.Request
	var cancelled []byte
	for _, encoded := range payload.Requests {
		switch {
		case request.Parse(encoded) != nil:
		case request.ComputeID(network) == id:
			return bytes.Clone(encoded), true, nil
		case request.Kind == message.RequestCancel && request.CancelledOrder.ComputeID(network) == id:
			cancelled = (&message.Request{Kind: message.RequestOrder, Order: request.CancelledOrder}).AppendTo(nil)
		}
	}
	if cancelled != nil {
		return cancelled, false, nil
	}
	order, err := findDeliveredOrder(&payload, network, id)
	if order == nil || !order.IsComplete() {
		return nil, false, err
	}
	request = message.Request{Kind: message.RequestOrder, Order: order.Order}
	return request.AppendTo(nil), false, nil
}

// FindPartialOrder returns the encoded part of order id that a message has delivered, or nil if the archive lacks one.
func FindPartialOrder(store Store, network receipt.NetworkID, id receipt.OrderID) ([]byte, error) {
	heights, err := findOrderHeights(store, id)
	for _, height := range heights {
		payload, err := ReadPayload(store, height)
		if err != nil {
			return nil, err
		}
		order, err := findDeliveredOrder(&payload, network, id)
		if order != nil {
			return order.AppendTo(nil), nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, err
}

// FindExport returns the Export of order id that source has delivered, or nil if the archive lacks it.
func FindExport(store Store, network receipt.NetworkID, id receipt.OrderID, source label.LedgerID) ([]byte, error) {
	heights, err := findOrderHeights(store, id)
	for _, height := range heights {
		payload, err := ReadPayload(store, height)
		if err != nil {
			return nil, err
		}
		deliveries, err := payload.ParseDeliveries()
		if err != nil {
			return nil, err
		}
		for author, encoded := range IterateMessages(deliveries, nil) {
			if author == source && wire.PeekKind(encoded) == message.KindExport && parseDeliveredOrder(encoded, network, id) != nil {
				return bytes.Clone(encoded), nil
			}
		}
	}
	return nil, err
}

// parseDeliveredOrder returns nil unless the message has a part of order id.
func parseDeliveredOrder(encoded []byte, network receipt.NetworkID, id receipt.OrderID) *receipt.PartialOrder {
	received, err := message.ParseMessage(encoded)
	if err != nil || len(received.Order.Items) == 0 || received.Order.Header.Deadline != id.Deadline() {
		return nil
	}
	if receivedID, err := received.Order.ComputeID(network); err != nil || receivedID != id {
		return nil
	}
	return new(received.Order)
}

// findDeliveredOrder prefers the complete order. It returns nil if no message of payload has a part of it.
func findDeliveredOrder(payload *blockdata.Payload, network receipt.NetworkID, id receipt.OrderID) (found *receipt.PartialOrder, _ error) {
	deliveries, err := payload.ParseDeliveries()
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			for _, encoded := range batch.Messages {
				if order := parseDeliveredOrder(encoded, network, id); order != nil {
					found = order
					if found.IsComplete() && !found.IsAbbreviated() {
						return found, nil
					}
				}
			}
		}
	}
	return found, err
}
