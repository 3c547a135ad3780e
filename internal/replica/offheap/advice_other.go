//go:build !linux

package offheap

func adviseHugePages([]byte) {}

// Prefault has an effect only on Linux.
func Prefault([]byte) {}
