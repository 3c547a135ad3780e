package storage_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func TestCopiesKeepTheKeyring(t *testing.T) {
	const earlierRelease = `{"epoch_chains":["AAAA"]}`
	// Without a checksum, only damage to the syntax shows.
	for damagedOffset, contents := range map[int][]byte{0: []byte(earlierRelease), 19: storage.AddKeyringChecksum([]byte(earlierRelease))} {
		source, restored, rebuilt := memfs.New(1), memfs.New(2), memfs.New(3)
		store := createStore(t, source, smallSegments)
		commitThrough(t, store, 5)
		file, err := source.Open(storage.KeyringFileName, storage.ModeWrite)
		requireNoError(t, err)
		_, err = file.WriteAt(contents, 0)
		requireNoError(t, errors.Join(err, file.Sync(), file.Close(), store.CloneTo(rebuilt, ignoreProgress)))
		backup := takeBackup(t, source, memfs.New(4))

		source.FlipBit(storage.KeyringFileName, damagedOffset)
		_, err = storage.Backup(source, backup, ignoreProgress)
		if !errors.Is(err, storage.ErrCorrupt) {
			t.Errorf("error is %v with damage at offset %d, expected %v", err, damagedOffset, storage.ErrCorrupt)
		}
		requireNoError(t, source.Remove(storage.KeyringFileName))
		_, err = storage.Restore(takeBackup(t, source, backup), restored, smallSegments.Identity, ignoreProgress)
		requireNoError(t, err)
		for name, target := range map[string]*memfs.FS{"restored": restored, "rebuilt": rebuilt} {
			if actual := target.ReadFile(storage.KeyringFileName); !bytes.Equal(actual, contents) {
				t.Errorf("the %s keyring is %q, expected %q", name, actual, contents)
			}
		}
	}
}
