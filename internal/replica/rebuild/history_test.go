package rebuild

import (
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const historyHeight = 200

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createArchivedDisk returns a disk with a snapshot at lastHeight, and its archive volume.
func createArchivedDisk(t *testing.T, lastHeight uint64, retentionBytes int64) (Disk, *memfs.FS) {
	archive := memfs.New(1)
	disk := newDiskWithArchive(archive)
	store, err := storage.Open(disk.Directory, storage.Options{Identity: "ledger", SegmentBytes: 2048, CompactionBlocks: 1, RetentionBytes: retentionBytes})
	requireNoError(t, err)
	store.AppendState(consensus.State{}.Encode())
	for height := uint64(1); height <= lastHeight; height++ {
		store.AppendBlock(height, (&consensus.Block{Height: height}).Encoded(), nil)
		var certified []byte
		if height == lastHeight {
			certified = encodeCertificate(height)
		}
		store.AppendCommit(height, 0, certified, nil, nil)
	}
	writer, err := store.CreateSnapshot(storagetypes.Entry{Height: lastHeight, CertifiedHeader: encodeCertificate(lastHeight)}, nil)
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.Sync(), writer.AppendChunk([]byte("state")), writer.Commit(nil), writer.Close()))
	for task := store.NextTask(); task != nil; task = store.NextTask() {
		task()
	}
	requireNoError(t, store.Close())
	return disk, archive
}

func newDiskWithArchive(archive *memfs.FS) Disk {
	disk := newEmptyDisk()
	disk.Directory = storage.JoinVolumes(disk.Directory, archive)
	return disk
}

func TestRebuildKeepsHistoryOfEveryDisk(t *testing.T) {
	createPruned := func() Disk {
		disk, _ := createArchivedDisk(t, historyHeight, 1)
		return disk
	}
	createComplete := func() Disk {
		disk, _ := createArchivedDisk(t, historyHeight, 0)
		return disk
	}
	damaged, damagedArchive := createArchivedDisk(t, historyHeight, 0)
	archive := damagedArchive.Clone()
	names, _ := archive.List()
	for _, name := range names {
		if strings.HasSuffix(name, ".archive") {
			damagedArchive.FlipBit(name, 60)
		}
	}
	for name, disks := range map[string][4]Disk{
		"second intact disk": {createPruned(), createComplete(), newEmptyDisk(), newEmptyDisk()},
		"first lost disk":    {createPruned(), createPruned(), newDiskWithArchive(archive.Clone()), newEmptyDisk()},
		"second lost disk":   {createPruned(), createPruned(), newEmptyDisk(), newDiskWithArchive(archive.Clone())},
		"damaged archives":   {damaged, createComplete(), newEmptyDisk(), newDiskWithArchive(damagedArchive.Clone())},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := RecreateReplicas([2]Disk(disks[:]), [2]Disk(disks[2:]), "ledger", func(int) {})
			requireNoError(t, err)
			for _, disk := range disks[2:] {
				store := openStore(t, disk)
				for height := uint64(1); height <= historyHeight; height++ {
					_, err := store.ReadEntry(height)
					requireNoError(t, err)
				}
			}
		})
	}
}

func TestRebuildRefusesArchiveAheadOfIntactDisks(t *testing.T) {
	_, archive := createArchivedDisk(t, historyHeight, 0)
	intact := [2]Disk{createDisk(t, consensus.State{}, 5), createDisk(t, consensus.State{}, 5)}
	_, err := RecreateReplicas(intact, [2]Disk{newEmptyDisk(), newDiskWithArchive(archive)}, "ledger", func(int) {})
	if !errors.Is(err, ErrNotLost) {
		t.Fatalf("error is %v, expected %v", err, ErrNotLost)
	}
}
