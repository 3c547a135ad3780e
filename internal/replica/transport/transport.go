// Package transport runs a replica's TLS port. It carries length-prefixed
// frames between authenticated replicas, and passes client connections on.
// Delivery is best effort: a frame can be lost or reordered, but not altered.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/connlimit"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// MaxFrameBytes bounds a frame. A peer that exceeds it is disconnected.
	MaxFrameBytes = 64 << 20
	// maxLocalQueueBytes and maxRemoteQueueBytes bound the unsent frames for a
	// replica of the same ledger and of another one. Later frames are dropped.
	// They exceed the window of blocks and that of a channel.
	maxLocalQueueBytes  = 64 << 20
	maxRemoteQueueBytes = 12 << 20
	// maxPendingHandshakes bounds accepted connections that are not yet
	// authenticated. A further one closes an earlier one.
	maxPendingHandshakes = 1024
	handshakeTimeout     = 10 * time.Second
	acceptRetryDelay     = 100 * time.Millisecond
)

// ReceiveFunc takes ownership of a frame. It is called concurrently for
// different connections, and stops reads from one by blocking.
type ReceiveFunc func(from proof.ReplicaID, frame []byte)

// Config is the configuration of a Transport. All fields are required.
type Config struct {
	Identity *identity.Replica
	Listener net.Listener
	// Receive gets the frames that RemoteReads does not read.
	Receive ReceiveFunc
	// NotifyFrames asks for a later call of RemoteReads.TakeFrames. It must not block.
	NotifyFrames func()
	// HandleDisconnect is called, after the last frame, when a peer has closed or
	// reset its last connection, as the exit of its process does.
	HandleDisconnect func(peer proof.ReplicaID)
	// AcceptClient takes ownership of a gRPC connection whose certificate is not
	// yet verified. The connection counts as a pending handshake until it returns.
	AcceptClient func(connection *tls.Conn)
	Logger       *slog.Logger
}

// Counters count a Transport's traffic since its start.
type Counters struct {
	// WriteNanoseconds is the time in which frames were encrypted and written, or waited for a full socket.
	WriteNanoseconds atomic.Uint64

	SentFrames, SentBytes         atomic.Uint64
	ReceivedFrames, ReceivedBytes atomic.Uint64
	DroppedFrames                 atomic.Uint64
	FailedHandshakes              atomic.Uint64
}

// Transport connects one replica to all others. It is safe for concurrent use.
type Transport struct {
	Counters Counters
	// RemoteReads reads the frames from other ledgers.
	RemoteReads *Poller

	config            Config
	pendingHandshakes *connlimit.Pool
	handshakes        handshakeGate
	remoteBurst       burstCounter
	ctx               context.Context
	cancel            context.CancelFunc

	mutex sync.Mutex
	peers map[proof.ReplicaID]*peer
}

// New returns a Transport that can send. Serve accepts connections.
func New(config Config) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		RemoteReads: newPoller(config.NotifyFrames), config: config, pendingHandshakes: connlimit.NewPool(maxPendingHandshakes),
		handshakes: newHandshakeGate(), ctx: ctx, cancel: cancel, peers: make(map[proof.ReplicaID]*peer),
	}
}

// Send queues frame for a replica, and connects to it if needed. It never
// blocks. The caller must not modify frame afterwards.
func (t *Transport) Send(to proof.ReplicaID, frame []byte) { t.getPeer(to).sendFrame(frame) }

// Close closes the listener and all connections to replicas.
func (t *Transport) Close() error {
	t.cancel()
	t.RemoteReads.close()
	return t.config.Listener.Close()
}

// Serve accepts connections until Close.
func (t *Transport) Serve() {
	for {
		accepted, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		t.pendingHandshakes.Add(accepted)
		go func() {
			defer t.pendingHandshakes.Remove(accepted)
			if err := t.acceptConnection(accepted); err != nil {
				_ = accepted.Close()
				t.Counters.FailedHandshakes.Add(1)
				t.config.Logger.Debug("handshake failed", "address", accepted.RemoteAddr().String(), "error", err)
			}
		}()
	}
}

func (t *Transport) acceptConnection(accepted net.Conn) error {
	socket, err := newSocket(accepted)
	if err != nil {
		return err
	}
	secured := tls.Server(socket, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		t.pendingHandshakes.SetActive(accepted, true)
		return t.config.Identity.NewListenConfig(), nil
	}})
	if err := t.runHandshake(secured, socket); err != nil {
		return err
	}
	switch state := secured.ConnectionState(); state.NegotiatedProtocol {
	case identity.ProtocolClient:
		t.config.AcceptClient(secured)
		return nil
	case identity.ProtocolReplica:
		if len(state.PeerCertificates) == 0 {
			return errors.New("the peer sent no certificate")
		}
		from, err := identity.VerifyReplica(t.config.Identity.Keyring, state.PeerCertificates[0])
		if err != nil {
			return err
		}
		return t.getPeer(from).addConnection(inbound, secured, socket)
	}
	return errors.New("the peer named no application protocol")
}

func (t *Transport) runHandshake(secured *tls.Conn, socket *socket) error {
	socket.gate = t.handshakes
	t.handshakes.enter()
	defer func() {
		t.handshakes.leave()
		socket.gate = nil
	}()
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	return secured.HandshakeContext(ctx)
}

func (t *Transport) getPeer(id proof.ReplicaID) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.peers[id]
	if found == nil {
		found = &peer{transport: t, id: id, maxQueueBytes: maxRemoteQueueBytes}
		if id.Ledger == t.config.Identity.ID.Ledger {
			found.maxQueueBytes = maxLocalQueueBytes
		}
		t.peers[id] = found
	}
	return found
}
