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
// After a restart, only the batches of later blocks count.
func (e *Endpoint) FindCongestedPeers() (congested label.Set) {
	limit := e.certified.Header.Time.Add(-congestionDelay)
	for index := range e.peers {
		id, peer := label.LedgerID(index), &e.peers[index]
		cachedCount := uint64(len(e.outboxes.getRecords(id)))
		if cachedCount == 0 || peer.waitingSince <= limit {
			continue
		}
		oldest := codec.NewReader(e.readBatch(id, peer.sentCount-cachedCount+1).encoded)
		if receipt.Timestamp(oldest.ReadUint64()) < limit {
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
