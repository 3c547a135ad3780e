package channel

import (
	"github.com/tevora-clearing/tessera/internal/common/batchhash"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// State is the replicated state of one ledger's channels. For each block, inside
// a transaction of the store, call BeginBlock, then ApplyDelivery and Send as
// needed, then FinishBlock.
type State struct {
	self         label.LedgerID
	options      Options
	countLedgers func() int
	store        *table.Store
	peerTable    *table.Table
	outbox       *table.Table
	// links is a ring of the parent hash and body digest of recent headers.
	links *table.Table

	// peers and leaves cache peerTable, up to the highest peer in it, as of generation.
	peers      []peerState
	leaves     []proof.Hash
	generation uint64

	height       uint64
	time         receipt.Timestamp
	changedPeers label.Set
	openBatches  []openBatch // By peer.
	record       []byte
	output       *BlockOutput
	hashers      []batchhash.Hasher // By hashing task.
}

// NewState declares the channel tables of ledger self in store. countLedgers
// returns the size of the replicated manifest.
func NewState(store *table.Store, self label.LedgerID, countLedgers func() int, options Options) *State {
	return &State{
		self: self, options: options, countLedgers: countLedgers, store: store, generation: store.Generation(),
		peerTable: store.NewTable("channel/peers", 1, peerStateSize),
		outbox:    store.NewBlobTable("channel/outbox", outboxKeySize).SpillAbove(options.OutboxMemoryBytes),
		links:     store.NewTable("channel/links", linkKeySize, 2*len(proof.Hash{})),
	}
}

// refreshCache reloads the peers after a rollback or a restore.
func (s *State) refreshCache() {
	if s.generation == s.store.Generation() {
		return
	}
	s.generation, s.peers, s.leaves, s.openBatches = s.store.Generation(), s.peers[:0], s.leaves[:0], nil
	s.peerTable.Scan(0, func(key, value []byte) bool {
		id := label.LedgerID(key[0])
		peer := s.ensurePeer(id)
		*peer = decodePeerState(value)
		s.leaves[id] = peer.hashLeaf(id)
		return true
	})
}

func (s *State) ensurePeer(id label.LedgerID) *peerState {
	for len(s.peers) <= int(id) {
		s.leaves = append(s.leaves, emptyPeer.hashLeaf(label.LedgerID(len(s.peers))))
		s.peers, s.openBatches = append(s.peers, emptyPeer), append(s.openBatches, openBatch{})
	}
	return &s.peers[id]
}

// BeginBlock starts the block after parent, which is the zero Header at genesis.
func (s *State) BeginBlock(parent *proof.Header, time receipt.Timestamp) {
	s.refreshCache()
	s.height, s.time, s.changedPeers, s.output = parent.Height+1, time, label.Set{}, new(BlockOutput)
	if parent.Height > 0 {
		key, body := makeLinkKey(parent.Height), parent.BodyDigest()
		s.record = append(append(s.record[:0], parent.Parent[:]...), body[:]...)
		s.links.Put(key[:], s.record)
		s.output.parentLink = headerLink{parent.Parent, body}
	}
}

// isAddressedTo reports whether delivery is from a known peer to ledger self.
func isAddressedTo(delivery *proof.Delivery, self label.LedgerID, ledgerCount int) bool {
	return delivery.Receiver == self && delivery.Sender() != self && int(delivery.Sender()) < ledgerCount
}

// ApplyDelivery applies the acknowledgement of a verified delivery, and returns
// those of its batches that are next on the channel, each exactly once.
func (s *State) ApplyDelivery(delivery *proof.Delivery) []proof.Batch {
	if !isAddressedTo(delivery, s.self, s.countLedgers()) {
		return nil
	}
	id := delivery.Sender()
	s.changedPeers.Add(id)
	peer := s.ensurePeer(id)
	previousCount, previousHeight := peer.acknowledgedCount, peer.linkedHeight
	batches := peer.advancePositions(delivery)
	if peer.linkedHeight > previousHeight {
		peer.linkedAtHeight = s.height
	}
	if peer.acknowledgedCount > previousCount {
		s.trimOutbox(id, previousCount)
	}
	return batches
}

// trimOutbox deletes the batches that peer id has acknowledged after the first previousCount.
func (s *State) trimOutbox(id label.LedgerID, previousCount uint64) {
	peer := &s.peers[id]
	last := s.readBatch(id, peer.acknowledgedCount)
	peer.acknowledgedBytes, peer.acknowledgedHeight, peer.waitingSince = last.sentBytes, last.height, s.time
	for count := previousCount + 1; count <= peer.acknowledgedCount; count++ {
		key := makeOutboxKey(id, count)
		s.outbox.Delete(key[:])
	}
}

// DropOutboxes treats everything sent to peers as acknowledged, including this block's messages.
func (s *State) DropOutboxes(peers label.Set) {
	for id := range peers.All() {
		if int(id) >= len(s.peers) {
			return
		}
		s.closeBatch(id)
		peer := &s.peers[id]
		previousCount := peer.acknowledgedCount
		if previousCount < peer.sentCount {
			peer.acknowledgedCount = peer.sentCount
			s.trimOutbox(id, previousCount)
			s.changedPeers.Add(id)
		}
	}
}

// Unresponsive returns the peers that, as of the current block, have had
// unacknowledged batches and acknowledged none for UnresponsiveTimeout.
func (s *State) Unresponsive() (peers label.Set) {
	for id := range s.peers {
		peer := &s.peers[id]
		if peer.acknowledgedCount < peer.sentCount && s.time.Sub(peer.waitingSince) > s.options.UnresponsiveTimeout {
			peers.Add(label.LedgerID(id))
		}
	}
	return peers
}

// FinishBlock stores the block's batches and returns Header.ChannelsRoot.
func (s *State) FinishBlock() proof.Hash {
	s.output.ledgerCount, s.output.leafCount, s.output.peers = s.countLedgers(), len(s.leaves), make([]peerOutput, 0, s.changedPeers.Len())
	for id := range s.changedPeers.All() {
		s.closeBatch(id)
		s.leaves[id] = s.peers[id].hashLeaf(id)
		s.record = s.peers[id].appendTo(s.record[:0])
		s.peerTable.Put([]byte{byte(id)}, s.record)
		s.output.peers = append(s.output.peers, peerOutput{id, s.peers[id], s.leaves[id]})
	}
	return merkle.ComputeRoot(s.leaves)
}

// readBatch returns the batch that brought the count sent to peer to count. Its
// encoded field is empty if the batch has been acknowledged.
func (s *State) readBatch(peer label.LedgerID, count uint64) outboxBatch {
	key := makeOutboxKey(peer, count)
	record, found := s.outbox.Get(key[:])
	if !found {
		return outboxBatch{}
	}
	return decodeOutboxBatch(record, count)
}
