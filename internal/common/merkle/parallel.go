package merkle

import "slices"

// A task builds a subtree of up to subtreeLeafCount leaves, which is worth a thread's wake-up.
const (
	subtreeHeight    = 9
	subtreeLeafCount = 1 << subtreeHeight
)

// BuildFromData is Build for the hashes of leaves. It hashes them in one call of runParallel, unless that is nil.
func (t *Tree) BuildFromData(leaves [][]byte, runParallel func(count int, work func(index int))) {
	if runParallel == nil {
		t.Build(AppendLeafHashes(nil, leaves))
		return
	}
	if len(leaves) < 4*subtreeLeafCount {
		runParallel(1, func(int) { t.BuildFromData(leaves, nil) })
		return
	}
	// levelStarts ends with the end of the level of the subtrees' roots.
	var levelStarts [subtreeHeight + 2]int
	width := len(leaves)
	for level := range subtreeHeight + 1 {
		levelStarts[level+1], width = levelStarts[level]+width, (width+1)/2
	}
	t.leafCount = len(leaves)
	t.nodes = slices.Grow(t.nodes[:0], countNodes(len(leaves)))[:levelStarts[subtreeHeight+1]]
	runParallel(len(t.nodes)-levelStarts[subtreeHeight], func(subtree int) {
		first := subtree * subtreeLeafCount
		children := AppendLeafHashes(t.nodes[first:first], leaves[first:min(first+subtreeLeafCount, len(leaves))])
		for level := 1; level <= subtreeHeight; level++ {
			start := levelStarts[level] + first>>level
			children = appendParents(t.nodes[start:start], children)
		}
	})
	t.buildLevelsAbove(levelStarts[subtreeHeight])
}
