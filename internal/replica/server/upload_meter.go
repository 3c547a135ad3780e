package server

import (
	"fmt"
	"sync"
)

const (
	// maxUnreadRequestBytes bounds what one client's connections have received and not yet passed to the event loop.
	// Past it, a connection that has over maxSmallUploadBytes of that is closed.
	maxUnreadRequestBytes = 1 << 30
	maxSmallUploadBytes   = 64 << 10
	// A message has messageHeaderBytes of gRPC and HTTP/2 headers, and less than 1/framingDivisor of further framing.
	messageHeaderBytes = 14
	framingDivisor     = 1024
)

// uploadMeter counts the bytes that one connection has received and not yet passed on. It is safe for concurrent use.
type uploadMeter struct {
	usage       *certificateUsage
	mutex       sync.Mutex
	unreadBytes int64
	isClosed    bool
}

// addBytes returns an error if the connection must be closed. count is negative for bytes that were passed on.
func (m *uploadMeter) addBytes(count int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return nil
	}
	count = max(count, -m.unreadBytes)
	m.unreadBytes += count
	if totalBytes := m.usage.unreadBytes.Add(count); totalBytes > maxUnreadRequestBytes && m.unreadBytes > maxSmallUploadBytes {
		return fmt.Errorf("the client has sent %d bytes of unfinished requests, limit is %d", totalBytes, maxUnreadRequestBytes)
	}
	return nil
}

func (m *uploadMeter) removeMessage(sizeBytes int) {
	_ = m.addBytes(-int64(sizeBytes + messageHeaderBytes + sizeBytes/framingDivisor)) // The next read repeats an error.
}

func (m *uploadMeter) closeMeter() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usage.unreadBytes.Add(-m.unreadBytes)
	m.unreadBytes, m.isClosed = 0, true
}
