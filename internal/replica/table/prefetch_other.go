//go:build !amd64 && !arm64

package table

import "unsafe"

func prefetchRange(unsafe.Pointer, uintptr) {}
