package query

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// A page of a feed ends after this many blocks with events, or after this many that the index lists.
	maxFeedPageBlocks      = 64
	maxFeedCandidateBlocks = 4096
	// The owners of one block read it at about the same time, so a few small blocks stay in memory.
	feedCacheBlocks        = 32
	maxFeedCacheBlockBytes = 512 << 10
)

func (s *Service) handleFeed(q request, parameters api.FeedQuery) (response, error) {
	err := s.checkHeight(parameters.ToHeight)
	if err != nil {
		return response{}, err
	}
	err = checkArchiveStart(q.meter, parameters.FromHeight)
	if err != nil {
		return response{}, attachCode(api.ErrorCode_PRUNED, err)
	}
	return newEventsResponse(func(result *api.EventsResult) error { return s.searchFeed(q.meter, &parameters, result) }), nil
}

func checkArchiveStart(store archive.Store, fromHeight uint64) error {
	firstHeight, _ := store.FirstHeight()
	if fromHeight < firstHeight {
		return fmt.Errorf("from_height is %d, but the archive starts at %d", fromHeight, firstHeight)
	}
	return nil
}

// findOwnerHeights fails unless the archive had every block from fromHeight on throughout the search.
func findOwnerHeights(store archive.Store, ownerKey, fromHeight uint64, limit int) ([]uint64, error) {
	if err := checkArchiveStart(store, fromHeight); err != nil {
		return nil, err
	}
	heights, err := store.FindHeightsFrom(ownerKey, fromHeight, limit)
	return heights, cmp.Or(err, checkArchiveStart(store, fromHeight))
}

// searchFeed is safe on any thread.
func (s *Service) searchFeed(store *meter, parameters *api.FeedQuery, result *api.EventsResult) error {
	heights, err := findOwnerHeights(store, indexkey.ForOwner(parameters.Owner[:]), parameters.FromHeight, maxFeedCandidateBlocks)
	if err != nil {
		return err
	}
	filter, blockCount := ownerFilter{ledger: s.loop.ID().Ledger, owner: parameters.Owner, isHolder: parameters.AsHolder}, 0
	for index, height := range heights {
		if height > parameters.ToHeight {
			break
		}
		store.PrefetchBlocks(heights[index:])
		block, err := s.readFeedBlock(store, height)
		if err != nil {
			return err
		}
		filter.selectRequests(s.config.Keyring.Network(), block.requests)
		eventCount := len(result.Events)
		if err := filter.appendEvents(block.events, result); err != nil {
			return err
		}
		// Only blocks with events count, because the false positives of the index differ between replicas.
		if len(result.Events) > eventCount {
			blockCount++
		}
		isFull := len(result.Events) >= maxPageEvents || blockCount == maxFeedPageBlocks || index+1 == maxFeedCandidateBlocks
		if isFull && height < parameters.ToHeight {
			result.NextHeight = height + 1
			break
		}
	}
	return nil
}

// feedBlock is the part of a block that feeds use. It is immutable.
type feedBlock struct {
	requests  [][]byte
	events    *blockdata.Events
	sizeBytes int
}

func (s *Service) readFeedBlock(store *meter, height uint64) (*feedBlock, error) {
	block, isCached := s.feedBlocks.Get(height)
	if isCached {
		store.addWork(block.sizeBytes/8, blockByteCost) // A search for a key is that much faster than a read.
		return block, nil
	}
	payload, err := archive.ReadPayload(store, height)
	if err != nil {
		return nil, err
	}
	events, err := archive.ReadEventList(store, height)
	if err != nil {
		return nil, err
	}
	block = &feedBlock{payload.Requests, events, len(events.Encoded) + blockdata.MeasureList(payload.Requests)}
	if block.sizeBytes+blockdata.MeasureList(payload.Deliveries) <= maxFeedCacheBlockBytes {
		s.feedBlocks.Add(height, block)
	}
	return block, nil
}

// ownerFilter selects the events of one block that concern an owner, or a holder of locks.
type ownerFilter struct {
	ledger label.LedgerID
	owner  receipt.PublicKey
	// isHolder means that owner is the holder of the receipts' locks instead.
	isHolder bool
	// inputs holds the owner's inputs of each request in the block, because the
	// events of a source do not name owners.
	inputs map[receipt.OrderID][]receipt.ID
	// namesOwner also holds the requests that have the owner's inputs only at other sources.
	namesOwner map[receipt.OrderID]bool
	// isSigned holds the requests in which this ledger has verified the owner's signature. Anybody can name other signers.
	isSigned map[receipt.OrderID]bool
}

func (f *ownerFilter) matchesInput(request *message.Request, input *receipt.Input) bool {
	if !f.isHolder {
		return input.Owner == f.owner
	}
	holder := input.GetNamedHolder()
	return holder != nil && *holder == f.owner || request.HasHolder() && request.Holder == f.owner
}

func (f *ownerFilter) matchesView(view message.ReceiptView) bool {
	if f.isHolder {
		return view.State.Terms.IsLockedTo(f.owner)
	}
	return view.State.Owner == f.owner
}

