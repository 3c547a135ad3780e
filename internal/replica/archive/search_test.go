package archive_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// newOrder returns the ID and the encoded request of a transfer. reference makes it distinct.
func newOrder(reference string) (receipt.OrderID, []byte) {
	state := prooftest.NewState(0, 1)
	request := message.Request{Kind: message.RequestOrder, Order: receipt.Order{
		Header: receipt.OrderHeader{Destination: 1, Deadline: 1, Mode: receipt.ModeFast, Reference: reference},
		Items:  []receipt.Item{receipt.NewTransfer(&state, state.Owner)},
	}}
	return request.ComputeID(prooftest.Network), request.AppendTo(nil)
}

func newDecision(kind message.EventKind, id receipt.OrderID) message.Event {
	return message.Event{Kind: kind, ID: id, Reason: message.ReasonConflict}
}

// appendExport commits a block that receives ledger 1's Export of state.
func appendExport(store *archivetest.Store, state receipt.State) receipt.OrderID {
	transfer := prooftest.NewTransfer(state, 0)
	delivery := (&prooftest.Chain{Ledger: 1}).SendMessages(0, transfer.Export)
	store.AppendBlock(blockdata.Payload{Deliveries: [][]byte{delivery.Encoded}})
	return transfer.ID
}

func TestSearchPrefersTheFinalDecision(t *testing.T) {
	id, _ := newOrder("searched")
	otherID, _ := newOrder("other")
	for _, testCase := range []struct {
		kinds          []message.EventKind
		expectedHeight uint64
	}{
		{[]message.EventKind{message.EventExported}, 1},
		{[]message.EventKind{message.EventExported, message.EventSettled}, 2},
		{[]message.EventKind{message.EventRejected, message.EventRefused}, 2},
		{[]message.EventKind{message.EventSettled, message.EventRejected}, 1},
	} {
		var store archivetest.Store
		for _, kind := range testCase.kinds {
			store.AppendBlock(blockdata.Payload{}, newDecision(message.EventSettled, otherID), newDecision(kind, id))
		}
		result, err := archive.SearchDecision(&store, id)
		if err != nil || result.Events == nil {
			t.Fatalf("events %v: found no decision, error is %v", testCase.kinds, err)
		}
		if height := result.Events.Certified.Header.Height; height != testCase.expectedHeight {
			t.Errorf("events %v: the decision is at height %d, expected %d", testCase.kinds, height, testCase.expectedHeight)
		}
	}
}

func TestOnlyASettledOrderHasASettlementHeight(t *testing.T) {
	settledID, _ := newOrder("settled")
	refusedID, _ := newOrder("refused")
	unknownID, _ := newOrder("unknown")
	var store archivetest.Store
	store.AppendBlock(blockdata.Payload{}, newDecision(message.EventExported, settledID))
	store.AppendBlock(blockdata.Payload{}, newDecision(message.EventSettled, settledID), newDecision(message.EventRefused, refusedID))
	heights, err := archive.FindSettlementHeights(&store, []receipt.OrderID{refusedID, settledID, unknownID})
	if expected := []uint64{0, 2, 0}; err != nil || !slices.Equal(heights, expected) {
		t.Errorf("heights are %v with error %v, expected %v", heights, err, expected)
	}
}

func TestFindRequestReadsRequestsAndDeliveries(t *testing.T) {
	submittedID, submitted := newOrder("submitted")
	_, other := newOrder("other")
	var store archivetest.Store
	store.AppendBlock(blockdata.Payload{Requests: [][]byte{{0xff}, other, submitted}}, newDecision(message.EventExported, submittedID))
	deliveredID := appendExport(&store, prooftest.NewState(1, 2))
	for _, id := range []receipt.OrderID{submittedID, deliveredID} {
		encoded, findErr := archive.FindRequest(&store, prooftest.Network, id)
		request, err := message.ParseRequest(encoded)
		if findErr != nil || err != nil || request.ComputeID(prooftest.Network) != id {
			t.Errorf("request is %x with error %v, expected order %v", encoded, errors.Join(findErr, err), id)
		}
	}
}

func TestFindPartialOrderReadsDeliveries(t *testing.T) {
	var store archivetest.Store
	id := appendExport(&store, prooftest.NewState(1, 2))
	encoded, err := archive.FindPartialOrder(&store, prooftest.Network, id)
	var order receipt.PartialOrder
	_, decodeErr := order.DecodeAt(encoded, 0)
	if actual, idErr := order.ComputeID(prooftest.Network); errors.Join(err, decodeErr, idErr) != nil || actual != id {
		t.Errorf("order is %v with error %v, expected %v", actual, errors.Join(err, decodeErr, idErr), id)
	}
}

func TestFindReferencesReadsEachBlockOnce(t *testing.T) {
	firstID, first := newOrder("first")
	secondID, second := newOrder("second")
	absentID, _ := newOrder("absent")
	var store archivetest.Store
	store.AppendBlock(blockdata.Payload{Requests: [][]byte{first, second}},
		newDecision(message.EventExported, firstID), newDecision(message.EventExported, secondID), newDecision(message.EventRefused, absentID))
	deliveredID := appendExport(&store, prooftest.NewState(1, 2))
	references, err := archive.FindReferences(&store, prooftest.Network, []receipt.OrderID{firstID, secondID, absentID, deliveredID})
	expected := map[receipt.OrderID]string{firstID: "first", secondID: "second", deliveredID: ""}
	if err != nil || !maps.Equal(references, expected) || store.BlockReadCount != 2 {
		t.Errorf("references are %v after %d reads with error %v, expected %v after 2", references, store.BlockReadCount, err, expected)
	}
}

