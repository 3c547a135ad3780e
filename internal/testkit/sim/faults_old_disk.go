package sim

import (
	"fmt"
	"io"

	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// RunOldDiskSeed is RunSeed in which one to four replicas of each ledger, honest
// ones included, also restart on old copies of their data directories.
func RunOldDiskSeed(seed uint64, trace io.Writer) (Coverage, error) {
	return runFaults(drawOptions(seed), trace, func(s *Simulation) {
		for ledger := range s.Ledgers().All() {
			s.Schedule(s.DrawDuration(0, faultPhase/3), func() { s.injectOldDisks(ledger) })
		}
	})
}

// injectOldDisks copies directories now, and puts the copies back later. After a
// further delay, the operator restores the latest directories of the replicas that still wait.
func (s *Simulation) injectOldDisks(ledger label.LedgerID) {
	var nodes []*Node
	for _, index := range s.Random.Perm(proof.ReplicaCount)[:1+s.Random.IntN(proof.ReplicaCount)] {
		nodes = append(nodes, s.Replicas(ledger)[index])
	}
	s.Coverage[fmt.Sprint("fault.OldDisks", len(nodes))]++
	restoreCopy, latestDisks := map[*Node]func(){}, map[*Node]*memfs.FS{}
	ApplyToNodes(nodes, func(node *Node) { restoreCopy[node] = node.drawCopy() })
	s.Schedule(s.DrawDuration(0, faultPhase/3), func() {
		s.Tracef("old disks on %v", nodes)
		heal := func() {}
		if s.drawOneIn(2) {
			heal = s.Partition(s.Replicas(ledger)...)
		}
		for _, node := range nodes {
			latestDisks[node] = node.Disk
			restoreCopy[node]()
			node.Start()
		}
		s.Schedule(s.DrawDuration(0, maxFaultDuration), func() {
			heal()
			ApplyToNodes(nodes, func(node *Node) { node.replaceWaitingDisk(latestDisks[node]) })
		})
	})
}

// drawCopy copies the node's data in one of the ways that a replica must detect.
func (n *Node) drawCopy() (restore func()) {
	files, snapshot, method := n.copyVolumes(), n.snapshotVolumes(), n.simulation.Random.IntN(3)
	// A copy that precedes the first mark is a new directory if it also replaces the mark.
	hasMark := len(files.mark.ReadFile(markFileName)) > 0
	return func() {
		switch {
		case method == 0 && hasMark:
			n.replaceVolumes(files)
		case method == 1 && n.IsRunning(): // A power loss may have set the mark of a stopped node back.
			n.ReplaceDisk(snapshot.data)
		default:
			n.ReplaceDisk(files.data)
		}
	}
}

// replaceWaitingDisk restarts the node on latest, unless it has recovered.
func (n *Node) replaceWaitingDisk(latest *memfs.FS) {
	n.Disk.SetSpaceLimit(-1)
	n.Disk.FailAfter(-1)
	n.Start()
	if n.Status().Recovering {
		latest.SetSpaceLimit(-1)
		n.ReplaceDisk(latest)
		n.Start()
	}
}
