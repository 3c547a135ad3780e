package statement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A retired ledger answers nothing, so each issuer lists its share of the receipts that it has reclaimed after the
// statement's block. Such a share counts from the last order that took it to a retired ledger.

const (
	// The search for those orders goes back by firstSearchSpan, and then by searchSpanFactor times as much each time.
	firstSearchSpan  = 10 * time.Minute
	searchSpanFactor = 16
	// searchBatchSize is the number of blocks whose orders' registrations one search of the index finds.
	searchBatchSize = 256
)

// strandingOrder is an order to a retired ledger that names the receipt of holding.
type strandingOrder struct {
	holding     *api.Holding
	id          receipt.OrderID
	destination label.LedgerID
	height      uint64
	// isSettled is set for a Settle, which has no EventRegistered before rules version 4.
	isSettled bool
}

// addStrandedShares follows the replay.
func (r *replay) addStrandedShares() error {
	shares := newHoldingSet(r.idRange, r.maxIDCount)
	lastHeight, err := r.collectReclaimedShares(&shares)
	if err != nil || len(shares.byID) == 0 && shares.end == r.end {
		return err
	}
	r.lowerEnd(shares.end)
	commit, err := archive.ReadCommit(r.Store, lastHeight)
	if err != nil {
		return err
	}
	undecided := map[uint64]*api.Holding{}
	for id, copies := range shares.byID {
		undecided[indexkey.ForReceipt(id)] = copies[0]
	}
	minTime := commit.Certified.Header.Time
	for span := receipt.Timestamp(firstSearchSpan.Microseconds()); len(undecided) > 0 && minTime > 0; span *= searchSpanFactor {
		minTime = max(minTime-span, 0)
		heights, err := r.Store.FindHeightsOfKeys(slices.Collect(maps.Keys(undecided)), int64(minTime))
		if err != nil {
			return err
		}
		slices.Reverse(heights)
		firstHeight, _ := r.Store.FirstHeight()
		heights = slices.DeleteFunc(heights, func(height uint64) bool { return height > lastHeight || height < firstHeight })
		for batch := range slices.Chunk(heights, searchBatchSize) {
			if err := r.decideShares(undecided, batch); err != nil {
				return err
			}
			lastHeight = batch[len(batch)-1] - 1
		}
	}
	for _, holding := range undecided { // Its order precedes the archive.
		if r.Retired.Contains(holding.State.Controller) {
			r.insertHolding(holding)
		}
	}
	return nil
}

// collectReclaimedShares returns the height of the last block that it has read.
func (r *replay) collectReclaimedShares(shares *holdingSet) (lastHeight uint64, _ error) {
	heights, err := r.Store.FindHeightsFrom(indexkey.Retirements, r.Height+1, math.MaxInt32)
	for index := 0; index < len(heights) && err == nil; index++ {
		r.Store.PrefetchBlocks(heights[index:])
		lastHeight = heights[index]
		err = r.visitEvents(lastHeight, func(event *message.Event) error {
			for _, input := range event.Inputs {
				if event.Kind == message.EventReclaimed && r.selectsState(&event.Receipts[input.FirstOutput].State) {
					share := event.Receipts[input.FirstOutput].State.Clone()
					share.ID, share.Version, share.Controller, share.Origin = input.ID, input.Version, input.Source, receipt.Origin{}
					shares.insertHolding(&api.Holding{State: share})
				}
			}
			return nil
		})
	}
	return lastHeight, err
}

// decideShares takes descending heights. It removes the shares whose last order is there from undecided, and inserts those that count.
func (r *replay) decideShares(undecided map[uint64]*api.Holding, heights []uint64) error {
	var orders []strandingOrder
	for index := 0; index < len(heights) && len(undecided) > 0; index++ {
		r.Store.PrefetchBlocks(heights[index:])
		found, err := r.listStrandingOrders(undecided, heights[index])
		if err != nil {
			return err
		}
		slices.Reverse(found)
		orders = append(orders, found...)
	}
	if len(orders) == 0 {
		return nil
	}
	ids := make([]receipt.OrderID, len(orders))
	for index := range orders {
		ids[index] = orders[index].id
	}
	registrationHeights, err := archive.FindRegistrationHeights(r.Store, ids)
	if err != nil {
		return err
	}
	for index, order := range orders {
		holding, key, startHeight := order.holding, indexkey.ForReceipt(order.holding.State.ID), order.height
		switch {
		case undecided[key] == nil:
			continue
		case !r.Retired.Contains(holding.State.Controller): // Its source omits it from the Export on.
			holding.OrderID, holding.Destination = order.id, order.destination
		case registrationHeights[index] > 0:
			startHeight = registrationHeights[index]
		case !order.isSettled:
			continue
		}
		delete(undecided, key)
		if startHeight <= r.Height {
			r.insertHolding(holding)
		}
	}
	return nil
}

func (r *replay) listStrandingOrders(undecided map[uint64]*api.Holding, height uint64) (orders []strandingOrder, _ error) {
	addOrders := func(order strandingOrder, keys []uint64) {
		for _, key := range keys {
			order.holding = undecided[key]
			if order.holding != nil && r.Retired.Contains(order.destination) {
				orders = append(orders, order)
			}
		}
	}
	payload, err := archive.ReadPayload(r.Store, height)
	if err != nil {
		return nil, err
	}
	deliveries, err := payload.ParseDeliveries()
	if err != nil {
		return nil, err
	}
	var statement transition.Statement
	for author, encoded := range archive.IterateMessages(deliveries, payload.Requests) {
		if kind := wire.PeekKind(encoded); (kind == message.KindExport || kind == message.KindSettle) && statement.Parse(r.Network, author, encoded) == nil {
			order := strandingOrder{id: statement.OrderID, destination: statement.Order.Header.Destination, height: height, isSettled: kind == message.KindSettle}
			addOrders(order, indexkey.AppendStatementKeys(nil, &statement, r.Ledger))
		}
	}
	for id, order := range archive.IterateOrders(r.Network, payload.Requests) { // An issuer's Export to itself is in no block.
		addOrders(strandingOrder{id: id, destination: order.Header.Destination, height: height}, indexkey.AppendNewIDKeys(nil, &id, order, r.Ledger))
	}
	err = r.visitEvents(height, func(event *message.Event) error {
		if event.Kind == message.EventExported {
			addOrders(strandingOrder{id: event.ID, destination: event.Ledger, height: height}, indexkey.AppendEventKeys(nil, event))
		}
		return nil
	})
	return orders, err
}
