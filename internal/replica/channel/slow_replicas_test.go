package channel

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// measureWorstDelay has ledger 0 send all others a message twice a second, and returns the longest time that one took to the last ledger.
func (n *testNetwork) measureWorstDelay(duration time.Duration, getDelay func(sent packet, elapsed time.Duration) time.Duration) (worst time.Duration) {
	const sendInterval = 500 * time.Millisecond
	receivers, observed := label.NewRangeSet(len(n.ledgers)).Subtract(label.NewSet(0)).Members(), n.ledgers[len(n.ledgers)-1]
	arrivals := map[time.Duration][]packet{}
	var sendTimes []clock.Instant
	for elapsed := time.Duration(0); elapsed < duration; elapsed += stepDuration {
		if elapsed%sendInterval == 0 {
			n.ledgers[0].commitBlock(true, receivers...)
			sendTimes = append(sendTimes, n.now)
		}
		for _, sent := range n.takePackets() {
			arrival := elapsed + getDelay(sent, elapsed).Truncate(stepDuration)
			arrivals[arrival] = append(arrivals[arrival], sent)
		}
		n.packets = slices.Clone(arrivals[elapsed])
		n.runFor(stepDuration)
		if receivedCount := len(observed.received[0]); receivedCount < len(sendTimes) {
			worst = max(worst, n.now.Sub(sendTimes[receivedCount]))
		}
	}
	return worst
}

func TestLeaderThatSlowsItsDeliveriesGraduallyIsBypassed(t *testing.T) {
	worst := newTestNetwork(t, 2, DefaultOptions()).measureWorstDelay(80*time.Second, func(sent packet, elapsed time.Duration) time.Duration {
		if sent.from == (proof.ReplicaID{}) {
			return min(elapsed/8, 8500*time.Millisecond)
		}
		return 0
	})
	if limit := (maxTimeoutFactor + 1) * DefaultOptions().RetransmitTimeout; worst > limit {
		t.Errorf("a message took %v, limit is %v", worst, limit)
	}
}

// measureBypass returns the worst delay of a channel whose receiving leader stops reading, while slowCount other ledgers acknowledge late.
func measureBypass(t *testing.T, slowCount label.LedgerID) time.Duration {
	const ledgerCount, duration, silenceStart = 17, 50 * time.Second, 40 * time.Second
	return newTestNetwork(t, ledgerCount, DefaultOptions()).measureWorstDelay(duration, func(sent packet, elapsed time.Duration) time.Duration {
		switch {
		case sent.from.Ledger > 0 && sent.from.Ledger <= slowCount:
			return min(elapsed/8, 5*time.Second)
		case elapsed > silenceStart && sent.from.Ledger == 0 && sent.to == proof.ReplicaID{Ledger: ledgerCount - 1}:
			return duration
		}
		return 0
	})
}

func TestSlowLedgersDelayNoOtherRetransmission(t *testing.T) {
	for _, slowCount := range []label.LedgerID{2, 4, 12} {
		if worst, limit := measureBypass(t, slowCount), 2*DefaultOptions().RetransmitTimeout; worst > limit {
			t.Errorf("a message took %v with %d slow ledgers, limit is %v", worst, slowCount, limit)
		}
	}
}

// The receiver's follower with the index of the sender's leader forwards only retransmissions, and the sender has a dead replica.
func TestFollowerCannotCaptureTheRouteOfALeader(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	sender, receiver := network.ledgers[0], network.ledgers[1]
	receiver.setView(3)
	receiver.commitBlock(true, 0)
	network.runFor(2 * time.Second)
	dead, liar := proof.ReplicaID{Index: 1}, proof.ReplicaID{Ledger: 1}
	isCutOff, hasReachedLiar := true, map[uint64]bool{}
	network.isDropped = func(sent packet) bool {
		if sent.to == liar && sent.from.Ledger == 0 {
			sequence := mustParse(t, sent).EndSequence()
			isFirstCopy := !hasReachedLiar[sequence] && !isCutOff
			hasReachedLiar[sequence] = true
			return isFirstCopy
		}
		return sent.from == dead || sent.to == dead || isCutOff && sent.from.Ledger == 0
	}
	sender.commitBlock(true, 1)
	network.runFor(1450 * time.Millisecond)
	network.expectDelivered()
	isCutOff = false
	for index := range 10 {
		sender.commitBlock(true, 1)
		network.runFor(3 * stepDuration)
		if sentCount, receivedCount := len(sender.sent[1]), len(receiver.received[0]); receivedCount != sentCount {
			t.Errorf("%d of %d messages have arrived %v after message %d was sent", receivedCount, sentCount, 3*stepDuration, index)
		}
		network.runFor(3 * time.Second)
	}
	network.expectDelivered()
}
