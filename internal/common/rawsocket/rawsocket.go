// Package rawsocket reads and writes a socket without notifying the Go scheduler.
package rawsocket

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
)

// Socket is a net.Conn that permits only one Read at a time.
type Socket struct {
	net.Conn
	Raw syscall.RawConn
	// tryRead takes its argument and leaves its result in read, so that Read does not allocate.
	tryRead func(descriptor uintptr) (isDone bool)
	read    struct {
		data      []byte
		mayBlock  bool
		byteCount int
		err       error
	}
}

// New wraps connection. It fails for one without a descriptor, and on Windows.
func New(connection net.Conn) (*Socket, error) {
	file, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor || !isSupported {
		return nil, fmt.Errorf("connection is a %T, expected a TCP connection on Unix", connection)
	}
	raw, err := file.SyscallConn()
	s := &Socket{Conn: connection, Raw: raw}
	s.tryRead = func(descriptor uintptr) bool {
		s.read.byteCount, s.read.err = readDescriptor(descriptor, s.read.data)
		return !s.read.mayBlock || !errors.Is(s.read.err, syscall.EAGAIN)
	}
	return s, err
}

// Read implements net.Conn.
func (s *Socket) Read(data []byte) (int, error) { return s.ReadOnce(data, true) }

// ReadOnce returns EAGAIN if there is no data and mayBlock is false.
func (s *Socket) ReadOnce(data []byte, mayBlock bool) (int, error) {
	s.read.data, s.read.mayBlock = data, mayBlock
	err := s.Raw.Read(s.tryRead)
	s.read.data = nil
	switch {
	case err != nil || s.read.err != nil:
		return 0, cmp.Or(err, s.read.err)
	case s.read.byteCount == 0 && len(data) > 0:
		return 0, io.EOF
	}
	return s.read.byteCount, nil
}

// WriteWithoutBlocking leaves errors for a blocking write to report.
func (s *Socket) WriteWithoutBlocking(data []byte) (writtenBytes int) {
	_ = s.Raw.Write(func(descriptor uintptr) bool {
		writtenBytes, _ = writeDescriptor(descriptor, data)
		return true
	})
	return max(writtenBytes, 0)
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	writtenBytes := s.WriteWithoutBlocking(data)
	if writtenBytes == len(data) {
		return writtenBytes, nil
	}
	remainingBytes, err := s.Conn.Write(data[writtenBytes:])
	return writtenBytes + remainingBytes, err
}
