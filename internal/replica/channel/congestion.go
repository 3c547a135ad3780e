package channel

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// congestionDelay exceeds the acknowledgement time of a distant, busy peer.
const congestionDelay = 2 * time.Second

// FindCongestedPeers returns the peers that acknowledge batches, but more slowly
// than they are sent. A silent peer is not congested: it becomes unresponsive.
// Call it right after HandleCommit.
func (e *Endpoint) FindCongestedPeers() (congested label.Set) {
	limit := e.certified.Header.Time.Add(-congestionDelay)
	for index := range e.peers {
		id, peer, sender := label.LedgerID(index), &e.peers[index], &e.senders[index]
		if peer.sentCount == peer.acknowledgedCount || peer.waitingSince <= limit || sender.minBatchTime >= limit {
			continue
		}
		oldest := codec.NewReader(e.config.State.readBatch(id, peer.acknowledgedCount+1).encoded)
		sender.minBatchTime = receipt.Timestamp(oldest.ReadUint64())
		if sender.minBatchTime < limit {
			congested.Add(id)
		}
	}
	return congested
}

// FindFullPeers returns the peers, other than silent ones, with so many unacknowledged
// bytes that they acknowledge at once. More bytes in flight would only queue.
func (e *Endpoint) FindFullPeers() (full label.Set) {
	for index := range e.peers {
		peer := &e.peers[index]
		isSilent := e.certified.Header.Time.Sub(peer.waitingSince) > congestionDelay
		if !isSilent && peer.sentBytes-peer.acknowledgedBytes >= uint64(e.options.WindowBytes/acknowledgementsPerWindow) {
			full.Add(label.LedgerID(index))
		}
	}
	return full
}
