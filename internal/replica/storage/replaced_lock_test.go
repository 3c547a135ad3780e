package storage_test

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// A write can end between a certified block and its commit record.
func TestBlockWithoutItsCommitKeepsTheEarlierLock(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, directory storage.FS) {
		store := createStore(t, directory, storage.Options{})
		store.AppendBlock(1, []byte("locked block"), []byte("lock"))
		requireNoError(t, store.Sync())
		store.AppendBlock(1, []byte("certified block"), nil)
		requireNoError(t, store.Close())
		store = openStore(t, directory, storage.Options{})
		block, lock, err := store.ReadBlock(1)
		if err != nil || string(block) != "locked block" || string(lock) != "lock" {
			t.Errorf("block is %q, lock %q and error %v, expected the locked block", block, lock, err)
		}
		store.AppendCommit(1, 1, []byte("header"), nil, nil)
		requireNoError(t, store.Close())
		store = openStore(t, directory, storage.Options{})
		block, _, err = store.ReadBlock(1)
		if err != nil || string(block) != "locked block" || store.CommittedHeight() != 1 {
			t.Errorf("block is %q, error %v and committed height %d, expected the locked block at height 1", block, err, store.CommittedHeight())
		}
		requireNoError(t, store.Close())
	})
}

func TestSalvageReplacesALockOnlyWithACommit(t *testing.T) {
	for expected, isCommitted := range map[string]bool{"locked block": false, "certified block": true} {
		directory, store, logName := createLockedHistory(t, 5)
		store.AppendBlock(7, []byte("locked block"), []byte("lock"))
		requireNoError(t, store.Sync())
		store.AppendBlock(7, []byte("certified block"), nil)
		if isCommitted {
			store.AppendCommit(7, 70, []byte("header"), nil, nil)
		}
		requireNoError(t, store.Close())
		directory.FlipBit(logName, bytes.Index(directory.ReadFile(logName), makeField("events", 2)))
		store = openStore(t, directory, storage.Options{})
		block, lock, err := store.ReadBlock(7)
		if err != nil || string(block) != expected || (lock == nil) != isCommitted || store.State() == nil {
			t.Errorf("block is %q, lock %q, state %q and error %v, expected the %s", block, lock, store.State(), err, expected)
		}
	}
}
