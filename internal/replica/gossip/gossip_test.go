package gossip

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Ledgers 0 to 2 run nodes. The third party only sends them deliveries.
const thirdParty label.LedgerID = 3

type testNetwork struct {
	t            *testing.T
	now          clock.Reading
	replicas     []*testReplica
	events       []func()
	messageCount int
	silent       []proof.ReplicaID
}

type testReplica struct {
	*Node
	network     *testNetwork
	clockOffset time.Duration
	archive     []Segment
	accusations []proof.Accusation
	ownHeight   uint64
	searchCount int
}

func (r *testReplica) getTime() clock.Reading {
	return clock.Reading{Wall: r.network.now.Wall.Add(r.clockOffset), Monotonic: r.network.now.Monotonic}
}

func (r *testReplica) SendGossip(to proof.ReplicaID, encoded []byte) {
	n := r.network
	if to.Ledger >= thirdParty || slices.Contains(n.silent, r.id) || slices.Contains(n.silent, to) {
		return
	}
	n.messageCount++
	encoded = slices.Clone(encoded)
	n.events = append(n.events, func() {
		receiver := n.getLedger(to.Ledger)[to.Index]
		if err := receiver.HandleMessage(receiver.getTime(), r.id, encoded); err != nil {
			n.t.Fatal(err)
		}
	})
}

func (r *testReplica) SubmitAccusation(accusation proof.Accusation) {
	if _, err := accusation.VerifyAndDescribe(prooftest.NewKeyring(4)); err != nil {
		r.network.t.Fatal(err)
	}
	r.accusations = append(r.accusations, accusation)
}

func (r *testReplica) IsAccused(label.LedgerID) bool { return len(r.accusations) > 0 }

func (r *testReplica) HandleOwnCertificate(certified proof.CertifiedHeader) {
	r.ownHeight = certified.Header.Height
}

func (r *testReplica) GetReceivedHeight(label.LedgerID) uint64 { return 0 }

func (r *testReplica) GetHead(ledger label.LedgerID) proof.CertifiedHeader {
	return r.chains[ledger].head
}

func (r *testReplica) FindSegment(_ label.LedgerID, height uint64, done func(*Segment)) {
	r.searchCount++
	var found *Segment
	if index := slices.IndexFunc(r.archive, func(segment Segment) bool { return segment.Covers(height) }); index >= 0 {
		found = &r.archive[index]
	}
	r.network.events = append(r.network.events, func() { done(found) })
}

func newTestNetwork(t *testing.T) *testNetwork {
	n := &testNetwork{t: t, now: clock.Reading{Wall: 1e15, Monotonic: clock.Start}}
	for index := range uint8(thirdParty) * proof.ReplicaCount {
		replica := &testReplica{network: n}
		replica.Node = NewNode(proof.ReplicaID{Ledger: label.LedgerID(index / 4), Index: index % 4}, prooftest.NewKeyring(4), replica, DefaultOptions(), [32]byte{}, n.now)
		n.replicas = append(n.replicas, replica)
	}
	n.runFor(10 * time.Second)
	return n
}

func (n *testNetwork) getLedger(ledger label.LedgerID) []*testReplica {
	return n.replicas[ledger*4:][:4]
}

func (n *testNetwork) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now.Monotonic < end.Monotonic; {
		n.now = n.now.Add(10 * time.Millisecond)
		for _, replica := range n.replicas {
			replica.Advance(replica.getTime())
		}
		for ; len(n.events) > 0; n.events = n.events[1:] {
			n.events[0]()
		}
	}
}

func (n *testNetwork) deliverBlock(chain *prooftest.Chain, to label.LedgerID) {
	delivery := chain.SendMessages(to, []byte("message"))
	for _, replica := range n.getLedger(to) {
		replica.archive = append(replica.archive, Segment{delivery.Certified, delivery.Links})
		replica.ObserveDelivery(delivery)
	}
}

func (n *testNetwork) expectEvidence(expected bool) {
	n.t.Helper()
	if found := slices.ContainsFunc(n.replicas, func(replica *testReplica) bool { return replica.IsAccused(thirdParty) }); found != expected {
		n.t.Fatalf("evidence found is %v, expected %v", found, expected)
	}
}

