package table

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
)

func encodeNumber(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func TestWriteDigestDistinguishesWrites(t *testing.T) {
	first, second := makeModelKey(1), makeModelKey(2)
	namesByDigest := map[[32]byte]string{}
	for name, write := range map[string]func(*fixture){
		"none":        func(*fixture) {},
		"put":         func(f *fixture) { f.maps[2].Put(first, nil) },
		"other key":   func(f *fixture) { f.maps[2].Put(second, nil) },
		"other value": func(f *fixture) { f.maps[2].Put(first, second) },
		"other table": func(f *fixture) { f.maps[4].Put(first, nil) },
		"put twice":   func(f *fixture) { f.maps[2].Put(first, nil); f.maps[2].Put(first, nil) },
		"delete":      func(f *fixture) { f.maps[2].Put(first, nil); f.maps[2].Delete(first) },
	} {
		digest := newFixture().applyWrites(t, []func(*fixture){write})
		if other, found := namesByDigest[digest]; found {
			t.Errorf("transactions %q and %q have the same digest", name, other)
		}
		namesByDigest[digest] = name
	}
}

func TestGenerationChangesOnRollbackAndInstall(t *testing.T) {
	f := newFixture()
	f.Begin()
	requireNoError(t, f.Commit())
	afterCommit := f.Generation()
	f.Begin()
	f.Rollback()
	afterRollback := f.Generation()
	requireNoError(t, restoreSnapshot(f.Store, encodeSnapshot(t, f.Snapshot())))
	if afterCommit != 0 || afterRollback == afterCommit || f.Generation() == afterRollback {
		t.Fatalf("generations are %d, %d, %d", afterCommit, afterRollback, f.Generation())
	}
}

func TestPutAcceptsArgumentsThatAliasTheRecord(t *testing.T) {
	f := newFixture()
	table, key := f.maps[2], makeModelKey(1)
	f.Begin()
	table.Put(key, []byte("a value that shrinks into another size class"))
	table.Scan(0, func(key, value []byte) bool {
		table.Put(key, value[2:7])
		return false
	})
	if value, _ := table.Get(key); string(value) != "value" {
		t.Fatalf("value is %q, expected %q", value, "value")
	}
}

func TestLargestValueSurvivesSnapshot(t *testing.T) {
	f := newFixture()
	defer f.Close()
	value := bytes.Repeat([]byte{7}, MaxValueSize)
	f.Begin()
	blobTables := []*Table{f.maps[2], f.maps[4]}
	for _, table := range blobTables {
		table.Put(makeModelKey(0), value)
		table.Put(makeModelKey(1), value)
	}
	requireNoError(t, f.Commit())
	requireNoError(t, restoreSnapshot(f.Store, encodeSnapshot(t, f.Snapshot())))
	for _, table := range blobTables {
		if restored, _ := table.Get(makeModelKey(1)); !bytes.Equal(restored, value) {
			t.Errorf("%s: restored value differs", table.name)
		}
	}
}

func TestMisusePanicsWithCause(t *testing.T) {
	for expected, misuse := range map[string]func(*fixture){
		"write: transaction open is false":   func(f *fixture) { f.maps[2].Put(makeModelKey(1), nil) },
		"Snapshot: transaction open is true": func(f *fixture) { f.Begin(); f.Snapshot() },
		"different declarations":             func(f *fixture) { f.NewTable("set", 2, 1) },
		"an earlier declaration has 100":     func(f *fixture) { f.NewTable("spilled set", 2, 0).SpillAbove(1) },
		"key has 1 bytes, expected 2":        func(f *fixture) { f.maps[0].Get([]byte{1}) },
		"value has 0 bytes":                  func(f *fixture) { f.Begin(); f.maps[0].Put(makeModelKey(1), nil) },
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if actual := fmt.Sprint(recover()); !strings.Contains(actual, expected) {
					t.Errorf("panic is %q", actual)
				}
			}()
			misuse(newFixture())
		})
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	f := newFixture()
	allocationCount := testing.AllocsPerRun(100, func() {
		key, value := [2]byte{1, 2}, [40]byte{3}
		f.Begin()
		f.maps[2].Put(key[:], value[:])
		f.maps[2].Get(key[:])
		f.maps[2].Delete(key[:])
		requireNoError(t, f.Commit())
	})
	if allocationCount != 0 {
		t.Fatalf("a transaction made %v allocations, expected 0", allocationCount)
	}
}

