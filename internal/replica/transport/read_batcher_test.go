package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// batchedConnection is a TCP connection whose reader is a member of an enabled ReadBatcher.
type batchedConnection struct {
	*ReadBatcher
	t             *testing.T
	writer        net.Conn
	writtenBytes  int64
	receivedBytes atomic.Int64
	hasEnded      atomic.Bool
}

func newBatchedConnection(t *testing.T) *batchedConnection {
	listener := (&testLedger{t: t}).openListener("127.0.0.1:0")
	defer listener.Close()
	writer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	reader, err := newSocket(accepted)
	if err != nil {
		t.Fatal(err)
	}
	c := &batchedConnection{ReadBatcher: newReadBatcher(), t: t, writer: writer}
	c.SetEnabled(true)
	t.Cleanup(func() {
		c.SetEnabled(false)
		_, _ = writer.Close(), reader.Close()
	})
	go c.readAll(reader)
	c.waitUntil("the reader waits for a collection", c.isWaiting)
	return c
}

func (c *batchedConnection) readAll(reader *socket) {
	defer c.hasEnded.Store(true)
	leaveBatcher := reader.joinBatcher(c.ReadBatcher)
	defer leaveBatcher()
	buffer := make([]byte, 1000)
	for {
		byteCount, err := reader.Read(buffer)
		if err != nil {
			return
		}
		c.receivedBytes.Add(int64(byteCount))
	}
}

func (c *batchedConnection) isWaiting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.waiting) == 1
}

func (c *batchedConnection) hasFinishedReading() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readingCount == 0
}

func (c *batchedConnection) hasReceivedAll() bool { return c.receivedBytes.Load() == c.writtenBytes }

func (c *batchedConnection) writeBytes(byteCount int) {
	c.writtenBytes += int64(byteCount)
	_, err := c.writer.Write(make([]byte, byteCount))
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *batchedConnection) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("expected within %s that %s", testTimeout, description)
		}
	}
}

func TestBatchedDataIsReadOnlyWhenReleased(t *testing.T) {
	c := newBatchedConnection(t)
	for _, release := range []func(){c.CollectFrames, c.CollectFrames, func() { c.SetEnabled(false) }} {
		c.waitUntil("the reader waits for a collection", c.isWaiting)
		c.writeBytes(2500)
		time.Sleep(20 * time.Millisecond)
		if c.hasReceivedAll() {
			t.Fatal("the data was read before its release")
		}
		c.waitUntil("the data is read", func() bool {
			release()
			c.waitUntil("the reader finishes", c.hasFinishedReading)
			return c.hasReceivedAll()
		})
	}
	c.writeBytes(1)
	c.waitUntil("one byte wakes the reader of a disabled batcher", c.hasReceivedAll)
}

func TestSilentConnectionLeavesTheBatch(t *testing.T) {
	c := newBatchedConnection(t)
	for range maxEmptyReadCount {
		c.CollectFrames()
		c.waitUntil("the reader finishes", c.hasFinishedReading)
	}
	c.writeBytes(1)
	c.waitUntil("one byte is read without a collection", c.hasReceivedAll)
}

func TestBulkTransferIsNotLimitedByCollections(t *testing.T) {
	c := newBatchedConnection(t)
	c.waitUntil("the connection leaves the batch", func() bool {
		c.writeBytes(maxBatchedBytes)
		c.CollectFrames()
		c.waitUntil("the reader finishes", c.hasFinishedReading)
		return !c.isWaiting()
	})
	c.writeBytes(16 << 20)
	c.waitUntil("the rest is read without a collection", c.hasReceivedAll)
}

func TestClosedConnectionDoesNotDelayCollections(t *testing.T) {
	c := newBatchedConnection(t)
	_ = c.writer.Close()
	c.waitUntil("the reader ends", func() bool {
		c.CollectFrames()
		return c.hasEnded.Load()
	})
	if !c.hasFinishedReading() {
		t.Error("a reader that has ended still counts as reading")
	}
}