func TestForkIsFoundWithinOneInterval(t *testing.T) {
	// The last distances put the fork outside the chain in memory.
	for _, distance := range []int{0, 1, 2, 100, 300, 2000} {
		for secondReceiver := range label.LedgerID(2) {
			t.Run(fmt.Sprintf("distance_%d_receiver_%d", distance, secondReceiver), func(t *testing.T) {
				network, first := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
				network.deliverBlock(&first, 1)
				second := first
				for remaining := distance; remaining >= 0; remaining -= 150 {
					first.AddEmptyBlocks(min(remaining, 150))
					network.deliverBlock(&first, 0)
				}
				network.runFor(10 * time.Second)
				network.expectEvidence(false)
				network.deliverBlock(&second, secondReceiver)
				network.deliverBlock(&second, 1)
				network.runFor(time.Second)
				// In the remaining case the second block equals the first, so there is no fork.
				network.expectEvidence(distance > 0 || secondReceiver == 1)
			})
		}
	}
}

func TestQuietChannelsOfBusyLedgerNeedNoArchive(t *testing.T) {
	network, chain := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
	for tick := range 600 {
		chain.AddEmptyBlocks(4)
		for receiver, period := range []int{1, 30, 70} {
			if tick%period == 0 {
				network.deliverBlock(&chain, label.LedgerID(receiver))
			}
		}
		network.runFor(100 * time.Millisecond)
	}
	network.runFor(20 * time.Second)
	for _, replica := range network.replicas {
		if length := len(replica.chains[thirdParty].hashes); replica.searchCount > 0 || length > minChainLength+1 {
			t.Errorf("replica %s searched its archive %d times and keeps %d hashes, expected 0 and at most %d", replica.id, replica.searchCount, length, minChainLength+1)
		}
	}
}

func TestSilentReplicasCannotHideFork(t *testing.T) {
	for choice := range uint8(16) {
		network, first := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
		network.silent = []proof.ReplicaID{{Ledger: 0, Index: choice / 4}, {Ledger: 1, Index: choice % 4}}
		second := first
		network.deliverBlock(&first, 0)
		network.deliverBlock(&second, 1)
		network.runFor(3 * time.Second)
		network.expectEvidence(true)
	}
}

func TestFalseHeadsAreNotEvidence(t *testing.T) {
	network, chain := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
	network.deliverBlock(&chain, 0)
	victim := network.replicas[0]
	forged := victim.archive[0]
	forged.Certified.Header.Time++
	lie := summary{time: network.now.Wall, heads: []head{{thirdParty, 1, computeFingerprint(forged.Certified.Header.Hash(), 0), 0}, {ledger: 200, height: 1}}, segment: &forged}
	if err := victim.HandleMessage(network.now, proof.ReplicaID{Ledger: 1}, lie.appendTo(nil)); err != nil {
		t.Fatal(err)
	}
	network.runFor(5 * time.Second)
	network.expectEvidence(false)
}

func TestKeysSpreadAfterPartitionAndThenNothingIsSent(t *testing.T) {
	network, chain := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
	source := network.replicas[0]
	network.silent = []proof.ReplicaID{source.id}
	if err := errors.Join(source.keyring.AddEpochChange(chain.ChangeKeys()), source.keyring.UpdateManifest(prooftest.NewManifest(5))); err != nil {
		t.Fatal(err)
	}
	network.deliverBlock(&chain, 0)
	network.runFor(time.Minute)
	network.silent = nil
	network.runFor(4 * time.Second)
	for _, replica := range network.replicas {
		if count, epoch := replica.keyring.LedgerCount(), replica.keyring.CurrentEpoch(thirdParty); count != 5 || epoch != 1 {
			t.Fatalf("replica %s knows %d ledgers and epoch %d, expected 5 and 1", replica.id, count, epoch)
		}
	}
	network.runFor(10 * time.Second)
	network.expectSilence()
}

func (n *testNetwork) expectReadiness(ledger label.LedgerID, expected error) {
	n.t.Helper()
	for _, replica := range n.getLedger(ledger) {
		if err := replica.CheckReady(replica.getTime()); !errors.Is(err, expected) {
			n.t.Fatalf("readiness of replica %s is %v, expected %v", replica.id, err, expected)
		}
	}
}

func TestRestartedLedgerLearnsItsCertificate(t *testing.T) {
	network, chain := newTestNetwork(t), prooftest.Chain{}
	chain.AddEmptyBlocks(6)
	network.deliverBlock(&chain, 1)
	network.runFor(20 * time.Second)
	for _, replica := range network.getLedger(0) {
		replica.Node, replica.ownHeight = NewNode(replica.id, replica.keyring, replica, DefaultOptions(), [32]byte{}, network.now), 0
	}
	network.runFor(10 * time.Millisecond)
	for _, replica := range network.getLedger(0) {
		if replica.ownHeight != 7 {
			t.Fatalf("replica %s got its certificate of height %d, expected 7", replica.id, replica.ownHeight)
		}
	}
	network.expectReadiness(0, ErrWaitingForLedgers)
	network.runFor(DefaultOptions().PollTimeout)
	network.expectReadiness(0, nil)
}

