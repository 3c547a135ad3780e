package offheap

import "golang.org/x/sys/unix"

// adviseHugePages reduces the TLB misses of random access. Kernels without
// transparent huge pages reject the advice, which only costs speed.
func adviseHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }

// Prefault makes data, a page-aligned part of an allocation, resident in the
// background. It changes no contents, and is harmless if data is freed meanwhile.
func Prefault(data []byte) {
	go func() { _ = unix.Madvise(data, unix.MADV_POPULATE_WRITE) }()
}
