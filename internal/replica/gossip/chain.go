package gossip

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// A chain in memory keeps its last minChainLength headers, and up to maxChainLength that have arrived in the last
	// retainedRounds. A peer reports a head within fewer rounds, so comparing it needs no archive.
	minChainLength, maxChainLength = 64, proof.MaxDeliveryLinks
	retainedRounds                 = proof.ReplicaCount + 2
	// maxReplacedHeads bounds chain.replacedHeads, and maxReplacedLength the headers of each.
	maxReplacedHeads, maxReplacedLength = 64, 128
	// heightsPerIndexKey is how many of a sender's heights share an archive index key.
	heightsPerIndexKey = 8
)

// Segment is a certified header with links to its ancestors.
type Segment struct {
	Certified proof.CertifiedHeader
	Links     proof.Links
}

// appendHashes appends the hashes from the base height to the header's height.
func (s *Segment) appendHashes(hashes []proof.Hash) []proof.Hash {
	return append(s.Links.AppendHashes(hashes, &s.Certified.Header), s.Certified.Header.Hash())
}

// Covers reports whether s determines the hash at height.
func (s *Segment) Covers(height uint64) bool {
	return s.Links.BaseHeight(&s.Certified.Header) <= height && height <= s.Certified.Header.Height
}

// getHash returns the hash at a height that s covers.
func (s *Segment) getHash(height uint64) proof.Hash {
	return s.appendHashes(nil)[height-s.Links.BaseHeight(&s.Certified.Header)]
}

// IndexKey returns the archive index key of the blocks that received a segment
// that covers the given height of ledger.
func IndexKey(ledger label.LedgerID, height uint64) uint64 {
	// An odd multiplier spreads the keys, as the index expects of hashes.
	return (height/heightsPerIndexKey<<8 | uint64(ledger) + 1<<63) * 0xd6e8feb86659fd93
}

// AppendIndexKeys appends the keys of the heights that each delivery with batches covers.
func AppendIndexKeys(keys []uint64, deliveries []*proof.Delivery) []uint64 {
	for _, delivery := range deliveries {
		header := &delivery.Certified.Header
		first := (delivery.Links.BaseHeight(header) + 1) / heightsPerIndexKey * heightsPerIndexKey
		for height := first; height <= header.Height && len(delivery.Batches) > 0; height += heightsPerIndexKey {
			keys = append(keys, IndexKey(header.Ledger, height))
		}
	}
	return keys
}

// chain is the latest unbroken run of one ledger's headers that this ledger has received.
type chain struct {
	head proof.CertifiedHeader
	// hashes and bodies end at the head. hashes starts one height earlier.
	hashes, bodies []proof.Hash
	// endSequence is the highest EndSequence of the observed deliveries.
	endSequence uint64
	// version is Node.version as of the last change of head, at updatedAt.
	version   uint64
	updatedAt clock.Instant
	// highestHeight is above the head's if the chain has restarted below an inflated header.
	highestHeight uint64
	// trimmedAtHeight is the head's as of the last dropOldHeaders.
	trimmedAtHeight uint64
	// replacedHeads were followed by an unlinked header before all peers were sent them.
	replacedHeads []*Segment
	// keysVersion is Node.version as of the last change of keyChangeCount.
	keysVersion    uint64
	keyChangeCount int
}

func (c *chain) getHeight() uint64 { return c.head.Header.Height }

func (c *chain) getBaseHeight() uint64 { return c.getHeight() - uint64(len(c.bodies)) }

// getHash returns the hash at a height from the base height to the head's.
func (c *chain) getHash(height uint64) proof.Hash { return c.hashes[height-c.getBaseHeight()] }

// cutSegment returns the head with links down to height.
func (c *chain) cutSegment(height uint64) *Segment {
	segment := &Segment{Certified: c.head}
	if height+1 < c.getHeight() {
		segment.Links = proof.Links{Base: c.getHash(height), Bodies: slices.Clone(c.bodies[height-c.getBaseHeight() : len(c.bodies)-1])}
	}
	return segment
}

// extendTo makes a segment above or below the chain the head. It reports false, and changes
// nothing, if the segment contradicts the current head.
func (c *chain) extendTo(segment *Segment) bool {
	var storage [16]proof.Hash
	header, hashes, bodies := &segment.Certified.Header, segment.appendHashes(storage[:0]), segment.Links.Bodies
	if len(c.hashes) > 0 && segment.Covers(c.getHeight()) {
		offset := c.getHeight() - segment.Links.BaseHeight(header)
		if hashes[offset] != c.getHash(c.getHeight()) {
			return false
		}
		hashes, bodies = hashes[offset+1:], bodies[offset:]
	} else {
		c.hashes, c.bodies = c.hashes[:0], c.bodies[:0]
	}
	c.head, c.hashes, c.bodies = segment.Certified, append(c.hashes, hashes...), append(append(c.bodies, bodies...), header.BodyDigest())
	c.keepLast(maxChainLength)
	return true
}

func (c *chain) keepLast(headerCount int) {
	if dropCount := len(c.bodies) - headerCount; dropCount > 0 {
		c.hashes, c.bodies = c.hashes[dropCount:], c.bodies[dropCount:]
	}
}

// dropOldHeaders keeps the headers that have arrived since its last call.
func (c *chain) dropOldHeaders() {
	newCount := c.getHeight() - min(c.getHeight(), c.trimmedAtHeight)
	c.keepLast(int(min(max(newCount, minChainLength), maxChainLength)))
	c.trimmedAtHeight = c.getHeight()
}
