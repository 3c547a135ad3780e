package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// fixture is a store with one table of each kind.
type fixture struct {
	*Store
	maps []*Table
}

func newFixture() *fixture {
	s := NewStore(Options{})
	return &fixture{
		Store: s,
		maps: []*Table{
			s.NewTable("fixed", 2, 900), s.NewTable("set", 2, 0), s.NewBlobTable("blob", 2),
			s.NewTable("spilled set", 2, 0).SpillAbove(100), s.NewBlobTable("spilled blob", 2).SpillAbove(4000),
			s.NewTable("cold", 2, 200).SpillAbove(2000).MoveToColdFilesAbove(100),
		},
	}
}

// model is the expected contents of a fixture.
type model struct {
	maps [6]map[string]string
}

func (m model) cloneContents() model {
	for index, records := range m.maps {
		m.maps[index] = map[string]string{}
		maps.Copy(m.maps[index], records)
	}
	return m
}

const modelKeyCount = 300

func makeModelKey(number int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(number)) }

func generateValue(random *rand.Rand, size int) []byte {
	if size == variableSize {
		size = random.IntN([]int{2, 40, 40, 300, 300, 3000}[random.IntN(6)])
	}
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	return value
}

// generateWrite applies one random write to expected and returns it for fixtures.
func generateWrite(t testing.TB, random *rand.Rand, layout *fixture, expected *model) func(*fixture) {
	index := random.IntN(len(expected.maps))
	key := makeModelKey(random.IntN(modelKeyCount))
	switch choice := random.IntN(3); {
	case choice < 2:
		value := generateValue(random, layout.maps[index].valueSize)
		expected.maps[index][string(key)] = string(value)
		return func(f *fixture) {
			// The prefetch stays pending across later writes, rollbacks and restores.
			f.maps[index].Prefetch(key)
			f.maps[index].Put(key, value)
		}
	default:
		_, isPresent := expected.maps[index][string(key)]
		delete(expected.maps[index], string(key))
		return func(f *fixture) {
			if actual := f.maps[index].Delete(key); actual != isPresent {
				t.Fatalf("%s: Delete(%x) = %t, expected %t", f.maps[index].name, key, actual, isPresent)
			}
		}
	}
}

func (f *fixture) applyWrites(t testing.TB, writes []func(*fixture)) [32]byte {
	f.Begin()
	for _, write := range writes {
		write(f)
	}
	digest, err := f.WriteDigest()
	requireNoError(t, err)
	return digest
}

func (f *fixture) checkContents(t *testing.T, expected model) {
	t.Helper()
	for index, table := range f.maps {
		// A scan omits cold records.
		if actual := scanInPages(t, table); table.coldCount == 0 && !maps.Equal(actual, expected.maps[index]) || table.Len() != len(expected.maps[index]) {
			t.Fatalf("%s: scan has %d records, Len is %d; expected the model's %d",
				table.name, len(actual), table.Len(), len(expected.maps[index]))
		}
		for number := range modelKeyCount {
			value, found := table.Get(makeModelKey(number))
			expectedValue, isPresent := expected.maps[index][string(makeModelKey(number))]
			if found != isPresent || string(value) != expectedValue {
				t.Fatalf("%s: Get(%d) = %x, %t; expected %x, %t", table.name, number, value, found, expectedValue, isPresent)
			}
		}
	}
}

// scanInPages reads a table with scans that stop after every 17 records.
func scanInPages(t testing.TB, table *Table) map[string]string {
	records := map[string]string{}
	var lastKey []byte
	visit := func(key, value []byte) bool {
		if _, found := records[string(key)]; found {
			t.Fatalf("%s: key %x was visited twice", table.name, key)
		}
		records[string(key)], lastKey = string(value), slices.Clone(key)
		return len(records)%17 != 0
	}
	for cursor, done := uint64(0), false; !done; {
		cursor, done = table.Scan(cursor, visit)
	}
	lastKey = nil
	for done := false; !done; {
		done = table.ScanSpilled(lastKey, visit)
	}
	return records
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encodeSnapshot(t testing.TB, snapshot *Snapshot) []byte {
	var encoded []byte
	err := snapshot.WriteChunks(func(chunk []byte) error {
		if len(encoded)%ChunkSize != 0 || len(chunk) > ChunkSize {
			return fmt.Errorf("chunk at offset %d has %d bytes", len(encoded), len(chunk))
		}
		encoded = append(encoded, chunk...)
		return nil
	})
	if err != nil {
		t.Error(err)
	}
	return encoded
}

func restoreSnapshot(store *Store, encoded []byte) error {
	restorer := store.NewRestorer()
	defer restorer.Abort()
	for chunk := range slices.Chunk(encoded, ChunkSize) {
		if err := restorer.AddChunk(chunk); err != nil {
			return err
		}
	}
	if err := restorer.Finish(); err != nil {
		return err
	}
	return store.Install(restorer)
}

// TestStoreMatchesModel compares a store that also rolls back, restores and holds
// snapshots open with a model, and with a store that only commits.
func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runModelTest(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runModelTest(t *testing.T, random *rand.Rand) {
	subject, reference := newFixture(), newFixture()
	committed := model{}.cloneContents()
	var openSnapshots []*Snapshot
	var expectedSnapshots [][]byte
	for step := range 120 {
		expected := committed.cloneContents()
		var writes []func(*fixture)
		for range random.IntN(150) {
			writes = append(writes, generateWrite(t, random, subject, &expected))
		}
		digest := subject.applyWrites(t, writes)
		subject.checkContents(t, expected)
		if len(openSnapshots) > 0 && random.IntN(4) == 0 {
			if !bytes.Equal(encodeSnapshot(t, openSnapshots[0]), expectedSnapshots[0]) {
				t.Fatalf("step %d: snapshot differs from the reference store's", step)
			}
			openSnapshots, expectedSnapshots = openSnapshots[1:], expectedSnapshots[1:]
		}
		if random.IntN(3) == 0 {
			subject.Rollback()
		} else {
			if expectedDigest := reference.applyWrites(t, writes); digest != expectedDigest {
				t.Fatalf("step %d: write digest is %x, expected %x", step, digest, expectedDigest)
			}
			requireNoError(t, subject.Commit())
			requireNoError(t, reference.Commit())
			committed = expected
		}
		switch random.IntN(12) {
		case 0, 1, 2:
			openSnapshots = append(openSnapshots, subject.Snapshot())
			expectedSnapshots = append(expectedSnapshots, encodeSnapshot(t, reference.Snapshot()))
		case 3:
			requireNoError(t, restoreSnapshot(subject.Store, encodeSnapshot(t, subject.Snapshot())))
		case 4:
			snapshot := subject.Snapshot()
			subject.Close()
			subject = newFixture()
			requireNoError(t, restoreSnapshot(subject.Store, encodeSnapshot(t, snapshot)))
		}
		subject.checkContents(t, committed)
		if subject.SizeBytes() != reference.SizeBytes() {
			t.Fatalf("step %d: SizeBytes is %d, expected %d", step, subject.SizeBytes(), reference.SizeBytes())
		}
	}
	if subject.maps[3].spilledCount == 0 || subject.maps[4].spilledCount == 0 {
		t.Fatal("the workload left a spillable table without spilled records")
	}
}
