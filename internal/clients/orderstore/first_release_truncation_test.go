package orderstore

import (
	"bytes"
	"errors"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/tevora-clearing/tessera/receipt"
)

// writeFirstReleaseBatches returns a store whose log has batches. That release sorts the entries of each.
func writeFirstReleaseBatches(t *testing.T, batches ...[]entry) map[string][]byte {
	directory := t.TempDir()
	db, err := pebble.Open(filepath.Join(directory, databaseName), &pebble.Options{Logger: &errorLogger{Logger: pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatWALSyncChunks})
	if err != nil {
		t.Fatal(err)
	}
	for _, entries := range batches {
		batch := db.NewBatch()
		for _, written := range entries {
			checkError(t, batch.Set(written.key, written.value, nil))
		}
		checkError(t, batch.Commit(pebble.Sync))
	}
	checkError(t, db.Close())
	return readFiles(t, directory)
}

func TestLogThatEndsInsideBindingOfRecordedOrderIsRefused(t *testing.T) {
	record, unkeyedID, outcome := newRecord(time.Now()), receipt.OrderID{1}, bytes.Repeat([]byte("signature"), 24)
	files := writeFirstReleaseBatches(t,
		[]entry{{encodeOrderKey(record.OrderID, suffixRequest), []byte("request")}, {encodeIdempotencyKey("key"), append(record.OrderID[:], record.Fingerprint[:]...)}},
		[]entry{{encodeOrderKey(record.OrderID, suffixOutcome), outcome}},
		[]entry{{encodeOrderKey(unkeyedID, suffixRequest), []byte("request")}, {encodeOrderKey(unkeyedID, suffixOutcome), outcome}})
	name, log, outcomeOffset := readLastRecord(files)
	logNumber, _, _ := wal.ParseLogFilename(name)
	requestOffset := bytes.Index(log, []byte("request"))
	for length := range len(log) + 1 {
		id, isFound := findIncompleteBinding(log[:length], logNumber)
		if isFound != (length >= requestOffset && length < outcomeOffset) || isFound && id != record.OrderID {
			t.Fatalf("isFound is %v with order %v at length %d, expected order %v from %d up to %d", isFound, id, length, record.OrderID, requestOffset, outcomeOffset)
		}
	}

	files[filepath.Join(databaseName, name)] = log[:requestOffset]
	offline := New(writeFiles(t, files))
	if err := errors.Join(offline.DeleteBefore(t.Context(), time.Unix(1, 0)), offline.Close()); err == nil || !maps.EqualFunc(readFiles(t, offline.directory), files, bytes.Equal) {
		t.Errorf("error without IsOrderRecorded is %v, expected an error and unchanged files", err)
	}
	for _, isRecorded := range []bool{false, true} {
		store := New(writeFiles(t, files))
		store.IsOrderRecorded = func(receipt.OrderID) bool { return isRecorded }
		err := errors.Join(store.CheckHealth(t.Context()), store.Close())
		if !isRecorded {
			checkError(t, err)
		} else if !errors.Is(err, ErrDamaged) || !maps.EqualFunc(readFiles(t, store.directory), files, bytes.Equal) {
			t.Errorf("error is %v, expected %v and unchanged files", err, ErrDamaged)
		}
	}
}
