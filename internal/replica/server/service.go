package server

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/api/service"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
)

const (
	maxStreamsPerConnection = 16
	// flowControlWindowBytes is fixed, which also turns off gRPC's bandwidth
	// probes: a ping and two wake-ups for most messages.
	flowControlWindowBytes = 4 << 20
	maxMetadataBytes       = 16 << 10
	// The keepalive frees the streams of a client whose connection drops all packets.
	keepaliveInterval = 20 * time.Second
	keepaliveTimeout  = 20 * time.Second
)

var replicaRoles = map[identity.Role]session.Role{
	identity.RoleParticipant: session.RoleParticipant,
	identity.RoleOperator:    session.RoleOperator,
	identity.RoleAuditor:     session.RoleAuditor,
}

type replicaService struct {
	service.UnimplementedReplicaServer
	server *server
}

func (s *server) newGRPCServer() *grpc.Server {
	grpcServer := grpc.NewServer(
		grpc.Creds(completedHandshake{credentials.NewTLS(nil)}),
		grpc.UnknownServiceHandler(refuseOtherRelease),
		grpc.ForceServerCodec(service.Codec{}),
		grpc.MaxRecvMsgSize(api.MaxRequestBatchBytes),
		// TLS has its own buffer.
		grpc.ReadBufferSize(0),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.StaticStreamWindowSize(flowControlWindowBytes),
		grpc.StaticConnWindowSize(flowControlWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	service.RegisterReplicaServer(grpcServer, &replicaService{server: s})
	return grpcServer
}

func refuseOtherRelease(_ any, stream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(stream)
	return status.Errorf(codes.Unimplemented, "the client is from another release than the replica: it calls %.80s, expected %s; upgrade the older one",
		method, service.Replica_Exchange_FullMethodName)
}

// Exchange serves one client stream.
func (r *replicaService) Exchange(stream service.Replica_ExchangeServer) error {
	s := r.server
	remote, _ := peer.FromContext(stream.Context())
	connection := remote.AuthInfo.(*clientConnection)
	if connection.authenticationErr != nil {
		return newAuthenticationError(connection.authenticationErr)
	}
	id, queue, err := s.streams.addStream(&connection.client)
	if err != nil {
		return err
	}
	go func() {
		if err := s.receiveRequests(stream, id, queue, &connection.upload); !errors.Is(err, io.EOF) {
			queue.end(err)
		}
		// A client that has closed its sending side still gets its responses.
		<-stream.Context().Done()
		queue.end(stream.Context().Err())
		s.streams.removeStream(id)
		s.loop.submit(func(clock.Reading) { s.machine.HandleClientClose(id) })
	}()
	return queue.sendAll(stream.Send)
}

func (s *server) receiveRequests(stream service.Replica_ExchangeServer, id session.ClientID, queue *responseQueue, upload *uploadMeter) error {
	client := session.Client{ID: id, Role: replicaRoles[queue.client.Role], Ledger: queue.client.Ledger, Key: queue.client.PublicKey}
	var quota sourceQuota
	for {
		if err := queue.waitForCapacity(); err != nil {
			return err
		}
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := queue.client.CheckValidity(s.identity.Keyring.Manifest(), s.loop.readWallClock()); err != nil {
			return newAuthenticationError(err)
		}
		sizeBytes := batch.SizeVT()
		s.loop.submitFrom(&quota, sizeBytes, func(now clock.Reading) { s.machine.HandleClientRequests(now, client, batch) })
		upload.removeMessage(sizeBytes)
	}
}

func newAuthenticationError(cause error) error {
	return status.Error(codes.Unauthenticated, cause.Error())
}
