package consensus

import (
	"slices"

	"github.com/tevora-clearing/tessera/proof"
)

// Limits of the uncommitted blocks that a replica keeps. Past them it drops a
// block and fetches it later. The next height is exempt from the byte limit.
const (
	maxBufferedHeights      = 128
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
	blocks    [proof.ReplicaCount]*Block // by sender
}

func (b *blockBuffer) getSlot(offset uint64) *bufferSlot {
	for uint64(len(b.slots)) <= offset {
		b.slots = append(b.slots, bufferSlot{})
	}
	return &b.slots[offset]
}

func (b *blockBuffer) addBlock(offset uint64, from uint8, block *Block) {
	if offset >= maxBufferedHeights || offset > 0 && b.peerBytes[from]+len(block.Payload) > maxBufferedBytesPerPeer {
		return
	}
	slot := b.getSlot(offset)
	if replaced := slot.blocks[from]; replaced != nil {
		b.peerBytes[from] -= len(replaced.Payload)
	}
	slot.blocks[from] = block
	b.peerBytes[from] += len(block.Payload)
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
	for _, block := range b.slots[offset].blocks {
		if block != nil && block.Hash() == hash {
			return block
		}
	}
	return nil
}

func (b *blockBuffer) hasNextBlockLargerThan(payloadBytes int) bool {
	return len(b.slots) > 0 && slices.ContainsFunc(b.slots[0].blocks[:], func(block *Block) bool { return block != nil && len(block.Payload) > payloadBytes })
}

// listCertifiedBlocks returns the consecutive certified blocks from the next height on.
func (b *blockBuffer) listCertifiedBlocks() (blocks []*Block) {
	for offset, slot := range b.slots {
		if slot.certified == nil {
			break
		}
		block := b.findBlock(uint64(offset), slot.certified.Header.InputsDigest)
		if block == nil {
			break
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func (b *blockBuffer) dropNextHeight() {
	for from, block := range b.getSlot(0).blocks {
		if block != nil {
			b.peerBytes[from] -= len(block.Payload)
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
