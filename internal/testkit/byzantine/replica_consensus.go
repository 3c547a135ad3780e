package byzantine

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
)

const oldPayloadCount = 16

// variant is the second block of an equivocating leader's round.
type variant struct {
	block *consensus.Block
	// receivers get block instead of the replica's own.
	receivers         proof.SignerSet
	lock, partialLock consensus.Lock
	// oldPayloads is a sample of earlier proposals.
	oldPayloads [oldPayloadCount][]byte
}

func parseConsensusFrame(frame []byte) consensus.Message {
	if hasKind(frame, replica.FrameConsensus) {
		if message, err := consensus.ParseMessage(frame[1:]); err == nil {
			return message
		}
	}
	return nil
}

func encodeConsensusFrame(message consensus.Message) []byte {
	return consensus.EncodeFrame(replica.FrameConsensus, message)
}

func (r *Replica) getDomain() consensus.Domain {
	return consensus.Domain{Network: r.config.Keyring.Network(), Ledger: r.config.ID.Ledger}
}

func (r *Replica) signPrepare(view uint64, block *consensus.Block) consensus.RoundSignature {
	signed := r.config.Signer.Sign(r.getDomain().PrepareDigest(view, block.Height, block.Hash()))
	return consensus.RoundSignature{View: view, Height: block.Height, Signature: signed}
}

// observeConsensus prepares every proposal, and locks the variant block.
func (r *Replica) observeConsensus(from proof.ReplicaID, message consensus.Message) {
	switch message := message.(type) {
	case *consensus.Proposal:
		if r.behavior.has(Equivocate) {
			r.variant.oldPayloads[r.random.IntN(oldPayloadCount)] = message.Block.Payload
			r.host.Send(from, encodeConsensusFrame(&consensus.Prepare{RoundSignature: r.signPrepare(message.View, message.Block)}))
		}
	case *consensus.Prepare:
		lock := &r.variant.lock
		if message.IsPartial {
			lock = &r.variant.partialLock
		}
		if !r.variant.receivers.Contains(from.Index) || message.View != lock.View() || message.Height != lock.Height {
			return
		}
		lock.Prepares.AddSignature(from.Index, message.Signature)
		if lock.Prepares.Signers.IsQuorum() {
			r.host.Send(from, encodeConsensusFrame(lock))
		}
	}
}

// alterConsensus may change an outgoing message, and reports whether it did.
func (r *Replica) alterConsensus(to proof.ReplicaID, message consensus.Message) bool {
	switch message := message.(type) {
	case *consensus.Proposal:
		if r.behavior.has(Equivocate) || r.behavior.has(HideLocks) && len(message.Reports) > 0 {
			return r.substituteVariant(to, message)
		}
	case *consensus.Report:
		if lock := message.Signed.Lock; lock != nil && r.behavior.has(HideLocks) {
			message.Signed.Lock = nil
			message.Signed.Signature = r.config.Signer.Sign(r.getDomain().ReportDigest(message.View, lock.Height-1, nil))
			return true
		}
	case *consensus.Status:
		if r.drawLie(Corrupt, 32) {
			message.RequestedView += r.random.Uint64() >> r.random.IntN(128)
			message.CommittedHeight += r.random.Uint64() >> r.random.IntN(128)
			return true
		}
	}
	return false
}

func (r *Replica) substituteVariant(to proof.ReplicaID, proposal *consensus.Proposal) bool {
	own, v := proposal.Block, &r.variant
	if v.block == nil || v.lock.View() != proposal.View || v.lock.Height != own.Height {
		v.block = &consensus.Block{Height: own.Height, Parent: own.Parent, Time: own.Time + 1, Payload: own.Payload}
		if len(own.Payload) > 0 && r.drawLie(Corrupt, 4) {
			v.block.Payload = r.flipBit(own.Payload)
		} else if r.drawLie(Equivocate, 2) {
			v.block.Payload = r.mixPayload(own.Payload)
			v.block.Time = own.Time.Add(time.Duration(r.random.Int64N(int64(time.Second))))
		}
		v.lock = consensus.Lock{Height: own.Height, BlockHash: v.block.Hash(), Prepares: proof.Certificate{View: proposal.View}}
		v.partialLock = v.lock
		v.partialLock.IsPartial = true
		v.lock.Prepares.AddSignature(r.config.ID.Index, r.signPrepare(proposal.View, v.block).Signature)
		v.receivers = proof.SignerSet(r.random.Uint32())
	}
	if !v.receivers.Contains(to.Index) {
		return false
	}
	proposal.Block = v.block
	return true
}

// mixPayload returns a valid payload that no honest leader builds: inputs of
// own and of an earlier proposal, repeated, omitted and in any order.
func (r *Replica) mixPayload(own []byte) []byte {
	var all blockdata.Payload
	slot := &r.variant.oldPayloads[r.random.IntN(oldPayloadCount)]
	for _, encoded := range [...][]byte{own, *slot} {
		if payload, err := blockdata.ParsePayload(encoded); err == nil {
			all.Requests, all.Deliveries = append(all.Requests, payload.Requests...), append(all.Deliveries, payload.Deliveries...)
			all.RulesVersion = max(all.RulesVersion, payload.RulesVersion)
		}
	}
	*slot = own
	drawSample := func(inputs [][]byte) (sample [][]byte) {
		for range inputs {
			sample = append(sample, inputs[r.random.IntN(len(inputs))])
		}
		return sample
	}
	mixed := blockdata.Payload{Requests: drawSample(all.Requests), Deliveries: drawSample(all.Deliveries), RulesVersion: all.RulesVersion}
	return mixed.Encode()
}
