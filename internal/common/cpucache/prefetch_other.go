//go:build !amd64 && !arm64

package cpucache

import "unsafe"

// PrefetchRange has no effect on this architecture.
func PrefetchRange(unsafe.Pointer, uintptr) {}

// PrefetchRangeForWrite has no effect on this architecture.
func PrefetchRangeForWrite(unsafe.Pointer, uintptr) {}
