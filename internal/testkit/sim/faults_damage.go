package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

const positionFileName = "SYNCED"

// damageFaults makes about one fault in four damage several disks at once.
var damageFaults = slices.Concat(faults, slices.Repeat([]fault{{"DamagedDisks", target.damageDisks}}, len(faults)/3))

// RunDamageSeed is RunSeed with damage to the old records of several replicas at
// once, which the ledger must repair. It ends with damage that may halt a ledger.
func RunDamageSeed(seed uint64, trace io.Writer) (Coverage, error) {
	return runFaults(drawOptions(seed), trace, func(s *Simulation) {
		s.faults, s.afterFinish = damageFaults, target.truncateLogs
	})
}

// damageDisks flips a bit in an old block on two to four replicas. Each loses a
// different height, so that the archive can be refilled from two peers.
func (t target) damageDisks() func() {
	firstHeight, endHeight := uint64(1), t.Height(t.liar.ID.Ledger)
	for _, node := range t.nodes {
		if node.mayBeRecovering() || !node.IsRunning() || node.store.SyncIdle() != nil {
			return nil
		}
		storedHeight, _ := node.store.FirstHeight()
		firstHeight, endHeight = max(firstHeight, storedHeight), min(endHeight, node.store.CommittedHeight())
	}
	if endHeight < firstHeight+proof.ReplicaCount {
		return nil
	}
	// The latest heights are above the snapshot, so the replay needs them.
	latestHeight := endHeight - proof.ReplicaCount
	height := drawElement(t.Random, latestHeight, latestHeight-t.Random.Uint64N(latestHeight-firstHeight+1))
	nodes := t.drawSeveralNodes()
	for index, node := range nodes {
		t.Tracef("  damages height %d on %s", height+uint64(index), node)
		node.DamageHeight(height + uint64(index))
		if t.drawOneIn(2) {
			node.Disk.FlipBit(positionFileName, t.Random.IntN(40))
		}
	}
	return func() { ApplyToNodes(nodes, (*Node).Start) }
}

func (t target) drawSeveralNodes() (nodes []*Node) {
	for _, index := range t.Random.Perm(len(t.nodes))[:2+t.Random.IntN(len(t.nodes)-1)] {
		nodes = append(nodes, t.nodes[index])
	}
	return nodes
}

// DamageHeight ends the process and flips a bit in the block or the commit at a
// synced height, unless that height is already unreadable or no longer in the log.
func (n *Node) DamageHeight(height uint64) {
	entry, err := n.store.ReadEntry(height)
	n.ReplaceDisk(n.Disk)
	if err != nil || entry.IsCompact {
		return
	}
	field := drawElement(n.simulation.Random, entry.Block, entry.CertifiedHeader)
	// An earlier repair may have left an unused copy in a lower segment.
	for _, name := range slices.Backward(n.listLogFiles()) {
		for _, stored := range [][]byte{s2.Encode(nil, field), field} { // The log compresses large blocks.
			offset := bytes.LastIndex(n.Disk.ReadFile(name), stored)
			if offset >= 0 {
				n.Disk.FlipBit(name, offset+n.simulation.Random.IntN(len(stored)))
				return
			}
		}
	}
	n.simulation.Failf("no log file of replica %s has height %d", n, height)
}

func (n *Node) listLogFiles() []string {
	names, _ := n.Disk.List() // It never fails.
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

// truncateLogs cuts synced records off several logs, and damages the position that
// would show it. The monitor then reports any fork or second signature.
func (t target) truncateLogs() {
	nodes, savedHeight := t.drawSeveralNodes(), t.Height(t.liar.ID.Ledger)
	t.Tracef("truncates the logs of %v", nodes)
	for _, node := range nodes {
		node.ReplaceDisk(node.Disk)
		node.resetMark()
		names := node.listLogFiles()
		size := len(bytes.TrimRight(node.Disk.ReadFile(names[len(names)-1]), "\x00"))
		node.truncateFile(names[len(names)-1], size/2+t.Random.IntN(size/2))
		if t.drawOneIn(2) {
			node.Disk.FlipBit(positionFileName, t.Random.IntN(40))
		} else {
			node.truncateFile(positionFileName, t.Random.IntN(40))
		}
	}
	ApplyToNodes(nodes, (*Node).Start)
	reconnect := t.Partition(append(nodes, t.liar)...)
	t.StartWorkload(seedOrderCount/10, time.Second)
	t.RunFor(maxFaultDuration / 2)
	t.checkRecoveringBelow(nodes, savedHeight)
	reconnect()
	t.RunFor(maxFaultDuration / 2)
	t.checkRecoveringBelow(nodes, savedHeight)
}

func (t target) checkRecoveringBelow(nodes []*Node, savedHeight uint64) {
	for _, node := range nodes {
		status := node.Status()
		if !node.IsFaulty && status.Height < savedHeight && (!status.Recovering || status.Cause == "") {
			t.Failf("replica %s has height %d of %d and status %q, expected it to be recovering", node, status.Height, savedHeight, status.Cause)
		}
	}
}

func (n *Node) truncateFile(name string, size int) {
	file, err := n.Disk.Open(name, storage.ModeWrite)
	if err == nil {
		err = errors.Join(file.Truncate(int64(size)), file.Sync(), file.Close())
	}
	if err != nil {
		n.simulation.Failf("truncate %s of replica %s: %v", name, n, err)
	}
}
