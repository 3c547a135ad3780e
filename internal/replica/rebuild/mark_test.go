package rebuild

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

// The log has exactly the bytes of a sync that never finished, so only the mark can show the vote.
func TestLastSyncErasedAtPowerLossIsDetected(t *testing.T) {
	for seed := range uint64(20) {
		disk, markVolume := newEmptyDisk(), memfs.New(seed)
		disk.Mark.Directory = markVolume
		store, marks := commitFirstBlock(t, disk, consensus.State{}), openMark(t, disk)
		committed, err := readLastCertificate(store)
		requireNoError(t, err)
		advanceMark := func() {
			summary, err := consensus.ReadDisk(store, committed)
			requireNoError(t, errors.Join(err, store.Sync(), marks.WriteMark(summary.Mark().Encode())))
		}
		advanceMark()
		disk.Directory = disk.Directory.(*memfs.FS).Clone()
		store.AppendBlock(2, (&consensus.Block{Height: 2}).Encoded(), (&consensus.Lock{Height: 2, Prepares: testCertificate}).AppendTo(nil))
		advanceMark()
		markVolume.Crash()
		summary, err := consensus.ReadDisk(openStore(t, disk), committed)
		requireNoError(t, err)
		if err := consensus.CheckDisk(summary, openMark(t, disk)); !errors.Is(err, consensus.ErrOldDisk) {
			t.Fatalf("seed %d: error is %v, expected %v", seed, err, consensus.ErrOldDisk)
		}
	}
}
