package table

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// memoryDisk holds data files, and counts their references and written bytes.
type memoryDisk struct {
	files                        map[storagetypes.FileHash]*memoryFile
	referenceCount, writtenBytes int
}

type memoryFile struct {
	disk        *memoryDisk
	description storagetypes.FileDescription
	data        []byte
}

func newMemoryDisk() *memoryDisk { return &memoryDisk{files: map[storagetypes.FileHash]*memoryFile{}} }

func (d *memoryDisk) createFile(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
	return &memoryFile{disk: d, description: storagetypes.FileDescription{Access: access}}, nil
}

func (f *memoryFile) AppendChunk(chunk []byte) error {
	f.data, f.disk.writtenBytes = append(f.data, chunk...), f.disk.writtenBytes+len(chunk)
	return f.description.AddChunk(chunk)
}

func (f *memoryFile) Commit() (storagetypes.DataFile, error) {
	f.disk.files[f.description.ComputeHash()] = f
	f.disk.referenceCount++
	return f, nil
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) error {
	_, err := bytes.NewReader(f.data).ReadAt(buffer, offset)
	return err
}

func (f *memoryFile) ReadChunk(index int) ([]byte, error) {
	return f.data[index*ChunkSize : min((index+1)*ChunkSize, len(f.data))], nil
}

func (f *memoryFile) Description() *storagetypes.FileDescription { return &f.description }
func (f *memoryFile) Release()                                   { f.disk.referenceCount-- }
func (*memoryFile) ReportDamage(error) error                     { return storagetypes.ErrDamagedFile }
func (*memoryFile) Close() error                                 { return nil }
func (*memoryFile) IsIntact() bool                               { return true }
func (*memoryFile) NeedsPrefetch() bool                          { return true }
func (*memoryFile) Prefetch(int64, int)                          {}

type storedCheckpoint struct {
	root  []byte
	files []storagetypes.FileDescription
}

func (c storedCheckpoint) sumFileBytes() (sizeBytes int) {
	for _, file := range c.files {
		sizeBytes += int(file.SizeBytes)
	}
	return sizeBytes
}

// writeOldest writes and completes the oldest incomplete checkpoint.
func (d *memoryDisk) writeOldest(t testing.TB, store *Store) storedCheckpoint {
	root, files, err := store.checkpoints[0].WriteFiles(d.createFile)
	requireNoError(t, err)
	store.CompleteCheckpoint()
	return storedCheckpoint{root, files}
}

// commitAndWrite runs one transaction, and stores a checkpoint after it.
func (d *memoryDisk) commitAndWrite(t testing.TB, store *Store, write func()) storedCheckpoint {
	store.Begin()
	write()
	requireNoError(t, store.Commit())
	store.Checkpoint()
	return d.writeOldest(t, store)
}

func (d *memoryDisk) restoreCheckpoint(store *Store, stored storedCheckpoint) error {
	restorer := store.NewRestorer()
	defer restorer.Abort()
	stream := bytes.Clone(stored.root)
	for _, description := range stored.files {
		file := d.files[description.ComputeHash()]
		restorer.Files = append(restorer.Files, file)
		d.referenceCount++
		if description.Access == storagetypes.AccessSequential {
			stream = append(stream, file.data...)
		}
	}
	for chunk := range slices.Chunk(stream, 1001) {
		_ = restorer.AddChunk(chunk) // Finish returns the error too.
	}
	if err := restorer.Finish(); err != nil {
		return err
	}
	return store.Install(restorer)
}

// TestCheckpointsMatchModel compares a store that rolls back, restarts and writes its
// checkpoints late with a model, and with a store that does none of these.
func TestCheckpointsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		subject, reference, disk, referenceDisk := newFixture(), newFixture(), newMemoryDisk(), newMemoryDisk()
		committed := model{}.cloneContents()
		var expectedCheckpoints []storedCheckpoint
		writeOldest := func() storedCheckpoint {
			actual := disk.writeOldest(t, subject.Store)
			if !reflect.DeepEqual(actual, expectedCheckpoints[0]) {
				t.Fatalf("seed %d: checkpoint differs from the reference store's", seed)
			}
			expectedCheckpoints = expectedCheckpoints[1:]
			return actual
		}
		for step := range 200 {
			expected := committed.cloneContents()
			writes := generateTransaction(t, random, subject, &expected, step%100 >= 60)
			subject.applyWrites(t, writes)
			if len(expectedCheckpoints) > 0 && random.IntN(2) == 0 {
				writeOldest()
			}
			subject.checkContents(t, expected)
			if random.IntN(4) == 0 {
				subject.Rollback()
				continue
			}
			reference.applyWrites(t, writes)
			requireNoError(t, errors.Join(subject.Commit(), reference.Commit()))
			committed = expected
			if step < 10 || random.IntN(4) == 0 { // The cold table spills before the first checkpoint.
				continue
			}
			subject.Checkpoint()
			if step%3 == 0 {
				requireNoError(t, subject.checkpoints[len(subject.checkpoints)-1].WriteIncrement(disk.createFile))
			}
			reference.Checkpoint()
			expectedCheckpoints = append(expectedCheckpoints, referenceDisk.writeOldest(t, reference.Store))
			if random.IntN(6) == 0 {
				var latest storedCheckpoint
				for len(expectedCheckpoints) > 0 {
					latest = writeOldest()
				}
				requireNoError(t, subject.Checkpoint().WriteIncrement(disk.createFile)) // Install discards it.
				requireNoError(t, disk.restoreCheckpoint(subject.Store, latest))
			}
			subject.checkContents(t, committed)
		}
		subject.Close()
		if disk.referenceCount != 0 {
			t.Errorf("seed %d: referenceCount is %d after Close, expected 0", seed, disk.referenceCount)
		}
	}
}

