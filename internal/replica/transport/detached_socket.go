package transport

import (
	"cmp"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// detachedSocket is a non-blocking TCP socket that the Go runtime does not poll, so its data wakes no thread.
// It implements net.Conn without Read, and its syscall.RawConn never waits.
type detachedSocket struct {
	// Conn is closed, and only provides the addresses.
	net.Conn
	// mutex keeps release from freeing a descriptor that is in use. It is -1 afterwards.
	mutex      sync.RWMutex
	descriptor int
}

// detachSocket closes original, which raw belongs to, and returns a socket for the same connection.
func detachSocket(original net.Conn, raw syscall.RawConn) (*detachedSocket, error) {
	descriptor, err := duplicateDescriptor(raw)
	_ = original.Close()
	return &detachedSocket{Conn: original, descriptor: descriptor}, err
}

func duplicateDescriptor(raw syscall.RawConn) (duplicate int, err error) {
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, cmp.Or(controlErr, err)
}

// Write lets the runtime poll a duplicate of the socket until the kernel has all of data.
func (s *detachedSocket) Write(data []byte) (int, error) {
	descriptor, err := duplicateDescriptor(detachedRawConn{s})
	if err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	return file.Write(data)
}

// Close ends the connection and a blocked Write. The Poller then finds the socket readable, and calls release.
func (s *detachedSocket) Close() error {
	return detachedRawConn{s}.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
}

func (s *detachedSocket) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = unix.Close(s.descriptor)
	s.descriptor = -1
}

// SyscallConn implements syscall.Conn.
func (s *detachedSocket) SyscallConn() (syscall.RawConn, error) { return detachedRawConn{s}, nil }

type detachedRawConn struct{ socket *detachedSocket }

func (c detachedRawConn) Control(use func(descriptor uintptr)) error {
	c.socket.mutex.RLock()
	defer c.socket.mutex.RUnlock()
	if c.socket.descriptor < 0 {
		return net.ErrClosed
	}
	use(uintptr(c.socket.descriptor))
	return nil
}

func (c detachedRawConn) Read(use func(descriptor uintptr) bool) error {
	return c.Control(func(descriptor uintptr) { use(descriptor) })
}

func (c detachedRawConn) Write(use func(descriptor uintptr) bool) error { return c.Read(use) }
