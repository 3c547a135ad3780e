package storage_test

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/memfs"
)

const (
	// lastReleasedFormat is the highest version that an earlier release reads.
	lastReleasedFormat = 3
	// releasedMarkFormat is the version of the mark in every release that has one.
	releasedMarkFormat = 2
)

func readFormatVersion(directory *memfs.FS, name string) uint32 {
	return binary.BigEndian.Uint32(directory.ReadFile(name)[4:])
}

func setFormatVersion(t *testing.T, directory *memfs.FS, name string, version uint32) {
	data := directory.ReadFile(name)
	envelope := slices.Clone(data[:12+binary.BigEndian.Uint32(data[8:])])
	binary.BigEndian.PutUint32(envelope[4:], version)
	file, err := directory.Open(name, storage.ModeWrite)
	requireNoError(t, err)
	_, err = file.WriteAt(binary.BigEndian.AppendUint32(envelope, crc32.Checksum(envelope, crc32.MakeTable(crc32.Castagnoli))), 0)
	requireNoError(t, err)
	requireNoError(t, file.Sync())
}

// Earlier releases check only the version of the last segment before they change the log.
func TestOpenStartsSegmentThatEarlierReleasesRefuse(t *testing.T) {
	for _, committedHeight := range []uint64{0, 7} {
		for version := uint32(1); version <= lastReleasedFormat; version++ {
			original, store := createHistory(t, committedHeight)
			store.AppendState(makeField("state", committedHeight+1))
			store.AppendBlock(committedHeight+1, makeBlock(committedHeight+1), makeField("lock", committedHeight+1))
			requireNoError(t, store.Close())
			setFormatVersion(t, original, slices.Max(listFiles(t, original, ".log")), version)
			setFormatVersion(t, original, "SYNCED", version)
			for operationCount, err := 0, memfs.ErrInjected; err != nil; operationCount++ {
				directory := original.Clone()
				directory.FailAfter(operationCount)
				_, err = storage.Open(directory, smallSegments)
				directory.Crash()
				hasWritten := err == nil || readFormatVersion(directory, "SYNCED") != version
				if actual := readFormatVersion(directory, slices.Max(listFiles(t, directory, ".log"))); hasWritten && actual <= lastReleasedFormat {
					t.Fatalf("after %d operations: the last segment has version %d, expected more than %d", operationCount, actual, lastReleasedFormat)
				}
				store = openStore(t, directory, smallSegments)
				requireHeights(t, store, 1, committedHeight)
				requireLock(t, store, committedHeight+1)
			}
		}
	}
}

func TestOpenRefusesLaterFormatWithoutChange(t *testing.T) {
	original, store := createHistory(t, 7)
	requireNoError(t, store.Close())
	_, err := original.Open("00000000000000000008.log.tmp", storage.ModeWrite)
	requireNoError(t, err)
	for _, name := range []string{slices.Max(listFiles(t, original, ".log")), "SYNCED"} {
		directory := original.Clone()
		setFormatVersion(t, directory, name, storage.FormatVersion+1)
		expected := directory.Clone()
		_, err = storage.Open(directory, smallSegments)
		requireError(t, err, storage.ErrVersion)
		requireSameFiles(t, directory, expected)
	}
}

func TestBackupAndMarkStayReadableForRollback(t *testing.T) {
	source, store := createHistory(t, 7)
	requireNoError(t, store.Close())
	setFormatVersion(t, source, slices.Max(listFiles(t, source, ".log")), 1)
	if version := readFormatVersion(takeBackup(t, source, memfs.New(2)), "BACKUP"); version != 1 {
		t.Errorf("BACKUP has version %d, expected the source's version 1", version)
	}
	markDirectory := memfs.New(3)
	marks, err := storage.OpenMark(source, storage.MarkLocation{Directory: markDirectory, Name: "mark", ReadFileIdentity: func() (string, error) { return "id", nil }})
	requireNoError(t, err)
	requireNoError(t, marks.BindMark(nil))
	if version := readFormatVersion(markDirectory, "mark"); version != releasedMarkFormat {
		t.Errorf("the mark has version %d, expected %d", version, releasedMarkFormat)
	}
}