// generateTransaction returns random writes. With isShrinking, they end by deleting most records.
func generateTransaction(t *testing.T, random *rand.Rand, layout *fixture, expected *model, isShrinking bool) (writes []func(*fixture)) {
	for range random.IntN(150) {
		writes = append(writes, generateWrite(t, random, layout, expected))
	}
	for number := 0; isShrinking && number < modelKeyCount; number++ {
		index, key := random.IntN(len(expected.maps)), makeModelKey(number)
		delete(expected.maps[index], string(key))
		writes = append(writes, func(f *fixture) { f.maps[index].Delete(key) })
	}
	return writes
}

func putRange(table *Table, start, end int) {
	for number := start; number < end; number++ {
		table.Put(encodeNumber(number), make([]byte, table.valueSize))
	}
}

func TestCheckpointCostFollowsChanges(t *testing.T) {
	const recordCount, slotSize, checkpointCount = 200_000, 100, 300
	for _, changeCount := range []int{0, 4000} {
		store, disk, random := NewStore(Options{}), newMemoryDisk(), rand.New(rand.NewPCG(1, 0))
		records := store.NewTable("records", 8, slotSize-9)
		disk.commitAndWrite(t, store, func() { putRange(records, 0, recordCount) })
		for range checkpointCount {
			clear(disk.files)
			disk.writtenBytes = 0
			stored := disk.commitAndWrite(t, store, func() {
				for range changeCount {
					number := random.IntN(recordCount)
					putRange(records, number, number+1)
				}
			})
			if limit := changeCount*slotSize*3/2 + 2*maxPageSize; disk.writtenBytes > limit {
				t.Fatalf("%d changes wrote %d bytes, limit is %d", changeCount, disk.writtenBytes, limit)
			}
			if limit := recordCount * slotSize * 41 / 10; len(stored.files) > maxIncrementCount || stored.sumFileBytes() > limit {
				t.Fatalf("a start needs %d files of %d bytes", len(stored.files), stored.sumFileBytes())
			}
		}
		store.Close()
	}
}

func TestColdFilesStayFewAndAreRarelyRewritten(t *testing.T) {
	const batchSize, batchCount, recordSize = 200, 1500, 19
	store, disk := NewStore(Options{}), newMemoryDisk()
	defer store.Close()
	records := store.NewTable("records", 8, 10).MoveToColdFilesAbove(batchSize * recordSize)
	var stored storedCheckpoint
	for batch := range batchCount {
		stored = disk.commitAndWrite(t, store, func() { putRange(records, batch*batchSize, (batch+1)*batchSize) })
		if len(stored.files) > 256 || records.residentCount > 0 {
			t.Fatalf("batch %d: %d files and %d records in memory", batch, len(stored.files), records.residentCount)
		}
	}
	if amplification := disk.writtenBytes / stored.sumFileBytes(); amplification > 12 {
		t.Errorf("write amplification is %d, expected at most 12", amplification)
	}
	requireNoError(t, disk.restoreCheckpoint(store, stored))
	for number := 0; number < 2*batchSize*batchCount; number += 7 {
		if _, found := records.Get(encodeNumber(number)); found != (number < batchSize*batchCount) {
			t.Fatalf("record %d: found is %t", number, found)
		}
	}
}

