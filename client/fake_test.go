package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/api/service"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The ledgers of a fakeNetwork.
const (
	sourceLedger label.LedgerID = iota
	destinationLedger
	thirdLedger
)

const (
	// hangTimeout only detects a hang.
	hangTimeout = time.Minute
	// pendingTimeout ends a call that must not succeed.
	pendingTimeout = 1500 * time.Millisecond
)

// fakeNetwork has replicas with real keys and sockets, whose answers a test
// scripts. A nil script never answers.
type fakeNetwork struct {
	client    *Client
	owner     Signer
	authority Signer
	keys      map[proof.ReplicaID]ed25519.PrivateKey
	height    atomic.Uint64
	script    atomic.Pointer[fakeScript]
	// roundTrips has, by ledger, the latency of new connections.
	roundTrips [label.MaxLedgers]atomic.Int64
}

type fakeScript struct {
	// decide answers a Submit or a Watch.
	decide func(replica proof.ReplicaID, tag uint64, response *api.ResponseBatch)
	read   func(replica proof.ReplicaID, id receipt.ID) *message.ReceiptView
	// entry answers a read that prefers the registry, unless it returns nil.
	entry func(replica proof.ReplicaID) *message.ReceiptView
	// query answers with a body, or with NOT_FOUND for nil.
	query func(replica proof.ReplicaID, query *api.Query) []byte
	// register answers a Watch of a registration.
	register func(replica proof.ReplicaID, watch *api.Watch, response *api.ResponseBatch)
	// isReady answers a status query. Nil means that all replicas are ready.
	isReady func(replica proof.ReplicaID) bool
	// manifest is the file with which the replicas answer a keys query.
	manifest []byte
	// exchange runs first. An error ends the stream.
	exchange func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error
}

type fakeReplica struct {
	service.UnimplementedReplicaServer
	network *fakeNetwork
	id      proof.ReplicaID
}

type delayedListener struct {
	net.Listener
	roundTrip *atomic.Int64
}

// delayedConn sends the bytes of each Write after roundTrip, in order.
type delayedConn struct {
	net.Conn
	roundTrip time.Duration
	lastSent  chan struct{}
}

func (l delayedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil || l.roundTrip.Load() == 0 {
		return connection, err
	}
	return &delayedConn{Conn: connection, roundTrip: time.Duration(l.roundTrip.Load())}, nil
}

func (c *delayedConn) Write(data []byte) (int, error) {
	previous, sent, data := c.lastSent, make(chan struct{}), slices.Clone(data)
	c.lastSent = sent
	time.AfterFunc(c.roundTrip, func() {
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(data) // The next Read reports a closed connection.
		close(sent)
	})
	return len(data), nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newContext(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// startFakeNetwork returns a network that may have receipt IDs without a home, so that a search asks all ledgers.
func startFakeNetwork(t testing.TB) *fakeNetwork { return startFakeLedgers(t, receipt.NetworkID{1}, 3) }

func startFakeLedgers(t testing.TB, id receipt.NetworkID, ledgerCount int) *fakeNetwork {
	network := &fakeNetwork{owner: NewSigner(identity.GenerateKey()), keys: map[proof.ReplicaID]ed25519.PrivateKey{}}
	manifest := &proof.Manifest{Network: id, Version: 1}
	listeners := map[proof.ReplicaID]net.Listener{}
	operators := []string{"Source", "Destination", "Third"}
	for len(operators) < ledgerCount {
		operators = append(operators, fmt.Sprint("Operator ", len(operators)))
	}
	for ledger, operator := range operators {
		info := proof.LedgerInfo{Operator: operator, OperatorKey: identity.GetPublicKey(identity.GenerateKey())}
		for index := range info.Replicas {
			id := proof.ReplicaID{Ledger: label.LedgerID(ledger), Index: uint8(index)}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			requireNoError(t, err)
			listeners[id], network.keys[id] = listener, identity.GenerateKey()
			info.Replicas[index] = proof.ReplicaInfo{Key: identity.GetPublicKey(network.keys[id]), Address: listener.Addr().String()}
		}
		manifest.Ledgers = append(manifest.Ledgers, info)
	}
	authorityKey, clientKey := identity.GenerateKey(), identity.GenerateKey()
	network.authority = NewSigner(authorityKey)
	manifest.Sign(network.authority)
	for id, listener := range listeners {
		replica := &identity.Replica{Keyring: proof.NewKeyring(manifest, nil), ID: id, Key: network.keys[id]}
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(replica.NewListenConfig())),
			grpc.ForceServerCodec(service.Codec{}), grpc.MaxRecvMsgSize(api.MaxRequestBatchBytes))
		service.RegisterReplicaServer(server, &fakeReplica{network: network, id: id})
		go func() { _ = server.Serve(delayedListener{listener, &network.roundTrips[id.Ledger]}) }()
		t.Cleanup(server.Stop)
	}
	certificate, err := identity.IssueCertificate(authorityKey, identity.Client{
		Network: manifest.Network, Name: "test", Role: identity.RoleAuditor, PublicKey: identity.GetPublicKey(clientKey), Expiry: time.Now().Add(time.Hour),
	})
	requireNoError(t, err)
	network.setScript(fakeScript{})
	network.client, err = New(Config{Manifest: manifest, Certificate: certificate, Key: clientKey})
	requireNoError(t, err)
	t.Cleanup(network.client.Close)
	return network
}

