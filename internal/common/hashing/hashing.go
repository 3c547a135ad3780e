// Package hashing computes SHA-2 digests of short messages. On amd64 it hashes
// several messages at once, and single ones without the standard library's buffering.
package hashing

import (
	"crypto/sha256"
	"crypto/sha512"
)

// Sum512Lanes is the most messages that one call of Sum512Batch accepts.
const Sum512Lanes = 8

// Sum256 returns the SHA-256 digest of data.
func Sum256(data []byte) [32]byte { return sum256(data, 0, 0) }

// Sum256Prefixed returns the SHA-256 digest of prefix followed by data.
func Sum256Prefixed(prefix byte, data []byte) [32]byte { return sum256(data, prefix, 1) }

// Sum256Batch sets digests[i] to Sum256Prefixed(prefix, messages[i]). If the messages have
// one size, a digest may overlap its own message and earlier ones.
func Sum256Batch(digests [][32]byte, prefix byte, messages [][]byte) {
	sum256Batch(digests, prefix, messages)
}

// Sum512Batch sets digests[i] to the SHA-512 digest of messages[i][:size]. size must
// be a multiple of 8.
func Sum512Batch(digests [][64]byte, messages [][96]byte, size int) {
	sum512Batch(digests, messages, size)
}

func sum256Portable(data []byte, prefix byte, prefixSize int) (digest [32]byte) {
	hasher := sha256.New()
	hasher.Write([]byte{prefix}[:prefixSize])
	hasher.Write(data)
	hasher.Sum(digest[:0])
	return digest
}

func sum256Serially(digests [][32]byte, prefix byte, messages [][]byte) {
	for index, message := range messages {
		digests[index] = Sum256Prefixed(prefix, message)
	}
}

func sum512Serially(digests [][64]byte, messages [][96]byte, size int) {
	for index := range messages {
		digests[index] = sha512.Sum512(messages[index][:size])
	}
}
