package channel

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const blockInterval = 50 * time.Millisecond

// runWorkload commits one block per ledger and interval, with the five messages of
// each transfer among Zipf-distributed ledgers. Packets take getDelay to arrive.
func (n *testNetwork) runWorkload(duration time.Duration, transfersPerBlock int, getDelay func(elapsed time.Duration) time.Duration) (total Counters) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(len(n.ledgers)-1))
	arrivals := map[time.Duration][]packet{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += blockInterval {
		urgent, held := make([][]label.LedgerID, len(n.ledgers)), make([][]label.LedgerID, len(n.ledgers))
		addMessage := func(receivers [][]label.LedgerID, from, to uint64) {
			if from != to {
				receivers[from] = append(receivers[from], label.LedgerID(to))
			}
		}
		for range transfersPerBlock {
			source, destination, issuer := zipf.Uint64(), zipf.Uint64(), zipf.Uint64()
			addMessage(urgent, source, destination)
			for _, route := range [][2]uint64{{source, issuer}, {destination, source}, {destination, issuer}, {issuer, destination}} {
				addMessage(held, route[0], route[1])
			}
		}
		n.now = n.now.Add(blockInterval)
		for id, ledger := range n.ledgers {
			ledger.commitBlock(false, held[id]...)
			ledger.commitBlock(true, urgent[id]...)
		}
		arrival := elapsed + getDelay(elapsed).Truncate(blockInterval)
		arrivals[arrival] = append(arrivals[arrival], n.takePackets()...)
		for _, p := range arrivals[elapsed] {
			if err := n.deliverPacket(p); err != nil {
				n.t.Fatal(err)
			}
		}
	}
	for _, ledger := range n.ledgers {
		for _, endpoint := range ledger.endpoints {
			total.DeliveriesSent += endpoint.Counters.DeliveriesSent
			total.Retransmissions += endpoint.Counters.Retransmissions
		}
	}
	return total
}

func getNoDelay(time.Duration) time.Duration { return 0 }

func TestOverloadAddsNoTraffic(t *testing.T) {
	normal := newTestNetwork(t, 4, DefaultOptions()).runWorkload(30*time.Second, 20, getNoDelay)
	overloaded := newTestNetwork(t, 4, DefaultOptions()).runWorkload(30*time.Second, 20, func(elapsed time.Duration) time.Duration {
		return min(elapsed/5, 1500*time.Millisecond)
	})
	t.Logf("normal %+v, overloaded %+v", normal, overloaded)
	if overloaded.DeliveriesSent > normal.DeliveriesSent*105/100 {
		t.Fatal("a round trip of 3 s adds more than 5% to the deliveries")
	}
}

// BenchmarkHoldTime counts the deliveries of 40 ledgers at 5,000 and 30,000 transfers/s.
func BenchmarkHoldTime(b *testing.B) {
	for b.Loop() {
		for unit, transfersPerBlock := range map[string]int{"deliveries/s@5k": 250, "deliveries/s@30k": 1500} {
			total := newTestNetwork(b, 40, DefaultOptions()).runWorkload(10*time.Second, transfersPerBlock, getNoDelay)
			b.ReportMetric(float64(total.DeliveriesSent)/10, unit)
		}
	}
}

func TestOverloadOfQuietChannelsAddsLittleTraffic(t *testing.T) {
	normal := newTestNetwork(t, 24, DefaultOptions()).runWorkload(30*time.Second, 20, getNoDelay)
	overloaded := newTestNetwork(t, 24, DefaultOptions()).runWorkload(30*time.Second, 20, func(elapsed time.Duration) time.Duration {
		return min(elapsed/2, 1500*time.Millisecond)
	})
	t.Logf("normal %+v, overloaded %+v", normal, overloaded)
	if overloaded.DeliveriesSent > normal.DeliveriesSent*2 {
		t.Fatal("a round trip of 3 s more than doubles the deliveries")
	}
}

func TestSilentLeaderOfLargeNetworkIsBypassedWithinTheBudget(t *testing.T) {
	const peerCount = 120
	network := newTestNetwork(t, peerCount+1, DefaultOptions())
	sender := network.ledgers[0]
	network.isDropped = func(p packet) bool { return p.from == proof.ReplicaID{} }
	sender.commitBlock(true, label.NewRangeSet(peerCount+1).Subtract(label.NewSet(0)).Members()...)
	const duration = 3 * time.Second
	network.runFor(duration)
	for _, endpoint := range sender.endpoints {
		if count, limit := endpoint.Counters.Retransmissions, uint64((retransmissionBurst+duration)/retransmissionCost); count > limit {
			t.Errorf("replica %s retransmitted %d times in %v, limit is %d", endpoint.config.ID, count, duration, limit)
		}
	}
	network.runFor(2 * time.Second)
	network.expectDelivered()
}
