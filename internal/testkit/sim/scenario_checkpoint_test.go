package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

var checkpointSeedCount = flag.Uint64("checkpoint-seeds", 10, "number of seeds of TestCheckpointSeeds")

func TestCheckpointSeeds(t *testing.T) { testSeeds(t, RunCheckpointSeed, *checkpointSeedCount) }

// runWithColdTombstone runs body when the source's tombstone of moved is in a cold file, and its log is pruned.
func runWithColdTombstone(t *testing.T, body func(s scenario, moved receipt.ID)) {
	t.Parallel()
	options := DefaultOptions(1).WithColdFiles()
	options.Storage.RetentionBytes = 16 << 10
	runScenario(t, options, func(s scenario) {
		moved := s.moveReceipt(s.issueToSource(), destination)
		for range 20 {
			s.moveReceipt(s.issueToSource(), destination)
			s.RunFor(time.Second)
		}
		s.RunFor(2 * time.Minute)
		firstHeight, _ := s.Replicas(source)[0].store.FirstHeight()
		s.expect(firstHeight > 1, "the log is not pruned")
		body(s, moved.ID)
		s.AwaitReplicas()
		s.expectStatus(source, moved.ID, message.StatusMoved)
	})
}

// listDataFiles returns the names of the latest snapshot's files that have access.
func (s scenario) listDataFiles(node *Node, access storagetypes.FileAccess) (names []string) {
	reader, err := node.store.OpenSnapshot(node.store.SnapshotHeight())
	s.expect(err == nil, "replica %s cannot open its snapshot: %v", node, err)
	for _, file := range reader.Snapshot().Files {
		if file.Access == access {
			names = append(names, fmt.Sprintf("%x%s", file.ComputeHash(), dataSuffix))
		}
	}
	s.expect(reader.Close() == nil && len(names) > 0, "replica %s has no file with access %d", node, access)
	return names
}

func (s scenario) expectRepairedFiles(node *Node) {
	s.RunFor(10 * time.Second)
	s.expect(node.IsRunning() && len(node.store.ListDamagedFiles()) == 0 && node.Status().Consensus.SnapshotsInstalled <= 1,
		"replica %s has not repaired its files: %v", node, node.Err)
}

func TestOneIntactCopyRepairsAllReplicas(t *testing.T) {
	runWithColdTombstone(t, func(s scenario, _ receipt.ID) {
		nodes := s.Replicas(source)
		increment, run := s.listDataFiles(nodes[0], storagetypes.AccessSequential)[0], s.listDataFiles(nodes[0], storagetypes.AccessRandom)[0]
		for index, node := range nodes {
			node.Kill()
			if index != 0 {
				node.Disk.FlipBit(increment, firstChunkOffset)
			}
			if index != 1 {
				s.expect(node.Disk.Remove(run) == nil, "replica %s has no file %s", node, run)
			}
			node.Start()
		}
		for _, node := range nodes {
			s.expectRepairedFiles(node)
		}
	})
}

func TestLookupInDamagedColdFileGivesNoAnswer(t *testing.T) {
	runWithColdTombstone(t, func(s scenario, moved receipt.ID) {
		intact := s.listFollowers(source)[0]
		for _, node := range s.Replicas(source) {
			for _, name := range s.listDataFiles(node, storagetypes.AccessRandom) {
				if node != intact {
					node.damageDataFile(name)
				}
			}
		}
		for range 8 {
			s.expectStatus(source, moved, message.StatusMoved)
		}
		s.expect(s.Coverage["checkpoint.RestartAfterDamage"] > 0, "no lookup found the damage")
		for _, node := range s.Replicas(source) {
			s.expectRepairedFiles(node)
		}
	})
}

// The monitor requires that the replica's later checkpoints equal those of its peers.
func TestDiskFailsAtEachStepOfACheckpoint(t *testing.T) {
	const maxOperationCount = 48 // An increment, a run, a merge and the snapshot's own file take fewer.
	runWithColdTombstone(t, func(s scenario, _ receipt.ID) {
		for step := range 2 * maxOperationCount {
			node := s.listFollowers(source)[0]
			node.onCreateFile = func(name string) {
				if !strings.Contains(name, dataSuffix) {
					return
				}
				node.onCreateFile = nil
				if step < maxOperationCount {
					node.Disk.FailAfter(step)
				} else {
					node.Disk.SetSpaceLimit(node.Disk.UsedBytes() + int64(step-maxOperationCount)<<10)
				}
			}
			for attempt := 0; attempt < 4 && node.IsRunning(); attempt++ {
				s.moveReceipt(s.issueToSource(), destination)
				s.RunFor(200 * time.Millisecond)
			}
			node.CutPower()
			node.Disk.SetSpaceLimit(-1)
			node.Start()
			s.AwaitReplicas()
		}
		s.expect(s.Coverage["node.StopsOnDiskError"] > maxOperationCount, "only %d writes failed", s.Coverage["node.StopsOnDiskError"])
	})
}
