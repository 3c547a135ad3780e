//go:build amd64 || arm64

package cpucache

import "unsafe"

// PrefetchRange issues a prefetch instruction for each cache line of a range. It never faults.
//
//go:noescape
func PrefetchRange(start unsafe.Pointer, size uintptr)
