package transport

import (
	"errors"
	"runtime"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/common/rawsocket"
)

// handshakeGate has an element for each handshake that is computing. A new leader connects to every other
// ledger at once, and the Go scheduler would run all those handshakes before each round of the event loop.
type handshakeGate chan struct{}

func newHandshakeGate() handshakeGate { return make(handshakeGate, max(runtime.GOMAXPROCS(0)/2, 1)) }

func (g handshakeGate) enter() {
	g <- struct{}{}
	runtime.Gosched() // The previous handshake has made this one the next goroutine to run.
}

func (g handshakeGate) leave() { <-g }

// read leaves the gate while it waits for data, so a silent peer delays no other handshake.
func (g handshakeGate) read(source *rawsocket.Socket, data []byte) (int, error) {
	byteCount, err := source.ReadOnce(data, false)
	if !errors.Is(err, syscall.EAGAIN) {
		return byteCount, err
	}
	g.leave()
	defer g.enter()
	return source.Read(data)
}

// write leaves the gate while the kernel's buffer is full.
func (g handshakeGate) write(target *rawsocket.Socket, data []byte) (int, error) {
	writtenBytes := target.WriteWithoutBlocking(data)
	if writtenBytes == len(data) {
		return writtenBytes, nil
	}
	g.leave()
	defer g.enter()
	remainingBytes, err := target.Write(data[writtenBytes:])
	return writtenBytes + remainingBytes, err
}
