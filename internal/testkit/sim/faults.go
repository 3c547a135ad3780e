package sim

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/proof"
)

// target is the ledger that a fault applies to. Its roles keep a run within the
// fault model: one replica lies, and one, possibly the same, has a wrong clock.
type target struct {
	*Simulation
	nodes            []*Node
	liar, unreliable *Node
}

// fault starts one fault and returns the function that ends it.
type fault struct {
	name   string
	inject func(target) (heal func())
}

var faults = []fault{
	{"Kill", func(t target) func() { return stopNodes(t.drawNodes(), t.killAndDisconnect) }},
	{"PowerLoss", func(t target) func() { return stopNodes(t.drawNodes(), (*Node).CutPower) }},
	{"PowerLossInStep", target.cutPowerInSteps},
	{"Pause", target.pauseNodes},
	{"Partition", func(t target) func() { return t.Partition(t.drawNodes()...) }},
	{"OneWayPartition", target.partitionOneWay},
	{"SelectiveLoss", target.dropMessageKinds},
	{"UnreliableNetwork", target.degradeNetwork},
	{"SlowDisk", target.slowDisk},
	{"FullDisk", func(t target) func() {
		return t.failDisks(func(disk *memfs.FS) { disk.SetSpaceLimit(disk.UsedBytes()) })
	}},
	{"DiskError", func(t target) func() { return t.failDisks(func(disk *memfs.FS) { disk.FailAfter(t.Random.IntN(20)) }) }},
	{"WipedDisk", target.wipeDisk},
	{"CorruptDisk", target.corruptDisk},
	{"StaleDisk", target.rollBackDisk},
	{"DuplicateProcess", target.duplicateProcess},
	{"KeyRotation", func(t target) func() { return func() { t.RotateKeys(t.drawNodes()[0]) } }},
	{"ReplicaClockSkew", func(t target) func() { return t.skewClocks([]*Node{t.unreliable}, 24*time.Hour) }},
	{"TimeSkip", func(t target) func() { return func() { t.SkipTime(3 * time.Hour) } }},
	{"LedgerClockSkew", func(t target) func() { return t.skewClocks(t.nodes, 10*time.Second) }},
}

// drawNodes returns the leader, or one, two or all replicas.
func (t target) drawNodes() []*Node {
	if t.drawOneIn(4) {
		return []*Node{t.FindLeader(t.liar.ID.Ledger)}
	}
	nodes := slices.Clone(t.nodes)
	t.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:drawElement(t.Random, 1, 2, len(nodes))]
	t.Tracef("  on %v", nodes)
	return nodes
}

func stopNodes(nodes []*Node, stop func(*Node)) func() {
	ApplyToNodes(nodes, stop)
	return func() { ApplyToNodes(nodes, (*Node).Start) }
}

// killAndDisconnect also closes the node's connections, as its operating system would.
func (t target) killAndDisconnect(node *Node) {
	node.Kill()
	for _, peer := range t.nodes {
		peer.enqueue(func(clock.Reading) { peer.machine.HandlePeerDisconnect(node.ID) })
	}
}

// cutPowerInSteps repeatedly cuts the power between two effects of a replica,
// and restores it before the peers time out.
func (t target) cutPowerInSteps() func() {
	nodes, period := t.drawNodes(), drawElement(t.Random, 20, 100)
	t.OnEffect = func(node *Node) {
		if slices.Contains(nodes, node) && t.drawOneIn(period*len(nodes)) {
			t.Schedule(t.DrawDuration(0, 50*time.Millisecond), stopNodes(nodes, (*Node).CutPower))
		}
	}
	return func() { t.OnEffect = nil }
}

func (t target) pauseNodes() func() {
	nodes := t.drawNodes()
	ApplyToNodes(nodes, (*Node).Pause)
	return func() { ApplyToNodes(nodes, (*Node).Resume) }
}

func (t target) partitionOneWay() func() {
	nodes, isOutbound := t.drawNodes(), t.drawOneIn(2)
	return t.DropPackets(func(p *Packet) bool {
		return slices.Contains(nodes, p.From) == isOutbound && slices.Contains(nodes, p.To) != isOutbound
	})
}

// dropMessageKinds drops some kinds of consensus message on each link, which
// leaves locks and certificates with a minority.
func (t target) dropMessageKinds() func() {
	var droppedKinds [proof.ReplicaCount][proof.ReplicaCount]uint32
	everywhere := t.Random.Uint32() & t.Random.Uint32() & t.Random.Uint32()
	for from := range droppedKinds {
		for to := range droppedKinds[from] {
			droppedKinds[from][to] = everywhere | t.Random.Uint32()&t.Random.Uint32()
		}
	}
	return t.DropPackets(func(p *Packet) bool {
		return len(p.Frame) > 1 && p.Frame[0] == replica.FrameConsensus && p.To.ID.Ledger == t.liar.ID.Ledger &&
			droppedKinds[p.From.ID.Index][p.To.ID.Index]>>p.Frame[1]&1 != 0
	})
}

