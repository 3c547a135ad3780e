//go:build !linux && !windows

package rawsocket

import "syscall"

const isSupported = true

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Read(int(descriptor), data)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
