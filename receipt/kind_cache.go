package receipt

import (
	"encoding/binary"
	"sync/atomic"
)

const kindCacheIndexBits = 8

// kindCache is a set-associative cache of decoded kinds. A hit touches two cache lines,
// where unique.Make walks a trie and a weak pointer. With one entry per set, two kinds
// in the same set would evict each other on every other call.
var kindCache [1 << kindCacheIndexBits][4]atomic.Pointer[string]

// internKind returns encoded as a string, usually without an allocation.
func internKind(encoded []byte) string {
	entries := &kindCache[hashKind(encoded)>>(64-kindCacheIndexBits)]
	for index := range entries {
		if cached := entries[index].Load(); cached != nil && *cached == string(encoded) {
			return *cached
		}
	}
	kind := string(encoded)
	for index, displaced := 0, &kind; index < len(entries); index++ {
		displaced = entries[index].Swap(displaced)
	}
	return kind
}

func hashKind(encoded []byte) (hash uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		hash = (hash ^ binary.LittleEndian.Uint64(encoded)) * multiplier
	}
	for _, character := range encoded {
		hash = hash*31 + uint64(character)
	}
	return hash * multiplier
}
