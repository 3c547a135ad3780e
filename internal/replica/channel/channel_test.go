package channel

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func dropAll(packet) bool { return true }

func TestFaultScenarios(t *testing.T) {
	t.Run("lost_channel_batch", func(t *testing.T) {
		// Ledger 0 loses the batch; ledger 1 loses the acknowledgement.
		for droppedSender := range label.LedgerID(2) {
			network := newTestNetwork(t, 2, DefaultOptions())
			network.isDropped = func(p packet) bool { return p.from.Ledger == droppedSender }
			network.ledgers[0].commitBlock(true, 1)
			network.runFor(900 * time.Millisecond)
			if count := network.ledgers[0].state.outbox.Len(); count != 1 {
				t.Fatalf("outbox has %d batches during the loss, expected 1", count)
			}
			network.isDropped = nil
			network.runFor(300 * time.Millisecond)
			network.expectDelivered()
			if network.ledgers[0].state.outbox.Len() > 0 {
				t.Fatal("the outbox is not empty after one retransmission")
			}
			network.runFor(DefaultOptions().AcknowledgeDelay)
			network.expectIdle()
		}
	})
	t.Run("duplicate_channel_batch", func(t *testing.T) {
		network := newTestNetwork(t, 2, DefaultOptions())
		sender, receiver := network.ledgers[0], network.ledgers[1]
		for range 4 {
			sender.commitBlock(true, 1, 1)
			sender.restartEndpoints() // Sends all batches again, in one overlapping delivery.
			sender.advanceEndpoints()
		}
		packets := network.takePackets()
		// A lying leader proposes a gap, then a repetition and an overlap.
		receiver.commitDeliveries([]*proof.Delivery{
			mustParse(t, packets[4]), mustParse(t, packets[0]), mustParse(t, packets[0]), mustParse(t, packets[3]),
		}, false)
		if !slices.Equal(receiver.received[0], sender.sent[1][:4]) {
			t.Fatalf("received %q, expected the first 4 messages", receiver.received[0])
		}
		slices.Reverse(packets)
		for range 2 {
			receiver.restartEndpoints()
			network.packets = slices.Concat(packets, packets)
			sender.commitBlock(true, 1)
			network.runFor(stepDuration)
			network.expectDelivered()
		}
		network.runFor(time.Second)
		network.expectIdle()
	})
}

func TestHeldBatchesShareOneDelivery(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	for range 3 {
		network.ledgers[0].commitBlock(false, 1)
		network.runFor(stepDuration)
	}
	network.runFor(10 * time.Second)
	network.expectIdle()
	for id, expected := range []Counters{{DeliveriesSent: 1}, {DeliveriesSent: 1, AcknowledgementsSent: 1}} {
		if actual := network.ledgers[id].getLeader().Counters; actual != expected {
			t.Errorf("counters of ledger %d are %+v, expected %+v", id, actual, expected)
		}
	}
}

func TestSilentReplicaOnEachSide(t *testing.T) {
	for silent := range uint8(proof.ReplicaCount * proof.ReplicaCount) {
		silentReplicas := []proof.ReplicaID{{Ledger: 0, Index: silent / 4}, {Ledger: 1, Index: silent % 4}}
		network := newTestNetwork(t, 2, DefaultOptions())
		network.isDropped = func(p packet) bool {
			// Consensus replaces a leader that ignores what its followers forward.
			return slices.Contains(silentReplicas, p.from) || (p.from.Ledger != p.to.Ledger && slices.Contains(silentReplicas, p.to))
		}
		network.ledgers[0].commitBlock(true, 1)
		network.runFor(1600 * time.Millisecond)
		network.expectDelivered()
		network.ledgers[0].commitBlock(true, 1)
		network.runFor(2 * stepDuration)
		network.expectDelivered()
		network.runFor(5 * time.Second)
		network.expectIdle()
	}
}

func TestSenderFollowsReceiverLeader(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	network.ledgers[0].commitBlock(true, 1)
	network.runFor(time.Second)
	network.isDropped = func(p packet) bool { return p.to == proof.ReplicaID{Ledger: 1} }
	network.ledgers[0].commitBlock(true, 1)
	network.ledgers[1].setView(1)
	network.ledgers[1].commitBlock(false)
	network.runFor(3 * stepDuration)
	network.expectDelivered()
}

func TestLongBacklogHasBoundedDeliveries(t *testing.T) {
	options := DefaultOptions()
	options.OutboxMemoryBytes, options.DeliveryBytes, options.WindowBytes = 64<<10, 1500, 16<<10
	network := newTestNetwork(t, 3, options)
	network.isDropped = func(p packet) bool { return p.to.Ledger == 1 }
	sender := network.ledgers[0]
	for range 2*getStride(2) + 100 {
		sender.commitBlock(true, 1, 2)
		network.runFor(stepDuration)
	}
	if actual := sender.state.Unresponsive(); actual != label.NewSet(1) || !slices.Equal(network.ledgers[2].received[0], sender.sent[2]) {
		t.Fatalf("unresponsive ledgers are %v, expected only 1 and no delay for ledger 2", actual)
	}
	network.isDropped = func(p packet) bool {
		if stepCount := len(mustParse(t, p).Steps); stepCount > 2<<levelBits+levelCount+2 {
			t.Fatalf("a delivery has %d hash steps", stepCount)
		}
		return false
	}
	network.runFor(6 * time.Second)
	network.expectIdle()
	if actual := sender.state.Unresponsive(); !actual.IsEmpty() {
		t.Fatalf("unresponsive ledgers are %v, expected none", actual)
	}
}

