package client

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/api/service"
	"github.com/tevora-clearing/tessera/internal/common/hostdial"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/rawsocket"
	"github.com/tevora-clearing/tessera/proof"
)

// flowControlWindowBytes is fixed, which spares the pings of gRPC's bandwidth estimator.
const flowControlWindowBytes = 16 << 20

// A connection that drops all packets is replaced within 15 s.
const (
	// keepaliveInterval is the silence after which gRPC sends a ping. It permits no less.
	keepaliveInterval = 10 * time.Second
	// stallTimeout is the time without progress after which a progressConn closes itself.
	stallTimeout = keepaliveInterval + 3*time.Second
	// keepaliveTimeout is long, because on a slow link the ping waits behind an upload.
	keepaliveTimeout = 5 * time.Minute
	// connectTimeout covers the TCP, TLS and HTTP/2 handshakes.
	connectTimeout = 8 * time.Second
)

// A stream keeps its buffers for the next batch unless they exceed these sizes.
const (
	maxReusedBytes   = 512 << 10
	maxReusedEntries = 1 << 14
)

// stream is the connection to one replica. Its session's lock guards it.
type stream struct {
	id proof.ReplicaID
	// endpoint is that of the current attempt to connect, which cancelAttempt ends.
	endpoint      endpoint
	cancelAttempt context.CancelFunc
	// err is why the last connection failed. It is nil while the stream is open
	// and during the first attempt to open it with its endpoint.
	err     error
	queued  api.EncodedRequests
	flushed chan struct{} // signals that queued is due
	// refreshedAt is when the keys query was last queued.
	refreshedAt  time.Duration
	hasConnected bool
	// receivedBytes counts all connections to the replica. It needs no lock.
	receivedBytes atomic.Uint64
}

func (r *stream) canQueue() bool { return r.err == nil && len(r.queued) <= maxQueuedBytes }

// takeBatch empties the queue. gRPC keeps the result for an unknown time, so it is not reused.
func (r *stream) takeBatch() (batch api.EncodedRequests) {
	batch, r.queued = r.queued, nil
	if cap(batch) <= maxReusedBytes {
		batch, r.queued = slices.Clone(batch), batch[:0]
	}
	return batch
}

// rawSocketCredentials puts a rawsocket.Socket below TLS. A dialer could do that too, but gRPC
// sets its TCP options only on a plain connection.
type rawSocketCredentials struct {
	credentials.TransportCredentials
	receivedBytes *atomic.Uint64
}

func (c rawSocketCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	sampleUpload := newUploadSampler(connection)
	socket, err := rawsocket.New(connection)
	if err == nil { // The plain connection only costs more CPU time.
		connection = socket
	}
	return c.TransportCredentials.ClientHandshake(ctx, authority, monitorProgress(connection, c.receivedBytes, sampleUpload))
}

// runStream exchanges batches with replica until the connection fails or ctx ends.
func (s *session) runStream(ctx context.Context, replica *stream, target endpoint) error {
	connection, err := grpc.NewClient("passthrough:///"+target.address,
		grpc.WithTransportCredentials(rawSocketCredentials{credentials.NewTLS(identity.NewClientTLSConfig(s.client.keyring, target.identity.credentials, replica.id)), &replica.receivedBytes}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: connectTimeout}),
		grpc.WithContextDialer(hostdial.Dial), grpc.WithDisableRetry(),
		grpc.WithReadBufferSize(0), // TLS has its own buffer.
		grpc.WithStaticStreamWindowSize(flowControlWindowBytes), grpc.WithStaticConnWindowSize(flowControlWindowBytes))
	if err != nil {
		return err
	}
	defer connection.Close()
	group, ctx := errgroup.WithContext(ctx)
	exchange, err := service.NewReplicaClient(connection).Exchange(ctx,
		grpc.ForceCodec(service.Codec{}), grpc.MaxCallRecvMsgSize(api.MaxResponseBatchBytes))
	if err != nil {
		return err
	}
	openedAt := time.Now()
	group.Go(func() error {
		// After io.EOF, Recv returns the stream's status.
		if err := s.sendBatches(ctx, replica, exchange); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	})
	group.Go(func() error { return s.receiveBatches(replica, exchange, openedAt) })
	return group.Wait()
}

func (s *session) sendBatches(ctx context.Context, replica *stream, exchange service.Replica_ExchangeClient) error {
	var batch api.EncodedRequests
	batch.AppendEntry(s.newRefreshQuery())
	for {
		if len(batch) > 0 {
			if err := exchange.SendMsg(batch); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-replica.flushed:
		}
		s.mutex.Lock()
		batch = replica.takeBatch()
		s.mutex.Unlock()
	}
}

func (s *session) receiveBatches(replica *stream, exchange service.Replica_ExchangeClient, openedAt time.Time) error {
	batch := new(api.ResponseBatch)
	for isFirst := true; ; isFirst = false {
		if err := exchange.RecvMsg(batch); err != nil {
			return err
		}
		if isFirst {
			s.handleConnection(replica, time.Since(openedAt))
		}
		s.handleResponses(replica, batch)
		if len(batch.Headers)+len(batch.Outcomes)+len(batch.AcceptedTags)+len(batch.NotFound)+
			len(batch.Reads)+len(batch.Queries)+len(batch.Errors) > maxReusedEntries {
			batch = new(api.ResponseBatch)
		}
		batch.ResetVT() // It keeps the entries for reuse, but not the bytes that they refer to.
	}
}