// Keys that all probe one position of one store's index must spread in another's.
func TestCollidingKeysDoNotTransferBetweenStores(t *testing.T) {
	const keyCount, mask = 100, 127
	known, other := NewStore(Options{}).NewTable("a", 8, 0), NewStore(Options{}).NewTable("a", 8, 0)
	positions := map[uint32]bool{}
	for number, found := 0, 0; found < keyCount; number++ {
		if key := encodeNumber(number); makeIndexEntry(known.hashKey(key), 0).getHash()&mask == 0 {
			positions[makeIndexEntry(other.hashKey(key), 0).getHash()&mask] = true
			found++
		}
	}
	if len(positions) < keyCount/4 {
		t.Fatalf("%d keys use %d positions, expected about 70", keyCount, len(positions))
	}
}

// observedOverflow counts reads and fails when err is set.
type observedOverflow struct {
	memoryOverflow
	getCount int
	err      error
}

func (o *observedOverflow) Get(key []byte) ([]byte, bool, error) {
	o.getCount++
	value, found, _ := o.memoryOverflow.Get(key)
	return value, found, o.err
}

func (o *observedOverflow) Apply(keys, values [][]byte) error {
	return errors.Join(o.memoryOverflow.Apply(keys, values), o.err)
}

func TestSpillBoundsMemoryAndKeepsRecentRecords(t *testing.T) {
	const recordCount, residentLimit, blockSize = 50_000, 1000, 100
	overflow := &observedOverflow{}
	store := NewStore(Options{Overflow: overflow})
	table := store.NewTable("tombstones", 8, 1).SpillAbove(residentLimit * 10)
	for start := 0; start < recordCount; start += blockSize {
		store.Begin()
		for number := range blockSize {
			table.Put(encodeNumber(start+number), []byte{1})
		}
		requireNoError(t, store.Commit())
	}
	if slotCount := table.slabs[0].slotCount; slotCount > residentLimit+blockSize {
		t.Errorf("slotCount is %d, expected at most %d", slotCount, residentLimit+blockSize)
	}
	for number := recordCount - residentLimit/2; number < recordCount; number++ {
		if _, found := table.Get(encodeNumber(number)); !found || overflow.getCount > recordCount/20 {
			t.Fatalf("record %d: found is %t after %d overflow reads", number, found, overflow.getCount)
		}
		if _, slot := table.findSlot(&table.schema, table.hashKey(encodeNumber(number)), encodeNumber(number)); slot == nil {
			t.Fatalf("recent record %d was spilled", number)
		}
	}
	requireNoError(t, restoreSnapshot(store, encodeSnapshot(t, store.Snapshot())))
	if actual := len(overflow.records); actual != recordCount-residentLimit {
		t.Errorf("overflow has %d records after Install, expected %d", actual, recordCount-residentLimit)
	}
}

func TestOverflowErrorsAreReported(t *testing.T) {
	errDisk := errors.New("disk failed")
	overflow := &observedOverflow{}
	store := NewStore(Options{Overflow: overflow})
	table := store.NewBlobTable("outbox", 2).SpillAbove(1)
	store.Begin()
	table.Put(makeModelKey(1), []byte("message"))
	requireNoError(t, store.Commit())
	overflow.err = errDisk
	store.Begin()
	table.Delete(makeModelKey(1))
	if _, err := store.WriteDigest(); !errors.Is(err, errDisk) {
		t.Errorf("after a failed read: error is %v", err)
	}

	store = NewStore(Options{Overflow: &observedOverflow{err: errDisk}})
	table = store.NewBlobTable("outbox", 2).SpillAbove(1)
	store.Begin()
	table.Put(makeModelKey(1), []byte("message"))
	if err := store.Commit(); !errors.Is(err, errDisk) {
		t.Errorf("after a failed write: error is %v", err)
	}
}
