package replica

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// executedBlock collects the output of a block that is not yet committed.
type executedBlock struct {
	time      receipt.Timestamp
	inputs    *blockInputs
	channels  *channel.State
	events    *blockEvents
	indexKeys []uint64
	// disputeCount is the number of Dispute messages sent.
	disputeCount uint64
}

// SendMessage implements ledger.Output.
func (e *executedBlock) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	if message.PeekKind(encoded) == message.KindDispute {
		e.disputeCount++
	}
	e.channels.Send(to, encoded, urgent)
}

// EmitEvent implements ledger.Output.
func (e *executedBlock) EmitEvent(encoded []byte) {
	e.events.encoded = codec.AppendBytes(e.events.encoded, encoded)
}

// AddIndexKey implements ledger.Output.
func (e *executedBlock) AddIndexKey(key uint64) { e.indexKeys = append(e.indexKeys, key) }

// executeBlock applies block in a new transaction and returns its header.
func (r *Replica) executeBlock(block *consensus.Block) proof.Header {
	if !r.inputs.isFor(block.Payload) {
		// A payload that does not decode executes as an empty one on every replica.
		r.inputs, _ = r.decodeInputs(block.Payload, false)
	}
	if errors.Is(r.inputs.parseErr, ledger.ErrUnknownRulesVersion) {
		// CheckBlock refuses such a proposal, so a quorum of other replicas has accepted this one.
		r.halt(fmt.Errorf("block at height %d: %w", block.Height, r.inputs.parseErr))
	}
	header := proof.Header{
		Network: r.config.Genesis.Network, Ledger: r.config.ID.Ledger, Epoch: r.ledger.KeyEpoch(),
		Height: block.Height, Parent: block.Parent, Time: block.Time, InputsDigest: block.Hash(),
	}
	events := &blockEvents{encoded: make([]byte, 0, len(block.Payload)/2)}
	r.executed = &executedBlock{
		time: block.Time, inputs: r.inputs, channels: r.channels, events: events, indexKeys: make([]uint64, 0, len(block.Payload)/64),
	}

	r.tables.Begin()
	r.channels.BeginBlock(&r.committed.Header, block.Time)
	r.prepareBatches(r.inputs, func() {
		batches := r.applyDeliveries(r.inputs)
		context := ledger.BlockContext{Height: block.Height, Time: block.Time, Unresponsive: r.channels.Unresponsive(), RulesVersion: r.inputs.rulesVersion}
		r.executor.ExecuteBlock(context, r.inputs.requests, batches, r.executed)
	})
	var err error
	r.runBlockTasks(block.Payload, append([]func(){func() { err = events.buildTree() }}, r.channels.ListHashingTasks()...)...)
	r.halt(err)
	header.EventsRoot, header.ChannelsRoot = events.tree.Root(), r.channels.FinishBlock()
	r.recordBlockSize(block)
	header.WritesDigest, err = r.tables.WriteDigest()
	r.halt(err)
	return header
}

// applyDeliveries advances the channels and returns the batches that no earlier delivery had.
func (r *Replica) applyDeliveries(inputs *blockInputs) []ledger.PreparedBatch {
	batches, end := make([]ledger.PreparedBatch, 0, len(inputs.batches)), 0
	for _, delivery := range inputs.deliveries {
		end += len(delivery.Batches)
		// The new batches are always a suffix of the delivery.
		newCount := len(r.channels.ApplyDelivery(delivery))
		batches = append(batches, inputs.batches[end-newCount:end]...)
	}
	return batches
}

func (r *Replica) revertBlock() {
	r.tables.Rollback()
	r.executed = nil
}

// commitBlock makes the executed block final. Its events have their certified header.
func (r *Replica) commitBlock(block *consensus.Block) {
	events := r.executed.events
	r.executed, r.inputs = nil, nil
	if r.halt(r.tables.Commit()); r.err != nil {
		return
	}
	r.committed = events.certified
	if r.ledger.KeyEpoch() != r.committed.Header.Epoch {
		r.halt(r.learnOwnKeys(events))
	}
	r.adoptState()
	r.maybeTakeSnapshot(block)
}

// adoptState updates what is derived from replicated state, after a commit or
// after a snapshot has replaced tables and committed.
func (r *Replica) adoptState() {
	r.committedAt, r.ledgerTimer = r.now, r.ledger.NextTimer()
	if manifest := r.ledger.Manifest(); manifest.Version > r.config.Keyring.Manifest().Version {
		if err := r.config.Keyring.UpdateManifest(manifest); err != nil {
			r.logger.Error("the committed manifest conflicts with the local one", "error", err)
		}
	}
	if r.committed.Header.Height > 0 {
		certified := r.committed
		r.endpoint.HandleCommit(r.now, &certified)
		r.congestedPeers = r.endpoint.FindCongestedPeers()
	}
}

func (r *Replica) learnOwnKeys(events *blockEvents) error {
	for index, event := range events.list {
		if kind, _, _ := message.PeekOutcome(event); kind == message.EventKeysChanged {
			change := events.proveEvent(index)
			if err := r.config.Keyring.AddEpochChange(&change); err != nil {
				return err
			}
		}
	}
	return nil
}
