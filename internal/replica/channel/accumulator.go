package channel

import "github.com/tevora-clearing/tessera/proof"

const (
	levelCount = 5
	levelBits  = 6
)

// accumulator commits to all batches of a channel. Level 0 is a running hash of
// the batch digests, and each higher level is a running hash of every 64th
// value of the level below. With level 0 alone, proving an old batch under the
// latest header would take one hash per later batch, without bound after an outage.
type accumulator [levelCount]proof.Hash

// getStride returns the number of batches between two updates of level.
func getStride(level int) uint64 { return 1 << (levelBits * level) }

// countUpdatedLevels returns how many levels change when the batch count reaches count.
func countUpdatedLevels(count uint64) int {
	levels := 1
	for levels < levelCount && count%getStride(levels) == 0 {
		levels++
	}
	return levels
}

// addBatch adds the batch that brings the batch count to count.
func (a *accumulator) addBatch(count uint64, digest proof.Hash) {
	for level := range countUpdatedLevels(count) {
		a[level] = proof.HashPair(a[level], digest)
		digest = a[level]
	}
}

// foldLevels returns the hash of the levels from first upward. foldLevels(0) is the root.
func (a *accumulator) foldLevels(first int) proof.Hash {
	hash := a[levelCount-1]
	for level := levelCount - 2; level >= first; level-- {
		hash = proof.HashPair(a[level], hash)
	}
	return hash
}

// appendSteps appends the path from level 0, as it was at count batches, to the
// root of peer. readBatch returns the batch that brought the count to its argument.
func appendSteps(steps []proof.HashStep, peer *peerState, count uint64, readBatch func(count uint64) outboxBatch) []proof.HashStep {
	level := 0
	for count+getStride(level) <= peer.sentCount {
		if level+1 < countUpdatedLevels(count) {
			level++
			steps = append(steps, proof.HashStep{Sibling: readBatch(count).before[level], IsLeft: true})
			continue
		}
		count += getStride(level)
		batch := readBatch(count)
		sibling := batch.digest
		if level > 0 {
			batch.before.addBatch(count, batch.digest)
			sibling = batch.before[level-1]
		}
		steps = append(steps, proof.HashStep{Sibling: sibling})
	}
	switch {
	case level == 0:
		steps = append(steps, proof.HashStep{Sibling: peer.upperLevels})
	case level+1 < levelCount:
		steps = append(steps, proof.HashStep{Sibling: peer.sent.foldLevels(level + 1)})
	}
	for level--; level >= 0; level-- {
		steps = append(steps, proof.HashStep{Sibling: peer.sent[level], IsLeft: true})
	}
	return steps
}
