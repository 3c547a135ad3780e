package query

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// One page of a feed reads at most about this many blocks and bytes.
const (
	maxFeedPageBlocks = 4096
	maxFeedPageBytes  = 32 << 20
)

func (s *Service) handleFeed(_ request, parameters api.FeedQuery) (response, error) {
	err := s.checkHeight(parameters.ToHeight)
	if err != nil {
		return response{}, err
	}
	firstHeight, _ := s.config.Store.FirstHeight()
	if parameters.FromHeight < firstHeight {
		return response{}, newError(api.ErrorCode_PRUNED, "from_height is %d, but the archive starts at %d", parameters.FromHeight, firstHeight)
	}
	network := s.config.Keyring.Network()
	return newEventsResponse(func(result *api.EventsResult) error { return scanFeed(s.config.Store, network, &parameters, result) }), nil
}

func scanFeed(store archive.Store, network receipt.NetworkID, parameters *api.FeedQuery, result *api.EventsResult) error {
	filter, byteCount := ownerFilter{owner: parameters.Owner}, 0
	for height := parameters.FromHeight; height <= parameters.ToHeight; height++ {
		if len(result.Events) >= maxPageEvents || byteCount >= maxFeedPageBytes || height-parameters.FromHeight >= maxFeedPageBlocks {
			result.NextHeight = height
			break
		}
		payload, err := archive.ReadPayload(store, height)
		if err != nil {
			return err
		}
		filter.selectRequests(network, payload.Requests)
		eventBytes, err := appendMatchingEvents(store, height, filter.matches, result)
		if err != nil {
			return err
		}
		byteCount += eventBytes + blockdata.MeasureList(payload.Requests) + blockdata.MeasureList(payload.Deliveries)
	}
	return nil
}

// ownerFilter selects the events of one block that concern an owner.
type ownerFilter struct {
	owner receipt.PublicKey
	// inputs holds the owner's inputs of each request in the block, because the
	// events of a source do not name owners.
	inputs map[receipt.OrderID][]receipt.ID
}

func (f *ownerFilter) selectRequests(network receipt.NetworkID, requests [][]byte) {
	f.inputs = map[receipt.OrderID][]receipt.ID{}
	var request message.Request
	for _, encoded := range requests {
		if !bytes.Contains(encoded, f.owner[:]) || request.Parse(encoded) != nil {
			continue
		}
		var ids []receipt.ID
		if request.Kind == message.RequestRedeem && request.Input.Owner == f.owner {
			ids = append(ids, request.Input.ID)
		}
		for _, input := range request.Order.Inputs {
			if input.Owner == f.owner {
				ids = append(ids, input.ID)
			}
		}
		if ids != nil {
			f.inputs[request.ComputeID(network)] = ids
		}
	}
}

func (f *ownerFilter) matches(part *message.Event) bool {
	switch part.Kind {
	case message.EventIssued:
		part.ID = receipt.OrderID{} // It would give access to the other owners' receipts of an import.
		return part.Receipts[0].State.Owner == f.owner
	case message.EventExported:
		return slices.Contains(f.inputs[part.ID], part.Versions[0].ID)
	case message.EventRedeemed, message.EventRejected:
		return f.inputs[part.ID] != nil
	default:
		return slices.ContainsFunc(part.Receipts, func(view message.ReceiptView) bool { return view.State.Owner == f.owner }) ||
			slices.ContainsFunc(part.Inputs, func(input message.SettledInput) bool { return bytes.HasPrefix(f.owner[:], input.OwnerPrefix[:]) })
	}
}
