package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func forgeTick(to label.LedgerID) []byzantine.Forgery {
	return []byzantine.Forgery{{To: label.NewSet(to), Encoded: (&message.Message{Kind: message.KindTick}).AppendTo(nil)}}
}

// The liar fills the index key of a future height with its receipts, forks at that
// height, and discloses the fork once the witness has that header only in its archive.
func TestCollidingIndexKeysHideNoFork(t *testing.T) {
	t.Parallel()
	const collisionCount, forkHeight, finalHeight = 70, 100, 240
	const victim, witness = firstHolder, secondHolder
	options := DefaultOptions(1)
	options.LedgerCount = int(witness) + 1
	d := newDishonestNetwork(options, label.NewSet(incidentLiar))
	defer d.Close()
	i := incident{dishonestNetwork: d, scenario: scenario{d.Simulation, t}}
	i.DropPackets(func(p *Packet) bool { return isDelivery(p, witness, incidentLiar) })
	for number := range uint64(collisionCount) {
		state := byzantine.InventState(incidentLiar, incidentLiar, Owner(0), number)
		binary.BigEndian.PutUint64(state.ID[:], number)
		binary.BigEndian.PutUint64(state.ID[8:], number^gossip.IndexKey(incidentLiar, forkHeight))
		i.forgeExport(state, witness)
		i.RunFor(200 * time.Millisecond)
	}
	heights, err := i.FindLeader(witness).Store().FindHeights(gossip.IndexKey(incidentLiar, forkHeight))
	i.scenario.expect(len(heights) >= collisionCount, "%d blocks have the index key, expected %d: %v", len(heights), collisionCount, err)
	getLiarHeight := func() uint64 { return i.FindLeader(incidentLiar).Status().Height }
	extendChain := func(height uint64) {
		for range height - getLiarHeight() {
			i.commitLie(byzantine.Lie{Messages: forgeTick(witness)})
			i.RunFor(time.Millisecond) // The next request needs another deadline.
		}
	}
	extendChain(forkHeight - 1)
	i.DropPackets(func(p *Packet) bool { return isDetectionFrame(p, incidentLiar) })
	disclose := i.DropPackets(func(p *Packet) bool { return len(p.Frame) > 0 && p.Frame[0] == replica.FrameDetection })
	i.commitLie(byzantine.Lie{ForkVictims: label.NewSet(victim), Messages: forgeTick(victim)})
	i.scenario.expect(getLiarHeight() == forkHeight, "the fork is at height %d, expected %d", getLiarHeight(), forkHeight)
	extendChain(finalHeight)
	disclose()
	i.expectTaint(5 * time.Second)
}
