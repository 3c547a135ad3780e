package receipt

import "sync/atomic"

// kindCache is a direct-mapped cache of decoded kinds. A hit touches two cache
// lines, where unique.Make walks a trie and a weak pointer.
var kindCache [256]atomic.Pointer[string]

// internKind returns encoded as a string, usually without an allocation.
func internKind(encoded []byte) string {
	var index byte
	for _, character := range encoded {
		index = index*31 + character
	}
	if cached := kindCache[index].Load(); cached != nil && *cached == string(encoded) {
		return *cached
	}
	kind := string(encoded)
	kindCache[index].Store(&kind)
	return kind
}
