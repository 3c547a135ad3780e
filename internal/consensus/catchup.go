package consensus

import (
	"bytes"
	"time"

	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxFetchBytes limits a fetch response, unless its first block is larger.
	maxFetchBytes = 4 << 20
	// maxServedBytes limits the fetch responses to one peer in one status
	// interval. Past it, requests are ignored.
	maxServedBytes = 512 << 20
	// blockReadCost is charged to maxServedBytes for each block besides its size.
	blockReadCost = 8 << 10
)

// fetchState tracks the one outstanding FetchRequest.
type fetchState struct {
	isPending bool
	peer      uint8
	height    uint64
	retryAt   time.Duration
	// failed peers are asked last, until their next status.
	failed proof.SignerSet
	// pruned and failureCount are since the last commit.
	pruned       proof.SignerSet
	failureCount int
}

func (c *Core) isBehind() bool { return c.CertifiedHeight() > c.CommittedHeight() }

// NeedsSnapshot reports whether the peers have pruned the next block. One
// peer's claim counts only once the others have failed to supply it.
func (c *Core) NeedsSnapshot() bool {
	prunedCount := c.fetch.pruned.Len()
	return c.isBehind() && (prunedCount >= weakQuorumSize || prunedCount > 0 && c.fetch.failureCount >= proof.ReplicaCount-1)
}

// InstallSnapshot continues from certified, which the caller has verified and
// which must be above the committed height. The caller calls RevertExecution,
// replaces the Application's state, makes it durable and then calls this.
func (c *Core) InstallSnapshot(now receipt.Timestamp, certified proof.CertifiedHeader) {
	c.timers.advance(now)
	c.counters.SnapshotsInstalled++
	if c.hasForgottenVote(&certified) {
		c.beginRecovery()
	}
	c.buffer, c.fetch, c.executed = blockBuffer{}, fetchState{}, nil
	c.setCommitted(&certified)
	c.updateKeys()
	// The block with the previous nonce may be inside the snapshot.
	c.start.nonce = c.drawNonce()
}

// maybeFetchBlocks asks the peers in rotation, so that a liar serves at most
// every other request.
func (c *Core) maybeFetchBlocks() {
	f := &c.fetch
	if !c.isBehind() {
		f.isPending, f.retryAt = false, 0
		return
	}
	if c.timers.elapsed < f.retryAt {
		return
	}
	if f.isPending || f.height == c.getNextHeight() {
		c.counters.FetchesFailed++
		f.failed |= 1 << f.peer
		f.failureCount++
	}
	excluded := f.failed | 1<<c.index
	if excluded.Len() == proof.ReplicaCount {
		f.failed, excluded = 0, 1<<c.index
	}
	for isExcluded := true; isExcluded; isExcluded = excluded.Contains(f.peer) {
		f.peer = (f.peer + 1) % proof.ReplicaCount
	}
	f.isPending, f.height, f.retryAt = true, c.getNextHeight(), c.timers.elapsed+c.getResendInterval()
	c.counters.FetchesSent++
	c.sendMessage(f.peer, &FetchRequest{Height: f.height})
}

func (c *Core) handleFetchResponse(from uint8, response *FetchResponse) {
	for _, fetched := range response.Blocks {
		if fetched.Block.Height >= c.getNextHeight() {
			c.observeCertificate(fetched.Certified)
			// Without the copy, a small buffered block could retain a large frame.
			block, _ := ParseBlock(bytes.Clone(fetched.Block.Encoded()))
			c.buffer.addBlock(block.Height-c.getNextHeight(), from, block)
		}
	}
	f := &c.fetch
	if response.Pruned {
		c.counters.FetchesPruned++
		f.pruned |= 1 << from
	}
	if f.isPending && f.peer == from {
		f.isPending = false
		// After a whole rotation of failures, requests wait for the timer.
		if f.failureCount < proof.ReplicaCount-1 {
			f.retryAt = 0
		}
	}
}

func (c *Core) handleFetchRequest(from uint8, request *FetchRequest) {
	sender := &c.peers[from]
	if sender.servedBytes > maxServedBytes {
		return
	}
	firstHeight, _ := c.log.FirstHeight()
	response := &FetchResponse{Pruned: request.Height < firstHeight}
	size := 0
	for height := request.Height; !response.Pruned && len(response.Blocks) < maxBufferedHeights; height++ {
		fetched, found := c.readBlock(height)
		if !found {
			// A damaged block is as unavailable as a pruned one.
			response.Pruned = size == 0 && height <= c.CommittedHeight()
			break
		}
		blockSize := len(fetched.Block.Encoded())
		if size > 0 && size+blockSize > maxFetchBytes {
			break
		}
		size += blockSize
		response.Blocks = append(response.Blocks, fetched)
	}
	sender.servedBytes += size + len(response.Blocks)*blockReadCost
	c.sendMessage(from, response)
}

// readBlock returns a committed block or the locked one: the only honest
// replicas that have a certified block may not have seen its certificate.
func (c *Core) readBlock(height uint64) (fetched FetchedBlock, found bool) {
	if height > c.CommittedHeight() {
		return FetchedBlock{Block: c.lockedBlock}, c.lock != nil && height == c.lock.Height
	}
	encodedBlock, _, err := c.log.ReadBlock(height)
	if err != nil {
		return fetched, false
	}
	encodedHeader, _, err := c.log.ReadCommit(height)
	if err != nil {
		return fetched, false
	}
	block, blockErr := ParseBlock(encodedBlock)
	certified, headerErr := proof.ParseCertifiedHeader(encodedHeader)
	return FetchedBlock{Certified: &certified, Block: block}, blockErr == nil && headerErr == nil
}
