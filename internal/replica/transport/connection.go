package transport

import (
	"bufio"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// tlsRecordBytes is the largest plaintext of one TLS record.
const tlsRecordBytes = 16 << 10

// recordWriters pack prefixes and frames into full TLS records. They are
// pooled because most connections are idle.
var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}

// connection is an authenticated connection to a replica. It has one writer at
// a time. A write error closes it, which ends its reader.
type connection struct {
	secured  *tls.Conn
	socket   *socket
	peerKey  receipt.PublicKey
	counters *Counters
	isClosed atomic.Bool
	frames   frameReader
}

func newConnection(secured *tls.Conn, socket *socket, counters *Counters) (*connection, error) {
	// identity.VerifyReplica has checked the key's type.
	peerKey := secured.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	socket.startBuffering()
	return &connection{secured: secured, socket: socket, peerKey: receipt.PublicKey(peerKey), counters: counters},
		limitRetransmission(socket.Raw)
}

// close skips the TLS closing alert, which can block.
func (c *connection) close() {
	c.isClosed.Store(true)
	_ = c.socket.Close()
}

// tryWriteFrame never blocks. If it returns false, writeFrames must send the rest.
func (c *connection) tryWriteFrame(frame []byte) (isComplete bool) {
	defer c.recordWrite(time.Now())
	c.encodeFrames(c.secured, [][]byte{frame})
	return c.socket.tryFlush()
}

// writeFrames blocks until the kernel has frames and all earlier bytes.
func (c *connection) writeFrames(frames [][]byte) {
	defer c.recordWrite(time.Now())
	c.encodeFrames(&flushingWriter{target: c}, frames)
	if c.socket.flush() != nil {
		c.close()
	}
}

func (c *connection) recordWrite(start time.Time) {
	c.counters.WriteNanoseconds.Add(uint64(time.Since(start)))
}

// flushingWriter encrypts for target, and flushes after each flushIntervalBytes.
type flushingWriter struct {
	target         *connection
	unflushedBytes int
}

func (w *flushingWriter) Write(plaintext []byte) (int, error) {
	for chunk := range slices.Chunk(plaintext, flushIntervalBytes) {
		_, err := w.target.secured.Write(chunk)
		w.unflushedBytes += len(chunk)
		if err == nil && w.unflushedBytes >= flushIntervalBytes {
			w.unflushedBytes, err = 0, w.target.socket.flush()
		}
		if err != nil {
			return 0, err
		}
	}
	return len(plaintext), nil
}

func (c *connection) encodeFrames(output io.Writer, frames [][]byte) {
	writer := recordWriters.Get().(*bufio.Writer)
	writer.Reset(output)
	for _, frame := range frames {
		// Errors are sticky, so Flush reports them.
		_, _ = writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(frame))))
		_, _ = writer.Write(frame)
		c.counters.SentBytes.Add(uint64(len(frame)))
	}
	c.counters.SentFrames.Add(uint64(len(frames)))
	if writer.Flush() != nil {
		c.close()
	}
	writer.Reset(nil)
	recordWriters.Put(writer)
}