// A search that skipped the block would report that a decided order does not exist.
func TestSearchesFailAtADamagedBlock(t *testing.T) {
	id, request := newOrder("damaged")
	store := &archivetest.Store{DamagedHeight: 1}
	store.AppendBlock(blockdata.Payload{Requests: [][]byte{request}}, newDecision(message.EventSettled, id))
	errorByFunction := map[string]error{}
	_, errorByFunction["SearchDecision"] = archive.SearchDecision(store, id)
	_, errorByFunction["FindSettlementHeights"] = archive.FindSettlementHeights(store, []receipt.OrderID{id})
	_, errorByFunction["FindRequest"] = archive.FindRequest(store, prooftest.Network, id)
	_, errorByFunction["FindReferences"] = archive.FindReferences(store, prooftest.Network, []receipt.OrderID{id})
	_, errorByFunction["FindHeightBefore"] = archive.FindHeightBefore(store, archivetest.GetBlockTime(2), 1)
	for function, err := range errorByFunction {
		if !errors.Is(err, storagetypes.ErrCorrupt) {
			t.Errorf("%s returned error %v, expected %v", function, err, storagetypes.ErrCorrupt)
		}
	}
}

func TestFindHeightBeforeStaysWithinTheArchive(t *testing.T) {
	const prunedCount, lastHeight = 3, 9
	store := &archivetest.Store{PrunedCount: prunedCount}
	for range lastHeight + 2 {
		store.AppendBlock(blockdata.Payload{})
	}
	for olderCount := range uint64(lastHeight + 4) {
		time := archivetest.GetBlockTime(olderCount + 1)
		height, err := archive.FindHeightBefore(store, time, lastHeight)
		if expected := min(max(olderCount, prunedCount), lastHeight); err != nil || height != expected {
			t.Errorf("height before time %d is %d with error %v, expected %d", time, height, err, expected)
		}
	}
}

func TestIndexKeysSelectTheirBlocks(t *testing.T) {
	var store archivetest.Store
	store.AppendIssuance("lme-7")
	delivered := prooftest.NewState(1, 2)
	deliveredID := appendExport(&store, delivered)
	_, request := newOrder("without an event")
	store.AppendBlock(blockdata.Payload{Requests: [][]byte{request}})
	for name, testCase := range map[string]struct {
		key      uint64
		expected []uint64
	}{
		"warrant number":            {indexkey.ForWarrant("lme-7"), []uint64{1}},
		"normalized warrant number": {indexkey.ForWarrant(message.NormalizeWarrantNumber("lme-7")), []uint64{1}},
		"order of a statement":      {indexkey.ForOrder(deliveredID), []uint64{2}},
		"receipt of a statement":    {indexkey.ForReceipt(delivered.ID), []uint64{2}},
		"header of a sender":        {gossip.IndexKey(1, 1), []uint64{2}},
		"owner of output and input": {indexkey.ForOwner(delivered.Owner[:]), []uint64{1, 3}},
	} {
		heights, err := store.FindHeights(testCase.key)
		if err != nil || !slices.Equal(heights, testCase.expected) {
			t.Errorf("%s: heights are %v with error %v, expected %v", name, heights, err, testCase.expected)
		}
	}
}

// partialIndex has lost the access to its older part.
type partialIndex struct{ *archivetest.Store }

func (s partialIndex) FindHeightsSince(key uint64, minTime int64) ([]uint64, error) {
	return s.FindHeightsOfKeys([]uint64{key}, minTime)
}

func (s partialIndex) FindHeightsOfKeys(keys []uint64, minTime int64) ([]uint64, error) {
	heights, _ := s.Store.FindHeightsOfKeys(keys, minTime)
	return heights, storagetypes.ErrUnavailable
}

func TestPartialIndexProvesOnlyWhatItFinds(t *testing.T) {
	settledID, request := newOrder("settled")
	exportedID, _ := newOrder("exported")
	store := partialIndex{new(archivetest.Store)}
	store.AppendBlock(blockdata.Payload{Requests: [][]byte{request}}, newDecision(message.EventSettled, settledID), newDecision(message.EventExported, exportedID))
	for id, expected := range map[receipt.OrderID]error{settledID: nil, exportedID: storagetypes.ErrUnavailable} {
		errorByFunction := map[string]error{}
		_, errorByFunction["SearchDecision"] = archive.SearchDecision(store, id)
		_, errorByFunction["FindSettlementHeights"] = archive.FindSettlementHeights(store, []receipt.OrderID{id})
		_, errorByFunction["FindRequest"] = archive.FindRequest(store, prooftest.Network, id)
		_, errorByFunction["FindReferences"] = archive.FindReferences(store, prooftest.Network, []receipt.OrderID{id})
		for function, err := range errorByFunction {
			if !errors.Is(err, expected) {
				t.Errorf("%s returned error %v, expected %v", function, err, expected)
			}
		}
	}
}
