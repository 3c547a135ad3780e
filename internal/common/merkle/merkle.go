// Package merkle implements the Merkle tree of RFC 6962 on fixed-size hashes,
// with proofs for one leaf or for a subset of the leaves. It allocates nothing
// per node, which is why it is used instead of a general-purpose library.
package merkle

import (
	"slices"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
)

// Hash is a leaf hash, an interior hash or a root.
type Hash = [32]byte

const (
	leafPrefix     = 0
	interiorPrefix = 1
	pairsPerBatch  = 16
)

// HashLeaf returns the leaf hash of data. A caller may instead hash leaves
// under its own domain tag, provided that the tag's first byte is not 1.
func HashLeaf(data []byte) Hash { return hashing.Sum256Prefixed(leafPrefix, data) }

// AppendLeafHashes appends HashLeaf of each of leaves. It is several times faster
// than separate calls.
func AppendLeafHashes(hashes []Hash, leaves [][]byte) []Hash {
	start := len(hashes)
	hashes = slices.Grow(hashes, len(leaves))[:start+len(leaves)]
	hashing.Sum256Batch(hashes[start:], leafPrefix, leaves)
	return hashes
}

func hashChildren(left, right *Hash) Hash {
	buffer := [65]byte{interiorPrefix}
	copy(buffer[1:], left[:])
	copy(buffer[33:], right[:])
	return hashing.Sum256(buffer[:])
}

// appendParents appends the level above children, which may start where it does.
func appendParents(nodes, children []Hash) []Hash {
	start, pairCount := len(nodes), len(children)/2
	nodes = slices.Grow(nodes, len(children)-pairCount)[:start+pairCount]
	var pairs [pairsPerBatch][]byte
	for first := 0; first < pairCount; first += len(pairs) {
		count := min(len(pairs), pairCount-first)
		for index := range count {
			pairs[index] = unsafe.Slice((*byte)(unsafe.Pointer(&children[2*(first+index)])), 2*len(Hash{}))
		}
		hashing.Sum256Batch(nodes[start+first:], interiorPrefix, pairs[:count])
	}
	return append(nodes, children[2*pairCount:]...)
}

// Tree stores every node, so that proofs need no hashing. The zero value is an empty tree.
type Tree struct {
	// nodes holds the levels from the leaves upward. The last node of a level
	// of odd width is repeated in the next level.
	nodes     []Hash
	leafCount int
}

// NewTree returns the tree over a copy of leaves.
func NewTree(leaves []Hash) *Tree {
	tree := new(Tree)
	tree.Build(leaves)
	return tree
}

// Build makes t the tree over a copy of leaves, reusing t's memory.
func (t *Tree) Build(leaves []Hash) {
	t.leafCount = len(leaves)
	t.nodes = append(slices.Grow(t.nodes[:0], countNodes(len(leaves))), leaves...)
	t.buildLevelsAbove(0)
}

func countNodes(leafCount int) int {
	nodeCount := leafCount
	for width := leafCount; width > 1; nodeCount += width {
		width = (width + 1) / 2
	}
	return nodeCount
}

// buildLevelsAbove takes the start of the last level in t.nodes.
func (t *Tree) buildLevelsAbove(start int) {
	for end := len(t.nodes); end-start > 1; start, end = end, len(t.nodes) {
		t.nodes = appendParents(t.nodes, t.nodes[start:end])
	}
}

// Len returns the number of leaves.
func (t *Tree) Len() int { return t.leafCount }

// Root returns the root, or the zero hash for an empty tree.
func (t *Tree) Root() Hash {
	if t.leafCount == 0 {
		return Hash{}
	}
	return t.nodes[len(t.nodes)-1]
}

// AppendPath appends the inclusion path of the leaf at index, from the leaf upward.
func (t *Tree) AppendPath(path []Hash, index int) []Hash {
	for start, width := 0, t.leafCount; width > 1; start, width, index = start+width, (width+1)/2, index/2 {
		if sibling := index ^ 1; sibling < width {
			path = append(path, t.nodes[start+sibling])
		}
	}
	return path
}

// ComputeRootFromPath returns the root that path implies for leaf at index. It
// returns false if index is out of range or path has the wrong length. A root
// does not commit to leafCount, so index is proven only if leafCount is authentic.
func ComputeRootFromPath(leaf Hash, index, leafCount int, path []Hash) (Hash, bool) {
	if index < 0 || index >= leafCount {
		return Hash{}, false
	}
	for width := leafCount; width > 1; width, index = width-width/2, index/2 {
		if index^1 >= width {
			continue
		}
		if len(path) == 0 {
			return Hash{}, false
		}
		leaf, path = hashWithSibling(&leaf, &path[0], index), path[1:]
	}
	return leaf, len(path) == 0
}

func hashWithSibling(node, sibling *Hash, nodeIndex int) Hash {
	if nodeIndex%2 == 0 {
		return hashChildren(node, sibling)
	}
	return hashChildren(sibling, node)
}
