package sim

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
)

func TestStorageFaults(t *testing.T) {
	t.Parallel()
	runUnderLoad(t, "torn_log_tail", runTornTails)
	runUnderLoad(t, "corrupt_synced_log/middle", func(s scenario) { runCorruptLog(s, 2) })
	runUnderLoad(t, "corrupt_synced_log/last", func(s scenario) { runCorruptLog(s, 0) })
	runUnderLoad(t, "slow_state_transfer", runSlowStateTransfer)
	runUnderLoad(t, "disk_full/one", func(s scenario) { runFullDisks(s, []*Node{s.FindLeader(source)}) })
	runUnderLoad(t, "disk_full/all", func(s scenario) { runFullDisks(s, s.Replicas(source)) })
	runUnderLoad(t, "slow_replica_memory/disk", func(s scenario) {
		follower := s.listFollowers(source)[0]
		follower.SyncDuration += 5 * time.Second
		runSlowReplica(s)
		follower.SyncDuration -= 5 * time.Second
	})
	runUnderLoad(t, "slow_replica_memory/network", func(s scenario) {
		follower := s.listFollowers(source)[0]
		remove := s.LimitBandwidth(500, func(p *Packet) bool { return p.To == follower })
		runSlowReplica(s)
		remove()
	})
}

// runTornTails relies on the checks of every run: no replica recovers, and no certified block changes.
func runTornTails(s scenario) {
	nodes := s.Replicas(source)
	for step := range 25 {
		s.triggerAtEffect(nodes, step, func() { s.Schedule(time.Millisecond, stopNodes(nodes, (*Node).CutPower)) })
		s.issueReceipt(source)
		s.AwaitReplicas()
	}
}

// runCorruptLog flips a bit in the commit that is depth below the replica's last.
func runCorruptLog(s scenario, depth uint64) {
	s.moveReceipt(s.moveReceipt(s.issueToSource(), source), source)
	s.AwaitReplicas()
	node := drawElement(s.Random, s.Replicas(source)...)
	remove := s.Partition(node)
	s.RunFor(3 * time.Second)
	height := node.Status().Height - depth
	record, _, err := node.store.ReadCommit(height)
	record = bytes.Clone(record)
	node.ReplaceDisk(node.Disk)
	names, listErr := node.Disk.List()
	index := slices.IndexFunc(names, func(name string) bool {
		return strings.HasSuffix(name, ".log") && bytes.Contains(node.Disk.ReadFile(name), record)
	})
	s.expect(errors.Join(err, listErr) == nil && index >= 0, "no log file has the commit at height %d: %v", height, errors.Join(err, listErr))
	node.Disk.FlipBit(names[index], bytes.LastIndex(node.Disk.ReadFile(names[index]), record)+len(record)/2)
	node.Start()
	// Damage that a snapshot covers, and that precedes the last commit, only leaves a gap in the archive.
	_, gapHeight, hasGap := node.store.FindGap()
	if depth == 0 || !hasGap || gapHeight != height || height > node.store.SnapshotHeight() {
		s.expectNotReady(node, "recovering")
	}
	remove()
	s.AwaitReplicas()
	s.WaitUntil(time.Minute, func() error {
		_, _, err := node.store.ReadCommit(height)
		return err
	})
}

func runFullDisks(s scenario, nodes []*Node) {
	ApplyToNodes(nodes, func(node *Node) { node.Disk.SetSpaceLimit(node.Disk.UsedBytes()) })
	for range 50 {
		s.submitIssue(source, 20)
		s.RunFor(100 * time.Millisecond)
	}
	index := slices.IndexFunc(nodes, func(node *Node) bool { return errors.Is(node.Err, syscall.ENOSPC) })
	s.expect(index >= 0, "no replica stopped with ENOSPC")
	var pathErr *fs.PathError
	s.expect(errors.As(nodes[index].Err, &pathErr) && pathErr.Path != "", "error %q names no path", nodes[index].Err)
	if len(nodes) == 1 {
		s.issueToSource()
	}
	stopNodes(nodes, func(node *Node) {
		node.Kill()
		node.Disk.SetSpaceLimit(-1)
	})()
}

func runSlowStateTransfer(s scenario) {
	s.Issue(source, 300)
	s.RunFor(2 * time.Second)
	s.StartWorkload(300, 30*time.Second)
	rebuilt, peer := s.Replicas(source)[3], s.Replicas(source)[0]
	firstSnapshotHeight := peer.store.SnapshotHeight()
	remove := s.AddRule(func(p *Packet) {
		if p.To == rebuilt && p.Frame != nil && p.Frame[0] == replica.FrameSnapshot {
			peer, p.Delay = p.From, 2*time.Second
		} else if p.To == rebuilt && carries[*consensus.FetchResponse](p) {
			p.CopyCount = 0 // The history is short enough for block catch-up to overtake the transfer.
		}
	})
	rebuilt.Wipe()
	rebuilt.Start()
	s.RunFor(5 * time.Second)
	s.expectNotReady(rebuilt, "recovering")
	stopNodes([]*Node{peer}, (*Node).Kill)()
	s.RunUntil(LivenessTimeout, func() bool { return rebuilt.store.SnapshotHeight() > 0 })
	s.expect(rebuilt.store.SnapshotHeight() > 0, "the throttled transfer did not complete")
	s.expect(peer.store.SnapshotHeight() > firstSnapshotHeight, "the transfer did not outlast a snapshot")
	remove()
}

func runSlowReplica(s scenario) {
	state := s.issueToSource()
	for range 100 {
		latency := s.measure(func() { state = s.moveReceipt(state, source) })
		s.expect(latency < time.Second, "a transfer took %s", latency)
		for _, node := range s.Replicas(source) {
			size := node.Status().PendingBytes
			s.expect(size < 1<<20, "replica %s holds %d bytes of pending entries", node, size)
		}
	}
}