func (n *fakeNetwork) setScript(script fakeScript) { n.script.Store(&script) }

// connectToLedgers completes the handshakes, which on a loaded machine outlast the client's grace periods.
func (n *fakeNetwork) connectToLedgers(t *testing.T) {
	t.Helper()
	for ledger := range n.client.keyring.RemainingLedgers().All() {
		if !n.client.getSession(ledger).fetchKeys(newContext(t, hangTimeout)) {
			t.Fatalf("ledger %d has no connected quorum", ledger)
		}
	}
}

func (r *fakeReplica) Exchange(stream service.Replica_ExchangeServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		response, script := &api.ResponseBatch{}, r.network.script.Load()
		if script.exchange != nil {
			if err := script.exchange(r.id, batch, response); err != nil {
				return err
			}
		}
		script.answerEntries(r.id, batch, response)
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *fakeScript) answerEntries(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) {
	if s.decide != nil {
		for _, submit := range batch.Submits {
			s.decide(replica, submit.Tag, response)
		}
	}
	for _, watch := range batch.Watches {
		if watch.IsRegistration && s.register != nil {
			s.register(replica, watch, response)
		} else if !watch.IsRegistration && s.decide != nil {
			s.decide(replica, watch.Tag, response)
		}
	}
	for _, read := range batch.Reads {
		result := &api.ReadResult{Tag: read.Tag}
		for id := range slices.Chunk(read.ReceiptIds, len(receipt.ID{})) {
			if s.read == nil {
				break
			}
			view := s.read(replica, receipt.ID(id))
			if read.PrefersRegistry && s.entry != nil {
				view = cmp.Or(s.entry(replica), view)
			}
			if view != nil {
				result.Views = append(result.Views, view.AppendTo(make([]byte, 0, 128)))
			}
		}
		if result.Views != nil {
			response.Reads = append(response.Reads, result)
		}
	}
	for _, query := range batch.Queries {
		switch {
		case query.Kind == api.QueryKeys:
			response.Queries = append(response.Queries, &api.QueryResult{Tag: query.Tag, Body: encodeQuery(api.KeysResult{Manifest: s.manifest})})
			continue
		case query.Kind == api.QueryStatus:
			status := api.StatusResult{Ready: s.isReady == nil || s.isReady(replica)}
			response.Queries = append(response.Queries, &api.QueryResult{Tag: query.Tag, Body: encodeQuery(status)})
			continue
		case s.query == nil || query.Kind == api.QueryCancel:
			continue
		}
		if body := s.query(replica, query); body != nil {
			response.Queries = append(response.Queries, &api.QueryResult{Tag: query.Tag, Body: body})
		} else {
			addError(response, query.Tag, api.ErrorCode_NOT_FOUND)
		}
	}
}

func addError(response *api.ResponseBatch, tag uint64, code api.ErrorCode) {
	response.Errors = append(response.Errors, &api.Error{Tag: tag, Code: code, Text: "scripted"})
}

