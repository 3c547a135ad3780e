package statesync

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// collectionDelay precedes the first pass, and the next step after no peer has answered or the pass has reached the last block.
	collectionDelay = 10 * time.Second
	// collectionRetryDelay follows a pass that left a window without an attestation.
	collectionRetryDelay = 10 * time.Minute
	// collectionPauseFactor is the idle time after a window, relative to the time that reading it took.
	collectionPauseFactor = 8
	// maxScannedAttestations bounds one read of the stored ones.
	maxScannedAttestations = 4096
)

// attestationCollector passes over the windows from before rules version 3, and asks the peers for the missing attestations.
type attestationCollector struct {
	*Syncer
	// windowEnd is the next window of the pass, or 0 between passes.
	windowEnd uint64
	nextTime  clock.Instant
	isBusy    bool
	// digests are those of windowEnd while a request is open. responders have answered it.
	digests    [][32]byte
	responders proof.SignerSet
	pause      time.Duration
	// passHeight and passEpoch are the start of the archive and the key epoch at the start of the last pass.
	passHeight uint64
	passEpoch  uint32
	hasSkipped bool
}

func (c *attestationCollector) advanceCollection(now clock.Instant) clock.Instant {
	if c.attester == nil || c.isBusy {
		return clock.Never
	}
	firstHeight, _ := c.attester.store.FirstHeight()
	epoch := c.attester.keyring.CurrentEpoch(c.attester.id.Ledger)
	if c.nextTime == 0 || c.nextTime == clock.Never && (firstHeight < c.passHeight || epoch != c.passEpoch) {
		c.nextTime = now.Add(collectionDelay)
	}
	switch {
	case now < c.nextTime:
	case c.digests != nil && c.responders == 0:
		c.digests, c.nextTime = nil, now.Add(collectionDelay)
	case c.digests != nil:
		c.finishWindow(now, false)
	default:
		if c.windowEnd == 0 {
			c.passHeight, c.passEpoch, c.hasSkipped = firstHeight, epoch, false
		}
		c.windowEnd = max(c.windowEnd, compaction.GetWindowEnd(firstHeight+windowBlocks-1))
		if c.windowEnd > c.store.CommittedHeight() {
			c.finishPass(now, now.Add(collectionDelay))
		} else {
			c.readWindow(now)
			return clock.Never
		}
	}
	return c.nextTime
}

// countAttested returns how many consecutive windows from windowEnd on have an attestation.
func (a *attester) countAttested(windowEnd uint64) (count uint64) {
	records, _ := a.store.ReadAttestations(getAttestationOffset(windowEnd), maxScannedAttestations*attestationBytes) // An unreadable one is missing.
	for record := range slices.Chunk(records, attestationBytes) {
		if _, found := a.findSignerKey(record, a.id.Index); !found {
			break
		}
		count++
	}
	return count
}

// readWindow skips the attested windows, ends the pass, or requests an attestation.
func (c *attestationCollector) readWindow(startTime clock.Instant) {
	var digests [][32]byte
	var attestedCount uint64
	var isCertified bool
	var err error
	windowEnd := c.windowEnd
	c.isBusy = true
	c.host.RunInBackground(func() {
		attestedCount = c.attester.countAttested(windowEnd)
		if attestedCount > 0 {
			return
		}
		// Reading a window of large blocks takes seconds, and only those of old rules need it.
		isCertified, err = c.attester.isEntryCertified(compaction.GetWindowStart(windowEnd))
		if err == nil && !isCertified {
			digests, err = c.attester.readDigests(compaction.GetWindowStart(windowEnd), windowEnd)
		}
	}, func(now clock.Instant) {
		c.isBusy, c.pause = false, collectionPauseFactor*now.Sub(startTime)
		switch {
		case attestedCount > 0:
			c.windowEnd, c.nextTime = c.windowEnd+attestedCount*windowBlocks, now.Add(c.pause)
		case err != nil:
			c.finishWindow(now, false)
		case isCertified:
			c.finishPass(now, clock.Never)
		default:
			c.digests, c.responders, c.nextTime = digests, 0, now.Add(maxRequestTimeout)
			for peer := range c.iteratePeers {
				c.sendRequest(peer, &Message{Kind: KindAttestationRequest, Height: windowEnd})
			}
		}
	})
}

func (c *attestationCollector) finishPass(now, nextTime clock.Instant) {
	c.windowEnd, c.nextTime = 0, nextTime
	if c.hasSkipped {
		c.nextTime = now.Add(collectionRetryDelay)
	}
}

func (c *attestationCollector) finishWindow(now clock.Instant, isAttested bool) {
	c.digests, c.hasSkipped, c.nextTime = nil, c.hasSkipped || !isAttested, now.Add(c.pause)
	c.windowEnd += windowBlocks
}

// handleAttestation stores the first valid answer. It does not matter if that is a liar's, because it signs the true digests.
func (c *attestationCollector) handleAttestation(now clock.Instant, from uint8, response *Message) {
	if c.isBusy || c.digests == nil || response.Height != c.windowEnd || c.responders.Contains(from) {
		return
	}
	c.responders |= 1 << from
	if !c.attester.isValid(response.Data, c.ownIndex, c.digests) {
		if c.responders.Len() == proof.ReplicaCount-1 {
			c.finishWindow(now, false)
		}
		return
	}
	var err error
	c.isBusy = true
	c.host.RunInBackground(func() { err = c.attester.store.WriteAttestation(getAttestationOffset(response.Height), response.Data) }, func(now clock.Instant) {
		c.isBusy = false
		c.finishWindow(now, err == nil)
	})
}