func TestDamagedColdFileNeverHidesARecord(t *testing.T) {
	const recordCount = 500
	var reportedErr error
	newStore := func() (*Store, *Table) {
		store := NewStore(Options{HandleError: func(err error) { reportedErr = err }})
		return store, store.NewTable("records", 8, 10).MoveToColdFilesAbove(1)
	}
	store, records := newStore()
	disk := newMemoryDisk()
	stored := disk.commitAndWrite(t, store, func() { putRange(records, 0, recordCount) })
	data := disk.files[stored.files[len(stored.files)-1].ComputeHash()].data
	for offset := 0; offset < len(data); offset += 31 {
		data[offset] ^= 1
		store, records = newStore()
		reportedErr = disk.restoreCheckpoint(store, stored)
		for number := 0; number < recordCount && reportedErr == nil; number++ {
			if _, found := records.Get(encodeNumber(number)); !found && reportedErr == nil {
				t.Fatalf("damage at offset %d hid record %d without an error", offset, number)
			}
		}
		if !errors.Is(reportedErr, storagetypes.ErrDamagedFile) {
			t.Fatalf("damage at offset %d: error is %v, expected ErrDamagedFile", offset, reportedErr)
		}
		data[offset] ^= 1
	}
}

func TestSlabAndIndexShrinkAfterPeak(t *testing.T) {
	const peakCount, steadyCount = 200_000, 100
	store, disk := NewStore(Options{}), newMemoryDisk()
	defer store.Close()
	records := store.NewTable("records", 8, 20)
	start, end := 0, 0
	// Records expire oldest first, so the free list alone would keep the highest slots in use.
	replaceRecords := func(count int) storedCheckpoint {
		return disk.commitAndWrite(t, store, func() {
			putRange(records, end, end+count)
			for ; start < end; start++ {
				records.Delete(encodeNumber(start))
			}
			end += count
		})
	}
	for range 2 {
		replaceRecords(peakCount)
		for range 2 * shrinkInterval {
			replaceRecords(steadyCount)
		}
		if slotCount := records.slabs[0].slotCount; slotCount > 2*steadyCount || len(records.index.directory) > 1 {
			t.Fatalf("%d records use %d slots and %d index segments", records.Len(), slotCount, len(records.index.directory))
		}
	}
	requireNoError(t, disk.restoreCheckpoint(store, replaceRecords(peakCount)))
	if actual := len(scanInPages(t, records)); actual != peakCount {
		t.Errorf("the restored table has %d records, expected %d", actual, peakCount)
	}
}

func TestTablesAreIdentifiedByName(t *testing.T) {
	earlier, later, disk := NewStore(Options{}), NewStore(Options{}), newMemoryDisk()
	added := later.NewTable("added", 8, 8)
	tables := []*Table{earlier.NewTable("records", 8, 8), later.NewTable("records", 8, 8).MoveToColdFilesAbove(1)}
	var digests [2][32]byte
	var stored [2]storedCheckpoint
	for index, table := range tables {
		disk.commitAndWrite(t, table.store, func() { putRange(table, 0, 3) })
		stored[index] = disk.commitAndWrite(t, table.store, func() {
			putRange(table, 0, 1)
			table.Delete(encodeNumber(1))
			digests[index], _ = table.store.WriteDigest()
		})
	}
	if digests[0] != digests[1] {
		t.Error("the write digest depends on the declarations or on where records are kept")
	}
	requireNoError(t, disk.restoreCheckpoint(later, stored[0]))
	if tables[1].Len() != 2 {
		t.Errorf("the later release restored %d records, expected 2", tables[1].Len())
	}
	withAdded := disk.commitAndWrite(t, later, func() { putRange(added, 0, 1) })
	if err := disk.restoreCheckpoint(earlier, withAdded); !errors.Is(err, ErrInvalidSnapshot) {
		t.Errorf("restoring an unknown table returned %v, expected ErrInvalidSnapshot", err)
	}
}

// Half of a working set is in the table at a time, as the tombstones of receipts that leave and return. Other records accumulate.
func TestWorkingSetIsRarelyFrozen(t *testing.T) {
	const limitBytes, workingSetSize, checkpointCount = 3000, 600, 40
	store, disk := NewStore(Options{}), newMemoryDisk()
	defer store.Close()
	records := store.NewTable("records", 2, 8).MoveToColdFilesAbove(limitBytes)
	freezeCount := 0
	for round := range checkpointCount {
		disk.commitAndWrite(t, store, func() {
			for number := range workingSetSize {
				records.Delete(makeModelKey(number))
				if number%2 == round%2 {
					records.Put(makeModelKey(number), make([]byte, 8))
				}
			}
			for number := range 100 {
				records.Put(makeModelKey(workingSetSize+100*round+number), make([]byte, 8))
			}
		})
		if records.residentCount == 0 {
			freezeCount++
		}
		if records.residentBytes > maxLimitFactor*limitBytes {
			t.Fatalf("round %d: residentBytes is %d, expected at most %d", round, records.residentBytes, maxLimitFactor*limitBytes)
		}
	}
	if freezeCount < 2 || freezeCount > checkpointCount/5 {
		t.Errorf("%d of %d checkpoints have frozen the records, expected from 2 to a fifth", freezeCount, checkpointCount)
	}
}
