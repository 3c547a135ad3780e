package merkle

import "bytes"

// maxLevels covers every leaf count that fits 32 bits.
const maxLevels = 32

// PathVerifier checks inclusion paths. It stops hashing where a path joins the
// previous valid one, so ascending leaves of one tree cost about two hashes each.
// It accepts exactly what ComputeRootFromPath does. The zero value is ready for use.
type PathVerifier struct {
	// These describe the previous path. leafCount is 0 if there is none.
	root             Hash
	index, leafCount uint32
	path             []byte
	// levels holds the path's node at each level, and the size of the path above it.
	levels [maxLevels]struct {
		node      Hash
		pathBytes int
	}
}

// VerifyPath reports whether path, a concatenation of hashes, leads from leaf at
// index to root. The caller must not modify path before the next call returns.
func (v *PathVerifier) VerifyPath(root *Hash, leaf Hash, index, leafCount uint32, path []byte) bool {
	isValid := index < leafCount && v.followPath(root, leaf, index, leafCount, path)
	v.root, v.index, v.leafCount, v.path = *root, index, leafCount, path
	if !isValid {
		v.leafCount = 0
	}
	return isValid
}

func (v *PathVerifier) followPath(root *Hash, node Hash, index, leafCount uint32, path []byte) bool {
	isSameTree := v.leafCount == leafCount && v.root == *root
	for level, width := 0, leafCount; width > 1; level, width, index = level+1, width-width/2, index/2 {
		previous := &v.levels[level]
		if isSameTree && index == v.index>>level {
			return node == previous.node && bytes.Equal(path, v.path[len(v.path)-previous.pathBytes:])
		}
		previous.node, previous.pathBytes = node, len(path)
		if index^1 >= width {
			continue
		}
		if len(path) < len(node) {
			return false
		}
		node, path = hashWithSibling(&node, (*Hash)(path), int(index%2)), path[len(node):]
	}
	return len(path) == 0 && node == *root
}
