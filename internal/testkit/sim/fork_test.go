package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
)

// Snapshots of three whole machines exceed the fault model. The fourth replica then has the only
// copy of a saved receipt, so it must halt instead of replacing its state by the fork's snapshot.
func TestLaggingReplicaHaltsAtAFork(t *testing.T) {
	t.Parallel()
	for name, isCompacted := range map[string]bool{"delayed_blocks": false, "compacted_blocks": true} {
		t.Run(name, func(t *testing.T) {
			s := newForkScenario(t, isCompacted)
			survivor, _ := s.forkLedger(1)
			deliverBlocks := s.DropPackets(func(p *Packet) bool { return !isCompacted && carries[*consensus.FetchResponse](p) })
			survivor.Start()
			height := survivor.Status().Height
			_, _, err := s.Nodes[0].store.ReadBlock(height + 1)
			s.expect((err != nil) == isCompacted, "a peer's read of block %d has the error %v", height+1, err)
			s.RunFor(5 * time.Second)
			deliverBlocks()
			s.RunFor(30 * time.Second)
			s.expect(errors.Is(survivor.Err, consensus.ErrForked), "replica %s went from height %d to %d with error %v, expected %v",
				survivor, height, survivor.Status().Height, survivor.Err, consensus.ErrForked)
			survivor.Start()
			s.expect(survivor.Status().Height == height, "the directory has height %d, expected %d", survivor.Status().Height, height)
		})
	}
}

// A replica that repairs its log runs no consensus, so the repair has to detect the fork.
func TestLogRepairHaltsAtAFork(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isCompacted, isCommonBlockDamaged bool }{
		"fetched_block":                 {false, false},
		"snapshot_after_a_common_block": {true, true},
		"snapshot_after_a_lost_block":   {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newForkScenario(t, test.isCompacted)
			survivor, damagedHeight := s.forkLedger(2)
			if !test.isCommonBlockDamaged {
				damagedHeight++
			}
			reconnect := s.Partition(survivor)
			survivor.Start()
			height, snapshotHeight := survivor.store.CommittedHeight(), survivor.store.SnapshotHeight()
			s.expect(snapshotHeight < damagedHeight && damagedHeight < height, "height %d is not between %d and %d", damagedHeight, snapshotHeight, height)
			survivor.DamageHeight(damagedHeight)
			survivor.Start()
			s.expectNotReady(survivor, "waiting for a peer that has block")
			reconnect()
			s.RunFor(30 * time.Second)
			s.expect(errors.Is(survivor.Err, consensus.ErrForked), "error is %v, expected %v", survivor.Err, consensus.ErrForked)
			survivor.Start()
			s.expect(survivor.store.CommittedHeight() == height, "the directory has height %d, expected %d", survivor.store.CommittedHeight(), height)
		})
	}
}

func newForkScenario(t *testing.T, isCompacted bool) scenario {
	options := DefaultOptions(1).WithFrequentSnapshots()
	options.Storage.CompactionBlocks = 1000 // The fork has more blocks than the default.
	if isCompacted {
		options = options.WithFrequentCompactions()
	}
	options.LedgerCount = 1
	s := scenario{New(options), t}
	t.Cleanup(s.Close)
	return s
}

// forkLedger returns the stopped replica that has the lost blocks. The others are many snapshots ahead of it.
func (s scenario) forkLedger(lostReceiptCount int) (survivor *Node, commonHeight uint64) {
	s.Dishonest.Add(issuer) // Otherwise the simulation fails at the fork.
	forked, survivor := s.Nodes[:3], s.Nodes[3]
	s.issueReceipt(issuer)
	s.RunFor(2 * time.Second)
	snapshots := map[*Node]volumes{}
	ApplyToNodes(forked, func(node *Node) { snapshots[node] = node.snapshotVolumes() })
	commonHeight = survivor.Status().Height
	for range lostReceiptCount {
		s.issueReceipt(issuer)
	}
	s.RunFor(2 * time.Second)
	survivor.Kill()
	ApplyToNodes(forked, func(node *Node) { node.replaceVolumes(snapshots[node]) })
	ApplyToNodes(forked, (*Node).Start)
	for range 300 {
		s.submitIssue(issuer, 1)
		s.RunFor(200 * time.Millisecond)
	}
	return survivor, commonHeight
}
