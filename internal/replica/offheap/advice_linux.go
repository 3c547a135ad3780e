package offheap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages reduces the TLB misses of random access. Kernels without
// transparent huge pages reject the advice, which only costs speed.
func adviseHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }

// Prefault makes data, a page-aligned part of an allocation, resident in the
// background. It changes no contents, and is harmless if data is freed meanwhile.
func Prefault(data []byte) {
	go func() { _ = unix.Madvise(data, unix.MADV_POPULATE_WRITE) }()
}

// Discard zeroes data, which may be any memory without pointers, and returns its whole pages to the kernel.
func Discard(data []byte) {
	pageSize := unix.Getpagesize()
	start := min(int(-uintptr(unsafe.Pointer(unsafe.SliceData(data)))%uintptr(pageSize)), len(data))
	end := start + (len(data)-start)/pageSize*pageSize
	clear(data[:start])
	clear(data[end:])
	if err := unix.Madvise(data[start:end], unix.MADV_DONTNEED); err != nil {
		clear(data[start:end]) // Locked memory cannot be returned.
	}
}
