//go:build !amd64

package hashing

import "crypto/sha256"

func sum256(data []byte) [32]byte { return sha256.Sum256(data) }

func sum256Prefixed(prefix byte, data []byte) [32]byte { return sum256PrefixedPortable(prefix, data) }

func sum256Batch(digests [][32]byte, prefix byte, messages [][]byte) {
	sum256Serially(digests, prefix, messages)
}

func sum512Batch(digests [][64]byte, messages [][96]byte, size int) {
	sum512Serially(digests, messages, size)
}