func TestForgedDeliveriesDisplaceNothing(t *testing.T) {
	network := newTestNetwork(t, 3, DefaultOptions())
	network.ledgers[0].commitBlock(true, 1)
	genuine := network.packets[0]
	for count := range 2 * maxQueuedDeliveries {
		forged := packet{proof.ReplicaID{Index: 3}, genuine.to, slices.Clone(genuine.frame)}
		copy(forged.frame[len(forged.frame)-3:], []byte{0, byte(count), byte(count >> 8)})
		if err := network.deliverPacket(forged); err != nil {
			t.Fatal(err)
		}
		forged.to.Index = 1
		clear(network.ledgers[1].endpoints[1].penalties) // The follower must verify each one.
		if !errors.Is(network.deliverPacket(forged), proof.ErrInvalidProof) {
			t.Fatal("a follower accepted a forged delivery")
		}
	}
	if count := network.ledgers[1].getLeader().Backlogs()[0].InboxDeliveries; count != maxQueuedDeliveries {
		t.Fatalf("the inbox has %d deliveries, expected %d", count, maxQueuedDeliveries)
	}
	genuine.to.Ledger = 2
	if !errors.Is(network.deliverPacket(genuine), ErrMisaddressed) {
		t.Fatal("ledger 2 accepted a delivery for ledger 1")
	}
	network.runFor(stepDuration)
	network.expectDelivered()
}

func TestAllReplicasRejectEachForgedDeliveryOfAProposal(t *testing.T) {
	const deliveryCount = 2*proof.ReplicaCount + 1
	network := newTestNetwork(t, 2, DefaultOptions())
	network.ledgers[0].commitBlock(true, 1)
	genuine, forged := mustParse(t, network.packets[0]), mustParse(t, network.packets[0])
	forged.Certified.Header.Time++
	for forgedIndex := range deliveryCount {
		deliveries, rejectionCount := slices.Repeat([]*proof.Delivery{genuine}, deliveryCount), 0
		deliveries[forgedIndex] = forged
		for _, endpoint := range network.ledgers[1].endpoints {
			err := endpoint.VerifyProposedDeliveries(deliveries, 0)
			if errors.Is(err, proof.ErrInvalidCertificate) {
				rejectionCount++
			}
		}
		if rejectionCount != proof.ReplicaCount {
			t.Errorf("%d replicas reject the forged delivery at index %d, expected %d", rejectionCount, forgedIndex, proof.ReplicaCount)
		}
	}
}

func TestDeliveryWithoutLinksIsIgnored(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	network.ledgers[0].commitBlock(false)
	network.ledgers[0].commitBlock(true, 1)
	delivery := mustParse(t, network.packets[0])
	delivery.Links = proof.Links{}
	network.ledgers[1].commitDeliveries([]*proof.Delivery{delivery}, false)
	if received := network.ledgers[1].received[0]; len(received) > 0 {
		t.Fatalf("received %q from an unlinked header", received)
	}
}

func TestSelectionIsFair(t *testing.T) {
	network := newTestNetwork(t, 3, DefaultOptions())
	for range 50 {
		network.ledgers[0].commitBlock(true, 2)
	}
	network.ledgers[1].commitBlock(true, 2)
	for _, p := range network.takePackets() {
		if err := network.deliverPacket(p); err != nil {
			t.Fatal(err)
		}
	}
	selected := network.ledgers[2].getLeader().SelectDeliveries(3000)
	if len(selected) < 2 || len(selected) > 6 || selected[1].Sender() != 1 {
		t.Fatalf("selected %d deliveries, expected 3000 bytes with the second from ledger 1", len(selected))
	}
}

