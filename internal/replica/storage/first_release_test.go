package storage_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

func TestEmptyDirectoryOfFirstReleaseIsRemembered(t *testing.T) {
	for version := uint32(1); version <= storage.FormatVersion; version++ {
		directory := memfs.New(1)
		requireNoError(t, createStore(t, directory, smallSegments).Close())
		setFormatVersion(t, directory, listFiles(t, directory, ".log")[0], version)
		for range 2 {
			store := openStore(t, directory, smallSegments)
			if store.IsFromFirstRelease() != (version == 1) {
				t.Errorf("IsFromFirstRelease is %t for format version %d", store.IsFromFirstRelease(), version)
			}
			requireNoError(t, store.Close())
		}
	}
}
