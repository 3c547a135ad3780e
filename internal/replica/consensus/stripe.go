package consensus

import (
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// One request at a time leaves the link idle while the peer reads its log, and is barely faster than a busy
// ledger. So once responses are large and fast, both other followers serve consecutive ranges at the same time.
const (
	// maxStripeDuration is the slowest response with which a replica does that. It bounds what a liar gains.
	maxStripeDuration = 250 * time.Millisecond
	// maxStripeCount leaves small blocks, whose catch-up is not limited by the link, to single requests.
	maxStripeCount = maxFetchBlocks / 8
	// maxFetchedAheadBytes pauses the fetch, so that the buffer drops no response while execution is slower.
	maxFetchedAheadBytes = maxBufferedBytesPerPeer - 3*maxFetchBytes
)

// measureCertifiedBytes returns the payload size of the uncommitted blocks below the result of findMissingHeight.
func (c *Core) measureCertifiedBytes(missingHeight uint64) (size int) {
	for height := c.getNextHeight(); height < missingHeight; height++ {
		size += len(c.findBlockToExecute(height).Payload)
	}
	return size
}

// updateStripeCount follows a response that had the lowest missing block.
func (c *Core) updateStripeCount(from uint8, responseBytes, blockCount int) {
	transfer := &c.peers[from].transfer
	count := max(maxFetchBytes*blockCount/responseBytes, 1)
	isFull := responseBytes >= maxFetchBytes/2 || blockCount == int(transfer.fetch.Count)
	if !isFull || count > maxStripeCount || c.timers.elapsed-transfer.fetchedAt > maxStripeDuration {
		count = 0
	}
	c.fetch.stripeCount = uint8(count)
}

// maybeAwaitStripe makes a request in flight that covers height the pending one, and reports whether there is any.
func (c *Core) maybeAwaitStripe(height uint64) bool {
	for index := range uint8(proof.ReplicaCount) {
		if transfer := &c.peers[index].transfer; transfer.isFetchInFlight && height-transfer.fetch.Height < uint64(transfer.fetch.Count) {
			f := &c.fetch
			f.isPending, f.peer, f.height, f.retryAt = true, index, height, transfer.fetchedAt+2*maxStripeDuration
			return true
		}
	}
	return false
}

// maybeFetchNextStripe asks the other follower for the blocks after those of the pending request.
func (c *Core) maybeFetchNextStripe() {
	f := &c.fetch
	pending := c.peers[f.peer].transfer.fetch
	request := FetchRequest{Height: pending.Height + uint64(pending.Count), Count: f.stripeCount}
	if !f.isPending || pending.Count == 0 || request.Count == 0 || request.Height+uint64(request.Count) > c.CertifiedHeight() ||
		c.getOffset(request.Height)+uint64(request.Count) > maxBufferedHeights {
		return
	}
	for index := range uint8(proof.ReplicaCount) {
		if transfer := &c.peers[index].transfer; index != c.index && !f.failed.Contains(index) && !transfer.isFetchInFlight && transfer.fetch.Height != request.Height {
			c.counters.FetchesSent++
			c.requestBlocks(index, request)
			return
		}
	}
}
