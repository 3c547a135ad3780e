package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"

	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxPolledBytes bounds the frames that wait for TakeFrames. Reading then stops, so TCP slows the senders.
	maxPolledBytes = 4 << 20
	// polledFrameOverheadBytes makes the byte limits bound the number of frames too.
	polledFrameOverheadBytes = 2 << 10
	// maxTurnBytes is how much one connection reads before the others get their turn.
	maxTurnBytes = 128 << 10
	// Once a connection brings bulkBytes between two collections, the sockets are read
	// without delay, so that the kernel's receive buffer does not limit its throughput.
	bulkBytes = 48 << 10
	// Frames of minUndeferredBytes in total are worth a wake-up.
	minUndeferredBytes = 256 << 10
)

// Frame is a received frame.
type Frame struct {
	From    proof.ReplicaID
	Content []byte
}

// Poller reads all connections to other ledgers, without a goroutine for each. It can leave their frames in the kernel,
// because waking the process for each one costs more than handling it (journal/network-size.md). It is safe for concurrent use.
type Poller struct {
	// sockets is nil on a platform without one. Each connection then has a goroutine.
	sockets *socketSet
	notify  func()

	// readMutex is held during one pass over the sockets, and guards these fields. It precedes mutex.
	readMutex   sync.Mutex
	connections map[int32]*polledConnection // By descriptor; nil after close.
	// unfinished may have data, in the kernel or in the buffers of TLS.
	unfinished []*polledConnection

	mutex                             sync.Mutex
	frames                            []Frame
	queuedBytes                       int
	isDeferred, isNotified, isWatched bool
	// intervalIndex counts the collections and deferrals. The intervals before bulkEnd have a bulk transfer.
	intervalIndex, bulkEnd uint64
}

type polledConnection struct {
	*connection
	peer         *peer
	descriptor   int32
	isUnfinished bool
	// byteCount was read in the interval with intervalIndex.
	byteCount     int
	intervalIndex uint64
}

func newPoller(notify func()) *Poller {
	p := &Poller{sockets: newSocketSet(), notify: notify, connections: map[int32]*polledConnection{}, isWatched: true}
	if p.sockets != nil {
		go p.sockets.watchSockets(p.readAllSockets)
	}
	return p
}

// SetDeferred starts or ends a time in which frames may wait for CollectFrames.
func (p *Poller) SetDeferred(isDeferred bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isDeferred != p.isDeferred && p.sockets != nil {
		p.isDeferred = isDeferred
		p.intervalIndex++
		p.updateState(false)
	}
}

// CollectFrames reads the waiting frames on the caller's thread, and calls Config.NotifyFrames if there are any.
func (p *Poller) CollectFrames() {
	if p.sockets == nil {
		return
	}
	_, hasUnfinished := p.readSockets()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.intervalIndex++
	p.updateState(true)
	if hasUnfinished && p.isWatched {
		go p.readAllSockets()
	}
}

// TakeFrames returns the frames that have been read. It reuses the memory of spare.
func (p *Poller) TakeFrames(spare []Frame) []Frame {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	frames := p.frames
	p.frames, p.queuedBytes, p.isNotified = spare[:0], 0, false
	p.updateState(false)
	return frames
}

// updateState announces the frames that are due, and lets new data wake the process or not. It requires mutex.
func (p *Poller) updateState(isCollection bool) {
	if len(p.frames) > 0 && !p.isNotified && (isCollection || !p.isDeferred || p.queuedBytes >= minUndeferredBytes) {
		p.isNotified = true
		p.notify()
	}
	shouldWatch := p.queuedBytes < maxPolledBytes && (!p.isDeferred || p.intervalIndex < p.bulkEnd)
	if shouldWatch == p.isWatched {
		return
	}
	p.isWatched = shouldWatch
	p.sockets.setWatched(shouldWatch)
	if shouldWatch {
		go p.readAllSockets() // Data that arrived earlier causes no wake-up.
	}
}

