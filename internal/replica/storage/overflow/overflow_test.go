package overflow_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage/overflow"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

// runWorkload returns every value read, and the final spilled records.
func runWorkload(t *testing.T, spilled table.Overflow) (output []byte) {
	store := table.NewStore(table.Options{Overflow: spilled})
	defer store.Close()
	records, random := store.NewBlobTable("records", 8).SpillAbove(1024), rand.New(rand.NewPCG(1, 1))
	for step := range 4000 {
		key := binary.BigEndian.AppendUint64(nil, random.Uint64N(700))
		value, _ := records.Get(key)
		output = append(output, value...)
		store.Begin()
		if step%5 == 0 {
			records.Delete(key)
		} else {
			records.Put(key, bytes.Repeat([]byte{byte(step)}, step%7))
		}
		if err := store.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	records.ScanSpilled(nil, func(key, value []byte) bool {
		output = append(append(output, key...), value...)
		return true
	})
	return output
}

func TestMatchesMemoryOverflowAndStartsEmpty(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "overflow"), runWorkload(t, nil)
	for range 2 {
		database, err := overflow.New(path)
		if _, statErr := os.Stat(path); err != nil || !errors.Is(statErr, os.ErrNotExist) {
			t.Fatalf("New returned %v and Stat %v, expected no directory before the first write", err, statErr)
		}
		if !bytes.Equal(runWorkload(t, database), expected) {
			t.Fatal("reads or scans differ from those with the in-memory overflow")
		}
		if info, err := os.Stat(path); err != nil {
			t.Fatalf("the workload spilled nothing: %v", err)
		} else if info.Mode().Perm() != 0o700 {
			t.Errorf("directory mode is %v, expected access for the owner only", info.Mode())
		}
		if err := database.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestViewIgnoresLaterWrites(t *testing.T) {
	database, err := overflow.New(filepath.Join(t.TempDir(), "overflow"))
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	err = database.Apply([][]byte{{1}, {2}}, [][]byte{{10}, {20}})
	scanEarlier, releaseEarlier := database.NewView()
	defer releaseEarlier()
	err = errors.Join(err, database.DeleteRange([]byte{0}, []byte{2}), database.Apply([][]byte{{2}}, [][]byte{{21}}))
	scanLater, releaseLater := database.NewView()
	defer releaseLater()
	var actual []byte
	visit := func(key, value []byte) bool {
		actual = append(append(actual, key...), value...)
		return true
	}
	err = errors.Join(err, scanEarlier([]byte{0}, []byte{3}, visit), scanLater([]byte{0}, []byte{3}, visit))
	if expected := []byte{1, 10, 2, 20, 2, 21}; err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the two views have %v with error %v, expected %v", actual, err, expected)
	}
}
