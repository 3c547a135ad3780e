package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	progressSampleInterval = 500 * time.Millisecond
	// A page outlasts pageTimeout, up to maxPageDuration, while two replicas each send minPageProgressBytes in that time.
	minPageProgressBytes = 32 << 10
	maxPageDuration      = 10 * time.Minute
	// minScanProgressBytes is below one full packet, because a scan shares the link among all ledgers.
	minScanProgressBytes = 1 << 10
)

// uploadSample is the state of a socket's send queue.
type uploadSample struct {
	acknowledgedBytes uint64
	hasBacklog        bool
}

// stallDetector tells a slow connection from a dead one.
type stallDetector struct {
	receivedBytes uint64
	upload        uploadSample
	idleTime      time.Duration
}

// addSample is called once per progressSampleInterval. Acknowledgements count only while the link limits the
// upload, because a proxy that drops all bytes acknowledges them too.
func (d *stallDetector) addSample(receivedBytes uint64, upload uploadSample) (isStalled bool) {
	d.idleTime += progressSampleInterval
	if receivedBytes != d.receivedBytes || d.upload.hasBacklog && upload.acknowledgedBytes > d.upload.acknowledgedBytes {
		d.idleTime = 0
	}
	d.receivedBytes, d.upload = receivedBytes, upload
	return d.idleTime >= stallTimeout
}

// progressConn counts the bytes that it transfers, and closes itself after stallTimeout without progress in either direction.
type progressConn struct {
	net.Conn
	receivedBytes *atomic.Uint64
	sampleUpload  func() uploadSample
	hasWritten    atomic.Bool // since the last sample
	isClosed      atomic.Bool
	detector      stallDetector
}

func monitorProgress(connection net.Conn, receivedBytes *atomic.Uint64, sampleUpload func() uploadSample) net.Conn {
	monitored := &progressConn{Conn: connection, receivedBytes: receivedBytes, sampleUpload: sampleUpload}
	monitored.scheduleSample()
	return monitored
}

// scheduleSample aligns the samples of all connections, so that they share one wake-up of the process.
func (c *progressConn) scheduleSample() {
	time.AfterFunc(progressSampleInterval-time.Since(clockOrigin)%progressSampleInterval, func() {
		upload := c.detector.upload
		if c.hasWritten.Swap(false) || upload.hasBacklog { // Otherwise it cannot have changed.
			upload = c.sampleUpload()
		}
		if c.detector.addSample(c.receivedBytes.Load(), upload) {
			_ = c.Close() // It fails only if the connection is already closed.
		} else if !c.isClosed.Load() {
			c.scheduleSample()
		}
	})
}

func (c *progressConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
}

func (c *progressConn) Write(data []byte) (int, error) {
	c.hasWritten.Store(true)
	defer c.hasWritten.Store(true) // A blocked write fills the send queue later.
	return c.Conn.Write(data)
}

func (c *progressConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

// newPageContext returns a context that ends after a pageTimeout in which ledger sent too little.
func (c *Client) newPageContext(ctx context.Context, ledger label.LedgerID) (context.Context, context.CancelFunc) {
	return c.newProgressContext(ctx, ledger, pageTimeout, minPageProgressBytes, tracking.ReplicaSet.HasHonestReplica)
}

// NewReplicaContext returns a context for a QueryReplica whose answer may be large for the link. It ends after an
// idleTimeout in which replica sent too little. A lying replica can extend it, so the caller must also ask others.
func (c *Client) NewReplicaContext(ctx context.Context, replica proof.ReplicaID, idleTimeout time.Duration) (context.Context, context.CancelFunc) {
	return c.newProgressContext(ctx, replica.Ledger, idleTimeout, minScanProgressBytes, func(sending tracking.ReplicaSet) bool { return sending.Contains(replica.Index) })
}

// newProgressContext passes the replicas that sent minBytes in each interval to hasProgress, and ends once that returns false.
func (c *Client) newProgressContext(ctx context.Context, ledger label.LedgerID, interval time.Duration, minBytes uint64,
	hasProgress func(sending tracking.ReplicaSet) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, maxPageDuration)
	if c.checkLedger(ledger) != nil {
		return ctx, cancel // The call reports that error.
	}
	var previousBytes [proof.ReplicaCount]uint64
	listSendingReplicas := func() (sending tracking.ReplicaSet) {
		for index, replica := range c.getSession(ledger).streams {
			receivedBytes := replica.receivedBytes.Load()
			if receivedBytes-previousBytes[index] >= minBytes {
				sending.Add(replica.id.Index)
			}
			previousBytes[index] = receivedBytes
		}
		return sending
	}
	listSendingReplicas()
	go func() {
		defer cancel()
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
			}
			if !hasProgress(listSendingReplicas()) {
				return
			}
		}
	}()
	return ctx, cancel
}
