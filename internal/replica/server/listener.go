package server

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxConnectionsPerCertificate bounds one client's connections. Further ones are closed.
	maxConnectionsPerCertificate = 256
	// rejectedConnectionLifetime is how long an unauthenticated client has to
	// open a stream and learn the cause.
	rejectedConnectionLifetime = 2 * time.Second
)

// clientListener passes the transport's client connections to gRPC.
type clientListener struct {
	server      *server
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}

	mutex            sync.Mutex
	connectionCounts map[receipt.PublicKey]int
}

// clientConnection is also the gRPC AuthInfo of its streams.
type clientConnection struct {
	*tls.Conn
	client            identity.Client
	authenticationErr error
	release           func()
}

func (*clientConnection) AuthType() string { return "tls" }

func (c *clientConnection) Close() error {
	c.release()
	return c.NetConn().Close()
}

func newClientListener(s *server, address net.Addr) *clientListener {
	return &clientListener{
		server: s, address: address, connections: make(chan net.Conn), closed: make(chan struct{}),
		connectionCounts: make(map[receipt.PublicKey]int),
	}
}

// addConnection returns only after the end of a connection without a valid
// certificate, so that the transport keeps counting it as unauthenticated.
func (l *clientListener) addConnection(secured *tls.Conn) {
	client, err := l.authenticateClient(secured)
	connection := &clientConnection{Conn: secured, client: client, authenticationErr: err}
	released := make(chan struct{})
	// Forged certificates all have the zero key, and so share one limit.
	connection.release = sync.OnceFunc(func() {
		l.addConnectionCount(client.PublicKey, -1)
		close(released)
	})
	if l.addConnectionCount(client.PublicKey, 1) > maxConnectionsPerCertificate {
		_ = connection.Close()
		return
	}
	if err != nil {
		l.server.transport.Counters.FailedHandshakes.Add(1)
		l.server.logger.Debug("client rejected", "address", secured.RemoteAddr().String(), "error", err)
		time.AfterFunc(rejectedConnectionLifetime, func() { _ = connection.Close() })
	}
	select {
	case l.connections <- connection:
	case <-l.closed:
		_ = connection.Close()
	}
	if err != nil {
		<-released
	}
}

func (l *clientListener) authenticateClient(secured *tls.Conn) (identity.Client, error) {
	certificates := secured.ConnectionState().PeerCertificates
	if len(certificates) == 0 {
		return identity.Client{}, fmt.Errorf("%w: the connection has no client certificate", identity.ErrUnauthenticated)
	}
	return identity.VerifyClient(l.server.identity.Keyring.Manifest(), certificates[0], l.server.loop.readWallClock())
}

func (l *clientListener) addConnectionCount(key receipt.PublicKey, difference int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := l.connectionCounts[key] + difference
	l.connectionCounts[key] = count
	if count == 0 {
		delete(l.connectionCounts, key)
	}
	return count
}

func (l *clientListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *clientListener) Close() error {
	close(l.closed)
	return nil
}

func (l *clientListener) Addr() net.Addr { return l.address }

// completedHandshake tells gRPC that a clientConnection is already secured.
type completedHandshake struct {
	credentials.TransportCredentials
}

func (completedHandshake) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, isSecured := connection.(*clientConnection)
	if !isSecured {
		return nil, nil, fmt.Errorf("connection is a %T, expected a TLS connection", connection)
	}
	return secured, secured, nil
}
