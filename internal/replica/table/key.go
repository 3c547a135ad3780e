package table

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
)

// Most keys are IDs and digests of one or two keyBlocks. The functions in this file
// handle those without a call, which would cost more than the work.
type keyBlock [16]byte

const keyBlockSize = len(keyBlock{})

// isShortKey reports whether the first and the last keyBlock of key exist and cover it.
func isShortKey(key []byte) bool { return len(key) >= keyBlockSize && len(key) <= 2*keyBlockSize }

func getLastBlock(key []byte) *keyBlock { return (*keyBlock)(key[len(key)-keyBlockSize:]) }

// areKeysEqual compares two keys of the same size.
func areKeysEqual(first, second []byte) bool {
	if !isShortKey(first) {
		return bytes.Equal(first, second)
	}
	return *(*keyBlock)(first) == *(*keyBlock)(second) && *getLastBlock(first) == *getLastBlock(second)
}

// keyHasher is a randomly keyed hash function, so chosen keys cannot lengthen probes.
type keyHasher struct {
	seed    maphash.Seed
	secrets [4]uint64
}

func newKeyHasher() keyHasher {
	hasher := keyHasher{seed: maphash.MakeSeed()}
	for index := range hasher.secrets {
		hasher.secrets[index] = maphash.Comparable(hasher.seed, index)
	}
	return hasher
}

// hashKey uses the folded multiplication of wyhash for short keys.
func (h *keyHasher) hashKey(key []byte) uint64 {
	if !isShortKey(key) {
		return maphash.Bytes(h.seed, key)
	}
	last := getLastBlock(key)
	low := foldProduct(binary.LittleEndian.Uint64(key)^h.secrets[0], binary.LittleEndian.Uint64(key[8:])^h.secrets[1])
	high := foldProduct(binary.LittleEndian.Uint64(last[:])^h.secrets[2], binary.LittleEndian.Uint64(last[8:])^h.secrets[3])
	return foldProduct(low, high)
}

func foldProduct(first, second uint64) uint64 {
	high, low := bits.Mul64(first, second)
	return high ^ low
}
