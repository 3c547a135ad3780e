package orderstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// writeTestStore returns a closed store that has records in tables and in its log.
func writeTestStore(t *testing.T) (directory string, records map[string]Record) {
	directory, records = t.TempDir(), map[string]Record{}
	for range 3 {
		store := newTestStore(t, directory)
		for range 5 {
			key := fmt.Sprint("key-", len(records))
			records[key] = bindRecord(t, store, key, newRecord(time.Now()))
		}
		checkError(t, store.Close())
	}
	return directory, records
}

// readFiles returns the files of directory by relative path.
func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	checkError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && path != lockName {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}

func writeFiles(t *testing.T, files map[string][]byte) (directory string) {
	directory = t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		checkError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
	return directory
}

func flipBit(content []byte, offset int) []byte {
	content = bytes.Clone(content)
	content[offset] ^= 1
	return content
}

// expectRecordsOrErrors requires that a store of files forgets no key, and changes no file if it does not open.
func expectRecordsOrErrors(t *testing.T, files map[string][]byte, records map[string]Record) {
	directory := writeFiles(t, files)
	store := New(directory)
	openError := store.CheckHealth(t.Context())
	for key, expected := range records {
		actual, err := store.FindByKey(t.Context(), key)
		if err == nil && !reflect.DeepEqual(actual, []Record{expected}) {
			t.Errorf("%s has the records %v, expected order %v or an error", key, actual, expected.OrderID)
		}
	}
	checkError(t, store.Close())
	if openError != nil && !maps.EqualFunc(readFiles(t, directory), files, bytes.Equal) {
		t.Errorf("the store changed its files before it failed with: %v", openError)
	}
}

func TestDamagedFileUnbindsNoKey(t *testing.T) {
	directory, records := writeTestStore(t)
	intact := readFiles(t, directory)
	for path, content := range intact {
		variants := map[string][]byte{"missing": nil}
		if size := len(content); size > 0 {
			variants["truncated"], variants["start"] = content[:size/2], flipBit(content, 0)
			variants["middle"], variants["end"] = flipBit(content, size/2), flipBit(content, max(size-12, 0))
		}
		for name, damaged := range variants {
			t.Run(filepath.Base(path)+" "+name, func(t *testing.T) {
				t.Parallel()
				files := maps.Clone(intact)
				files[path] = damaged
				if damaged == nil {
					delete(files, path)
				}
				expectRecordsOrErrors(t, files, records)
			})
		}
	}
}

func TestMissingDatabaseIsNotCreatedAgain(t *testing.T) {
	directory, records := writeTestStore(t)
	files := readFiles(t, directory)
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return strings.HasPrefix(path, databaseName) })
	expectRecordsOrErrors(t, files, records)
}

func TestStoreWithoutCommitNumbersOpensUnlessManifestIsDamaged(t *testing.T) {
	directory, record := t.TempDir(), newRecord(time.Now())
	options := &pebble.Options{Logger: &errorLogger{Logger: pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatWALSyncChunks}
	db, err := pebble.Open(filepath.Join(directory, databaseName), options)
	if err != nil {
		t.Fatal(err)
	}
	checkError(t, db.Set([]byte("\x02key"), append(record.OrderID[:], record.Fingerprint[:]...), pebble.Sync))
	checkError(t, db.Set([]byte("\x01"+string(record.OrderID[:])+"r"), record.Request, pebble.Sync))
	checkError(t, errors.Join(db.Flush(), db.Close()))
	for range 2 { // The second manifest is that of the upgraded store.
		files := readFiles(t, directory)
		for path, content := range files {
			if strings.Contains(path, "/MANIFEST") {
				files[path] = flipBit(content, len(content)-1)
			}
		}
		expectRecordsOrErrors(t, files, map[string]Record{"key": record})
		store := newTestStore(t, directory)
		expectBinding(t, store, "key", record)
		checkError(t, store.Close())
	}
}
