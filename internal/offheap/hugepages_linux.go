package offheap

import "golang.org/x/sys/unix"

// adviseHugePages reduces the TLB misses of random access. Kernels without
// transparent huge pages reject the advice, which only costs speed.
func adviseHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }
