package server

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/tevora-clearing/tessera/internal/common/connlimit"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxConnectionsPerCertificate bounds one client's connections. Further ones are closed. It exceeds
	// the limit of streams, whose error tells the cause.
	maxConnectionsPerCertificate = 2 * maxStreamsPerCertificate
	// One client's connections get at most 1/certificateDescriptorDivisor of the file descriptors.
	certificateDescriptorDivisor = 4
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

	maxConnectionCount int

	mutex  sync.Mutex
	usages map[receipt.PublicKey]*certificateUsage
}

// certificateUsage sums the connections of one certificate.
type certificateUsage struct {
	connectionCount int // The listener's mutex guards it.
	unreadBytes     atomic.Int64
}

// clientConnection is also the gRPC AuthInfo of its streams.
type clientConnection struct {
	*tls.Conn
	client            identity.Client
	authenticationErr error
	release           func()
	upload            uploadMeter
}

func (c *clientConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	return count, cmp.Or(err, c.upload.addBytes(int64(count)))
}

func (*clientConnection) AuthType() string { return "tls" }

func (c *clientConnection) Close() error {
	c.release()
	return c.NetConn().Close()
}

func newClientListener(s *server, address net.Addr) *clientListener {
	return &clientListener{
		server: s, address: address, connections: make(chan net.Conn), closed: make(chan struct{}),
		usages: make(map[receipt.PublicKey]*certificateUsage), maxConnectionCount: connlimit.LimitByDescriptors(maxConnectionsPerCertificate, certificateDescriptorDivisor),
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
		connection.upload.closeMeter()
		l.addConnectionCount(client.PublicKey, -1)
		close(released)
	})
	usage, count := l.addConnectionCount(client.PublicKey, 1)
	connection.upload.usage = usage
	if count > l.maxConnectionCount {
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

func (l *clientListener) addConnectionCount(key receipt.PublicKey, difference int) (_ *certificateUsage, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := cmp.Or(l.usages[key], new(certificateUsage))
	usage.connectionCount += difference
	l.usages[key] = usage
	if usage.connectionCount == 0 {
		delete(l.usages, key)
	}
	return usage, usage.connectionCount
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
