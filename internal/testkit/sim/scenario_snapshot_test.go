package sim

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"
)

// runAfterSnapshots runs body on a replica of the source ledger in the middle of
// a workload, and then requires that its archive has no gap to fill.
func runAfterSnapshots(t *testing.T, name string, retentionBytes int64, body func(scenario, *Node)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		options := DefaultOptions(1).WithFrequentSnapshots()
		options.Storage.RetentionBytes = retentionBytes
		runScenario(t, options, func(s scenario) {
			s.StartWorkload(300, 15*time.Second)
			s.RunFor(12 * time.Second)
			node := s.listFollowers(source)[0]
			firstHeight, _ := node.store.FirstHeight()
			s.expect(node.store.SnapshotHeight() > 0 && (firstHeight > 1) == (retentionBytes > 0),
				"the snapshot is at height %d and the log starts at %d", node.store.SnapshotHeight(), firstHeight)
			body(s, node)
			s.AwaitReplicas()
			s.WaitUntil(time.Minute, func() error {
				if first, last, found := node.store.FindGap(); found && retentionBytes == 0 {
					return fmt.Errorf("heights %d to %d are missing", first, last)
				}
				return nil
			})
		})
	})
}

func corruptSnapshot(node *Node) {
	node.Disk.FlipBit(fmt.Sprintf("%020d.snapshot", node.store.SnapshotHeight()), firstChunkOffset)
}

func (s scenario) expectFetchedSnapshot(node *Node) {
	s.t.Helper()
	node.Start()
	s.AwaitReplicas()
	s.expect(node.Status().Consensus.SnapshotsInstalled > 0, "replica %s installed no snapshot", node)
}

func TestSnapshotRecovery(t *testing.T) {
	t.Parallel()
	runAfterSnapshots(t, "corrupt_snapshot/whole_log", 0, func(s scenario, node *Node) {
		height := node.Status().Height
		corruptSnapshot(node)
		node.Kill()
		node.Start()
		s.expect(node.Status().Height+1 >= height && !node.Status().Recovering, "the log was not replayed to height %d", height)
	})
	runAfterSnapshots(t, "corrupt_snapshot/pruned_log", 32<<10, func(s scenario, node *Node) {
		corruptSnapshot(node)
		node.ReplaceDisk(node.Disk)
		s.expectFetchedSnapshot(node)
	})
	// No peer takes a snapshot above the end of the damaged replica's log.
	runAfterSnapshots(t, "corrupt_snapshot/pruned_log_of_idle_ledger", 32<<10, func(s scenario, node *Node) {
		s.RunFor(2 * time.Minute)
		corruptSnapshot(node)
		node.Kill()
		s.expectFetchedSnapshot(node)
	})
	runAfterSnapshots(t, "replica_data_rollback/whole_archive", 0, func(_ scenario, node *Node) {
		node.Wipe()
		node.Start()
	})
	runAfterSnapshots(t, "disk_full/during_rebuild", 32<<10, func(s scenario, node *Node) {
		node.Wipe()
		node.Start()
		node.Disk.SetSpaceLimit(node.Disk.UsedBytes() + 8<<10)
		s.expect(s.RunUntil(time.Minute, func() bool { return errors.Is(node.Err, syscall.ENOSPC) }), "replica %s did not stop", node)
		node.Disk.SetSpaceLimit(-1)
		s.expectFetchedSnapshot(node)
	})
}
