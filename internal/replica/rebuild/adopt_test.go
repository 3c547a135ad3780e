package rebuild

import (
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/proof"
)

var testCertificate = proof.Certificate{Signers: 1<<proof.QuorumSize - 1}

// commitFirstBlock returns the open store of disk.
func commitFirstBlock(t *testing.T, disk Disk, state consensus.State) *storage.Store {
	store := openStore(t, disk)
	store.AppendState(state.Encode())
	store.AppendBlock(1, (&consensus.Block{Height: 1}).Encoded(), nil)
	store.AppendCommit(1, 0, encodeCertificate(1), nil, nil)
	requireNoError(t, store.SyncIdle())
	return store
}

func openMark(t *testing.T, disk Disk) *storage.MarkFile {
	marks, err := storage.OpenMark(disk.Directory, disk.Mark)
	requireNoError(t, err)
	return marks
}

func TestAdoptionOfRebuiltCopyNeedsOnlyCommittedHeight(t *testing.T) {
	const rebuildView = 1 << 32
	for mark, expected := range map[consensus.Mark]error{
		{View: 3, CommittedHeight: 1, LockRank: 4}:                         nil,
		{View: 3, CommittedHeight: 2}:                                      consensus.ErrOldDisk,
		{View: rebuildView, CommittedHeight: 1, LockRank: rebuildView + 1}: consensus.ErrOldDisk,
	} {
		disk := newEmptyDisk()
		requireNoError(t, commitFirstBlock(t, disk, consensus.State{View: rebuildView, RebuildView: rebuildView}).Close())
		requireNoError(t, openMark(t, disk).BindMark(mark.Encode()))
		if _, err := AdoptDisk(disk, "ledger", AdoptionOptions{MinHeight: 1}); !errors.Is(err, expected) {
			t.Errorf("mark %+v: error is %v, expected %v", mark, err, expected)
		}
	}
}

func TestAdoptionRefusesLogBelowKeptArchive(t *testing.T) {
	_, archive := createArchivedDisk(t, historyHeight, 0)
	disk := newDiskWithArchive(archive)
	requireNoError(t, commitFirstBlock(t, disk, consensus.State{}).Close())
	if _, err := AdoptDisk(disk, "ledger", AdoptionOptions{MinHeight: 1}); err == nil || !strings.Contains(err.Error(), "expected at least") {
		t.Fatalf("error is %v, expected the height of the archive", err)
	}
}

func TestAdoptionCountsOnlyTheReplicasOwnLock(t *testing.T) {
	knownbug.ExpectFailure(t, "error is <nil>, expected acceptance to be false", checkAdoptionOfALock)
}

func checkAdoptionOfALock(t *testing.T) {
	// The first two marks are a lost one, and that of a replica that gets a peer's copy.
	for mark, isAccepted := range map[consensus.Mark]bool{{}: false, {CommittedHeight: 1}: false, {CommittedHeight: 1, LockRank: 1}: true} {
		disk := newEmptyDisk()
		store := commitFirstBlock(t, disk, consensus.State{})
		store.AppendBlock(2, (&consensus.Block{Height: 2}).Encoded(), (&consensus.Lock{Height: 2, Prepares: testCertificate}).AppendTo(nil))
		requireNoError(t, errors.Join(store.Sync(), store.Close(), openMark(t, disk).BindMark(mark.Encode())))
		if _, err := AdoptDisk(disk, "ledger", AdoptionOptions{MinHeight: 2}); (err == nil) != isAccepted {
			t.Errorf("mark %+v: error is %v, expected acceptance to be %v", mark, err, isAccepted)
		}
		_, err := AdoptDisk(disk, "ledger", AdoptionOptions{MinHeight: 1})
		requireNoError(t, err)
	}
}
