//go:build !linux

package offheap

func adviseHugePages([]byte) {}

// Prefault has an effect only on Linux.
func Prefault([]byte) {}

// Discard zeroes data. It returns memory to the kernel only on Linux.
func Discard(data []byte) { clear(data) }
