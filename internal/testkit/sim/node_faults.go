package sim

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/label"
)

// Kill ends the process. Its unsynced writes stay in the page cache.
func (n *Node) Kill() {
	if n.maybeDeferStop(n.Kill) {
		return
	}
	if n.IsRunning() {
		n.simulation.Tracef("%s ends", n)
		n.simulation.Coverage.addStatus(n.machine.Status())
		n.machine.Close()
	}
	n.process = process{}
	n.Disk.Kill()
	n.markDisk.Kill()
}

// CutPower ends the process and keeps a random part of its unsynced writes.
func (n *Node) CutPower() {
	if n.maybeDeferStop(n.CutPower) {
		return
	}
	n.simulation.Tracef("%s loses power", n)
	n.Kill()
	n.Disk.Crash()
	n.markDisk.Crash()
}

// maybeDeferStop makes a stop from Simulation.OnEffect precede that effect.
func (n *Node) maybeDeferStop(stop func()) bool {
	if n.isInCall {
		n.deferredStop = stop
		n.Disk.FailAfter(0)
		n.markDisk.FailAfter(0)
	}
	return n.isInCall
}

// ReplaceDisk ends the process and gives the node another disk.
func (n *Node) ReplaceDisk(disk *memfs.FS) {
	n.Kill()
	n.Disk, n.HasLostData = disk, true
}

// Wipe ends the process and erases its disk.
func (n *Node) Wipe() { n.ReplaceDisk(memfs.New(n.simulation.Random.Uint64())) }

// Pause stops the process until Resume. Its input queues up.
func (n *Node) Pause() { n.isPaused = n.IsRunning() }

// Resume continues a paused process.
func (n *Node) Resume() {
	n.isPaused = false
	n.requestWakeup(0)
}

// SetClockOffset steps the node's wall clock to offset from the correct time.
func (n *Node) SetClockOffset(offset time.Duration) {
	n.clockOffset = offset
	n.requestWakeup(0)
}

// StartDuplicate starts a second process on a snapshot of the node's machine. Both
// receive the node's packets, and together they count as the ledger's liar.
func (n *Node) StartDuplicate() *Node {
	snapshot := n.snapshotVolumes()
	duplicate := n.simulation.createNode(n.ID)
	duplicate.Disk, duplicate.markDisk, duplicate.mayHaveDamagedFile = snapshot.data, snapshot.mark, n.mayHaveDamagedFile
	duplicate.Signer, duplicate.keyProof, duplicate.Behavior = n.Signer, n.keyProof, n.Behavior
	duplicate.duplicate, n.duplicate = n.duplicate, duplicate
	for _, node := range [...]*Node{n, duplicate} {
		node.IsFaulty, node.HasLostData = true, true
	}
	duplicate.Start()
	return duplicate
}

// FindLeader returns the leader of the highest view that a replica of ledger is in.
func (s *Simulation) FindLeader(ledger label.LedgerID) *Node {
	nodes, view := s.Replicas(ledger), uint64(0)
	for _, node := range nodes {
		view = max(view, node.Status().View)
	}
	return nodes[view%uint64(len(nodes))]
}

// ApplyToNodes calls action, such as (*Node).Kill, on each of nodes.
func ApplyToNodes(nodes []*Node, action func(*Node)) {
	for _, node := range nodes {
		action(node)
	}
}
