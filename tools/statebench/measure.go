package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"
)

const (
	lookupBatchCount = 200
	// lookupBatchSize is how many lookups are prefetched together, as in a block.
	lookupBatchSize = 64
)

type report struct {
	Options options `json:"options"`
	// Ageing is per consumed ID, and Transfers per transfer.
	Ageing    writeReport `json:"ageing"`
	Transfers writeReport `json:"transfers"`
	// AgedStart has only the tombstones, and FinalStart the receipts and their increments too.
	AgedStart  startReport `json:"aged_start"`
	FinalStart startReport `json:"final_start"`
	// LookupNanoseconds is the mean time of each kind of lookup.
	LookupNanoseconds map[string]int64 `json:"lookup_ns"`
}

type writeReport struct {
	WrittenBytes      float64 `json:"written_bytes_each"`
	WriteMicroseconds float64 `json:"write_us_each"`
	// CaptureMilliseconds is the mean pause of the serial thread for one checkpoint.
	CaptureMilliseconds float64 `json:"capture_ms"`
	MaxWriteSeconds     float64 `json:"max_write_seconds"`
}

type startReport struct {
	Seconds       float64 `json:"seconds"`
	ResidentBytes int     `json:"resident_bytes"`
	FileCount     int     `json:"files"`
	DiskBytes     int64   `json:"disk_bytes"`
}

type benchmark struct {
	*state
	report
	directory string
	random    *rand.Rand
}

func measureState(directory string, o options) (_ *report, err error) {
	b := &benchmark{report: report{Options: o, LookupNanoseconds: map[string]int64{}}, directory: directory, random: rand.New(rand.NewPCG(1, 1))}
	b.state, err = openState(directory)
	for _, runPhase := range []func() error{
		b.consumeIDs, func() error { return b.measureStart(&b.AgedStart) }, b.measureLookups,
		b.transferReceipts, func() error { return b.measureStart(&b.FinalStart) }, func() error { return b.Close() },
	} {
		if err == nil {
			err = runPhase()
		}
	}
	return &b.report, err
}

func (c checkpointCosts) summarizeWrites(checkpointCount, itemCount int) writeReport {
	return writeReport{
		WrittenBytes: float64(c.writtenBytes) / float64(itemCount), WriteMicroseconds: 1e6 * c.writeTime.Seconds() / float64(itemCount),
		CaptureMilliseconds: 1e3 * c.captureTime.Seconds() / float64(checkpointCount), MaxWriteSeconds: c.maxWriteTime.Seconds(),
	}
}

// addInBatches calls addRecord for the numbers from start up to end, with a checkpoint after each batch.
func (b *benchmark) addInBatches(start, end int, addRecord func(number int)) (err error) {
	for ; start < end && err == nil; start += b.Options.AgeingIDCount {
		err = b.commitAndCheckpoint(func() {
			for number := start; number < min(start+b.Options.AgeingIDCount, end); number++ {
				if number%lookupBatchSize == 0 {
					b.prefetchTombstones(number, number+lookupBatchSize)
				}
				addRecord(number)
			}
		})
	}
	return errors.Join(err, b.waitForCheckpoint())
}

func (b *benchmark) consumeIDs() error {
	err := b.addInBatches(0, b.Options.ConsumedIDCount, b.addTombstone)
	b.Ageing = b.costs.summarizeWrites(int(b.store.SnapshotHeight()), b.Options.ConsumedIDCount)
	return err
}

// transferReceipts replaces random receipts by new ones, which consumes one ID each.
func (b *benchmark) transferReceipts() error {
	o := &b.Options
	var liveNumbers []int
	nextNumber := o.ConsumedIDCount + o.ReceiptCount
	err := b.addInBatches(o.ConsumedIDCount, nextNumber, func(number int) {
		b.addReceipt(number)
		liveNumbers = append(liveNumbers, number)
	})
	b.costs = checkpointCosts{}
	for index := 0; index < o.CheckpointCount && err == nil; index++ {
		err = b.commitAndCheckpoint(func() {
			for range o.TransferCount {
				replaced := &liveNumbers[b.random.IntN(len(liveNumbers))]
				b.consumeReceipt(*replaced)
				b.addReceipt(nextNumber)
				*replaced, nextNumber = nextNumber, nextNumber+1
			}
		})
	}
	err = errors.Join(err, b.waitForCheckpoint())
	b.Transfers = b.costs.summarizeWrites(o.CheckpointCount, o.CheckpointCount*o.TransferCount)
	return err
}

// measureStart reopens the state with an empty page cache.
func (b *benchmark) measureStart(result *startReport) (err error) {
	if err := b.Close(); err != nil {
		return err
	}
	result.FileCount, result.DiskBytes, err = b.evictDataFiles()
	if err != nil {
		return err
	}
	b.state = nil
	bytesBefore, beforeErr := readResidentBytes()
	startTime := time.Now()
	b.state, err = openState(b.directory)
	result.Seconds = time.Since(startTime).Seconds()
	bytesAfter, afterErr := readResidentBytes()
	result.ResidentBytes = bytesAfter - bytesBefore
	return errors.Join(err, beforeErr, afterErr)
}

func readResidentBytes() (int, error) {
	debug.FreeOSMemory()
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := process.Stat()
	return status.ResidentMemory(), err
}

// evictDataFiles removes the data files from the page cache.
func (b *benchmark) evictDataFiles() (fileCount int, diskBytes int64, err error) {
	paths, err := filepath.Glob(filepath.Join(b.directory, "*.data"))
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return 0, 0, err
		}
		info, err := file.Stat()
		if err := errors.Join(err, evictFile(file), file.Close()); err != nil {
			return 0, 0, err
		}
		diskBytes += info.Size()
	}
	return len(paths), diskBytes, err
}

// measureLookups repeats the same keys, so each "cached" case follows one that has read their blocks.
func (b *benchmark) measureLookups() (err error) {
	for _, lookup := range []struct {
		name                              string
		isPresent, isCached, isPrefetched bool
	}{
		{"absent_uncached_prefetched", false, false, true},
		{"absent_cached_prefetched", false, true, true},
		{"present_uncached", true, false, false},
		{"present_uncached_prefetched", true, false, true},
		{"present_cached_prefetched", true, true, true},
	} {
		if !lookup.isCached {
			_, _, err = b.evictDataFiles()
		}
		random, startTime := rand.New(rand.NewPCG(2, 2)), time.Now()
		for batch := 0; batch < lookupBatchCount && err == nil; batch++ {
			err = b.lookUpBatch(random, lookup.isPresent, lookup.isPrefetched)
		}
		if err != nil {
			return err
		}
		b.LookupNanoseconds[lookup.name] = time.Since(startTime).Nanoseconds() / (lookupBatchCount * lookupBatchSize)
	}
	return nil
}

func (b *benchmark) lookUpBatch(random *rand.Rand, isPresent, isPrefetched bool) error {
	var records [lookupBatchSize][digestSize]byte
	for index := range records {
		number := random.IntN(b.Options.ConsumedIDCount)
		if !isPresent {
			number += b.Options.ConsumedIDCount
		}
		fillPseudorandom(records[index][:], number)
		if isPrefetched {
			b.tombstones.Prefetch(records[index][:idSize])
		}
	}
	b.tables.FinishPrefetches()
	for _, record := range &records {
		value, found := b.tombstones.Get(record[:idSize])
		if found != isPresent || found && !bytes.Equal(value, record[idSize:][:tombstoneSize]) {
			return errors.Join(fmt.Errorf("lookup returned %x and found=%t, expected found=%t", value, found, isPresent), b.tables.Err())
		}
	}
	return b.tables.Err()
}
