// Package offheap allocates memory that the garbage collector neither scans nor
// counts towards its heap target.
package offheap

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Allocate returns size zeroed, page-aligned bytes, which become resident when
// first written. Like make, it panics if no memory is available.
func Allocate(size int) []byte {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("offheap: mmap of %d bytes: %v", size, err))
	}
	adviseHugePages(data)
	return data
}

// Free releases data, which must be a result of Allocate.
func Free(data []byte) {
	if err := unix.Munmap(data); err != nil {
		panic(fmt.Sprintf("offheap: munmap of %d bytes: %v", len(data), err))
	}
}