// Ledger 0 sends as much as the six others together, and 20% more arrives than fits into a block.
func TestBacklogDelaysLargeAndSmallChannelsAlike(t *testing.T) {
	const senderCount, blockCount = 7, 60
	options := DefaultOptions()
	options.DeliveryBytes = 8 << 10 // A block has about eight, as in production.
	network := newTestNetwork(t, senderCount+1, options)
	receiver, blockBytes := network.ledgers[senderCount], 0
	for range blockCount {
		offeredBytes := 0
		for id := range 2 * (senderCount - 1) {
			network.now = network.now.Add(time.Millisecond)
			network.ledgers[id%2*(id/2+1)].commitBlock(true, slices.Repeat([]label.LedgerID{receiver.id}, 200)...)
			for _, p := range network.takePackets() {
				if p.to.Ledger == receiver.id && network.deliverPacket(p) == nil {
					offeredBytes += len(p.frame)
				}
			}
		}
		blockBytes = cmp.Or(blockBytes, offeredBytes*5/6)
		receiver.commitDeliveries(receiver.getLeader().SelectDeliveries(blockBytes), false)
	}
	delay := blockCount * (1 - float64(len(receiver.received[0]))/float64(len(network.ledgers[0].sent[receiver.id])))
	smallDelay := blockCount * (1 - float64(len(receiver.received[1]))/float64(len(network.ledgers[1].sent[receiver.id])))
	if delay < 5 || delay > 1.5*smallDelay {
		t.Fatalf("the large channel is %.1f blocks behind and a small one %.1f, expected at least 5 and a ratio of at most 1.5", delay, smallDelay)
	}
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := DefaultOptions()
		options.BatchBytes, options.DeliveryBytes, options.WindowBytes = 30, 200, 2000
		network := newTestNetwork(t, 3, options)
		var delayed []packet
		dropSome := func(p packet) bool {
			delayed = append(delayed, p)
			return random.IntN(4) == 0
		}
		for range 1000 {
			ledger := network.ledgers[random.IntN(3)]
			peer := (ledger.id + 1 + label.LedgerID(random.IntN(2))) % 3
			switch choice := random.IntN(100); {
			case choice < 60:
				ledger.commitBlock(choice%2 == 0, peer, peer)
			case choice < 75:
				// The endpoints send while a block that never commits is open.
				ledger.store.Begin()
				ledger.state.BeginBlock(&ledger.certified.Header, receipt.Timestamp(network.now))
				for _, p := range network.packets {
					ledger.state.ApplyDelivery(mustParse(t, p))
				}
				ledger.state.Send(peer, []byte("rolled back"), true)
				ledger.state.FinishBlock()
				network.now = network.now.Add(options.HoldTime)
				ledger.advanceEndpoints()
				ledger.store.Rollback()
			case choice < 90 && len(delayed) > 0:
				network.packets = append(network.packets, delayed[random.IntN(len(delayed))])
			case choice < 92:
				ledger.restartEndpoints()
			case choice < 94:
				ledger.setView(ledger.view + 1)
			default:
				network.isDropped = []func(packet) bool{nil, dropSome, dropAll}[choice%3]
			}
			network.runFor(stepDuration)
		}
		t.Logf("seed %d", seed)
		network.isDropped = nil
		network.runFor(15 * time.Second)
		network.expectIdle()
	}
}

// BenchmarkDelivery measures, without signatures, the fixed cost of a one-message
// delivery among 40 ledgers: one execution on each side and two verifications.
func BenchmarkDelivery(b *testing.B) {
	network := newTestNetwork(b, 40, DefaultOptions())
	deliveryCount, byteCount := 0, 0
	network.isDropped = func(p packet) bool {
		deliveryCount, byteCount = deliveryCount+1, byteCount+len(p.frame)
		return false
	}
	for b.Loop() {
		for _, ledger := range network.ledgers {
			ledger.commitBlock(true, label.NewRangeSet(40).Subtract(label.NewSet(ledger.id)).Members()...)
		}
		network.runFor(stepDuration)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(deliveryCount), "ns/delivery")
	b.ReportMetric(float64(byteCount)/float64(deliveryCount), "bytes/delivery")
}

func TestOnlyUncachedBatchesWaitForTheTables(t *testing.T) {
	network := newTestNetwork(t, 3, DefaultOptions())
	sender := network.ledgers[0]
	sender.commitBlock(true, 1)
	network.takePackets()
	sender.restartEndpoints()
	sender.isExecuting = true
	sender.commitBlock(true, 1, 2)
	packets := network.takePackets()
	if len(packets) != 1 || packets[0].to.Ledger != 2 || len(sender.deferredEvents) != 1 {
		t.Fatalf("%d frames are sent and %d events deferred during an execution, expected one frame to ledger 2 and one event", len(packets), len(sender.deferredEvents))
	}
	sender.isExecuting = false
	sender.deferredEvents[0]()
	packets = network.takePackets()
	if len(packets) != 1 || len(mustParse(t, packets[0]).Batches) != 2 {
		t.Errorf("%d frames are sent after the execution, expected one with both batches for ledger 1", len(packets))
	}
}

func TestOutboxCacheEvictsFromTheLargestOutbox(t *testing.T) {
	var cache outboxCache
	record := make([]byte, 1<<20)
	cache.addRecord(0, record)
	for range 2 * maxCachedOutboxBytes / len(record) {
		cache.addRecord(1, record)
	}
	cache.evictExcess()
	if cache.sizeBytes > maxCachedOutboxBytes || len(cache.getRecords(0)) != 1 {
		t.Errorf("the cache has %d bytes and %d records of peer 0, expected at most %d and 1", cache.sizeBytes, len(cache.getRecords(0)), maxCachedOutboxBytes)
	}
}
