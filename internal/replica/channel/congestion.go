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
		if id, peer := label.LedgerID(index), &e.peers[index]; peer.sentCount > peer.acknowledgedCount && peer.waitingSince > limit {
			oldest := codec.NewReader(e.config.State.readBatch(id, peer.acknowledgedCount+1).encoded)
			if sendTime := receipt.Timestamp(oldest.ReadUint64()); sendTime < limit {
				congested.Add(id)
			}
		}
	}
	return congested
}