// degradeNetwork drops, repeats, delays and reorders the ledger's packets.
func (t target) degradeNetwork() func() {
	period, maxDelay := drawElement(t.Random, 3, 10), drawElement(t.Random, 20*time.Millisecond, 2*time.Second)
	return t.AddRule(func(p *Packet) {
		switch {
		case p.CopyCount == 0 || !slices.Contains(t.nodes, p.From) && !slices.Contains(t.nodes, p.To):
		case t.drawOneIn(period):
			p.CopyCount = 0
		case t.drawOneIn(period):
			p.Delay += t.DrawDuration(0, maxDelay)
		case t.drawOneIn(period) && p.Frame != nil:
			p.CopyCount = 2
		}
	})
}

func (t target) slowDisk() func() {
	node, extra := drawElement(t.Random, t.nodes...), t.DrawDuration(50*time.Millisecond, 1500*time.Millisecond)
	node.SyncDuration += extra
	return func() { node.SyncDuration -= extra }
}

func (t target) failDisks(fail func(*memfs.FS)) func() {
	nodes := t.drawNodes()
	ApplyToNodes(nodes, func(node *Node) { fail(node.Disk) })
	return func() {
		for _, node := range nodes {
			node.Kill()
			node.Disk.SetSpaceLimit(-1)
			node.Start()
		}
	}
}

// mayBeRecovering is always true of a liar that has lost data, since it can notice an old disk at any time.
func (n *Node) mayBeRecovering() bool {
	if !n.HasLostData || n.IsFaulty || !n.IsRunning() {
		return n.HasLostData
	}
	_, _, hasGap := n.store.FindGap()
	return hasGap || n.Status().Recovering
}

// canLoseData reports whether all replicas but node are intact.
func (t target) canLoseData(node *Node) bool {
	return !slices.ContainsFunc(t.nodes, func(other *Node) bool { return other != node && other.mayBeRecovering() })
}

func (t target) wipeDisk() func() {
	node := drawElement(t.Random, t.nodes...)
	if !t.canLoseData(node) {
		return nil
	}
	t.Coverage.CountIf("fault.WipedHonestDisk", !node.IsFaulty)
	node.Wipe()
	return node.Start
}

func (t target) corruptDisk() func() {
	node := drawElement(t.Random, t.nodes...)
	// Damage in the last sync is indistinguishable from a torn write until the idle sync.
	if !t.canLoseData(node) || !node.IsRunning() || node.store.SyncIdle() != nil {
		return nil
	}
	name := node.Disk.FlipRandomBit(drawElement(t.Random, ".log", ".log", ".index", ".snapshot"))
	if name == "" {
		return nil
	}
	t.Tracef("  corrupts %s", name)
	node.ReplaceDisk(node.Disk)
	return node.Start
}

// rollBackDisk restores a snapshot of the whole machine. The replica cannot detect that, so it must be the liar.
func (t target) rollBackDisk() func() {
	if !t.canLoseData(t.liar) {
		return nil
	}
	backup := t.liar.snapshotVolumes()
	t.liar.HasLostData = true
	return func() {
		t.liar.replaceVolumes(backup)
		t.liar.Start()
	}
}

// duplicateProcess runs the liar twice, each process with a part of the peers.
func (t target) duplicateProcess() func() {
	if !t.canLoseData(t.liar) {
		return nil
	}
	duplicate := t.liar.StartDuplicate()
	hidden := map[*Node]*Node{t.liar: drawElement(t.Random, t.nodes...), duplicate: drawElement(t.Random, t.nodes...)}
	remove := t.DropPackets(func(p *Packet) bool { return p.Frame != nil && (hidden[p.From] == p.To || hidden[p.To] == p.From) })
	return func() {
		remove()
		duplicate.Kill()
	}
}

func (t target) skewClocks(nodes []*Node, maxOffset time.Duration) func() {
	offset := drawElement(t.Random, 3*time.Second, 10*time.Second, maxOffset) * drawElement[time.Duration](t.Random, -1, 1)
	t.Tracef("  on %v by %s", nodes, offset)
	ApplyToNodes(nodes, func(node *Node) { node.SetClockOffset(offset) })
	return func() { ApplyToNodes(nodes, func(node *Node) { node.SetClockOffset(0) }) }
}
