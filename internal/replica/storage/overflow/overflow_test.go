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

// runWorkload returns every value read, and a snapshot taken halfway.
func runWorkload(t *testing.T, spilled table.Overflow) (output []byte) {
	store := table.NewStore(table.Options{Overflow: spilled})
	defer store.Close()
	records, random := store.NewBlobTable("records", 8).SpillAbove(1024), rand.New(rand.NewPCG(1, 1))
	var snapshot *table.Snapshot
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
		if step == 2000 {
			snapshot = store.Snapshot()
		}
	}
	restorer := store.NewRestorer()
	err := snapshot.WriteChunks(restorer.AddChunk)
	err = errors.Join(err, restorer.Finish(), store.Install(restorer), store.Snapshot().WriteChunks(func(chunk []byte) error {
		output = append(output, chunk...)
		return nil
	}))
	if err != nil {
		t.Fatal(err)
	}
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
			t.Fatal("reads or snapshots differ from those with the in-memory overflow")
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
