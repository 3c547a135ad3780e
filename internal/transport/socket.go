package transport

import (
	"fmt"
	"net"
	"sync"
	"syscall"
)

const (
	// flushIntervalBytes is how much plaintext is encrypted between two flushes.
	flushIntervalBytes = 256 << 10
	// maxBufferedBytes bounds unflushed ciphertext. Only a peer that floods TLS
	// key updates reaches it, and Write then fails.
	maxBufferedBytes = 4 * flushIntervalBytes
)

var ciphertextBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket is the TCP connection below TLS. After startBuffering it collects
// records, so that many share a system call, and so that a write can stop
// when the kernel's buffer is full, which crypto/tls would treat as fatal.
type socket struct {
	net.Conn
	raw syscall.RawConn

	// mutex is needed because crypto/tls also writes from Read, for a key update.
	mutex       sync.Mutex
	isBuffering bool
	buffer      *[]byte // nil when empty
}

func newSocket(connection net.Conn) (*socket, error) {
	file, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return nil, fmt.Errorf("connection is a %T, expected a TCP connection", connection)
	}
	raw, err := file.SyscallConn()
	return &socket{Conn: connection, raw: raw}, err
}

func (s *socket) startBuffering() { s.isBuffering = true }

// Write implements net.Conn.
func (s *socket) Write(record []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(record)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer == nil {
		s.buffer = ciphertextBuffers.Get().(*[]byte)
	}
	if len(*s.buffer) > maxBufferedBytes {
		return 0, fmt.Errorf("%d bytes are unflushed, limit is %d", len(*s.buffer), maxBufferedBytes)
	}
	*s.buffer = append(*s.buffer, record...)
	return len(record), nil
}

// tryFlush writes what the kernel accepts at once, and reports whether that was
// everything. It leaves errors for flush to report.
func (s *socket) tryFlush() (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer == nil {
		return true
	}
	data, writtenBytes := *s.buffer, 0
	_ = s.raw.Write(func(descriptor uintptr) bool {
		writtenBytes = writeWithoutBlocking(descriptor, data)
		return true
	})
	if *s.buffer = data[:copy(data, data[writtenBytes:])]; len(*s.buffer) > 0 {
		return false
	}
	ciphertextBuffers.Put(s.buffer)
	s.buffer = nil
	return true
}

// flush blocks until the kernel has all buffered records.
func (s *socket) flush() error {
	s.mutex.Lock()
	buffer := s.buffer
	s.buffer = nil
	s.mutex.Unlock()
	if buffer == nil {
		return nil
	}
	_, err := s.Conn.Write(*buffer)
	*buffer = (*buffer)[:0]
	ciphertextBuffers.Put(buffer)
	return err
}

func writeWithoutBlocking(descriptor uintptr, data []byte) (writtenBytes int) {
	writtenBytes, _ = syscall.Write(int(descriptor), data)
	return max(writtenBytes, 0)
}
