package table

import (
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/replica/offheap"
)

const (
	// maxHeapBytes is how much an arena takes from the Go heap before it maps memory.
	maxHeapBytes  = 2 << 20
	mappingSize   = 64 << 20
	cacheLineSize = 64
	// An arena of at least minPrefaultedBytes keeps prefaultSize bytes resident ahead
	// of its allocations, so that its page faults do not delay the caller.
	minPrefaultedBytes = 16 << 20
	prefaultSize       = 2 << 20
)

// arena allocates zeroed memory that is freed all at once, when its tables and
// every snapshot have dropped their references.
type arena struct {
	referenceCount atomic.Int32
	// mutex lets the tasks of different tables allocate.
	mutex       sync.Mutex
	heapBytes   int
	mappings    [][]byte
	unused      []byte
	unfaulted   []byte // the end of the last mapping
	mappedBytes int    // allocated from mappings
	// expectedBytes is a size that the arena will soon reach. Up to it, each mapping
	// is made resident at once, by concurrent page faults.
	expectedBytes int
	released      map[int][][]byte // by size
}

func newArena() *arena {
	a := &arena{}
	a.addReference()
	return a
}

func (a *arena) allocateBytes(size int) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if released := a.released[size]; len(released) > 0 {
		a.released[size] = released[:len(released)-1]
		return released[len(released)-1]
	}
	if a.heapBytes+size <= maxHeapBytes {
		a.heapBytes += size
		return make([]byte, size)
	}
	alignedSize := (size + cacheLineSize - 1) &^ (cacheLineSize - 1)
	if len(a.unused) < alignedSize {
		a.unused = offheap.Allocate(mappingSize)
		a.mappings, a.unfaulted = append(a.mappings, a.unused), a.unused
	}
	data := a.unused[:size:size]
	a.unused = a.unused[alignedSize:]
	if len(a.unfaulted) > len(a.unused) {
		a.unfaulted = a.unfaulted[(len(a.unfaulted)-len(a.unused))/prefaultSize*prefaultSize:]
	}
	a.mappedBytes += alignedSize
	aheadBytes := max(a.expectedBytes-a.mappedBytes, prefaultSize)
	for a.mappedBytes >= minPrefaultedBytes && len(a.unfaulted) > max(len(a.unused)-aheadBytes, 0) {
		offheap.Prefault(a.unfaulted[:prefaultSize])
		a.unfaulted = a.unfaulted[prefaultSize:]
	}
	return data
}

// releaseBytes returns the memory of data to the kernel, and its addresses to the arena.
func (a *arena) releaseBytes(data []byte) {
	offheap.Discard(data)
	if a.released == nil {
		a.released = map[int][][]byte{}
	}
	a.released[len(data)] = append(a.released[len(data)], data)
}

func (a *arena) addReference() { a.referenceCount.Add(1) }

func (a *arena) dropReference() {
	if a.referenceCount.Add(-1) == 0 {
		for _, mapping := range a.mappings {
			offheap.Free(mapping)
		}
	}
}
