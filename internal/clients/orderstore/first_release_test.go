package orderstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestFirstReleaseCannotLockUpgradedStore(t *testing.T) {
	directory := t.TempDir()
	firstReleaseLock := flock.New(filepath.Join(directory, "lock"))
	defer firstReleaseLock.Close()
	checkError(t, firstReleaseLock.Lock())
	if _, err := openBackend(vfs.Default, directory, nil, func(error) {}); !errors.Is(err, errDisconnected) {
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

// readLastRecord returns the name and content of the log in files, and the offset of its second and last record.
func readLastRecord(files map[string][]byte) (name string, log []byte, offset int) {
	for path, content := range files {
		if filepath.Ext(path) == ".log" {
			name, log = filepath.Base(path), content
		}
	}
	return name, log, shortHeaderBytes + int(binary.LittleEndian.Uint16(log[chunkLengthOffset:]))
}

func isLogAccepted(name string, log []byte) bool {
	return checkLogTail(name, io.NewSectionReader(bytes.NewReader(log), 0, int64(len(log)))) == nil
}

func TestEachFlippedBitInLastRecordOfFirstReleaseIsDetected(t *testing.T) {
	name, closedLog, start := readLastRecord(writeFirstReleaseFiles(t, newRecord(time.Now()), false))
	end := len(closedLog) - shortHeaderBytes
	for state, tail := range map[string][]byte{"closed": closedLog[end:], "open": nil, "reused": bytes.Repeat([]byte("old data"), 64)} {
		for bit := start * 8; bit < end*8; bit++ {
			log := slices.Concat(closedLog[:end], tail)
			log[bit/8] ^= 1 << (bit % 8)
			if isLogAccepted(name, log) {
				t.Errorf("the %s log is accepted with bit %d of its last record flipped", state, bit-start*8)
				break
			}
		}
	}
}

func TestErasedLastRecordInClosedLogOfFirstReleaseIsDetected(t *testing.T) {
	name, log, start := readLastRecord(writeFirstReleaseFiles(t, newRecord(time.Now()), false))
	clear(log[start : len(log)-shortHeaderBytes])
	if isLogAccepted(name, log) {
		t.Error("the log is accepted")
	}
}

func TestEachTornWriteOfFirstReleaseIsAccepted(t *testing.T) {
	name, log, _ := readLastRecord(writeFirstReleaseFiles(t, Record{OrderID: receipt.OrderID{1}, Fingerprint: sha256.Sum256(nil), Request: []byte("request")}, false))
	for _, filler := range []byte{0, 0xff} {
		for length := range len(log) {
			torn := slices.Concat(log[:length], bytes.Repeat([]byte{filler}, sectorBytes))
			if !isLogAccepted(name, log[:length]) || !isLogAccepted(name, torn) {
				t.Errorf("the log is refused if its write ends after %d of %d bytes, before bytes %#x", length, len(log), filler)
			}
		}
	}
}

// A reopened store has long headers. The value sizes put the log's end at each offset around the end of a block.
func TestLogOfFirstReleaseThatEndsNearBlockBoundary(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem(), Logger: &errorLogger{Logger: pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatWALSyncChunks}
	for valueBytes := logBlockBytes - 64; valueBytes < logBlockBytes-32; valueBytes++ {
		db, err := pebble.Open(databaseName, options)
		if err != nil {
			t.Fatal(err)
		}
		checkError(t, errors.Join(db.Set([]byte{prefixKey}, bytes.Repeat([]byte{0x55}, valueBytes), pebble.Sync), db.Close()))
		checkError(t, checkFiles(options.FS, databaseName, ".log", func(name string, content *io.SectionReader) error {
			log, err := io.ReadAll(content)
			openLog := log[:len(log)-shortHeaderBytes]
			if !isLogAccepted(name, log) || !isLogAccepted(name, openLog) {
				t.Errorf("the log of a value of %d bytes is refused", valueBytes)
			}
			if isLogAccepted(name, flipBit(openLog, bytes.LastIndexByte(openLog, 0x55))) {
				t.Errorf("the log of a damaged value of %d bytes is accepted", valueBytes)
			}
			return err
		}))
	}
}

// The truncated log has the bytes of a write that a power loss interrupted, which must open.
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
