//go:build !amd64

package hashing

func sum256(data []byte, prefix byte, prefixSize int) [32]byte {
	return sum256Portable(data, prefix, prefixSize)
}

func sum256Batch(digests [][32]byte, prefix byte, messages [][]byte) {
	sum256Serially(digests, prefix, messages)
}

func sum512Batch(digests [][64]byte, messages [][96]byte, size int) {
	sum512Serially(digests, messages, size)
}
