package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// application implements consensus.Application and consensus.Network, without exporting
// these methods from Replica itself. Block.Decoded is nil or an *execution.Inputs.
type application struct{ *Replica }

func (a application) Send(to uint8, frame []byte) { a.loop.SendToPeer(to, frame) }

func (a application) StartTask(task *eventloop.Task) {
	if task.Stage == eventloop.LogStage {
		a.idleSyncAt = a.loop.Now().Add(idleSyncDelay) // On a slow disk, it would otherwise delay this block's commit.
	}
	a.loop.StartTask(task)
}

func (a application) RunInBackground(work, done func()) { a.loop.RunInBackground(work, done) }

func (a application) BuildPayload(receipt.Timestamp) (payload []byte, decoded any) {
	return a.buildPayload()
}

func (a application) DiscardProposals() {
	a.pool.ClearProposed()
	a.endpoint.ClearProposed()
	a.pacer.ClearProposed()
}

func (a application) IsBarrier(block *consensus.Block) bool {
	return blockdata.IsBarrier(block.Payload)
}

func (a application) CheckBlock(block *consensus.Block) error {
	inputs, err := a.engine.VerifyPayload(block.Payload, a.newDeliveryVerifier(block))
	if err == nil {
		err = a.checkRulesVersion(block, inputs)
	}
	if err == nil {
		block.Decoded = inputs
	}
	return err
}

func (a application) CheckParts(block *consensus.Block, parts consensus.PartSet) bool {
	return a.engine.CheckParts(block, parts, a.newDeliveryVerifier(block)) && a.checkRulesVersion(block, block.Decoded.(*execution.Inputs)) == nil
}

func (a application) checkRulesVersion(block *consensus.Block, inputs *execution.Inputs) error {
	return a.upgrader.CheckProposal(block.Height, inputs.RulesVersion, len(inputs.Requests)+len(inputs.Deliveries))
}

func (a application) newDeliveryVerifier(block *consensus.Block) func([]*proof.Delivery) error {
	return func(deliveries []*proof.Delivery) error {
		return a.endpoint.VerifyProposedDeliveries(deliveries, block.Time)
	}
}

func (a application) DecodeAhead(blocks []*consensus.Block, commitNext func() bool) {
	nextIndex := 0
	eventloop.RunPipeline(a.loop, len(blocks),
		func(index int) *execution.Inputs { return a.engine.PreparePayload(blocks[index].Payload) },
		func(inputs *execution.Inputs) bool {
			// The inputs of a partial check must stay, since they list the signatures that it has skipped.
			if blocks[nextIndex].Decoded == nil {
				blocks[nextIndex].Decoded = inputs
			} else {
				inputs.Release()
			}
			nextIndex++
			return commitNext()
		})
}

func (a application) ExecuteBlock(block *consensus.Block) proof.Header {
	inputs, isDecoded := block.Decoded.(*execution.Inputs)
	if !isDecoded {
		inputs = a.engine.DecodePayload(block.Payload)
	}
	return a.engine.ExecuteBlock(block, inputs)
}

func (a application) CanExecuteBlock() bool { return !a.engine.AwaitsCommit() }

func (a application) RevertBlock() { a.engine.RevertBlock() }

func (a application) CommitBlock(block *consensus.Block, certified *proof.CertifiedHeader) (progress consensus.Progress) {
	a.loop.FinishReads()
	result, now := a.engine.GetOldestUncommitted(), a.loop.Now()
	inputs, events := result.Inputs, result.Events
	a.traceCommit(block, result)
	a.pool.MarkCommitted(result.ExecutedRequests)
	progress.QuotaCount = a.monitor.RecordBlock(now, inputs.Deliveries)
	a.chargeReserve(block, inputs)
	events.SetCertifiedHeader(certified)
	a.queries.CacheObservations(block.Height, inputs.Deliveries, inputs.Batches)
	storedKeys, otherKeys := result.SplitIndexKeys()
	otherKeys = archive.AppendEarlyDeliveryKeys(otherKeys, block.Time, inputs.Deliveries)
	a.store.AppendCommit(block.Height, int64(block.Time), events.EncodedHeader, events.Encoded, storedKeys, otherKeys...)
	a.engine.CommitBlock()
	if a.loop.Err() != nil {
		return progress
	}
	a.idleSyncAt = now.Add(idleSyncDelay)
	a.pacer.RecordCommit(now)
	a.counters.RequestsCommitted += uint64(len(inputs.Requests))
	a.counters.DeliveriesCommitted += uint64(len(inputs.Deliveries))
	a.counters.DisputesSent += result.DisputeCount
	a.counters.PayloadBytesCommitted += uint64(len(block.Payload))

	a.queries.RecordActivity(block.Height, result.OwnerKeys)
	a.queries.RecordBlock(len(block.Payload)+len(events.Encoded), result.Summary.Records.Receipts)
	a.watches.HandleCommit(events)
	a.pool.RemoveCommitted(result.HasUndecidedOrder)
	result.ReadPoint.Resolve(true)
	// Consensus may execute the next block before it returns to Advance.
	a.queries.ServeDeferred()
	a.detector.HandleCommit(inputs.Deliveries)
	inputs.Release()
	block.Decoded = nil
	progress.HasBacklog = a.monitor.HasBacklog()
	return progress
}

func (a application) HasIdleCPU() bool { return a.pacer.HasIdleCPU() }

func (a application) CreditProgress(quotaAllowance time.Duration) {
	a.pool.CreditProgress(quotaAllowance)
}

func (a application) OldestPendingTime() (since clock.Instant, found bool) {
	since = a.getOldestPendingTime()
	return since, since != clock.Never
}
