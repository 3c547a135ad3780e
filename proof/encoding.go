package proof

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/codec"
)

const (
	// maxCounter bounds heights and sequence numbers, so that sums of them cannot overflow.
	maxCounter = 1 << 62
	// maxTreeDepth and maxTreeLeaves bound Merkle paths.
	maxTreeDepth  = 30
	maxTreeLeaves = 1 << maxTreeDepth
)

// parse decodes exactly one T from encoded.
func parse[T any, P interface {
	*T
	Decode(*codec.Reader)
}](encoded []byte) (value T, err error) {
	reader := codec.NewReader(encoded)
	P(&value).Decode(&reader)
	return value, reader.Finish()
}

// readBounded reads a varint from 0 to limit.
func readBounded(reader *codec.Reader, name string, limit uint64) uint64 {
	value := reader.ReadUvarint()
	if value > limit {
		reader.Failf("%s is %d, limit is %d", name, value, limit)
		return 0
	}
	return value
}

func resize[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }

func appendHashes(buffer []byte, hashes []Hash) []byte {
	buffer = codec.AppendCount(buffer, len(hashes))
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}

// readHashes reads a list of at most limit hashes, reusing the memory of hashes.
func readHashes(reader *codec.Reader, hashes []Hash, name string, limit int) []Hash {
	const hashSize = len(Hash{})
	encoded := reader.ReadFixed(reader.ReadCount(name, limit) * hashSize)
	hashes = slices.Grow(hashes[:0], len(encoded)/hashSize)
	for ; len(encoded) > 0; encoded = encoded[hashSize:] {
		hashes = append(hashes, Hash(encoded))
	}
	return hashes
}
