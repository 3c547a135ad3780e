package merkle

import (
	"math/rand/v2"
	"testing"
)

func FuzzPathVerifierAgreesWithComputeRootFromPath(f *testing.F) {
	for seed := range uint64(40) {
		f.Add(seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, lastIndex uint8) {
		random, leaves := rand.New(rand.NewPCG(seed, 0)), make([]Hash, int(lastIndex)+1)
		for index := range leaves {
			leaves[index] = HashLeaf([]byte{byte(index)})
		}
		tree, verifier := NewTree(leaves), new(PathVerifier)
		for range 500 {
			index, leafCount := random.IntN(len(leaves)), len(leaves)
			root, leaf, hashes := tree.Root(), leaves[index], tree.AppendPath(nil, index)
			switch edit := random.IntN(16); {
			case edit == 0:
				leaf[0]++
			case edit == 1:
				root[0]++
			case edit == 2:
				index = random.IntN(leafCount + 1)
			case edit == 3:
				leafCount = random.IntN(2 * leafCount)
			case edit == 4:
				hashes = append(hashes, root)
			case edit == 5 && len(hashes) > 0:
				hashes = hashes[:len(hashes)-1]
			case edit == 6 && len(hashes) > 0:
				hashes[random.IntN(len(hashes))][0]++
			}
			var path []byte
			for _, hash := range hashes {
				path = append(path, hash[:]...)
			}
			computed, isComplete := ComputeRootFromPath(leaf, index, leafCount, hashes)
			if expected := isComplete && computed == root; verifier.VerifyPath(&root, leaf, uint32(index), uint32(leafCount), path) != expected {
				t.Fatalf("leaf %d of %d: VerifyPath is %t, expected %t", index, leafCount, !expected, expected)
			}
		}
	})
}
