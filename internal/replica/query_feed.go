package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// One page of a feed reads at most about this many blocks and bytes.
const (
	maxFeedPageBlocks = 4096
	maxFeedPageBytes  = 32 << 20
)

func init() {
	registerStateQuery(api.QueryHeight, func(r *Replica, q query) { r.respondWithJSON(q, r.committed.Header.Height) })
	registerStateQuery(api.QueryFeed, (*Replica).handleFeedQuery)
}

func (r *Replica) handleFeedQuery(q query) {
	var parameters api.FeedQuery
	if !r.parseQuery(q, &parameters) || !r.requireOwnerAccess(q, &parameters.OwnerAccess) || !r.requireHeight(q, parameters.ToHeight) {
		return
	}
	if firstHeight, _ := r.store.FirstHeight(); parameters.FromHeight < firstHeight {
		r.respondWithError(q.replyAddress, api.ErrorCode_PRUNED,
			fmt.Errorf("from_height is %d, but the archive starts at %d", parameters.FromHeight, firstHeight))
		return
	}
	network := r.config.Keyring.Network()
	r.answerWithEvents(q, func(result *api.EventsResult) error { return scanFeed(r.store, network, &parameters, result) })
}

// requireHeight responds with an error unless the replica has committed height.
func (r *Replica) requireHeight(q query, height uint64) bool {
	committedHeight := r.committed.Header.Height
	if committedHeight < height {
		r.respondWithError(q.replyAddress, api.ErrorCode_UNAVAILABLE, fmt.Errorf("committed height is %d, expected at least %d", committedHeight, height))
	}
	return committedHeight >= height
}

func scanFeed(store Store, network receipt.NetworkID, parameters *api.FeedQuery, result *api.EventsResult) error {
	filter, byteCount := ownerFilter{owner: parameters.Owner}, 0
	for height := parameters.FromHeight; height <= parameters.ToHeight; height++ {
		if len(result.Events) >= maxPageEvents || byteCount >= maxFeedPageBytes || height-parameters.FromHeight >= maxFeedPageBlocks {
			result.NextHeight = height
			break
		}
		payload, err := readPayload(store, height)
		if err != nil {
			return err
		}
		filter.selectRequests(network, payload.Requests)
		eventBytes, err := appendMatchingEvents(store, height, filter.matches, result)
		if err != nil {
			return err
		}
		byteCount += eventBytes + measureList(payload.Requests) + measureList(payload.Deliveries)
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
