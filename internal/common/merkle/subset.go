package merkle

import (
	"math/bits"
	"slices"
)

// inlineSubsetSize is the largest subset that is processed without a heap allocation.
const inlineSubsetSize = 32

// AppendSubsetProof appends the hashes that, with the leaves at indexes,
// determine the root. The indexes must be strictly ascending and in range.
func (t *Tree) AppendSubsetProof(proof []Hash, indexes []int) []Hash {
	// Evenly spread leaves need the most hashes: one for each level below where their paths meet.
	proof = slices.Grow(proof, len(indexes)*bits.Len(uint(t.leafCount/max(len(indexes), 1))))
	known := append(make([]int, 0, inlineSubsetSize), indexes...)
	for start, width := 0, t.leafCount; width > 1; start, width = start+width, (width+1)/2 {
		parents := known[:0]
		for cursor := 0; cursor < len(known); cursor++ {
			sibling := known[cursor] ^ 1
			if cursor+1 < len(known) && known[cursor+1] == sibling {
				cursor++
			} else if sibling < width {
				proof = append(proof, t.nodes[start+sibling])
			}
			parents = append(parents, sibling/2)
		}
		known = parents
	}
	return proof
}

// ComputeRootFromSubset returns the root that proof implies for leaves at
// indexes. It returns false unless the indexes are non-empty, strictly
// ascending and in range, and proof has the right length. It overwrites leaves.
func ComputeRootFromSubset(leaves []Hash, indexes []int, leafCount int, proof []Hash) (Hash, bool) {
	if len(indexes) == 0 || len(indexes) != len(leaves) {
		return Hash{}, false
	}
	previous := -1
	for _, index := range indexes {
		if index <= previous || index >= leafCount {
			return Hash{}, false
		}
		previous = index
	}
	known := append(make([]int, 0, inlineSubsetSize), indexes...)
	for width := leafCount; width > 1; width -= width / 2 {
		parents := known[:0]
		for cursor := 0; cursor < len(known); cursor++ {
			index, node := known[cursor], leaves[cursor]
			if cursor+1 < len(known) && known[cursor+1] == index^1 {
				cursor++
				node = hashChildren(&node, &leaves[cursor])
			} else if index^1 < width {
				if len(proof) == 0 {
					return Hash{}, false
				}
				node, proof = hashWithSibling(&node, &proof[0], index), proof[1:]
			}
			leaves[len(parents)] = node
			parents = append(parents, index/2)
		}
		known = parents
	}
	return leaves[0], len(proof) == 0
}

// CountSubsetProof returns the number of hashes that AppendSubsetProof appends in a tree of leafCount leaves. It overwrites indexes.
func CountSubsetProof(indexes []int, leafCount int) (hashCount int) {
	for width := leafCount; width > 1; width -= width / 2 {
		parents := indexes[:0]
		for cursor := 0; cursor < len(indexes); cursor++ {
			sibling := indexes[cursor] ^ 1
			if cursor+1 < len(indexes) && indexes[cursor+1] == sibling {
				cursor++
			} else if sibling < width {
				hashCount++
			}
			parents = append(parents, sibling/2)
		}
		indexes = parents
	}
	return hashCount
}