func (f *ownerFilter) matchesSettledInput(input message.SettledInput) bool {
	if f.isHolder {
		return input.HasHolder() && bytes.HasPrefix(f.owner[:], input.HolderPrefix[:])
	}
	return bytes.HasPrefix(f.owner[:], input.OwnerPrefix[:])
}

func (f *ownerFilter) selectRequests(network receipt.NetworkID, requests [][]byte) {
	f.inputs, f.namesOwner, f.isSigned = map[receipt.OrderID][]receipt.ID{}, map[receipt.OrderID]bool{}, map[receipt.OrderID]bool{}
	var request message.Request
	for _, encoded := range requests {
		if !bytes.Contains(encoded, f.owner[:]) {
			continue
		}
		var ids []receipt.ID
		namesOwner, isSigned := false, false
		for input := range archive.IterateInputs(&request, encoded) {
			if !f.matchesInput(&request, input) {
				continue
			}
			namesOwner = true
			// This ledger has verified only the signatures for its own inputs.
			if request.Kind == message.RequestRedeem || input.Source == f.ledger {
				ids, isSigned = append(ids, input.ID), isSigned || f.isHolder || input.HasSigner(f.owner)
			}
		}
		if !namesOwner {
			continue
		}
		id := request.ComputeID(network)
		f.namesOwner[id], f.isSigned[id] = true, isSigned
		if ids != nil {
			f.inputs[id] = ids
		}
	}
}

// appendEvents adds the owner's events of a block to result. A cursor can hold an index into
// them, so those that an earlier release lists must keep their indexes, and others must follow them.
func (f *ownerFilter) appendEvents(events *blockdata.Events, result *api.EventsResult) error {
	firstIndex := len(result.Events)
	err := appendMatchingEvents(&events.Certified.Header, f.selectEvents(events.List), f.matches, result)
	for index := firstIndex; index < len(result.Events); index++ {
		event := &result.Events[index]
		event.IsForeign = event.Event[0] == byte(message.EventRejected) && !f.isSigned[receipt.OrderID(event.Event[1:])]
	}
	return err
}

// selectEvents returns the events that may match, without decoding them: those
// that contain the owner's prefix, and those that start with the ID of one of its requests.
func (f *ownerFilter) selectEvents(events [][]byte) (selected [][]byte) {
	const idEnd = 1 + len(receipt.OrderID{})
	prefix := f.owner[:len(message.SettledInput{}.OwnerPrefix)]
	var refusals [][]byte
	for _, encoded := range events {
		switch {
		case len(encoded) == 0 || encoded[0] == byte(message.EventDisputed) || encoded[0] == byte(message.EventStranded):
		case encoded[0] == byte(message.EventDisputeNotice):
			selected = f.appendDispute(selected, encoded)
		case encoded[0] == byte(message.EventRefused) && f.inputs[receipt.OrderID(encoded[1:])] != nil:
			refusals = append(refusals, maybeConvertRefusal(selected, encoded))
		case bytes.Contains(encoded, prefix) || (len(encoded) >= idEnd && f.namesOwner[receipt.OrderID(encoded[1:])]):
			selected = append(selected, encoded)
		}
	}
	return append(selected, refusals...)
}

// maybeConvertRefusal returns an EventRefused as the EventRejected that a source omits if it is also
// the destination. That is so unless the earlier events of the block have the order's export.
func maybeConvertRefusal(earlier [][]byte, encoded []byte) []byte {
	if encoded[0] != byte(message.EventRefused) {
		return encoded
	}
	exportPrefix := append([]byte{byte(message.EventExported)}, encoded[1:][:len(receipt.OrderID{})]...)
	if slices.ContainsFunc(earlier, func(event []byte) bool { return bytes.HasPrefix(event, exportPrefix) }) {
		return encoded
	}
	return append([]byte{byte(message.EventRejected)}, encoded[1:]...)
}

// appendDispute appends the EventDisputed of a notice for the owner.
func (f *ownerFilter) appendDispute(selected [][]byte, encodedNotice []byte) [][]byte {
	notice, _ := message.ParseEvent(encodedNotice) // This ledger encoded it.
	for _, view := range notice.Receipts {
		if f.matchesView(view) {
			versions := []message.ReceiptVersion{{ID: view.State.ID, Version: view.State.Version}}
			selected = append(selected, (&message.Event{Kind: message.EventDisputed, Ledger: notice.Ledger, Versions: versions}).AppendTo(nil))
		}
	}
	return selected
}

// matches must select only events for which archive.AppendOwnerKeys lists the owner.
func (f *ownerFilter) matches(part *message.Event) bool {
	switch part.Kind {
	case message.EventIssued, message.EventReclaimed:
		part.ID = receipt.OrderID{} // It would give access to the other owners' receipts of an import or a retirement.
		return f.matchesView(part.Receipts[0])
	case message.EventExported:
		return slices.Contains(f.inputs[part.ID], part.Versions[0].ID)
	case message.EventDisputed:
		return true // appendDispute has checked the owner.
	case message.EventRedeemed:
		return f.namesOwner[part.ID] && !f.isHolder || f.matchesView(part.Receipts[0])
	case message.EventRejected:
		return f.namesOwner[part.ID]
	default:
		return slices.ContainsFunc(part.Receipts, f.matchesView) || slices.ContainsFunc(part.Inputs, f.matchesSettledInput)
	}
}
