package gossip

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

// All clocks step forward, and the first isolatedCount replicas of ledger 0 reach no other ledger.
func TestTwoOwnReplicasConfirmClockStep(t *testing.T) {
	for name, test := range map[string]struct {
		isolatedCount uint8
		clockLead     time.Duration
		expectedReady bool
	}{
		"three_confirmations": {1, 0, true},
		"two_confirmations":   {2, 0, true},
		"one_confirmation":    {3, 0, false},
		"no_confirmation":     {4, 0, false},
		"clock_ahead":         {1, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			for index := range test.isolatedCount {
				network.silent = append(network.silent, proof.ReplicaID{Ledger: 1, Index: index}, proof.ReplicaID{Ledger: 2, Index: index})
			}
			network.now.Wall = network.now.Wall.Add(3 * time.Hour)
			replica := network.replicas[0]
			replica.clockOffset = test.clockLead
			network.runFor(10 * time.Second)
			if err := replica.CheckReady(replica.getTime()); (err == nil) != test.expectedReady {
				t.Fatalf("CheckReady returned %v, expected ready to be %t", err, test.expectedReady)
			}
		})
	}
}

func TestSlowStartStillWaitsForOtherLedgers(t *testing.T) {
	createdAt := clock.Reading{Wall: 1e15, Monotonic: clock.Start}
	node := NewNode(proof.ReplicaID{}, prooftest.NewKeyring(3), nil, DefaultOptions(), [32]byte{}, createdAt)
	if err := node.CheckReady(createdAt.Add(10 * time.Second)); !errors.Is(err, ErrWaitingForLedgers) {
		t.Fatalf("error is %v, expected %v", err, ErrWaitingForLedgers)
	}
}

func TestOwnReplicasOutvoteOneForeignClock(t *testing.T) {
	for behindCount, expectedReady := range map[int]bool{1: true, proof.ReplicaCount: false} {
		network := newTestNetwork(t)
		for index := range uint8(proof.ReplicaCount) {
			network.silent = append(network.silent, proof.ReplicaID{Ledger: 2, Index: index})
		}
		for _, foreign := range network.getLedger(1)[:behindCount] {
			foreign.clockOffset = -time.Hour
			foreign.setTime(foreign.getTime())
			foreign.sendSummary(foreign.findPeer(proof.ReplicaID{Index: foreign.id.Index}), false, nil)
		}
		network.runFor(10 * time.Second)
		replica := network.replicas[0]
		if err := replica.CheckReady(replica.getTime()); (err == nil) != expectedReady {
			t.Errorf("with %d foreign clocks behind, CheckReady returned %v, expected ready to be %t", behindCount, err, expectedReady)
		}
	}
}

// A machine image with the memory resumes a process, which sees only a step of its clock.
func TestClockStepWaitsForAllLedgers(t *testing.T) {
	network := newTestNetwork(t)
	network.now.Wall = network.now.Wall.Add(time.Hour)
	network.runFor(3 * time.Second)
	replica := network.replicas[0]
	if err := replica.CheckReady(replica.getTime()); !errors.Is(err, ErrWaitingForLedgers) {
		t.Fatalf("error is %v while ledger %d is silent, expected %v", err, thirdParty, ErrWaitingForLedgers)
	}
}
