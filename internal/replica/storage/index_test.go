package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// makeFingerprints returns the encoded fingerprints of each commit. Many occur twice.
func makeFingerprints(commitCount, keysPerCommit int) [][]byte {
	random, commits := rand.New(rand.NewPCG(1, 0)), make([][]byte, commitCount)
	for position := range commits {
		for range keysPerCommit {
			key := random.Uint64N(uint64(commitCount * keysPerCommit))
			commits[position] = binary.BigEndian.AppendUint32(commits[position], storagetypes.ComputeFingerprint(key))
		}
	}
	return commits
}

func buildMemoryIndex(commits [][]byte) *memoryIndex {
	index := &memoryIndex{}
	for _, fingerprints := range commits {
		index.addCommit(commitLocation{}, fingerprints)
	}
	return index
}

func TestPostingsAreSortedAndDistinct(t *testing.T) {
	for _, keysPerCommit := range []int{0, 1, 3000} {
		commits := makeFingerprints(20, keysPerCommit)
		var expected []uint64
		for position, fingerprints := range commits {
			for fingerprint := range slices.Chunk(fingerprints, fingerprintBytes) {
				expected = append(expected, uint64(binary.BigEndian.Uint32(fingerprint))<<16|uint64(position))
			}
		}
		slices.Sort(expected)
		if !slices.Equal(buildMemoryIndex(commits).sortPostings(), slices.Compact(expected)) {
			t.Errorf("with %d keys per commit, the postings differ from those of a comparison sort", keysPerCommit)
		}
	}
}

func BenchmarkIndexSegment(b *testing.B) {
	commits := makeFingerprints(100, 4000)
	b.ReportAllocs()
	for b.Loop() {
		encodeIndexFile(&segment{memoryIndex: buildMemoryIndex(commits)})
	}
}
