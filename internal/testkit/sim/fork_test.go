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
			options := DefaultOptions(1).WithFrequentSnapshots()
			if isCompacted {
				options = options.WithFrequentCompactions()
			}
			options.LedgerCount = 1
			s := scenario{New(options), t}
			defer s.Close()
			survivor := s.forkLedger()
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

// forkLedger returns the stopped replica that has the lost block. The others are many snapshots ahead of it.
func (s scenario) forkLedger() (survivor *Node) {
	s.Dishonest.Add(issuer) // Otherwise the simulation fails at the fork.
	forked, survivor := s.Nodes[:3], s.Nodes[3]
	s.issueReceipt(issuer)
	s.RunFor(2 * time.Second)
	snapshots := map[*Node]volumes{}
	ApplyToNodes(forked, func(node *Node) { snapshots[node] = node.snapshotVolumes() })
	s.issueReceipt(issuer)
	s.RunFor(2 * time.Second)
	survivor.Kill()
	ApplyToNodes(forked, func(node *Node) { node.replaceVolumes(snapshots[node]) })
	ApplyToNodes(forked, (*Node).Start)
	for range 300 {
		s.submitIssue(issuer, 1)
		s.RunFor(200 * time.Millisecond)
	}
	return survivor
}
