package rawsocket

import (
	"syscall"
	"unsafe"
)

const isSupported = true

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return callWithoutScheduler(syscall.SYS_READ, descriptor, data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return callWithoutScheduler(syscall.SYS_WRITE, descriptor, data)
}

// callWithoutScheduler is safe because the socket is non-blocking. An ordinary
// system call would also wake the runtime's monitor thread (journal/transport.md).
func callWithoutScheduler(number, descriptor uintptr, data []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
