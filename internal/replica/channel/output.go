package channel

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// BlockOutput is what one block has changed in State. It is immutable, and
// lets an Endpoint follow the commits while State holds later blocks.
type BlockOutput struct {
	// parentLink is that of the previous block.
	parentLink headerLink
	// ledgerCount is the size of the manifest, and leafCount that of the channels' tree.
	ledgerCount, leafCount int
	peers                  []peerOutput
	// batches are in the order of sending.
	batches []sentBatch
}

type peerOutput struct {
	id    label.LedgerID
	state peerState
	leaf  proof.Hash
}

type sentBatch struct {
	peer label.LedgerID
	// record is the outboxBatch as the table stores it.
	record []byte
}

// headerLink extends a chain of header hashes by one height.
type headerLink struct{ parent, body proof.Hash }

// Output returns the changes of the block that FinishBlock has just finished.
func (s *State) Output() *BlockOutput { return s.output }

// loadState replaces the committed positions and links with those in the tables.
func (e *Endpoint) loadState() {
	state := e.config.State
	state.refreshCache()
	e.peers, e.leaves = append(e.peers[:0], state.peers...), append(e.leaves[:0], state.leaves...)
	e.ledgerCount, e.outboxes = state.countLedgers(), outboxCache{}
	state.links.Scan(0, func(key, value []byte) bool {
		e.links[parseLinkKey(key)] = headerLink{proof.Hash(value), proof.Hash(value[len(proof.Hash{}):])}
		return true
	})
}

// applyOutput advances the committed positions and links to those of the block at height.
func (e *Endpoint) applyOutput(height uint64, output *BlockOutput) {
	e.ledgerCount, e.links[(height-1)%linkSlotCount] = output.ledgerCount, output.parentLink
	for id := len(e.peers); id < output.leafCount; id++ {
		e.peers, e.leaves = append(e.peers, emptyPeer), append(e.leaves, emptyPeer.hashLeaf(label.LedgerID(id)))
	}
	e.recentBatchCount += len(output.batches)
	for _, batch := range output.batches {
		e.outboxes.addRecord(batch.peer, batch.record)
	}
	for index := range output.peers {
		peer := &output.peers[index]
		e.peers[peer.id], e.leaves[peer.id] = peer.state, peer.leaf
		e.outboxes.keepLast(peer.id, peer.state.sentCount-peer.state.acknowledgedCount)
	}
	e.outboxes.evictExcess()
}
