package execution

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// typicalEventBytes is a little below the mean size of the events of transfers.
const typicalEventBytes = 64

// Result collects the output of an executed block.
type Result struct {
	Inputs *Inputs
	Events *blockdata.Events
	// DisputeCount is the number of Dispute messages sent.
	DisputeCount uint64
	// OwnerKeys is the result of ledger.Ledger.CopyOwnerKeys.
	OwnerKeys []uint64
	// HasUndecidedOrder is that of ledger.Ledger.
	HasUndecidedOrder bool
	// ExecutedRequests is the result of ledger.Ledger.ListExecutedRequests.
	ExecutedRequests []ledger.PreparedRequest
	Summary          *Summary
	ReadPoint        *eventloop.ReadPoint
	ChannelOutput    *channel.BlockOutput

	// parentSummary and parentReadPoint return to use if the block is reverted.
	parentSummary   *Summary
	parentReadPoint *eventloop.ReadPoint
	isBarrier       bool
	channels        *channel.State
	indexKeys       []uint64
}

// SendMessage implements ledger.Output.
func (r *Result) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	if wire.PeekKind(encoded) == message.KindDispute {
		r.DisputeCount++
	}
	r.channels.Send(to, encoded, urgent)
}

// EmitEvent implements ledger.Output.
func (r *Result) EmitEvent(encoded []byte) { r.Events.AppendEvent(encoded) }

// AddIndexKey implements ledger.Output.
func (r *Result) AddIndexKey(key uint64) { r.indexKeys = append(r.indexKeys, key) }

// ListIndexKeys returns the keys under which the archive indexes the block.
func (r *Result) ListIndexKeys() []uint64 {
	return gossip.AppendIndexKeys(r.indexKeys, r.Inputs.Deliveries)
}

// SplitIndexKeys returns the index keys whose fingerprints the log stores, and the others with OwnerKeys. Nothing reads
// those fingerprints, but snapshots cover their last block's, so blocks that an earlier release may have committed keep them.
func (r *Result) SplitIndexKeys() (stored, other []uint64) {
	if r.Summary.RulesVersion < legacy.UpgradeRulesVersion {
		return r.ListIndexKeys(), r.OwnerKeys
	}
	return nil, append(r.ListIndexKeys(), r.OwnerKeys...)
}

// ExecuteBlock applies block, whose payload decodes to inputs, after the last executed one and returns its header. It needs the tables.
func (e *Engine) ExecuteBlock(block *consensus.Block, inputs *Inputs) proof.Header {
	if errors.Is(inputs.parseErr, ledger.ErrUnknownRulesVersion) {
		// VerifyPayload refuses such a proposal, so a quorum of other replicas has accepted this one.
		e.loop.Halt(fmt.Errorf("block at height %d: %w", block.Height, inputs.parseErr))
	}
	e.commitSavepoints()
	parent := e.executedSummary
	header := proof.Header{
		Network: e.config.Ledger.Genesis.Network, Ledger: e.config.Ledger.ID, Epoch: e.ledger.KeyEpoch(),
		Height: block.Height, Time: block.Time, InputsDigest: block.Hash(),
	}
	if parent.Header.Height > 0 {
		header.Parent = parent.Header.Hash()
	}
	eventBytes := len(block.Payload) * max(e.eventBytesPercent, 50) / 100
	events := &blockdata.Events{Encoded: make([]byte, 0, eventBytes), List: make([][]byte, 0, eventBytes/typicalEventBytes)}
	e.executed = &Result{
		Inputs: inputs, Events: events, channels: e.channels, indexKeys: make([]uint64, 0, len(block.Payload)/64),
	}

	rulesVersion := max(parent.RulesVersion, inputs.RulesVersion)
	if legacy.UsesFormatVersion1(rulesVersion) {
		e.tables.BeginVersion1()
	} else {
		e.tables.Begin()
	}
	e.channels.BeginBlock(&parent.Header, block.Time)
	if legacy.HasHeartbeats(parent.RulesVersion) {
		e.channels.ExcludeOutage(parent.Header.Time)
	}
	var contents *compaction.ContentsDigest
	e.runBlockTasks(block.Payload, func() { e.applyInputs(block, inputs, rulesVersion) }, func() {
		if legacy.HasContentsDigest(rulesVersion) {
			contents = new(compaction.ComputeContentsDigest(block.Encoded()))
		}
	})
	e.channels.DropOutboxes(e.ledger.RetiredLedgers())
	e.hashOutputs(block.Payload, events)
	header.EventsRoot, header.ChannelsRoot = events.Root(), e.channels.FinishBlock()
	e.eventBytesPercent = min(110*len(events.Encoded)/max(len(block.Payload), 1), 100)
	e.addLogBytes(blockOverheadBytes + len(block.Payload) + len(events.Encoded))
	var err error
	header.WritesDigest, err = e.tables.WriteDigest()
	e.loop.Halt(err)
	if contents != nil {
		contents.StoreIn(&header)
	}
	e.finishBlock(&header, rulesVersion)
	return header
}

// hashOutputs hashes the events and the sent batches. Those of a large block share one round of tasks.
func (e *Engine) hashOutputs(payload []byte, events *blockdata.Events) {
	batchTasks := e.channels.ListHashingTasks()
	if len(payload) < parallelPayloadBytes {
		events.HashList(nil)
		e.runBlockTasks(payload, batchTasks...)
		return
	}
	events.HashList(func(subtreeCount int, hashSubtree func(index int)) {
		e.loop.RunParallelFirst(len(batchTasks)+subtreeCount, func(index int) {
			if index < len(batchTasks) {
				batchTasks[index]()
			} else {
				hashSubtree(index - len(batchTasks))
			}
		})
	})
}

func (e *Engine) applyInputs(block *consensus.Block, inputs *Inputs, rulesVersion uint8) {
	if isLegacyBlock(e.executedSummary, inputs) {
		e.executeLegacyBlock(block, inputs)
		return
	}
	e.prepareBatches(inputs, func() {
		batches := e.applyDeliveries(inputs)
		context := ledger.BlockContext{
			Height: block.Height, Time: block.Time, Unresponsive: e.channels.Unresponsive(), RulesVersion: rulesVersion, IsSerial: inputs.IsSerial,
		}
		e.executor.ExecuteBlock(context, inputs.Requests, batches, e.executed)
		e.executed.OwnerKeys, e.executed.HasUndecidedOrder = e.ledger.CopyOwnerKeys(), e.ledger.HasUndecidedOrder()
	})
}

// applyDeliveries advances the channels and returns the batches that no earlier delivery had.
func (e *Engine) applyDeliveries(inputs *Inputs) []ledger.PreparedBatch {
	batches, end := make([]ledger.PreparedBatch, 0, len(inputs.Batches)), 0
	for _, delivery := range inputs.Deliveries {
		end += len(delivery.Batches)
		// The new batches are always a suffix of the delivery.
		newCount := len(e.channels.ApplyDelivery(delivery))
		batches = append(batches, inputs.Batches[end-newCount:end]...)
	}
	return batches
}
