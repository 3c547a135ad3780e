package merkle_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"pgregory.net/rapid"

	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/testkit/threads"
)

func newLeaves(count int) []merkle.Hash {
	leaves := make([]merkle.Hash, count)
	for index := range leaves {
		leaves[index] = merkle.HashLeaf([]byte{byte(index)})
	}
	return leaves
}

func TestPathsAgreeWithRFC6962(t *testing.T) {
	var tree merkle.Tree
	for count := range 40 {
		leaves := newLeaves(count)
		tree.Build(leaves)
		root := tree.Root()
		if root != merkle.ComputeRoot(leaves) {
			t.Fatalf("Root and ComputeRoot differ for %d leaves", count)
		}
		for index, leaf := range leaves {
			path := tree.AppendPath(nil, index)
			var referencePath [][]byte
			for _, hash := range path {
				referencePath = append(referencePath, hash[:])
			}
			referenceLeaf := rfc6962.DefaultHasher.HashLeaf([]byte{byte(index)})
			if err := proof.VerifyInclusion(rfc6962.DefaultHasher, uint64(index), uint64(count), referenceLeaf, referencePath, root[:]); err != nil {
				t.Fatalf("leaf %d of %d: %v", index, count, err)
			}
			for claimed := -1; claimed <= count; claimed++ {
				if verifyPath(root, leaf, claimed, count, path) != (claimed == index) {
					t.Fatalf("leaf %d of %d: wrong verdict for index %d", index, count, claimed)
				}
			}
			if verifyPath(root, leaf, index, count, append(path, leaf)) {
				t.Fatalf("leaf %d of %d: a path with an extra hash verifies", index, count)
			}
		}
	}
}

func TestSubsetProofBindsLeaves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := newLeaves(rapid.IntRange(1, 70).Draw(t, "leafCount"))
		indexes := rapid.SliceOfNDistinct(rapid.IntRange(0, len(leaves)-1), 1, len(leaves), rapid.ID).Draw(t, "indexes")
		slices.Sort(indexes)
		tree := merkle.NewTree(leaves)
		hashes := tree.AppendSubsetProof(nil, indexes)
		var subset []merkle.Hash
		for _, index := range indexes {
			subset = append(subset, leaves[index])
		}
		verifyProof := func(hashes []merkle.Hash) bool {
			root, ok := merkle.ComputeRootFromSubset(slices.Clone(subset), indexes, len(leaves), hashes)
			return ok && root == tree.Root()
		}
		if !verifyProof(hashes) {
			t.Fatal("a valid proof does not verify")
		}
		if verifyProof(append(hashes, leaves[0])) || (len(hashes) > 0 && verifyProof(hashes[1:])) {
			t.Fatal("a proof of the wrong length verifies")
		}
		subset[rapid.IntRange(0, len(subset)-1).Draw(t, "modifiedLeaf")][0]++
		if verifyProof(hashes) {
			t.Fatal("a modified leaf verifies")
		}
	})
}

// verifyPath reports whether path proves leaf at index in the tree of leafCount leaves under root.
func verifyPath(root, leaf merkle.Hash, index, leafCount int, path []merkle.Hash) bool {
	computed, ok := merkle.ComputeRootFromPath(leaf, index, leafCount, path)
	return ok && computed == root
}

func TestReduceTreesMatchesSeparateTrees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leafCounts := rapid.SliceOfN(rapid.IntRange(0, 40), 0, 6).Draw(t, "leafCounts")
		leaves := newLeaves(240)
		nodes := slices.Clone(leaves)
		merkle.ReduceTrees(nodes, leafCounts)
		for index, count := range leafCounts {
			if expected := merkle.NewTree(leaves[:count]).Root(); count > 0 && nodes[0] != expected {
				t.Fatalf("root of tree %d is %x, expected %x", index, nodes[0], expected)
			}
			leaves, nodes = leaves[count:], nodes[count:]
		}
	})
}

func TestParallelBuildGivesTheSameTree(t *testing.T) {
	runner := threads.Runner{ThreadCount: 4}
	for _, count := range []int{0, 1, 2047, 2048, 2049, 2561, 3071, 4096, 4099} {
		leaves := make([][]byte, count)
		for index := range leaves {
			leaves[index] = []byte{byte(index), byte(index >> 8)}
		}
		var actual merkle.Tree
		actual.BuildFromData(leaves, runner.RunParallel)
		if !reflect.DeepEqual(&actual, merkle.NewTree(merkle.AppendLeafHashes(nil, leaves))) {
			t.Errorf("the tree of %d leaves differs from that of one thread", count)
		}
	}
}