// readAllSockets returns once no socket has data, or none is to be read now.
func (p *Poller) readAllSockets() {
	for hasRead := true; hasRead && p.getIsWatched(); {
		hasRead, _ = p.readSockets()
		p.mutex.Lock()
		p.updateState(false)
		p.mutex.Unlock()
	}
}

func (p *Poller) getIsWatched() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isWatched
}

// readSockets gives each connection with data one turn, while the queue has room.
func (p *Poller) readSockets() (hasRead, hasUnfinished bool) {
	p.readMutex.Lock()
	defer p.readMutex.Unlock()
	if p.connections == nil {
		return false, false
	}
	for descriptor := range p.sockets.iterateReadable {
		p.markUnfinished(p.connections[descriptor])
	}
	hasRoom := true
	for turnCount := len(p.unfinished); turnCount > 0 && hasRoom; turnCount-- {
		source := p.unfinished[0]
		p.unfinished[0], p.unfinished, source.isUnfinished = nil, p.unfinished[1:], false
		hasRead, hasRoom = true, p.readConnection(source)
	}
	return hasRead, len(p.unfinished) > 0
}

func (p *Poller) markUnfinished(source *polledConnection) {
	if !source.isUnfinished {
		source.isUnfinished, p.unfinished = true, append(p.unfinished, source)
	}
}

// readConnection takes one turn, and reports whether the queue has room for another.
func (p *Poller) readConnection(source *polledConnection) (hasRoom bool) {
	var storage [4]Frame
	frames, sizeBytes := storage[:0], 0
	source.socket.readableBytes, source.socket.isDrained = maxTurnBytes, false
	var err error
	for err == nil && sizeBytes < maxTurnBytes {
		var content []byte
		content, err = source.peer.readFrame(source.connection)
		if err == nil {
			frames, sizeBytes = append(frames, Frame{source.peer.id, content}), sizeBytes+len(content)+polledFrameOverheadBytes
		}
	}
	switch {
	case err != nil && !errors.Is(err, syscall.EAGAIN):
		p.removeConnection(source, err)
	case err == nil || source.socket.readableBytes <= 0:
		p.markUnfinished(source)
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source.intervalIndex != p.intervalIndex {
		source.intervalIndex, source.byteCount = p.intervalIndex, 0
	}
	source.byteCount += maxTurnBytes - source.socket.readableBytes
	if source.byteCount >= bulkBytes {
		p.bulkEnd = p.intervalIndex + 2
	}
	p.frames, p.queuedBytes = append(p.frames, frames...), p.queuedBytes+sizeBytes
	return p.queuedBytes < maxPolledBytes
}

// addConnection starts to read a connection whose socket is detached.
func (p *Poller) addConnection(owner *peer, added *connection) {
	source := &polledConnection{connection: added, peer: owner}
	p.readMutex.Lock()
	err := net.ErrClosed
	if p.connections != nil {
		source.descriptor, err = p.sockets.addSocket(added.socket.detached)
	}
	if err == nil {
		p.connections[source.descriptor] = source
		p.markUnfinished(source) // The handshake may have buffered the first frames.
	}
	p.readMutex.Unlock()
	if err != nil {
		owner.finishConnection(added, err)
		added.socket.detached.release()
	}
	p.readAllSockets()
}

// removeConnection requires readMutex.
func (p *Poller) removeConnection(source *polledConnection, cause error) {
	delete(p.connections, source.descriptor)
	p.sockets.removeSocket(source.descriptor)
	source.close()
	source.socket.detached.release()
	go source.peer.finishConnection(source.connection, cause) // Config.HandleDisconnect may block.
}

func (p *Poller) close() {
	p.readMutex.Lock()
	defer p.readMutex.Unlock()
	if p.sockets == nil || p.connections == nil {
		return
	}
	for _, source := range p.connections {
		p.removeConnection(source, net.ErrClosed)
	}
	p.connections = nil
	go p.sockets.close() // It waits for a reader, which may wait for readMutex.
}