func TestClockSkew(t *testing.T) {
	for offset, expected := range map[time.Duration]error{10 * time.Second: nil, 24 * time.Hour: ErrClockAhead, -24 * time.Hour: nil} {
		network, chain := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
		for _, replica := range network.getLedger(0) {
			replica.clockOffset = offset
		}
		if expected != nil {
			network.expectReadiness(0, ErrWaitingForLedgers)
		}
		for range 200 {
			network.deliverBlock(&chain, 0)
			network.runFor(100 * time.Millisecond)
			network.expectReadiness(0, expected)
		}
		network.expectReadiness(1, nil)
		for _, replica := range network.getLedger(0) {
			replica.clockOffset = 0
		}
		network.runFor(10 * time.Millisecond) // A step forward needs another ledger's confirmation.
		network.expectReadiness(0, nil)
	}
}

func FuzzParseSummary(f *testing.F) {
	chain := prooftest.Chain{}
	chain.AddEmptyBlocks(2)
	delivery := chain.SendMessages(1)
	f.Add((&summary{epochs: []uint64{1}, heads: []head{{height: 3}}, segment: &Segment{delivery.Certified, delivery.Links}}).appendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var parsed summary
		if parsed.decode(encoded) == nil && !bytes.Equal(parsed.appendTo(nil), encoded) {
			t.Fatalf("summary %x encodes as %x", encoded, parsed.appendTo(nil))
		}
		replica := &testReplica{network: &testNetwork{t: t}}
		replica.Node = NewNode(proof.ReplicaID{Ledger: 1}, prooftest.NewKeyring(4), replica, DefaultOptions(), [32]byte{}, clock.Reading{Wall: 1e15})
		replica.ObserveDelivery(delivery)
		_ = replica.HandleMessage(clock.Reading{Wall: 1e15, Monotonic: clock.Start}, proof.ReplicaID{Ledger: 2}, encoded)
	})
}

func TestPartitionDoesNotAdmitClockThatIsAhead(t *testing.T) {
	for _, partitionDelay := range []time.Duration{0, 3 * time.Second} {
		network := newTestNetwork(t)
		for _, replica := range network.getLedger(0) {
			replica.clockOffset = 24 * time.Hour
		}
		network.runFor(partitionDelay)
		for _, replica := range network.getLedger(0) {
			network.silent = append(network.silent, replica.id)
		}
		network.runFor(30 * time.Second)
		network.expectReadiness(0, ErrWaitingForLedgers)
		for _, replica := range network.getLedger(0) {
			replica.clockOffset = 0
		}
		network.expectReadiness(0, nil)
	}
}

func TestKeyConflictSpreadsAndThenNothingIsSent(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		network, first := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
		second, forged := first, first
		if hasConflict {
			second.AddEmptyBlocks(1)
		}
		forged.AddEmptyBlocks(2)
		unsigned := forged.ChangeKeys()
		unsigned.Certified.Certificate.View++
		keyrings := []*proof.Keyring{network.replicas[0].keyring, network.replicas[1].keyring}
		err := errors.Join(keyrings[0].AddEpochChange(first.ChangeKeys()), keyrings[0].AddEpochChange(first.ChangeKeys()), keyrings[1].AddEpochChange(second.ChangeKeys()))
		if err != nil {
			t.Fatal(err)
		}
		err = keyrings[0].CompareAndAddEpochChain(unsigned.AppendTo(nil))
		if !errors.Is(err, proof.ErrInvalidCertificate) {
			t.Fatalf("the error of an unsigned change is %v, expected %v", err, proof.ErrInvalidCertificate)
		}
		network.runFor(10 * time.Second)
		for _, replica := range network.replicas {
			if err := replica.keyring.CheckKeyConflict(thirdParty); (err != nil) != hasConflict {
				t.Errorf("hasConflict is %t, but replica %s reports %v", hasConflict, replica.id, err)
			}
		}
		network.expectSilence()
	}
}

func (n *testNetwork) expectSilence() {
	n.t.Helper()
	n.messageCount = 0
	n.runFor(time.Minute)
	if n.messageCount > 0 {
		n.t.Fatalf("an idle network sent %d messages", n.messageCount)
	}
}
