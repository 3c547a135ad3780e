package cold

import "encoding/binary"

// A filter is part of a file whose hash all replicas must agree on, so its bits
// cannot depend on the version of a library.
const (
	// filterBitsPerKey gives 0.4% false positives.
	filterBitsPerKey = 12
	filterWordCount  = 8
	filterLineBytes  = 8 * filterWordCount
)

// filter is a blocked Bloom filter: a key sets one bit in each word of one cache line.
type filter []byte

func computeFilterBytes(keyCount int) int {
	return (keyCount*filterBitsPerKey/8/filterLineBytes + 1) * filterLineBytes
}

// filterMask holds a key's bit in each word. It is the same for all filters.
type filterMask [filterWordCount]uint64

func computeFilterMask(keyHash uint64) (mask filterMask) {
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := keyHash * goldenRatio
	for word := range mask {
		mask[word] = 1 << (mixed >> (58 - 6*word) & 63)
	}
	return mask
}

// getLine ignores the hash bits that select a node, which all keys of a run may have in common.
func (f filter) getLine(keyHash uint64) *[filterLineBytes]byte {
	line := (keyHash << (maxDepth * fanoutBits) >> 32) * uint64(len(f)/filterLineBytes) >> 32
	return (*[filterLineBytes]byte)(f[line*filterLineBytes:])
}

func (f filter) addHash(keyHash uint64) {
	line := f.getLine(keyHash)
	for word, bit := range computeFilterMask(keyHash) {
		binary.LittleEndian.PutUint64(line[8*word:], binary.LittleEndian.Uint64(line[8*word:])|bit)
	}
}

func (f filter) mayContain(keyHash uint64, mask *filterMask) bool {
	line, missingBits := f.getLine(keyHash), uint64(0)
	for word, bit := range mask {
		missingBits |= bit &^ binary.LittleEndian.Uint64(line[8*word:])
	}
	return missingBits == 0
}
