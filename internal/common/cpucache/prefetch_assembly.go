//go:build amd64 || arm64

package cpucache

import "unsafe"

// PrefetchRange issues a prefetch instruction for each cache line of a range. It never faults.
//
//go:noescape
func PrefetchRange(start unsafe.Pointer, size uintptr)

// PrefetchRangeForWrite is PrefetchRange that also takes the lines out of other cores' caches, which a store would wait for.
//
//go:noescape
func PrefetchRangeForWrite(start unsafe.Pointer, size uintptr)
