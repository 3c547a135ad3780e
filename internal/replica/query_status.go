package replica

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
)

// maxScannedOpenOrders bounds the work of a backlog query in each of two tables.
const maxScannedOpenOrders = 4 * api.MaxOpenOrders

func init() {
	registerQuery(api.QueryStatus, func(r *Replica, q query) {
		status := r.Status()
		r.respondWithJSON(q, api.StatusResult{
			Ready: status.Ready, Cause: status.Cause, Leader: status.Leader, View: status.View,
			Height: status.Height, BlockTime: status.BlockTime, RequestsCommitted: status.RequestsCommitted,
			BinaryVersion: status.BinaryVersion, RulesVersion: &status.RulesVersion,
			ManifestVersion: r.config.Keyring.Manifest().Version, KeyEpoch: r.config.Keyring.CurrentEpoch(r.config.ID.Ledger),
		})
	})
	registerStateQuery(api.QueryBacklog, func(r *Replica, q query) {
		if !r.requireLedgerAccess(q) {
			return
		}
		records := r.ledger.CountRecords()
		openOrders, openOrderCount := r.sampleOpenOrders(records)
		r.respondWithJSON(q, api.BacklogResult{
			Channels: r.listChannelBacklogs(), OpenOrderCount: openOrderCount,
			OpenOrders: openOrders, ParkedStepCount: records.ParkedSteps, FaultyLedgers: r.ledger.FaultyLedgers(),
		})
	})
}

func (r *Replica) listChannelBacklogs() []api.ChannelBacklog {
	backlogs := []api.ChannelBacklog{}
	for _, backlog := range r.endpoint.Backlogs() {
		if backlog.OutboxBatches > 0 {
			backlogs = append(backlogs, api.ChannelBacklog{
				Peer: backlog.Peer, BatchCount: backlog.OutboxBatches, Bytes: backlog.OutboxBytes,
				StalledSeconds: max(r.now.Sub(backlog.WaitingSince), 0).Seconds(),
			})
		}
	}
	return backlogs
}

// sampleOpenOrders returns some open orders and the count of all. Past maxScannedOpenOrders
// waiting orders, that count includes refused ones that are kept until their deadline.
func (r *Replica) sampleOpenOrders(records ledger.RecordCounts) (orders []api.OpenOrder, count int) {
	r.ledger.ScanOpenExports(0, func(export ledger.OpenExport) bool {
		orders = append(orders, api.OpenOrder{OrderID: export.OrderID, WaitsFor: api.WaitDecision, Ledgers: label.NewSet(export.Destination)})
		return len(orders) < maxScannedOpenOrders
	})
	exportCount := len(orders)
	_, isComplete := r.ledger.ScanWaitingOrders(0, func(waiting ledger.WaitingOrder) bool {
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
