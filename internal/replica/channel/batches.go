package channel

import (
	"bytes"

	"github.com/tevora-clearing/tessera/internal/common/batchhash"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// hashingTaskBytes is the size of messages that is worth a thread's wake-up.
	hashingTaskBytes = 64 << 10
	// typicalPrefixBytes covers what precedes the messages in nearly every outbox record.
	typicalPrefixBytes = 192
)

// openBatch collects the messages of the current block to one peer.
type openBatch struct {
	// encoded holds each message with a length prefix. The messages alias it or an earlier copy.
	encoded  []byte
	messages [][]byte
	isUrgent bool
	// digest and record, that of the outbox, are set together once the batch is complete.
	digest proof.Hash
	record []byte
}

// Send copies an encoded message into the channel to another ledger. An urgent
// message, one that a client waits for, is not held.
func (s *State) Send(to label.LedgerID, encoded []byte, urgent bool) {
	s.ensurePeer(to)
	s.changedPeers.Add(to)
	batch := &s.openBatches[to]
	if len(batch.encoded)+len(encoded) > s.options.BatchBytes || len(batch.messages) == proof.MaxBatchMessages {
		s.closeBatch(to)
	}
	batch.encoded = codec.AppendBytes(batch.encoded, encoded)
	batch.messages = append(batch.messages, batch.encoded[len(batch.encoded)-len(encoded):])
	batch.isUrgent, batch.record = batch.isUrgent || urgent, nil
}

// ListHashingTasks returns work that FinishBlock would otherwise do batch by batch.
// The tasks may run concurrently with each other, but with no other method of s.
func (s *State) ListHashingTasks() (tasks []func()) {
	groups, size := make([]label.Set, 1), 0
	for id := range s.changedPeers.All() {
		if size >= hashingTaskBytes {
			groups, size = append(groups, label.Set{}), 0
		}
		if open := &s.openBatches[id]; len(open.messages) > 0 {
			groups[len(groups)-1].Add(id)
			size += len(open.encoded)
		}
	}
	for index, peers := range groups {
		if index == len(s.hashers) {
			s.hashers = append(s.hashers, batchhash.Hasher{})
		}
		tasks = append(tasks, func() { s.hashBatches(&s.hashers[index], peers) })
	}
	return tasks
}

func (s *State) hashBatches(hasher *batchhash.Hasher, peers label.Set) {
	for id := range peers.All() {
		hasher.AddBatch(s.peers[id].sentCount, s.time, s.openBatches[id].messages)
	}
	digests := hasher.ComputeDigests()
	for id := range peers.All() {
		s.encodeRecord(id, digests[0])
		digests = digests[1:]
	}
}

// encodeRecord changes only the open batch of peer to.
func (s *State) encodeRecord(to label.LedgerID, digest proof.Hash) {
	peer, open := &s.peers[to], &s.openBatches[to]
	batch := outboxBatch{height: s.height, sentBytes: peer.sentBytes + uint64(len(open.encoded)), digest: digest, before: peer.sent}
	prefix := wire.AppendBatchPrefix(batch.appendPrefix(make([]byte, 0, typicalPrefixBytes), peer.sentCount+1), s.time, len(open.messages))
	open.digest, open.record = digest, bytes.Join([][]byte{prefix, open.encoded}, nil)
}

func (s *State) closeBatch(to label.LedgerID) {
	peer, open := &s.peers[to], &s.openBatches[to]
	if len(open.messages) == 0 {
		return
	}
	if peer.acknowledgedCount == peer.sentCount {
		peer.waitingSince = s.time
	}
	if open.record == nil {
		s.encodeRecord(to, (&proof.Batch{Time: s.time, Messages: open.messages}).ComputeDigest(peer.sentCount))
	}
	peer.sentCount++
	peer.sentBytes += uint64(len(open.encoded))
	if open.isUrgent {
		peer.urgentCount = peer.sentCount
	}

	key := makeOutboxKey(to, peer.sentCount)
	s.outbox.Put(key[:], open.record)
	s.output.batches = append(s.output.batches, sentBatch{to, open.record})

	peer.sent.addBatch(peer.sentCount, open.digest)
	if countUpdatedLevels(peer.sentCount) > 1 {
		peer.upperLevels = peer.sent.foldLevels(1)
	}
	*open = openBatch{encoded: open.encoded[:0], messages: open.messages[:0]}
}
