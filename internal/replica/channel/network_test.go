package channel

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const stepDuration = 10 * time.Millisecond

type packet struct {
	from, to proof.ReplicaID
	frame    []byte
}

// testNetwork runs ledgers whose four endpoints share one State and commit at once.
type testNetwork struct {
	t       testing.TB
	now     clock.Instant
	keyring *proof.Keyring
	ledgers []*testLedger
	packets []packet
	// isDropped decides the loss of each packet, if it is not nil.
	isDropped func(packet) bool
}

type testLedger struct {
	network   *testNetwork
	id        label.LedgerID
	store     *table.Store
	state     *State
	view      uint64
	certified proof.CertifiedHeader
	endpoints [proof.ReplicaCount]*Endpoint
	// sent and received hold the committed messages, by peer.
	sent, received  [][]string
	isExecuting     bool
	deferredEvents  []func()
	backgroundTasks []func()
}

func newTestNetwork(t testing.TB, ledgerCount int, options Options) *testNetwork {
	network := &testNetwork{t: t, now: 1e12, keyring: prooftest.NewKeyring(ledgerCount)}
	for id := range label.LedgerID(ledgerCount) {
		ledger := &testLedger{
			network: network, id: id, store: table.NewStore(table.Options{}),
			sent: make([][]string, ledgerCount), received: make([][]string, ledgerCount),
		}
		t.Cleanup(func() { ledger.store.Close() })
		ledger.state = NewState(ledger.store, id, network.keyring.LedgerCount, options)
		ledger.restartEndpoints()
		network.ledgers = append(network.ledgers, ledger)
	}
	return network
}

func (l *testLedger) restartEndpoints() {
	for index := range l.endpoints {
		id := proof.ReplicaID{Ledger: l.id, Index: uint8(index)}
		l.endpoints[index] = NewEndpoint(Config{
			ID: id, Keyring: l.network.keyring, State: l.state,
			IsExecuting:      func() bool { return l.isExecuting },
			RunWithTables:    func(_ int, event func()) { l.deferredEvents = append(l.deferredEvents, event) },
			RunWithoutTables: func(work, done func()) { l.backgroundTasks = append(l.backgroundTasks, work, done) },
			WallTime:         func() receipt.Timestamp { return receipt.Timestamp(l.network.now) },
			Send: func(to proof.ReplicaID, frame []byte) {
				l.network.packets = append(l.network.packets, packet{id, to, frame})
			},
			RunParallel: func(count int, work func(int)) {
				for task := range count {
					work(task)
				}
			},
		})
		l.endpoints[index].HandleCommit(l.network.now, &l.certified, nil)
	}
	l.setView(l.view)
}

func (l *testLedger) setView(view uint64) {
	l.view = view
	for _, endpoint := range l.endpoints {
		endpoint.SetView(l.network.now, view)
	}
}

func (l *testLedger) getLeader() *Endpoint { return l.endpoints[proof.LeaderIndex(l.view)] }

// commitBlock applies the leader's selection and sends one message to each of receivers.
func (l *testLedger) commitBlock(urgent bool, receivers ...label.LedgerID) {
	l.commitDeliveries(l.getLeader().SelectDeliveries(1<<20), urgent, receivers...)
}

func (l *testLedger) commitDeliveries(deliveries []*proof.Delivery, urgent bool, receivers ...label.LedgerID) {
	network, parent := l.network, l.certified.Header
	err := l.endpoints[2].VerifyProposedDeliveries(deliveries, receipt.Timestamp(network.now))
	if err != nil {
		network.t.Fatalf("a follower rejects the selection: %v", err)
	}
	l.store.Begin()
	l.state.BeginBlock(&parent, receipt.Timestamp(network.now))
	for _, delivery := range deliveries {
		for _, batch := range l.state.ApplyDelivery(delivery) {
			for _, message := range batch.Messages {
				l.received[delivery.Sender()] = append(l.received[delivery.Sender()], string(message))
			}
		}
	}
	for _, to := range receivers {
		message := fmt.Sprintf("message %d from %d to %d", len(l.sent[to]), l.id, to)
		l.sent[to] = append(l.sent[to], message)
		l.state.Send(to, []byte(message), urgent)
	}
	header := proof.Header{Network: prooftest.Network, Ledger: l.id, Height: parent.Height + 1, Time: receipt.Timestamp(network.now), ChannelsRoot: l.state.FinishBlock()}
	if parent.Height > 0 {
		header.Parent = parent.Hash()
	}
	if err := l.store.Commit(); err != nil {
		network.t.Fatal(err)
	}
	l.certified = prooftest.CertifyHeader(header, l.view)
	for _, endpoint := range l.endpoints {
		endpoint.HandleCommit(network.now, &l.certified, l.state.Output())
	}
	l.advanceEndpoints()
}

func (l *testLedger) advanceEndpoints() (next clock.Instant) {
	next = clock.Never
	for _, endpoint := range l.endpoints {
		next = min(next, endpoint.Advance(l.network.now))
	}
	return next
}

func (n *testNetwork) takePackets() []packet {
	packets := n.packets
	n.packets = nil
	return packets
}

func (n *testNetwork) deliverPacket(p packet) error {
	return n.ledgers[p.to.Ledger].endpoints[p.to.Index].HandleDelivery(n.now, p.from, p.frame[1:])
}

func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; {
		n.now = n.now.Add(stepDuration)
		for _, p := range n.takePackets() {
			if n.isDropped != nil && n.isDropped(p) {
				continue
			}
			if err := n.deliverPacket(p); err != nil {
				n.t.Fatal(err)
			}
		}
		for _, ledger := range n.ledgers {
			if _, isPending := ledger.getLeader().OldestPending(); isPending {
				ledger.commitBlock(false)
			}
			ledger.advanceEndpoints()
		}
	}
}

// expectDelivered checks that every message was applied once, in order.
func (n *testNetwork) expectDelivered() {
	n.t.Helper()
	for _, sender := range n.ledgers {
		for _, receiver := range n.ledgers {
			if sent, received := sender.sent[receiver.id], receiver.received[sender.id]; !slices.Equal(sent, received) {
				n.t.Fatalf("ledger %d received %d messages, expected the %d that ledger %d sent, in order", receiver.id, len(received), len(sent), sender.id)
			}
		}
	}
}

// expectIdle also checks that every queue is empty and no timer is set.
func (n *testNetwork) expectIdle() {
	n.t.Helper()
	n.expectDelivered()
	for _, ledger := range n.ledgers {
		if next := ledger.advanceEndpoints(); next != clock.Never || ledger.state.outbox.Len() > 0 {
			n.t.Fatalf("ledger %d has %d outbox batches and a timer at %d, expected neither", ledger.id, ledger.state.outbox.Len(), next)
		}
		for _, endpoint := range ledger.endpoints {
			if backlogs := endpoint.Backlogs(); len(backlogs) > 0 {
				n.t.Fatalf("replica %s has backlogs %+v", endpoint.config.ID, backlogs)
			}
		}
	}
}

func mustParse(t testing.TB, p packet) *proof.Delivery {
	t.Helper()
	delivery, err := proof.ParseDelivery(slices.Clone(p.frame[1:]))
	if err != nil {
		t.Fatal(err)
	}
	return delivery
}
