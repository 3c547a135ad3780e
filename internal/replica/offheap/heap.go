package offheap

import "runtime"

// heapChunkBytes is small enough that no overcommit heuristic refuses one chunk.
const heapChunkBytes = 64 << 20

// AdviseHugeHeap asks for huge pages for the next size bytes of the Go heap, for
// which the runtime has no setting. It grows the heap without touching the
// memory, advises that range and frees it for later allocations.
func AdviseHugeHeap(size int) {
	chunks := make([][]byte, size/heapChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, heapChunkBytes)
		adviseHugePages(chunks[index])
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}
