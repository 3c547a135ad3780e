// Package cpucache loads memory into the CPU's cache ahead of its use, so that several misses overlap.
package cpucache

import "unsafe"

// PrefetchValue loads *value, unless value is nil. It is no access, so another goroutine may be writing there.
func PrefetchValue[T any](value *T) {
	if value != nil {
		PrefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}
