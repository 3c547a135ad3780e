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

func TestBackupUpdateKeepsKeyEpochs(t *testing.T) {
	const previous = `{"manifest":{"version":2},"epoch_chains":["AAAABBBB"]}`
	addChecksum := func(object string) string { return string(storage.AddKeyringChecksum([]byte(object))) }
	for name, test := range map[string]struct{ next, expected string }{
		"lost chain and manifest": {addChecksum(`{"manifest":{"version":1},"epoch_chains":null}`), previous},
		"shorter chain":           {addChecksum(`{"manifest":{"version":3},"epoch_chains":["AAAA"]}`), `{"manifest":{"version":3},"epoch_chains":["AAAA","AAAABBBB"]}`},
		"longer chain":            {addChecksum(`{"manifest":{"version":2},"epoch_chains":["AAAABBBBCCCC"]}`), `{"manifest":{"version":2},"epoch_chains":["AAAABBBBCCCC"]}`},
		"damaged chain":           {`{"manifest":{"version":2},"epoch_chains":["AAAAbBBB"]}`, `{"manifest":{"version":2},"epoch_chains":["AAAAbBBB","AAAABBBB"]}`},
		"damaged manifest":        {`{"manifest":{"version":2,"x":1},"epoch_chains":["AAAABBBB"]}`, previous},
	} {
		t.Run(name, func(t *testing.T) {
			source, backup, restored := memfs.New(1), memfs.New(2), memfs.New(3)
			commitThrough(t, createStore(t, source, smallSegments), 5)
			for _, contents := range []string{previous, test.next, test.next} {
				writeKeyring(t, source, contents)
				backup = takeBackup(t, source, backup)
				requireNoError(t, source.Remove(storage.KeyringFileName))
			}
			_, err := storage.Restore(backup, restored, smallSegments.Identity, ignoreProgress)
			requireNoError(t, err)
			if actual, expected := string(restored.ReadFile(storage.KeyringFileName)), addChecksum(test.expected); actual != expected {
				t.Errorf("the restored keyring is %s, expected %s", actual, expected)
			}
		})
	}
}

func TestCloneHasTheKeyEpochsOfEveryDisk(t *testing.T) {
	source, peer, target := memfs.New(1), memfs.New(2), memfs.New(3)
	store := createStore(t, source, smallSegments)
	commitThrough(t, store, 5)
	writeKeyring(t, source, `{"manifest":{"version":1}}`)
	writeKeyring(t, peer, `{"manifest":{"version":9},"epoch_chains":["AAAA"]}`)
	writeKeyring(t, target, `{"epoch_chains":["BBBB"]}`)
	requireNoError(t, store.CloneTo(target, ignoreProgress, peer))
	expected := storage.AddKeyringChecksum([]byte(`{"manifest":{"version":1},"epoch_chains":["AAAA","BBBB"]}`))
	if actual := target.ReadFile(storage.KeyringFileName); !bytes.Equal(actual, expected) {
		t.Errorf("the rebuilt keyring is %s, expected %s", actual, expected)
	}
}

func writeKeyring(t *testing.T, directory storage.FS, contents string) {
	t.Helper()
	file, err := directory.Open(storage.KeyringFileName, storage.ModeWrite)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte(contents), 0)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}
