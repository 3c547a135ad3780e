package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	firstRetryDelay = 500 * time.Millisecond
	maxRetryDelay   = 4 * time.Second
	// requestLifetime is the time to the deadline of a request that is not an order.
	requestLifetime = 10 * time.Minute
)

// Client runs the SDK's retry and outcome rules, trusts no single replica, and records
// every call for the history checker.
type Client struct {
	simulation *Simulation
	keyring    *proof.Keyring
	checker    *checker.Checker
	// handlers are indexed by tag.
	handlers []func(response)
	// outgoing holds the batch that leaves for each node at the end of this instant.
	outgoing  map[*Node]*api.RequestBatch
	sessions  map[label.LedgerID]*clientSession
	calls     []*Call
	readCount int // of unanswered reads
	// startsAtLeaders turns off the random choice of a request's first replica.
	startsAtLeaders bool
	// ignoresFaults keeps the client from learning which ledgers are faulty or retired.
	ignoresFaults bool
}

// response is one replica's answer to one entry. At most one of its pointers is set.
type response struct {
	from       *Node
	event      *message.Event // verified
	notFound   *api.NotFound
	read       *api.ReadResult
	query      *api.QueryResult
	err        *api.Error
	isAccepted bool
}

func newClient(s *Simulation) *Client {
	return &Client{
		simulation: s, keyring: proof.NewKeyring(s.Manifest, symbolic.Verifier{}),
		checker: checker.New(), outgoing: map[*Node]*api.RequestBatch{}, sessions: map[label.LedgerID]*clientSession{},
	}
}

// Keyring returns the key epochs that the client has verified.
func (c *Client) Keyring() *proof.Keyring { return c.keyring }

// addEntry returns the batch for node, and the tag whose response goes to handle.
func (c *Client) addEntry(node *Node, handle func(response)) (batch *api.RequestBatch, tag uint64) {
	return c.getBatch(node), c.addHandler(handle)
}

func (c *Client) addHandler(handle func(response)) (tag uint64) {
	c.handlers = append(c.handlers, handle)
	return uint64(len(c.handlers) - 1)
}

func (c *Client) getBatch(node *Node) *api.RequestBatch {
	batch := c.outgoing[node]
	if batch == nil {
		batch = &api.RequestBatch{}
		c.outgoing[node] = batch
		c.simulation.Schedule(0, func() {
			delete(c.outgoing, node)
			c.sendBatch(node, batch)
		})
	}
	return batch
}

func (c *Client) sendBatch(node *Node, batch *api.RequestBatch) {
	for node.duplicate != nil && c.simulation.drawOneIn(2) && node.duplicate.IsRunning() {
		node = node.duplicate
	}
	c.transmitOnStream(node, &Packet{To: node}, func() {
		node.enqueue(func(now clock.Reading) {
			node.machine.HandleClientRequests(now, session.Client{ID: 1, Role: session.RoleAuditor}, batch)
		})
	})
}

func (c *Client) handleResponses(from *Node, batch *api.ResponseBatch) {
	// The SDK queries the epoch chain when it sees a header of an unknown epoch.
	if c.simulation.hasRotated && c.keyring.AddEpochChain(from.keyring.EncodeEpochChain(from.ID.Ledger)) != nil {
		c.simulation.Failf("replica %s has an epoch chain that does not verify", from)
	}
	sender := c.getSession(from.ID.Ledger)
	sender.needsRefresh = sender.machine.LearnView(from.ID.Index, batch.View) || sender.needsRefresh
	for _, outcome := range batch.Outcomes {
		if event := c.verifyOutcome(from, batch.Headers, outcome); event != nil {
			c.handlers[outcome.Tag](response{from: from, event: event})
		} else if from.IsFaulty {
			sender.machine.HandleError(from.ID.Index, outcome.Tag, tracking.ErrorInvalidProof, proof.ErrInvalidProof)
		} else {
			c.simulation.Failf("replica %s sent an outcome at height %d that does not verify", from, outcome.Height)
		}
	}
	for _, tag := range batch.AcceptedTags {
		c.handlers[tag](response{from: from, isAccepted: true})
	}
	for _, notFound := range batch.NotFound {
		c.handlers[notFound.Tag](response{from: from, notFound: notFound})
	}
	for _, read := range batch.Reads {
		c.handlers[read.Tag](response{from: from, read: read})
	}
	for _, query := range batch.Queries {
		c.handlers[query.Tag](response{from: from, query: query})
	}
	for _, err := range batch.Errors {
		c.simulation.Tracef("%s responds %s: %s", from, err.Code, err.Text)
		c.handlers[err.Tag](response{from: from, err: err})
	}
}

