package consensus

import (
	"slices"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Limits of the uncommitted blocks that a replica keeps. Past them it drops a
// block and fetches it later. The next height is exempt from the byte limit.
const (
	maxBufferedHeights      = 512
	maxBufferedBytesPerPeer = 32 << 20
)

// blockBuffer holds received blocks and verified certificates. An offset is a
// height less the next height to commit.
type blockBuffer struct {
	slots     []bufferSlot
	peerBytes [proof.ReplicaCount]int
}

type bufferSlot struct {
	certified *proof.CertifiedHeader
	received  [proof.ReplicaCount]receivedBlock
}

// receivedBlock is what one peer has sent for one height, so that a liar displaces only its own messages.
type receivedBlock struct {
	block *Block
	// proposal is that of block, until the replica has accepted or rejected it. arrivalTime is on the wall clock.
	proposal    *Proposal
	arrivalTime receipt.Timestamp
	lock        *Lock
}

func (b *blockBuffer) getSlot(offset uint64) *bufferSlot {
	for uint64(len(b.slots)) <= offset {
		b.slots = append(b.slots, bufferSlot{})
	}
	return &b.slots[offset]
}

// addBlock returns where it has stored block, or nil.
func (b *blockBuffer) addBlock(offset uint64, from uint8, block *Block) *receivedBlock {
	if offset >= maxBufferedHeights {
		return nil
	}
	held := &b.getSlot(offset).received[from]
	peerBytes := b.peerBytes[from] + len(block.Payload)
	if held.block != nil {
		peerBytes -= len(held.block.Payload)
	}
	if offset > 0 && peerBytes > maxBufferedBytesPerPeer {
		return nil
	}
	held.block, held.proposal, b.peerBytes[from] = block, nil, peerBytes
	return held
}

// addProposal keeps an earlier proposal of the same or a later view.
func (b *blockBuffer) addProposal(offset uint64, from uint8, proposal *Proposal, arrivalTime receipt.Timestamp) {
	if offset < uint64(len(b.slots)) {
		kept := b.slots[offset].received[from].proposal
		if kept != nil && (kept.View > proposal.View || kept.View == proposal.View && getHeight(kept.Parent) >= getHeight(proposal.Parent)) {
			return
		}
	}
	if held := b.addBlock(offset, from, proposal.Block); held != nil {
		held.proposal, held.arrivalTime = proposal, arrivalTime
	}
}

func (b *blockBuffer) addLock(offset uint64, from uint8, lock *Lock) {
	if offset >= maxBufferedHeights {
		return
	}
	if held := &b.getSlot(offset).received[from]; lock.outranks(held.lock) {
		held.lock = lock
	}
}

func (b *blockBuffer) addCertificate(offset uint64, certified *proof.CertifiedHeader) {
	if offset < maxBufferedHeights {
		b.getSlot(offset).certified = certified
	}
}

func (b *blockBuffer) getCertificate(offset uint64) *proof.CertifiedHeader {
	if offset >= uint64(len(b.slots)) {
		return nil
	}
	return b.slots[offset].certified
}

func (b *blockBuffer) findBlock(offset uint64, hash proof.Hash) *Block {
	if offset >= uint64(len(b.slots)) {
		return nil
	}
	for _, held := range &b.slots[offset].received {
		if held.block != nil && held.block.Hash() == hash {
			return held.block
		}
	}
	return nil
}

func (b *blockBuffer) hasNextBlockLargerThan(payloadBytes int) bool {
	return len(b.slots) > 0 && slices.ContainsFunc(b.slots[0].received[:], func(held receivedBlock) bool {
		return held.block != nil && len(held.block.Payload) > payloadBytes
	})
}

func (b *blockBuffer) dropNextHeight() {
	for from, held := range &b.getSlot(0).received {
		if held.block != nil {
			b.peerBytes[from] -= len(held.block.Payload)
		}
	}
	b.slots = slices.Delete(b.slots, 0, 1)
}

func (b *blockBuffer) dropCertificatesBefore(epoch uint32) {
	for offset, slot := range b.slots {
		if slot.certified != nil && slot.certified.Header.Epoch < epoch {
			b.slots[offset].certified = nil
		}
	}
}
