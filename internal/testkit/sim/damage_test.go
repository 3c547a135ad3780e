package sim

import (
	"flag"
	"testing"
	"time"
)

var damageSeedCount = flag.Uint64("damage-seeds", 20, "number of seeds of TestDamageSeeds")

func TestDamageSeeds(t *testing.T) { testSeeds(t, RunDamageSeed, *damageSeedCount) }

func TestLogRepair(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, "one_intact_replica", func(s scenario) {
		s.moveReceipt(s.moveReceipt(s.issueToSource(), source), source)
		s.AwaitReplicas()
		intact, damaged := s.Replicas(source)[0], s.Replicas(source)[1:]
		height := s.commitBlocksAfterSnapshot()
		expected, err := intact.store.ReadEntry(height)
		s.expect(err == nil, "read height %d: %v", height, err)
		reconnect := s.Partition(intact)
		for _, node := range damaged {
			s.expect(node.store.SyncIdle() == nil, "replica %s cannot sync", node)
			node.DamageHeight(height)
			node.Start()
		}
		s.RunFor(3 * time.Second)
		for _, node := range damaged {
			s.expectNotReady(node, "waiting for a peer that has block")
		}
		reconnect()
		s.AwaitReplicas()
		for _, node := range damaged {
			entry, err := node.store.ReadEntry(height)
			s.expect(err == nil && entry.Digest() == expected.Digest(), "replica %s has another entry at height %d: %v", node, height, err)
		}
	})
}

// commitBlocksAfterSnapshot returns a height that every replica of the source needs
// for its replay, and that is not its last.
func (s scenario) commitBlocksAfterSnapshot() uint64 {
	for range 20 {
		s.issueToSource()
		height, snapshotHeight := s.Height(source), uint64(0)
		for _, node := range s.Replicas(source) {
			height, snapshotHeight = min(height, node.store.CommittedHeight()-1), max(snapshotHeight, node.store.SnapshotHeight())
		}
		if height > snapshotHeight {
			return height
		}
	}
	s.expect(false, "every block was followed by a snapshot")
	return 0
}