func (c *Client) verifyOutcome(from *Node, headers []*api.Header, outcome *api.Outcome) *message.Event {
	index := slices.IndexFunc(headers, func(header *api.Header) bool { return header.Height == outcome.Height })
	if index < 0 {
		return nil
	}
	certified, headerErr := proof.ParseCertifiedHeader(headers[index].CertifiedHeader)
	event, eventErr := message.ParseEvent(outcome.Event)
	path := proof.MerklePath{Index: int(outcome.EventIndex), LeafCount: int(outcome.EventCount)}
	for hash := range slices.Chunk(outcome.Path, len(proof.Hash{})) {
		path.Hashes = append(path.Hashes, proof.Hash(hash))
	}
	proved := proof.EventProof{Certified: certified, Event: outcome.Event, Path: path}
	if headerErr != nil || eventErr != nil || certified.Header.Ledger != from.ID.Ledger || proved.Verify(c.keyring) != nil {
		return nil
	}
	// As in "ledger replace-key", the outcome itself proves the new epoch.
	if event.Kind == message.EventKeysChanged && c.keyring.AddEpochChange(&proved) != nil {
		return nil
	}
	return &event
}

// retryUntil calls attempt with 0, 1, ... at growing intervals until isDone.
func (c *Client) retryUntil(isDone func() bool, attempt func(number int)) {
	var run func(number int, delay time.Duration)
	run = func(number int, delay time.Duration) {
		if !isDone() {
			attempt(number)
			c.simulation.Schedule(delay, func() { run(number+1, min(2*delay, maxRetryDelay)) })
		}
	}
	run(0, firstRetryDelay)
}

// Query sends one query to node. If it responds, done gets the body or the error.
func (c *Client) Query(node *Node, kind string, body []byte, done func([]byte, error)) {
	batch, tag := c.addEntry(node, func(answer response) {
		if answer.err != nil {
			done(nil, fmt.Errorf("%s: %s", answer.err.Code, answer.err.Text))
		} else {
			done(answer.query.Body, nil)
		}
	})
	batch.Queries = append(batch.Queries, &api.Query{Tag: tag, Kind: kind, Body: body})
}

// Read calls done with a linearizable answer of ledger: three equal answers of
// replicas or, failing that, the result of a read request.
func (c *Client) Read(ledger label.LedgerID, ids []receipt.ID, done func([]message.ReceiptView)) {
	c.readAndRecord(ledger, ids, false, done)
}

func (c *Client) readAndRecord(ledger label.LedgerID, ids []receipt.ID, isFinal bool, done func([]message.ReceiptView)) {
	s, isDone := c.simulation, false
	start := s.Now()
	c.readCount++
	finish := func(views []message.ReceiptView) {
		if !isDone {
			isDone = true
			c.readCount--
			record := calllog.NewReadRecord(start, s.Now(), ledger, views...)
			record.Final = isFinal
			c.checker.AddRecord(record)
			done(views)
		}
	}
	c.retryUntil(func() bool { return isDone }, func(number int) {
		c.readFromReplicas(ledger, ids, finish)
		if number == 2 && len(ids) <= message.MaxReceiptIDs {
			s.Coverage["client.ReadsAsRequests"]++
			call := c.Submit(message.Request{Kind: message.RequestRead, Ledger: ledger, ReceiptIDs: ids}, nil)
			call.OnDone = func() {
				if call.IsSaved() {
					finish(call.Event.Receipts)
				}
			}
		}
	})
}

func (c *Client) readFromReplicas(ledger label.LedgerID, ids []receipt.ID, finish func([]message.ReceiptView)) {
	var packedIDs []byte
	for _, id := range ids {
		packedIDs = append(packedIDs, id[:]...)
	}
	senders := map[string]proof.SignerSet{}
	handle := func(answer response) {
		if answer.read == nil {
			return
		}
		key := string(bytes.Join(answer.read.Views, nil))
		senders[key] |= 1 << answer.from.ID.Index
		if senders[key].Len() < proof.QuorumSize {
			return
		}
		views := make([]message.ReceiptView, len(ids))
		for index, encoded := range answer.read.Views {
			var err error
			views[index], err = message.ParseReceiptView(encoded)
			if err != nil {
				c.simulation.Failf("a quorum of ledger %d returned a malformed view: %v", ledger, err)
			}
		}
		finish(views)
	}
	for _, node := range c.simulation.Replicas(ledger) {
		batch, tag := c.addEntry(node, handle)
		batch.Reads = append(batch.Reads, &api.Read{Tag: tag, ReceiptIds: packedIDs})
	}
}
