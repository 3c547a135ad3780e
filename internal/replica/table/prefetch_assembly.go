//go:build amd64 || arm64

package table

import "unsafe"

// prefetchRange issues a prefetch instruction for each cache line of a range. It never faults.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
