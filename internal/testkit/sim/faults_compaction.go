package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/label"
)

const archiveSuffix = ".archive"

// compactionFaults makes about one fault in three hit a compaction or its result.
var compactionFaults = slices.Concat(faults, slices.Repeat([]fault{
	{"PowerLossInCompaction", func(t target) func() {
		return t.failFileWrites(archiveSuffix, func(disk *memfs.FS) { disk.FailAfter(t.Random.IntN(16)) })
	}},
	{"FullDiskInCompaction", func(t target) func() {
		return t.failFileWrites(archiveSuffix, func(disk *memfs.FS) { disk.SetSpaceLimit(disk.UsedBytes() + t.Random.Int64N(16<<10)) })
	}},
	{"PowerLossInIndexWrite", func(t target) func() {
		return t.failFileWrites(runSuffix, func(disk *memfs.FS) { disk.FailAfter(t.Random.IntN(16)) })
	}},
	{"DamagedArchive", target.damageArchive},
}, len(faults)/6))

// WithFrequentCompactions compacts each segment as soon as a snapshot and the later blocks allow.
func (o Options) WithFrequentCompactions() Options {
	o = o.WithFrequentSnapshots()
	o.Storage.CompactionBlocks, o.Storage.IndexBufferBlocks, o.Storage.RecentBytes = 1, 8, 64<<10
	return o
}

// RunCompactionSeed is RunSeed with many compactions. It ends with a check of every archive.
func RunCompactionSeed(seed uint64, trace io.Writer) (Coverage, error) {
	options := drawOptions(seed).WithFrequentCompactions()
	options.Storage.RetentionBytes = 0
	return runFaults(options, trace, func(s *Simulation) {
		s.faults = compactionFaults
		s.afterFinish = func(target) {
			for ledger := range s.Ledgers().All() {
				s.checkArchives(ledger)
			}
		}
		// The workload alone commits too few blocks to complete several windows of the archive.
		for ledger := range s.Ledgers().All() {
			for range compaction.GetWindowEnd(1) + s.Random.Uint64N(compaction.GetWindowEnd(1)) {
				s.Issue(ledger, 1)
			}
		}
		for range compaction.GetWindowEnd(1) * uint64(options.LedgerCount) {
			s.Schedule(s.DrawDuration(0, faultPhase), func() { s.submitIssue(label.LedgerID(s.Random.IntN(options.LedgerCount)), 1) })
		}
	})
}

// failFileWrites calls fail when a replica next starts a file with suffix, which may be in the
// healed phase. A power loss and a restart follow.
func (t target) failFileWrites(suffix string, fail func(*memfs.FS)) func() {
	for _, node := range t.drawNodes() {
		node.onCreateFile = func(name string) {
			if !strings.Contains(name, suffix) {
				return
			}
			t.Coverage.CountIf("archive.FailedCompaction", suffix == archiveSuffix)
			node.onCreateFile = nil
			fail(node.Disk)
			t.Schedule(t.DrawDuration(0, 100*time.Millisecond), func() {
				node.CutPower()
				node.Disk.SetSpaceLimit(-1)
				node.Start()
			})
		}
	}
	return func() {}
}

// damageArchive also reads every block, so that the replica counts as recovering until the gap is filled.
func (t target) damageArchive() func() {
	node := drawElement(t.Random, t.nodes...)
	if !t.canLoseData(node) || !node.IsRunning() {
		return nil
	}
	name := node.Disk.FlipRandomBit(archiveSuffix)
	if name == "" {
		return nil
	}
	firstHeight, _, _ := strings.Cut(name, "_") // The rest of the name has a random salt.
	t.Tracef("  corrupts the archive file of height %s on %s", firstHeight, node)
	node.Disk.FlipRandomBit(runSuffix)
	node.ReplaceDisk(node.Disk)
	store, err := storage.Open(node.Disk, t.options.Storage)
	if err == nil {
		for height := range store.CommittedHeight() {
			_, _ = store.ReadEntry(height + 1) // A failed read schedules the repair.
		}
		runTask := store.NextTask()
		if runTask != nil {
			runTask()
		}
	}
	node.Kill()
	return node.Start
}

// checkArchives requires that the honest replicas have the same compact entries,
// and that each event and each received message in them is provable.
func (s *Simulation) checkArchives(ledger label.LedgerID) {
	digests := map[uint64][32]byte{}
	for _, node := range s.Replicas(ledger) {
		for height := uint64(1); !node.IsFaulty && node.IsRunning() && height <= node.store.CommittedHeight(); height++ {
			entry, err := node.store.ReadEntry(height)
			if err == nil {
				s.checkIndex(node, &entry)
			}
			if err != nil || !entry.IsCompact {
				continue // The monitor reports an unreadable block.
			}
			s.Coverage["archive.CompactEntry"]++
			compaction.RemoveUncertifiedOutlines(&entry)
			expected, isChecked := digests[height]
			digests[height] = entry.Digest()
			if isChecked && expected != digests[height] {
				s.Failf("replica %s has another compact entry at height %d than its peer", node, height)
			}
			err = s.proveBlock(node.store, height)
			if err != nil && !node.HasLostData {
				s.Failf("replica %s cannot prove its compact block at height %d: %v", node, height, err)
			}
		}
	}
}

func (s *Simulation) proveBlock(store archive.Store, height uint64) error {
	events, err := archive.ReadEvents(store, height)
	if err != nil {
		return err
	}
	if len(events.List) > 0 && new(events.ProveEvent(0)).VerifyInclusion() != nil {
		return fmt.Errorf("the header does not commit to the %d events", len(events.List))
	}
	deliveries, err := archive.ReadDeliveries(store, height)
	for _, delivery := range deliveries {
		s.Coverage.CountIf("archive.RestoredProof", !compaction.HasProof(delivery))
		restored, err := archive.RestoreProof(store, height, delivery)
		if err != nil {
			return err
		}
		if err := new(restored.ProveMessage(0, 0)).VerifyInclusion(); err != nil {
			return err
		}
	}
	return err
}
