package replica

import (
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// tracedSends are the ledgers to which a delivery has been sent at height.
type tracedSends struct {
	height uint64
	peers  label.Set
}

// traceCommit makes a leader record block and its sampled orders. The pool and the endpoint must still hold the block's inputs.
func (r *Replica) traceCommit(block *consensus.Block, result *execution.Result) {
	trace := r.config.Trace
	if trace == nil || !r.core.IsLeader() {
		return
	}
	trace.AddRecord(tracing.Record{Kind: tracing.KindBlock, Height: block.Height, Time: trace.ReadClock(), BlockTime: block.Time})
	// An input of an earlier leader's block may never have arrived here.
	convertArrival := func(arrival clock.Instant) receipt.Timestamp {
		if arrival == clock.Never {
			return block.Time
		}
		return min(r.loop.WallTime().Add(arrival.Sub(r.loop.Now())), block.Time)
	}
	addOrderRecord := func(id *receipt.OrderID, record tracing.Record) {
		record.Order, record.Height = tracing.ComputeOrderKey(id), block.Height
		trace.AddRecord(record)
	}
	for index := range result.Inputs.Requests {
		if id := &result.Inputs.Requests[index].ID; tracing.IsSampled(id) {
			addOrderRecord(id, tracing.Record{Kind: tracing.KindRequest, Time: convertArrival(r.pool.FindArrivalTime(*id))})
		}
	}
	for batchIndex := range result.Inputs.Batches {
		batch := &result.Inputs.Batches[batchIndex]
		for index := range batch.Encoded {
			if id := batch.GetOrderID(index); tracing.IsSampled(&id) {
				sentHeight, arrival := r.endpoint.FindArrival(batch.Sender, batch.SenderHeight, batch.SendTime)
				addOrderRecord(&id, tracing.Record{
					Kind: tracing.KindMessage, Peer: batch.Sender, PeerHeight: sentHeight, BlockTime: batch.SendTime, Time: convertArrival(arrival),
				})
			}
		}
	}
	for _, event := range result.Events.List {
		if kind, id, _ := wire.PeekOutcome(event); kind == message.EventSettled && tracing.IsSampled(&id) {
			addOrderRecord(&id, tracing.Record{Kind: tracing.KindSettled})
		}
	}
}

// sendDelivery is Host.Send, and records the first delivery to each other ledger at each height.
func (r *Replica) sendDelivery(to proof.ReplicaID, frame []byte) {
	if trace, height := r.config.Trace, r.engine.CommittedHeight(); trace != nil && to.Ledger != r.config.ID.Ledger {
		if r.tracedSends.height != height {
			r.tracedSends = tracedSends{height: height}
		}
		if !r.tracedSends.peers.Contains(to.Ledger) {
			r.tracedSends.peers.Add(to.Ledger)
			trace.AddRecord(tracing.Record{Kind: tracing.KindSend, Peer: to.Ledger, Height: height, Time: trace.ReadClock()})
		}
	}
	r.host.Send(to, frame)
}
