package table

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

// The table is large enough for mapped memory and for index segments to split.
func TestSnapshotIsStableUnderConcurrentWrites(t *testing.T) {
	const recordCount = 300_000
	store := NewStore(Options{})
	defer store.Close()
	table := store.NewTable("records", 8, 8)
	store.Begin()
	for number := range recordCount {
		table.Put(encodeNumber(number), encodeNumber(number))
	}
	requireNoError(t, store.Commit())
	if len(store.initialMemory.mappings) == 0 || table.index.depth == 0 {
		t.Fatal("the table uses no mapped memory or only one index segment")
	}
	expected := encodeSnapshot(t, store.Snapshot())

	concurrent, retained := store.Snapshot(), store.Snapshot()
	result := make(chan []byte, 1)
	go func() { result <- encodeSnapshot(t, concurrent) }()
	random := rand.New(rand.NewPCG(1, 0))
	for block := 0; block < 200 || len(result) == 0; block++ {
		store.Begin()
		for range 100 {
			key := encodeNumber(random.IntN(recordCount))
			table.Prefetch(key)
			if !table.Delete(key) {
				t.Fatalf("key %x is missing", key)
			}
			table.Put(encodeNumber(recordCount+random.IntN(recordCount)), key)
			table.Put(key, encodeNumber(block))
		}
		requireNoError(t, store.Commit())
	}
	if !bytes.Equal(<-result, expected) {
		t.Fatal("concurrent writes changed the snapshot")
	}
	requireNoError(t, restoreSnapshot(store, expected))
	if !bytes.Equal(encodeSnapshot(t, retained), expected) {
		t.Fatal("Install changed an open snapshot")
	}
	for number := range 2 * recordCount {
		value, found := table.Get(encodeNumber(number))
		if found != (number < recordCount) || (found && !bytes.Equal(value, encodeNumber(number))) {
			t.Fatalf("restored record %d is %x, found is %t", number, value, found)
		}
	}
}

func TestWriteChunksReturnsWriteErrorAndReleases(t *testing.T) {
	errDisk := errors.New("disk full")
	snapshot := newFixture().Snapshot()
	for _, expected := range []error{errDisk, ErrSnapshotReleased} {
		if err := snapshot.WriteChunks(func([]byte) error { return errDisk }); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
}

func newPopulatedFixture(t testing.TB) *fixture {
	f := newFixture()
	f.Begin()
	for number := range 30 {
		f.maps[2].Put(makeModelKey(number), make([]byte, number%12))
		f.maps[3].Put(makeModelKey(number), nil)
	}
	f.maps[2].Delete(makeModelKey(3))
	requireNoError(t, f.Commit())
	return f
}

func TestInvalidSnapshotChangesNothing(t *testing.T) {
	f := newPopulatedFixture(t)
	valid := encodeSnapshot(t, f.Snapshot())
	otherSchema := newPopulatedFixture(t)
	otherSchema.maps[3].valueSize++
	invalid := [][]byte{append(bytes.Clone(valid), 0), bytes.Repeat(valid, 2), encodeSnapshot(t, otherSchema.Snapshot())}
	for size := range valid {
		invalid = append(invalid, valid[:size])
	}
	for index, encoded := range invalid {
		if err := restoreSnapshot(f.Store, encoded); !errors.Is(err, ErrInvalidSnapshot) {
			t.Fatalf("case %d: error is %v, expected ErrInvalidSnapshot", index, err)
		}
	}
	if err := f.Install(f.NewRestorer()); !errors.Is(err, ErrRestorerState) {
		t.Errorf("Install before Finish: error is %v, expected ErrRestorerState", err)
	}
	if !bytes.Equal(encodeSnapshot(t, f.Snapshot()), valid) {
		t.Error("a rejected snapshot changed the store")
	}
}

// FuzzRestore checks that every accepted snapshot yields consistent tables.
func FuzzRestore(f *testing.F) {
	valid := encodeSnapshot(f, newPopulatedFixture(f).Snapshot())
	f.Add(valid)
	for offset := 0; offset < len(valid); offset += 7 {
		damaged := bytes.Clone(valid)
		damaged[offset] ^= 1
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		restored := newFixture()
		defer restored.Close()
		if err := restoreSnapshot(restored.Store, encoded); err != nil {
			if !errors.Is(err, ErrInvalidSnapshot) {
				t.Fatal(err)
			}
			return
		}
		restored.Begin()
		for _, table := range restored.maps {
			table.Scan(0, func(key, _ []byte) bool { return table.Delete(key) })
			if table.residentCount != 0 {
				t.Fatalf("%s: %d records remain after deleting all", table.name, table.residentCount)
			}
			for number := range 40 {
				table.Put(makeModelKey(number), make([]byte, max(table.valueSize, 0)))
			}
		}
		requireNoError(t, restored.Commit())
	})
}

func TestRollbackRestoresLayout(t *testing.T) {
	f := newPopulatedFixture(t)
	expected := encodeSnapshot(t, f.Snapshot())
	f.Begin()
	f.maps[2].Put(makeModelKey(1), make([]byte, 100_000))
	f.Rollback()
	if !bytes.Equal(encodeSnapshot(t, f.Snapshot()), expected) {
		t.Fatal("snapshot differs after a reverted write to a new size class")
	}
}

func TestVersion1IgnoresLaterTablesAndDeclarationOrder(t *testing.T) {
	var digests [2][32]byte
	var snapshots [2][]byte
	for index, names := range [][]string{{"unused", "records"}, {"records", "later", "unused"}} {
		store, tables := NewStore(Options{Version1Names: []string{"unused", "records"}}), map[string]*Table{}
		for _, name := range names {
			tables[name] = store.NewTable(name, 8, 8).SpillAbove(1)
		}
		store.BeginVersion1()
		tables["records"].Put(encodeNumber(1), encodeNumber(2))
		digests[index], _ = store.WriteDigest()
		requireNoError(t, store.Commit())
		snapshots[index] = encodeSnapshot(t, store.Snapshot())
	}
	if digests[0] != digests[1] || !bytes.Equal(snapshots[0], snapshots[1]) {
		t.Fatal("the declarations changed the write digest or the snapshot")
	}
	if err := restoreSnapshot(newFixture().Store, snapshots[0]); !errors.Is(err, ErrInvalidSnapshot) {
		t.Errorf("restoring an unknown table returned %v, expected ErrInvalidSnapshot", err)
	}
}
