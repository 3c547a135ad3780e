package transport

import (
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/rawsocket"
)

const (
	// flushIntervalBytes is how much plaintext is encrypted between two flushes.
	flushIntervalBytes = 256 << 10
	// maxBufferedBytes bounds unflushed ciphertext. Only a peer that floods TLS
	// key updates reaches it, and Write then fails.
	maxBufferedBytes = 4 * flushIntervalBytes
	// remoteKeepAliveInterval is below the timeouts of address translators. Go's default
	// of 15 s makes an idle network of 256 ledgers send over 10,000 probes a second.
	remoteKeepAliveInterval = time.Minute
)

var ciphertextBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket is the TCP connection below TLS. After startBuffering it collects
// records, so that many share a system call, and so that a write can stop
// when the kernel's buffer is full, which crypto/tls would treat as fatal.
type socket struct {
	*rawsocket.Socket
	// gate is nil outside the handshake.
	gate handshakeGate
	// detached is nil unless the Poller reads the socket. Read then returns EAGAIN,
	// without a system call, once it has read readableBytes or has emptied the socket.
	detached      *detachedSocket
	readableBytes int
	isDrained     bool

	// mutex is needed because crypto/tls also writes from Read, for a key update.
	mutex       sync.Mutex
	isBuffering bool
	buffer      *[]byte // nil when empty
}

func newSocket(connection net.Conn) (*socket, error) {
	inner, err := rawsocket.New(connection)
	return &socket{Socket: inner}, err
}

func (s *socket) startBuffering() { s.isBuffering = true }

// Write implements net.Conn.
func (s *socket) Write(record []byte) (int, error) {
	if s.gate != nil {
		return s.gate.write(s.Socket, record)
	}
	if !s.isBuffering {
		return s.Socket.Write(record)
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
	data := *s.buffer
	writtenBytes := s.WriteWithoutBlocking(data)
	*s.buffer = data[:copy(data, data[writtenBytes:])]
	if len(*s.buffer) > 0 {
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
	_, err := s.Socket.Write(*buffer)
	*buffer = (*buffer)[:0]
	ciphertextBuffers.Put(buffer)
	return err
}

// Read implements net.Conn. crypto/tls serializes its calls.
func (s *socket) Read(data []byte) (int, error) {
	switch {
	case s.gate != nil:
		return s.gate.read(s.Socket, data)
	case s.detached == nil:
		return s.ReadOnce(data, true)
	case s.isDrained || s.readableBytes <= 0:
		return 0, syscall.EAGAIN // crypto/tls keeps its state after this error.
	}
	byteCount, err := s.ReadOnce(data, false)
	s.isDrained, s.readableBytes = byteCount < len(data), s.readableBytes-byteCount
	return byteCount, err
}

// detach must follow the handshake, and precede any other use of s.
func (s *socket) detach() (err error) {
	if connection, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = connection.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: remoteKeepAliveInterval}) // A failure keeps the default.
	}
	s.detached, err = detachSocket(s.Conn, s.Raw)
	if err == nil {
		s.Socket, err = rawsocket.New(s.detached)
	}
	return err
}
