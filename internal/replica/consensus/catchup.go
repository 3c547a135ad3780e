package consensus

import (
	"bytes"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

// fetchState tracks the latest FetchRequest of catch-up.
type fetchState struct {
	isPending bool
	peer      uint8
	height    uint64
	retryAt   time.Duration
	// responseBytes is the size of the last useful response, and predicts the next.
	responseBytes int
	// stripeCount, unless 0, is how many blocks to request from each follower at a time.
	stripeCount uint8
	// failed peers are asked last, until their first status after the catch-up.
	failed proof.SignerSet
	// pruned and failureCount are since the last commit.
	pruned       proof.SignerSet
	failureCount int
	// hasProgressed is set if the replica was still behind after its last commit.
	hasProgressed bool
}

func (c *Core) hasLaterCertificate() bool { return c.CertifiedHeight() > c.CommittedHeight() }

// isBehind reports whether the replica must catch up before it takes part in a view change or votes. That excludes
// one that has all certified blocks and lacks the certificate of the next: a liar or a power loss may have
// destroyed it, and another view must then certify that block again.
func (c *Core) isBehind() bool {
	if !c.hasLaterCertificate() || c.findCertificate(c.getNextHeight()) != nil {
		return c.hasLaterCertificate()
	}
	chain, _ := c.findChain(c.CertifiedHeight(), c.highest.Header.InputsDigest)
	return chain == nil
}

// NeedsSnapshot reports whether the peers have pruned the next block. One
// peer's claim counts only once the others have failed to supply it.
func (c *Core) NeedsSnapshot() bool {
	prunedCount := c.fetch.pruned.Len()
	return c.hasLaterCertificate() && (prunedCount >= weakQuorumSize || prunedCount > 0 && c.fetch.failureCount >= proof.ReplicaCount-1)
}

// IsCatchingUp reports whether the replica has committed a block since it fell behind.
// Until then its peers may be on a fork, whose snapshot must not replace its state.
func (c *Core) IsCatchingUp() bool { return c.fetch.hasProgressed }

// InstallSnapshot continues from certified, which the caller has verified and
// which must be above the committed height. The caller calls FinishStages and RevertExecution,
// replaces the Application's state, makes it durable and then calls this.
func (c *Core) InstallSnapshot(now clock.Reading, certified proof.CertifiedHeader) {
	c.advanceTime(now)
	c.counters.SnapshotsInstalled++
	if c.hasForgottenVote(&certified) {
		c.beginRecovery()
	}
	c.buffer, c.fetch = blockBuffer{}, fetchState{}
	c.lockedBlocks = c.lockedBlocks[min(certified.Header.Height-c.CommittedHeight(), uint64(len(c.lockedBlocks))):]
	c.setCommitted(&certified)
	c.restoreLockedChain()
	c.syncLog()
	c.updateKeys()
	// Recovery ends when the replica commits a block with its nonce. That block may be inside the
	// snapshot, where the replica would never see it, so it needs a new nonce.
	c.start.nonce = c.drawNonce()
}

// findMissingHeight returns the lowest height that lacks its certificate or its block.
func (c *Core) findMissingHeight() uint64 {
	height := c.getNextHeight()
	for ; height <= c.CertifiedHeight(); height++ {
		certified := c.findCertificate(height)
		if certified == nil || c.findBlock(height, certified.Header.InputsDigest) == nil {
			break
		}
	}
	return height
}

func (c *Core) maybeFetchBlocks() {
	f, height := &c.fetch, c.findMissingHeight()
	if height > c.CertifiedHeight() {
		f.isPending, f.retryAt, f.responseBytes, f.stripeCount = false, 0, 0, 0
		return
	}
	if c.measureCertifiedBytes(height) >= maxFetchedAheadBytes {
		f.isPending, f.retryAt, f.height = false, 0, 0
		return
	}
	defer c.maybeFetchNextStripe()
	if height > f.height && c.maybeAwaitStripe(height) {
		return
	}
	if height <= f.height {
		if c.timers.elapsed < f.retryAt {
			return
		}
		c.counters.FetchesFailed++
		f.failed |= 1 << f.peer
		f.failureCount, f.stripeCount = f.failureCount+1, 0
	}
	unavailable := c.pingBusyPeers() | 1<<c.index
	f.height, f.retryAt = height, c.timers.elapsed+c.getResendInterval()+estimateTransferTime(f.responseBytes)
	f.isPending = unavailable != allReplicas
	if f.isPending {
		f.selectPeer(unavailable)
		c.counters.FetchesSent++
		// If no peer has the next certificate, their locked blocks may not fit into one response.
		if _, missingHeight := c.findChain(c.CertifiedHeight(), c.highest.Header.InputsDigest); missingHeight != 0 && f.failureCount%2 == 1 {
			height = missingHeight
		}
		c.requestBlocks(f.peer, FetchRequest{Height: height, Count: f.stripeCount})
	}
}

// pingBusyPeers returns the peers that must get no fetch request. Those include the leader while two reachable followers
// have one: one of them is honest, and a third copy would delay the new blocks on the leader's link for longer than itself.
func (c *Core) pingBusyPeers() (busy proof.SignerSet) {
	reachableCount := 0
	for index := range uint8(proof.ReplicaCount) {
		if p := &c.peers[index]; p.transfer.isFetchInFlight {
			busy |= 1 << index
			c.sendPing(index)
			if c.timers.elapsed < p.reachableUntil {
				reachableCount++
			}
		}
	}
	if reachableCount >= weakQuorumSize {
		busy |= 1 << c.Leader()
	}
	return busy
}

// selectPeer rotates, so that a liar that has not failed serves at most every other request.
func (f *fetchState) selectPeer(unavailable proof.SignerSet) {
	if f.failed|unavailable == allReplicas {
		f.failed &= unavailable
	}
	for isExcluded := true; isExcluded; isExcluded = (f.failed | unavailable).Contains(f.peer) {
		f.peer = (f.peer + 1) % proof.ReplicaCount
	}
}

func (c *Core) handleFetchResponse(from uint8, response *FetchResponse) {
	c.peers[from].transfer.isFetchInFlight = false
	c.recordAdoptionAnswer(from, response)
	previousHeight, size := c.findMissingHeight(), 0
	for _, fetched := range response.Blocks {
		size += len(fetched.Block.Encoded())
		if fetched.Block.Height >= previousHeight {
			c.observeCertificate(fetched.Certified)
			// Without the copy, a small buffered block could retain a large frame.
			block, _ := ParseBlock(bytes.Clone(fetched.Block.Encoded()))
			c.buffer.addBlock(c.getOffset(block.Height), from, block)
		}
	}
	f := &c.fetch
	if response.Pruned {
		c.counters.FetchesPruned++
		f.pruned |= 1 << from
	}
	if f.isPending && f.peer == from {
		f.isPending = false
		// The next peer is asked at once. When all have failed, the next request waits for the timer,
		// or the replica would send requests as fast as the peers reject them.
		if f.failureCount < proof.ReplicaCount-1 {
			f.retryAt = 0
		}
	}
	if height := c.findMissingHeight(); height > previousHeight && height <= c.CertifiedHeight() {
		c.continueFetch(from, size, len(response.Blocks))
	}
}

// continueFetch requests the next blocks before those of a response are executed.
func (c *Core) continueFetch(from uint8, responseBytes, blockCount int) {
	f := &c.fetch
	f.responseBytes = min(responseBytes, maxFetchBytes)
	f.failed &^= 1 << from
	c.updateStripeCount(from, responseBytes, blockCount)
	if responseBytes < maxFetchBytes/2 && blockCount < maxFetchBlocks && f.stripeCount == 0 {
		f.failed |= 1 << from // Short responses would let a liar slow the catch-up.
	}
	// Marking the leader as failed selects a follower first, because the leader's thread and its
	// link to this replica are busy with the new blocks.
	f.failed |= 1 << c.Leader()
	c.maybeFetchBlocks()
}
