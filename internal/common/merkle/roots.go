package merkle

import "github.com/tevora-clearing/tessera/internal/common/hashing"

// ComputeRoot returns the root over leaves, or the zero hash if there are none.
func ComputeRoot(leaves []Hash) Hash {
	switch len(leaves) {
	case 0:
		return Hash{}
	case 1:
		return leaves[0]
	}
	nodes := append(make([]Hash, 0, 2*pairsPerBatch), leaves...)
	ReduceTrees(nodes, []int{len(nodes)})
	return nodes[0]
}

// ReduceTrees takes the leaves of consecutive trees. It replaces the first leaf of each
// by its root, and overwrites the others. It hashes each level of all trees together,
// so that small trees also fill the vector lanes.
func ReduceTrees(nodes []Hash, leafCounts []int) {
	var pending pairQueue
	for stride, hasPairs := 1, true; hasPairs; stride *= 2 {
		start := 0
		hasPairs = false
		for _, leafCount := range leafCounts {
			for left := start; left+stride < start+leafCount; left += 2 * stride {
				pending.addPair(nodes, left, left+stride)
			}
			start, hasPairs = start+leafCount, hasPairs || leafCount > 2*stride
		}
		pending.hashPairs(nodes)
	}
}

// pairQueue collects the children of interior nodes. A parent replaces its left child.
type pairQueue struct {
	children    [pairsPerBatch][2 * len(Hash{})]byte
	leftIndexes [pairsPerBatch]int
	count       int
}

func (q *pairQueue) addPair(nodes []Hash, left, right int) {
	pair := q.children[q.count][:]
	*(*Hash)(pair), *(*Hash)(pair[len(Hash{}):]), q.leftIndexes[q.count] = nodes[left], nodes[right], left
	q.count++
	if q.count == pairsPerBatch {
		q.hashPairs(nodes)
	}
}

func (q *pairQueue) hashPairs(nodes []Hash) {
	var pairs [pairsPerBatch][]byte
	var parents [pairsPerBatch]Hash
	for index := range q.count {
		pairs[index] = q.children[index][:]
	}
	hashing.Sum256Batch(parents[:], interiorPrefix, pairs[:q.count])
	for index, left := range q.leftIndexes[:q.count] {
		nodes[left] = parents[index]
	}
	q.count = 0
}
