package query

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/destination"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/source"
	"github.com/tevora-clearing/tessera/label"
)

// maxScannedOpenOrders bounds the work of a backlog query in each of two tables.
const maxScannedOpenOrders = 4 * api.MaxOpenOrders

func (s *Service) handleStatus(request) (response, error) {
	return newJSONResponse(s.config.GetStatus()), nil
}

func (s *Service) handleHeight(request) (response, error) {
	return newJSONResponse(s.config.Engine.CommittedHeight()), nil
}

func (s *Service) handlePolicy(request) (response, error) {
	return newJSONResponse(s.config.Ledger.Policy()), nil
}

func (s *Service) handleBacklog(q request) (response, error) {
	records := s.config.Ledger.CountRecords()
	openOrders, openOrderCount := s.sampleOpenOrders(records)
	q.meter.addWork(min(openOrderCount, 2*maxScannedOpenOrders), receiptCost)
	return newJSONResponse(api.BacklogResult{
		Channels: s.ListChannelBacklogs(), OpenOrderCount: openOrderCount,
		OpenOrders: openOrders, ParkedStepCount: records.ParkedSteps, FaultyLedgers: s.config.Ledger.FaultyLedgers(),
	}), nil
}

// ListChannelBacklogs returns the channels that have unacknowledged batches.
func (s *Service) ListChannelBacklogs() []api.ChannelBacklog {
	backlogs := []api.ChannelBacklog{}
	for _, backlog := range s.config.Channels.Backlogs() {
		if backlog.OutboxBatches > 0 {
			backlogs = append(backlogs, api.ChannelBacklog{
				Peer: backlog.Peer, BatchCount: backlog.OutboxBatches, Bytes: backlog.OutboxBytes,
				StalledSeconds: max(s.loop.WallTime().Sub(backlog.WaitingSince), 0).Seconds(),
			})
		}
	}
	return backlogs
}

// sampleOpenOrders returns some open orders and the count of all. Past maxScannedOpenOrders
// waiting orders, that count includes refused ones that are kept until their deadline.
func (s *Service) sampleOpenOrders(records ledger.RecordCounts) (orders []api.OpenOrder, count int) {
	s.config.Ledger.ScanOpenExports(0, func(export source.OpenExport) bool {
		orders = append(orders, api.OpenOrder{OrderID: export.OrderID, WaitsFor: api.WaitDecision, Ledgers: label.NewSet(export.Destination)})
		return len(orders) < maxScannedOpenOrders
	})
	exportCount := len(orders)
	_, isComplete := s.config.Ledger.ScanWaitingOrders(0, func(waiting destination.WaitingOrder) bool {
		order := api.OpenOrder{OrderID: waiting.OrderID, WaitsFor: api.WaitOtherOrder}
		if !waiting.MissingSources.IsEmpty() {
			order.WaitsFor, order.Ledgers = api.WaitExport, waiting.MissingSources
		} else if !waiting.MissingIssuers.IsEmpty() {
			order.WaitsFor, order.Ledgers = api.WaitConfirmation, waiting.MissingIssuers
		}
		orders = append(orders, order)
		return len(orders) < exportCount+maxScannedOpenOrders
	})
	if isComplete {
		records.WaitingOrders = len(orders) - exportCount
	}
	// An order ID starts with its deadline.
	slices.SortFunc(orders, func(a, b api.OpenOrder) int { return bytes.Compare(a.OrderID[:], b.OrderID[:]) })
	return orders[:min(len(orders), api.MaxOpenOrders)], records.OpenExports + records.WaitingOrders
}
