package sim

import (
	"bytes"
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// clientSession runs the SDK's tracking.Machine for one ledger, and is its tracking.Host.
// As with TCP, a lost packet or a restart breaks the stream, which the client then notices.
type clientSession struct {
	*Client
	ledger  label.LedgerID
	machine *tracking.Machine
	// startCounts are those of the replicas' processes at the last scan, or 0 for one that was down.
	startCounts                   [proof.ReplicaCount]int
	brokenStreams, fullQueues     tracking.ReplicaSet
	isScanScheduled, needsRefresh bool
}

// getMonotonicTime makes time 0 long ago, as a tracking.Machine needs.
func (c *Client) getMonotonicTime() time.Duration { return time.Hour + c.simulation.elapsed }

func (c *Client) getSession(ledger label.LedgerID) *clientSession {
	s := c.sessions[ledger]
	if s == nil {
		s = &clientSession{Client: c, ledger: ledger}
		s.machine = tracking.NewMachine(s, ledger, 0, uint64(ledger))
		c.sessions[ledger] = s
	}
	s.machine.SetTime(c.getMonotonicTime())
	return s
}

func (c *Client) transmitOnStream(node *Node, packet *Packet, deliver func()) {
	c.simulation.transmit(packet, deliver)
	if packet.CopyCount == 0 {
		c.getSession(node.ID.Ledger).brokenStreams.Add(node.ID.Index)
	}
}

func (s *clientSession) IsDisconnected(replica uint8) bool {
	return !s.simulation.Replicas(s.ledger)[replica].IsRunning()
}

func (s *clientSession) CanSend(replica uint8) bool {
	return !s.IsDisconnected(replica) && !s.fullQueues.Contains(replica)
}

func (s *clientSession) SendEntry(replica uint8, entry api.RequestEntry, _ time.Duration) {
	batch := s.getBatch(s.simulation.Replicas(s.ledger)[replica])
	switch entry := entry.(type) {
	case *api.Submit:
		batch.Submits = append(batch.Submits, &api.Submit{Tag: entry.Tag, Request: entry.Request})
	case *api.Watch:
		batch.Watches = append(batch.Watches, &api.Watch{
			Tag: entry.Tag, OrderId: bytes.Clone(entry.OrderId), IsRegistration: entry.IsRegistration, Destination: entry.Destination, Issuers: bytes.Clone(entry.Issuers),
		})
	case *api.Query:
		batch.Queries = append(batch.Queries, &api.Query{Tag: entry.Tag, Kind: entry.Kind, Body: bytes.Clone(entry.Body)})
	}
}

func (s *clientSession) EndOperation(operation *tracking.Operation, result tracking.Result, _ error) {
	s.simulation.Schedule(0, func() { operation.Caller.(*Call).handleResult(result, s.ledger) })
}

func (s *clientSession) trackCall(call *Call, addTracker func(machine *tracking.Machine, tag uint64)) {
	if !s.isScanScheduled {
		s.detectBrokenStreams()
	}
	// Full queues make requests start at followers too.
	hasFullQueues := !s.startsAtLeaders && s.simulation.drawOneIn(2)
	if hasFullQueues {
		s.fullQueues = tracking.AllReplicas
		s.fullQueues.Remove(uint8(s.simulation.Random.IntN(proof.ReplicaCount)))
	}
	var tag uint64
	tag = s.addHandler(func(answer response) { s.getSession(s.ledger).handleResponse(call, tag, answer) })
	s.updateExcludedLedgers()
	addTracker(s.machine, tag)
	s.fullQueues = 0
	s.scheduleScan()
}

func (s *clientSession) handleResponse(call *Call, tag uint64, answer response) {
	switch replica, event := answer.from.ID.Index, answer.event; {
	case event != nil && (event.Kind.IsOutcome() || event.Kind == message.EventRegistered):
		s.machine.HandleEvent(replica, tag, event.ID, event.Kind, func(*tracking.Operation) error {
			if event.Kind.IsOutcome() {
				call.decision = event
			}
			return nil
		})
	case answer.isAccepted:
		s.machine.HandleAccepted(replica, tag)
	case answer.notFound != nil:
		s.machine.HandleNotFound(replica, answer.notFound)
	case answer.err != nil:
		s.machine.HandleError(replica, tag, tracking.ClassifyError(answer.err.Code), errors.New(answer.err.Text))
	}
}

func (s *clientSession) scheduleScan() {
	if !s.isScanScheduled && s.machine.Len() > 0 {
		s.isScanScheduled = true
		s.simulation.Schedule(s.machine.Pacer.GetScanInterval(), func() { s.getSession(s.ledger).runScan() })
	}
}

func (s *clientSession) runScan() {
	s.detectBrokenStreams()
	s.machine.Pacer.ExpireEstimates(s.getMonotonicTime())
	s.updateExcludedLedgers()
	s.machine.Scan()
	if s.needsRefresh {
		for _, node := range s.simulation.Replicas(s.ledger) {
			s.Query(node, api.QueryStatus, nil, func([]byte, error) {}) // Every response has the view.
		}
	}
	s.isScanScheduled, s.needsRefresh = false, false
	s.scheduleScan()
}

// updateExcludedLedgers stands for the SDK's monitor, which learns of a fault or a retirement from the other ledgers.
func (s *clientSession) updateExcludedLedgers() {
	if faulty := s.simulation.faulty; !s.ignoresFaults {
		s.machine.SetExcludedLedgers(faulty, faulty.Intersect(s.keyring.RetiredLedgers()))
	}
}

func (s *clientSession) detectBrokenStreams() {
	for _, node := range s.simulation.Replicas(s.ledger) {
		replica, startCount := node.ID.Index, node.startCount
		if !node.IsRunning() {
			startCount = 0
		}
		if startCount != s.startCounts[replica] || s.brokenStreams.Contains(replica) {
			s.startCounts[replica] = startCount
			s.machine.HandleDisconnect(replica)
		}
	}
	s.brokenStreams = 0
}
