package orderstore

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

func TestFirstReleaseCannotLockUpgradedStore(t *testing.T) {
	directory := t.TempDir()
	firstReleaseLock := flock.New(filepath.Join(directory, "lock"))
	defer firstReleaseLock.Close()
	checkError(t, firstReleaseLock.Lock())
	if _, err := openBackend(vfs.Default, directory, func(error) {}); !errors.Is(err, errDisconnected) {
		t.Fatalf("error is %v while the first release runs, expected %v", err, errDisconnected)
	}
	checkError(t, firstReleaseLock.Unlock())
	store := New(directory)
	checkError(t, errors.Join(store.CheckHealth(t.Context()), store.Close()))
	if _, err := firstReleaseLock.TryLock(); err == nil {
		t.Error("the first release has locked the upgraded store")
	}
}

// writeFirstReleaseFiles returns a store that binds "key" to record, in a table if isFlushed and otherwise in its log.
func writeFirstReleaseFiles(t *testing.T, record Record, isFlushed bool) map[string][]byte {
	directory := t.TempDir()
	options := &pebble.Options{Logger: &errorLogger{Logger: pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatWALSyncChunks}
	db, err := pebble.Open(filepath.Join(directory, databaseName), options)
	if err != nil {
		t.Fatal(err)
	}
	checkError(t, db.Set(encodeOrderKey(record.OrderID, suffixRequest), record.Request, pebble.Sync))
	checkError(t, db.Set(encodeIdempotencyKey("key"), append(record.OrderID[:], record.Fingerprint[:]...), pebble.Sync))
	if isFlushed {
		checkError(t, db.Flush())
	}
	checkError(t, db.Close())
	return readFiles(t, directory)
}

func TestDamagedLogTailOfFirstReleaseUnbindsNoKey(t *testing.T) {
	record := newRecord(time.Now())
	files := writeFirstReleaseFiles(t, record, false)
	for path, content := range files {
		if offset := bytes.LastIndex(content, record.OrderID[:]); filepath.Ext(path) == ".log" && offset >= 0 {
			files[path] = flipBit(content, offset)
		}
	}
	expectRecordsOrErrors(t, files, map[string]Record{"key": record})
}

func TestDamagedChunkHeaderOfFirstReleaseUnbindsNoKey(t *testing.T) {
	record := newRecord(time.Now())
	for _, offset := range []int{chunkLengthOffset, chunkLengthOffset + 1, chunkLogNumberOffset} {
		files := writeFirstReleaseFiles(t, record, false)
		for path, content := range files {
			if filepath.Ext(path) == ".log" {
				files[path] = flipBit(content, offset)
			}
		}
		expectRecordsOrErrors(t, files, map[string]Record{"key": record})
	}
}

func TestDamagedTableFooterOfFirstReleaseCausesNoPanic(t *testing.T) {
	const versionOffsetFromEnd = 12
	record := newRecord(time.Now())
	files := writeFirstReleaseFiles(t, record, true)
	for path, content := range files {
		if filepath.Ext(path) == ".sst" {
			files[path] = flipBit(content, len(content)-versionOffsetFromEnd)
		}
	}
	expectRecordsOrErrors(t, files, map[string]Record{"key": record})
}

func TestTornLogTailOfFirstReleaseOpens(t *testing.T) {
	record := newRecord(time.Now())
	for _, zeroCount := range []int{0, 4096} {
		files := writeFirstReleaseFiles(t, record, false)
		for path, content := range files {
			offset := bytes.LastIndex(content, record.OrderID[:])
			if filepath.Ext(path) == ".log" && offset >= 0 {
				files[path] = append(content[:offset], make([]byte, zeroCount)...)
			}
		}
		store := New(writeFiles(t, files))
		checkError(t, errors.Join(store.CheckHealth(t.Context()), store.Close()))
	}
}

func TestTruncatedLogOfFirstReleaseUnbindsNoKey(t *testing.T) {
	knownbug.ExpectFailure(t, `key has the records \[\]`, func(t *testing.T) {
		record := newRecord(time.Now())
		files := writeFirstReleaseFiles(t, record, false)
		for path, content := range files {
			if filepath.Ext(path) == ".log" {
				files[path] = content[:len(content)/2]
			}
		}
		expectRecordsOrErrors(t, files, map[string]Record{"key": record})
	})
}