// addOutcomes certifies one block of ledger with events, and answers tags with them.
func (n *fakeNetwork) addOutcomes(response *api.ResponseBatch, ledger label.LedgerID, tags []uint64, events ...message.Event) {
	outcomes, leaves := make([]*api.Outcome, len(tags)), make([]merkle.Hash, len(tags))
	height := n.height.Add(1)
	for index, tag := range tags {
		encoded := events[index].AppendTo(make([]byte, 0, 192))
		outcomes[index] = &api.Outcome{Tag: tag, Height: height, Event: encoded, EventIndex: uint32(index), EventCount: uint32(len(tags))}
		leaves[index] = proof.HashEvent(encoded)
	}
	tree := merkle.NewTree(leaves)
	for index, outcome := range outcomes {
		for _, hash := range tree.AppendPath(nil, index) {
			outcome.Path = append(outcome.Path, hash[:]...)
		}
	}
	certified := n.certifyHeader(proof.Header{Ledger: ledger, Height: height, EventsRoot: tree.Root()})
	response.Headers = append(response.Headers, &api.Header{Height: height, CertifiedHeader: certified.AppendTo(nil)})
	response.Outcomes = append(response.Outcomes, outcomes...)
}

func (n *fakeNetwork) certifyHeader(header proof.Header) proof.CertifiedHeader {
	header.Network = n.client.Network()
	certified := proof.CertifiedHeader{Header: header}
	for index := range uint8(proof.QuorumSize) {
		signer := NewSigner(n.keys[proof.ReplicaID{Ledger: header.Ledger, Index: index}])
		certified.Certificate.AddSignature(index, signer.Sign(proof.VoteDigest(0, header.Hash())))
	}
	return certified
}

// newView returns the receipt that sourceLedger issued, at version and controller.
func (n *fakeNetwork) newView(id receipt.ID, version uint64, controller label.LedgerID) *message.ReceiptView {
	view := &message.ReceiptView{Status: message.StatusActive, Label: label.New(sourceLedger), State: receipt.State{
		ID: id, Version: version, Kind: "copper/A", Backing: receipt.Backing{{Issuer: sourceLedger, Quantity: receipt.Tonne}},
		Owner: n.owner.PublicKey(), Controller: controller,
	}}
	view.Label.AddEdge(sourceLedger, controller)
	return view
}

// newTransfer returns a signed order from sourceLedger to destinationLedger, and its correct outcome.
func (n *fakeNetwork) newTransfer(t testing.TB) (*Request, message.Event) {
	states := []receipt.State{n.newView(receipt.ID{1}, 0, sourceLedger).State}
	request, err := n.client.BuildTransfer(states, destinationLedger, receipt.PublicKey{3}, Options{})
	requireNoError(t, err)
	request.Sign(n.owner)
	return request, n.newSettled(t, request)
}

// newSettled takes a transfer of one receipt from sourceLedger to destinationLedger.
func (n *fakeNetwork) newSettled(t testing.TB, request *Request) message.Event {
	outputs, err := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	requireNoError(t, err)
	view := n.newView(outputs[0].ID, 1, destinationLedger)
	view.State = outputs[0]
	if issuer := outputs[0].Backing[0].Issuer; issuer != sourceLedger {
		view.Label.AddEdge(issuer, sourceLedger)
	}
	return message.Event{Kind: message.EventSettled, ID: request.ID, Receipts: []message.ReceiptView{*view}}
}

// newRegistered returns the event with which issuer registers the outputs of request.
func newRegistered(request *Request, issuer label.LedgerID) message.Event {
	outputs, _ := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates)
	header := &request.Order.Header
	return message.Event{
		Kind: message.EventRegistered, ID: request.ID, Ledger: header.Destination, Ledgers: header.Issuers, OutputsHash: receipt.HashRegisteredOutputs(outputs, issuer),
	}
}

// scriptRegistration returns a fakeScript.register with which each issuer has registered request.
func (n *fakeNetwork) scriptRegistration(request *Request) func(proof.ReplicaID, *api.Watch, *api.ResponseBatch) {
	original := *request
	return func(replica proof.ReplicaID, watch *api.Watch, response *api.ResponseBatch) {
		n.addOutcomes(response, replica.Ledger, []uint64{watch.Tag}, newRegistered(&original, replica.Ledger))
	}
}
