package sim

import (
	"io"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

const (
	dataSuffix = ".data"
	// firstChunkOffset is inside the first chunk of a snapshot or a data file.
	firstChunkOffset = 4100
)

// checkpointFaults makes about one fault in three hit a checkpoint, a download of one, or their files.
var checkpointFaults = slices.Concat(faults, slices.Repeat([]fault{
	{"PowerLossInCheckpoint", func(t target) func() {
		return t.failFileWrites(dataSuffix, func(disk *memfs.FS) { disk.FailAfter(t.Random.IntN(48)) })
	}},
	{"FullDiskInCheckpoint", func(t target) func() {
		return t.failFileWrites(dataSuffix, func(disk *memfs.FS) { disk.SetSpaceLimit(disk.UsedBytes() + t.Random.Int64N(48<<10)) })
	}},
	{"DamagedDataFile", target.damageDataFile},
}, len(faults)/6))

// WithColdFiles returns o with limits at which a short run writes, merges and divides cold files.
func (o Options) WithColdFiles() Options {
	o = o.WithFrequentSnapshots()
	o.Replica.TombstoneMemoryBytes, o.Replica.Snapshot.MinLogBytes, o.Replica.Snapshot.MaxLogBytes = 16, 8<<10, 8<<10
	return o
}

// RunCheckpointSeed is RunSeed with cold files, and with many faults of checkpoints.
func RunCheckpointSeed(seed uint64, trace io.Writer) (Coverage, error) {
	return runFaults(drawOptions(seed).WithColdFiles(), trace, func(s *Simulation) { s.faults = checkpointFaults })
}

// damageDataFile leaves the replica running, so a lookup, a merge, the scrub, a peer's request or a start finds the damage.
func (t target) damageDataFile() func() {
	candidates := slices.DeleteFunc(slices.Clone(t.nodes), func(node *Node) bool { return !t.canLoseData(node) })
	if len(candidates) == 0 {
		return nil
	}
	node := drawElement(t.Random, candidates...)
	name := node.Disk.FlipRandomBit(dataSuffix)
	if name == "" {
		return nil
	}
	node.damageDataFile(name) // The random bit of a small file is usually padding.
	t.Tracef("  corrupts %s on %s", name, node)
	return func() {}
}

func (n *Node) damageDataFile(name string) {
	n.Disk.FlipBit(name, firstChunkOffset)
	n.mayHaveDamagedFile = true
}
