package orderstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// writeDamagedStore returns the files of a store whose binding of "lost" is in a damaged table of level 0.
func writeDamagedStore(t *testing.T) (files map[string][]byte, intact Record) {
	directory := t.TempDir()
	store := newTestStore(t, directory)
	intact = bindRecord(t, store, "intact", newRecord(time.Now()))
	checkError(t, getPebble(store).Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	lost := newRecord(time.Now())
	copy(lost.Fingerprint[:], rand.Text())
	bindRecord(t, store, "lost", lost)
	checkError(t, errors.Join(getPebble(store).Flush(), store.Close()))
	files = readFiles(t, directory)
	for path, content := range files {
		if offset := bytes.Index(content, lost.Fingerprint[:16]); offset >= 0 && filepath.Ext(path) == ".sst" {
			files[path] = flipBit(content, offset)
			return files, intact
		}
	}
	t.Fatal("no table has the binding")
	return nil, intact
}

// flushDatabase makes a table of the latest writes, as a full memtable would.
func flushDatabase(t *testing.T, store *Store) (level0Depth int32) {
	d := store.attempt.backend.(*server).database
	d.usage.RLock()
	defer d.usage.RUnlock()
	checkError(t, d.db.Flush())
	return d.db.Metrics().Levels[0].Sublevels
}

func TestDamagedTableBlocksOnlyItsKeys(t *testing.T) {
	files, intact := writeDamagedStore(t)
	directory, records := writeFiles(t, files), map[string]Record{"intact": intact}
	store := newTestStore(t, directory)
	const roundCount = 30
	var level0Depth int32
	for round := range roundCount {
		for _, key := range []string{fmt.Sprint("a", round), fmt.Sprint("z", round)} { // Each table overlaps the damaged one.
			records[key] = bindRecord(t, store, key, newRecord(time.Now()))
		}
		level0Depth = flushDatabase(t, store)
	}
	if level0Depth >= roundCount {
		t.Errorf("level 0 has %d sublevels after %d flushes, expected compactions", level0Depth, roundCount)
	}
	for range 2 {
		for key, record := range records {
			expectBinding(t, store, key, record)
		}
		if found, err := store.FindByKey(t.Context(), "lost"); !errors.Is(err, ErrUnavailable) {
			t.Errorf("the damaged key has the records %v and error %v, expected ErrUnavailable", found, err)
		}
		checkError(t, store.Close())
		files = readFiles(t, directory)
		store = newTestStore(t, directory)
	}
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(path, "generation-") })
	expectRecordsOrErrors(t, files, records)

	checkError(t, store.DeleteBefore(t.Context(), time.Now().Add(-time.Hour)))
	expectBinding(t, store, "intact", intact)
	late := bindRecord(t, store, "late", newRecord(time.Now().Add(2*time.Hour)))
	checkError(t, errors.Join(store.DeleteBefore(t.Context(), time.Now().Add(time.Hour)), store.Close()))
	store = newTestStore(t, directory)
	expectBinding(t, store, "late", late)
	if found, err := store.FindByKey(t.Context(), "lost"); err != nil || len(found) > 0 {
		t.Errorf("the pruned key has the records %v and error %v, expected none", found, err)
	}
}

func freezeStore(t *testing.T, store *Store) {
	checkError(t, store.attempt.backend.(*server).freezeGeneration())
}

func TestLaterGenerationIsNotIgnored(t *testing.T) {
	directory := t.TempDir()
	store := newTestStore(t, directory)
	bindRecord(t, store, "early", newRecord(time.Now()))
	unfrozenMarker := readFiles(t, directory)[markerName]
	freezeStore(t, store)
	records := map[string]Record{"late": bindRecord(t, store, "late", newRecord(time.Now().Add(2*time.Hour)))}
	checkError(t, store.Close())
	t.Run("the disk lost the last write of the marker", func(t *testing.T) {
		files := readFiles(t, directory)
		files[markerName] = unfrozenMarker
		directory := writeFiles(t, files)
		store := newTestStore(t, directory)
		expectBinding(t, store, "late", records["late"])
		checkError(t, store.Close())
		files = readFiles(t, directory)
		maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(path, "generation-") })
		expectRecordsOrErrors(t, files, records)
	})
	t.Run("the marker of a pruned generation is missing", func(t *testing.T) {
		store := newTestStore(t, directory)
		checkError(t, errors.Join(store.DeleteBefore(t.Context(), time.Now().Add(time.Hour)), store.Close()))
		files := readFiles(t, directory)
		delete(files, markerName)
		expectRecordsOrErrors(t, files, records)
	})
}

func TestPruningExposesNoEarlierValue(t *testing.T) {
	store := newTestStore(t, t.TempDir())
	refused, saved := newRecord(time.Now().Add(-2*time.Hour)), newRecord(time.Now().Add(-time.Hour))
	bindRecord(t, store, "retried", refused)
	bindRecord(t, store, "recent", newRecord(time.Now().Add(time.Hour)))
	freezeStore(t, store)
	expected, err := store.BindKey(t.Context(), "retried", []Record{refused}, saved)
	checkError(t, err)
	if err := store.DeleteBefore(t.Context(), time.Now()); err == nil {
		expected = nil
	}
	if found, err := store.FindByKey(t.Context(), "retried"); err != nil || len(found) != len(expected) {
		t.Errorf("the key has %d records and error %v, expected %d", len(found), err, len(expected))
	}
	checkError(t, store.DeleteBefore(t.Context(), time.Now().Add(2*time.Hour)))
	if found, err := store.FindByKey(t.Context(), "retried"); err != nil || len(found) > 0 {
		t.Errorf("the pruned key has %d records and error %v, expected none", len(found), err)
	}
}
