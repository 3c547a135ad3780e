package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/hostdial"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxInlineFrameBytes bounds a frame that the caller of Send encrypts and
	// writes itself, which saves a thread wake-up (journal/transport.md).
	maxInlineFrameBytes = 2 * flushIntervalBytes
	// A process with at least spareThreadCount threads leaves frames of several records, and bursts, to them.
	spareThreadCount = 4
	// queuedFrameOverheadBytes makes the byte limit bound the frame count too.
	queuedFrameOverheadBytes = 64

	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = time.Second
)

var errOtherRelease = errors.New("the peer runs a release without replica protocol " + identity.ProtocolReplica + "; upgrade the older one")

// direction says which side dialed a connection.
type direction int

const (
	inbound direction = iota
	outbound
)

// peer is the send queue and the connections of one other replica.
type peer struct {
	transport     *Transport
	id            proof.ReplicaID
	maxQueueBytes int

	mutex sync.Mutex
	// Both sides can dial at once, so both directions are read. Frames are sent
	// on the newest connection, because an older one may predate a restart.
	connections [2]*connection
	newest      *connection
	queue       [][]byte
	queueBytes  int
	isWriting   bool
	isDialing   bool

	// Only the goroutine that set isDialing uses these.
	redialDelay  time.Duration
	nextDialTime time.Time
	dialErr      error
}

func (p *peer) sendFrame(frame []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.queueBytes >= p.maxQueueBytes || len(frame) > MaxFrameBytes:
		p.transport.Counters.DroppedFrames.Add(1)
	case p.newest != nil && !p.isWriting && p.shouldWriteInline(frame):
		if isComplete := p.newest.tryWriteFrame(frame); !isComplete {
			p.isWriting = true
			go p.writeQueue(p.newest)
		}
	default:
		p.queue = append(p.queue, frame)
		p.queueBytes += len(frame) + queuedFrameOverheadBytes
		p.startSending()
	}
}

// shouldWriteInline keeps the small frames of consensus on the caller's thread, because a block waits for each.
func (p *peer) shouldWriteInline(frame []byte) bool {
	if runtime.GOMAXPROCS(0) < spareThreadCount {
		return len(frame) <= maxInlineFrameBytes
	}
	return len(frame) <= tlsRecordBytes && (p.id.Ledger == p.transport.config.Identity.ID.Ledger || p.transport.remoteBurst.addFrame(time.Now()))
}

// startSending starts the goroutine that the queue needs. The caller holds mutex.
func (p *peer) startSending() {
	switch {
	case len(p.queue) == 0 || p.transport.ctx.Err() != nil:
	case p.newest != nil && !p.isWriting:
		p.isWriting = true
		go p.writeQueue(p.newest)
	case p.newest == nil && !p.isDialing:
		p.isDialing = true
		go p.dialPeer()
	}
}

// writeQueue writes to target until the queue is empty or target is superseded.
func (p *peer) writeQueue(target *connection) {
	var frames [][]byte
	for {
		target.writeFrames(frames)
		p.mutex.Lock()
		if len(p.queue) == 0 || p.newest != target || target.isClosed.Load() {
			break
		}
		frames, p.queue, p.queueBytes = p.queue, nil, 0
		p.mutex.Unlock()
	}
	defer p.mutex.Unlock()
	p.isWriting = false
	p.removeClosedConnections()
}

// removeClosedConnections also resumes sending. The caller holds mutex.
func (p *peer) removeClosedConnections() {
	for index, candidate := range p.connections {
		if candidate != nil && candidate.isClosed.Load() {
			p.connections[index] = nil
			if p.newest == candidate {
				p.newest = p.connections[1-index]
			}
		}
	}
	p.startSending()
}

