package diskguard

import (
	"fmt"
	"math"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// deliveryExpansion bounds the disk space that one byte of a delivery takes, with its events, records and replies.
	deliveryExpansion = 16
	// unlimitedBytes is the free space of a replica that is not short of it.
	unlimitedBytes = math.MaxInt64
)

// SpaceError is the shortage of a disk that is down to its reserve.
type SpaceError struct{ FreeBytes, ReserveBytes int64 }

func (e SpaceError) Error() string {
	return fmt.Sprintf("the disk has %d MiB free, expected at least %d MiB", e.FreeBytes>>20, e.ReserveBytes>>20)
}

// getFreeBytes returns the second lowest free space of the replicas, so that no liar selects it.
func (g *Guard) getFreeBytes() int64 {
	freeBytes := g.freeBytes
	for index, until := range g.shortUntil {
		if g.loop.Now() >= until && index != int(g.loop.ID().Index) {
			freeBytes[index] = unlimitedBytes
		}
	}
	slices.Sort(freeBytes[:])
	return freeBytes[proof.MaxFaultyReplicas]
}

// senderUsage holds the bytes of one ledger's deliveries.
type senderUsage struct {
	newMessageBytes int64
	// otherBytes counts proofs and repeated messages, by the leader that logged them.
	otherBytes [proof.ReplicaCount]int64
}

// estimateDiskBytes omits the two highest otherBytes: a lying leader can repeat an honest sender's messages, also in a
// block that its successor commits. A sender's own padding gets each leader replaced, and so reaches the others.
func (u senderUsage) estimateDiskBytes() int64 {
	slices.Sort(u.otherBytes[:])
	return deliveryExpansion * (u.newMessageBytes + u.otherBytes[0] + u.otherBytes[1])
}

// ChargeDeliveries counts those of a block. Received ones would let one replica use up the quota of its ledger.
func (g *Guard) ChargeDeliveries(leader uint8, deliveries []*proof.Delivery, measureNewMessages func([]*proof.Delivery) []int) {
	if g.getFreeBytes() == unlimitedBytes {
		clear(g.usages)
		return
	}
	for index, newBytes := range measureNewMessages(deliveries) {
		delivery, sender := deliveries[index], deliveries[index].Sender()
		if len(delivery.Batches) == 0 {
			continue
		}
		hadQuota, usage := g.HasQuota(sender), g.usages[sender]
		usage.newMessageBytes += int64(newBytes)
		usage.otherBytes[leader] += int64(len(delivery.Encoded) - newBytes)
		g.usages[sender] = usage
		if hadQuota && !g.HasQuota(sender) {
			g.loop.Logger().Warn("dropping the deliveries of a ledger that has used its share of the disk reserve", "sender", sender)
		}
	}
}

// HasQuota reports whether to take deliveries of sender. During a shortage, each ledger may use as much
// space as stays free. Nothing else stops a dishonest one, whose messages look like an honest backlog.
func (g *Guard) HasQuota(sender label.LedgerID) bool {
	return len(g.usages) == 0 || g.usages[sender].estimateDiskBytes() < g.getFreeBytes()
}
