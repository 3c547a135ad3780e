package channel

import (
	"github.com/tevora-clearing/tessera/label"
)

const (
	// maxCachedOutboxBytes holds over half a second of the busiest ledger's messages at 500,000 transfers/s.
	maxCachedOutboxBytes      = 48 << 20
	cachedRecordOverheadBytes = 32
)

// outboxCache holds the latest committed, unacknowledged batches of each channel,
// so that sending does not wait for the tables. The zero value is empty.
type outboxCache struct {
	byPeer    []cachedOutbox
	sizeBytes int
}

type cachedOutbox struct {
	// records ends with the channel's last committed batch.
	records   [][]byte
	sizeBytes int
}

func (c *outboxCache) getRecords(peer label.LedgerID) [][]byte {
	if int(peer) >= len(c.byPeer) {
		return nil
	}
	return c.byPeer[peer].records
}

func (c *outboxCache) addRecord(peer label.LedgerID, record []byte) {
	for len(c.byPeer) <= int(peer) {
		c.byPeer = append(c.byPeer, cachedOutbox{})
	}
	outbox := &c.byPeer[peer]
	outbox.records = append(outbox.records, record)
	outbox.sizeBytes += len(record) + cachedRecordOverheadBytes
	c.sizeBytes += len(record) + cachedRecordOverheadBytes
}

// keepLast drops all but the last recordCount records of peer.
func (c *outboxCache) keepLast(peer label.LedgerID, recordCount uint64) {
	for uint64(len(c.getRecords(peer))) > recordCount {
		c.dropFirst(&c.byPeer[peer])
	}
}

func (c *outboxCache) dropFirst(outbox *cachedOutbox) {
	outbox.sizeBytes -= len(outbox.records[0]) + cachedRecordOverheadBytes
	c.sizeBytes -= len(outbox.records[0]) + cachedRecordOverheadBytes
	outbox.records[0], outbox.records = nil, outbox.records[1:]
}

// evictExcess shortens the largest outboxes, so that a dead peer does not displace the others.
func (c *outboxCache) evictExcess() {
	for c.sizeBytes > maxCachedOutboxBytes {
		largest := &c.byPeer[0]
		for index := range c.byPeer {
			if c.byPeer[index].sizeBytes > largest.sizeBytes {
				largest = &c.byPeer[index]
			}
		}
		c.dropFirst(largest)
	}
}

// isOutboxCached reports whether readBatch needs no table for peer id.
func (e *Endpoint) isOutboxCached(id label.LedgerID) bool {
	return uint64(len(e.outboxes.getRecords(id))) == e.peers[id].sentCount-e.peers[id].acknowledgedCount
}

// readBatch is State.readBatch for a committed batch.
func (e *Endpoint) readBatch(id label.LedgerID, count uint64) outboxBatch {
	records := e.outboxes.getRecords(id)
	if laterCount := e.peers[id].sentCount - count; laterCount < uint64(len(records)) {
		return decodeOutboxBatch(records[len(records)-1-int(laterCount)], count)
	}
	return e.config.State.readBatch(id, count)
}