// dialPeer makes one attempt to connect, and drops the queue if it fails.
func (p *peer) dialPeer() {
	// The delay also grows after a success, because the peer rejects a
	// certificate only after the handshake has ended on this side.
	if time.Since(p.nextDialTime) > maxRedialDelay {
		p.redialDelay = 0
	}
	time.Sleep(time.Until(p.nextDialTime))
	err := p.connectIfNeeded()
	p.redialDelay = min(max(2*p.redialDelay, minRedialDelay), maxRedialDelay)
	p.nextDialTime = time.Now().Add(p.redialDelay)
	switch logger := p.transport.config.Logger; {
	case errors.Is(err, errOtherRelease) && !errors.Is(p.dialErr, errOtherRelease):
		logger.Warn("peer counts as down", "peer", p.id.String(), "error", err)
	case err != nil && p.dialErr == nil && p.transport.ctx.Err() == nil:
		logger.Info("peer is unreachable", "peer", p.id.String(), "error", err)
	}
	p.dialErr = err

	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDialing = false
	if p.newest == nil {
		p.transport.Counters.DroppedFrames.Add(uint64(len(p.queue)))
		p.queue, p.queueBytes = nil, 0
	}
}

func (p *peer) connectIfNeeded() error {
	p.mutex.Lock()
	isConnected := p.newest != nil
	p.mutex.Unlock()
	if isConnected {
		return nil
	}
	self := p.transport.config.Identity
	manifest := self.Keyring.Manifest()
	if !manifest.HasLedger(p.id.Ledger) || p.id.Index >= proof.ReplicaCount {
		return fmt.Errorf("manifest version %d has no replica %s", manifest.Version, p.id)
	}
	dialed, err := hostdial.Dial(p.transport.ctx, manifest.Ledgers[p.id.Ledger].Replicas[p.id.Index].Address)
	if err != nil {
		return err
	}
	err = p.secureConnection(dialed)
	if err != nil {
		_ = dialed.Close()
	}
	return err
}

func (p *peer) secureConnection(dialed net.Conn) error {
	socket, err := newSocket(dialed)
	if err != nil {
		return err
	}
	secured := tls.Client(socket, p.transport.config.Identity.NewDialConfig(p.id))
	err = p.transport.runHandshake(secured, socket)
	// Package tls has no type for a received alert.
	if err != nil && strings.HasSuffix(err.Error(), "no application protocol") {
		return errOtherRelease
	}
	if err != nil {
		return err
	}
	return p.addConnection(outbound, secured, socket)
}

// addConnection starts to use an authenticated connection.
func (p *peer) addConnection(side direction, secured *tls.Conn, socket *socket) error {
	added, err := newConnection(secured, socket, &p.transport.Counters)
	isPolled := p.id.Ledger != p.transport.config.Identity.ID.Ledger && p.transport.RemoteReads.sockets != nil
	if err == nil && isPolled {
		err = socket.detach()
	}
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if replaced := p.connections[side]; replaced != nil {
		replaced.close()
	}
	p.connections[side], p.newest = added, added
	p.startSending()
	if isPolled {
		go p.transport.RemoteReads.addConnection(p, added)
	} else {
		go p.serveConnection(added)
	}
	return nil
}

func (p *peer) serveConnection(source *connection) {
	defer context.AfterFunc(p.transport.ctx, source.close)()
	for {
		frame, err := p.readFrame(source)
		if err != nil {
			p.finishConnection(source, err)
			return
		}
		p.transport.config.Receive(p.id, frame)
	}
}

// finishConnection follows the last read from source, which has failed with err.
func (p *peer) finishConnection(source *connection, err error) {
	p.transport.config.Logger.Debug("connection closed", "peer", p.id.String(), "error", err)
	source.close()
	p.mutex.Lock()
	p.removeClosedConnections()
	isLast := p.newest == nil
	p.mutex.Unlock()
	if isLast && p.transport.ctx.Err() == nil && !errors.Is(err, syscall.ETIMEDOUT) {
		p.transport.config.HandleDisconnect(p.id)
	}
}

func (p *peer) readFrame(source *connection) ([]byte, error) {
	if source.isClosed.Load() {
		return nil, net.ErrClosed
	}
	frame, err := source.frames.readFrame(source.secured)
	if err != nil {
		return nil, err
	}
	if key, _ := p.transport.config.Identity.Keyring.CurrentKey(p.id); key != source.peerKey {
		return nil, fmt.Errorf("key %s is retired", source.peerKey)
	}
	p.transport.Counters.ReceivedFrames.Add(1)
	p.transport.Counters.ReceivedBytes.Add(uint64(len(frame)))
	return frame, nil
}
