//go:build linux

// Command archiveindex compares three stores for the postings of the archive index:
// a Pebble database, Pebble's sstables, and package postings.
// journal/archive-index.md has the results.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

const (
	keysPerBlock = 2048
	runBlocks    = 128
)

var blockCount = flag.Uint64("blocks", 4096, "number of blocks, each with 2,048 keys")

func main() {
	flag.Parse()
	for _, name := range flag.Args() {
		directory := requireValue(os.MkdirTemp("", "archiveindex"))
		map[string]func(string){"pebble": runPebble, "sstable": runSSTable, "postings": runPostings}[name](directory)
		requireNoError(os.RemoveAll(directory))
	}
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// listKeys imitates the standard workload: 3 of 8 keys are new orders, 3 are receipts
// (three quarters of them from a hot set of 2%), and 2 are unevenly active owners.
func listKeys(height uint64) []uint64 {
	random, keys := rand.New(rand.NewPCG(height, 0)), make([]uint64, keysPerBlock)
	for index := range keys {
		switch {
		case index%8 < 3:
			keys[index] = random.Uint64()
		case index%8 >= 6:
			keys[index] = 1<<40 + random.Uint64N(10_000)>>random.IntN(13)
		case index%32 < 24:
			keys[index] = random.Uint64N(400_000)
		default:
			keys[index] = random.Uint64N(20_000_000)
		}
	}
	return keys
}

func readUsage() (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// measureWrites prints the costs per key of write, which returns the bytes that it kept.
func measureWrites(name string, write func() (keptBytes uint64)) {
	startTime, startBytes := readUsage()
	keptBytes := write()
	endTime, endBytes := readUsage()
	keyCount := float64(*blockCount * keysPerBlock)
	fmt.Printf("%s, %.0f keys: %.0f ns of CPU, %.1f bytes kept and %.1f written per key\n",
		name, keyCount, float64(endTime-startTime)/keyCount, float64(keptBytes)/keyCount, float64(endBytes-startBytes)/keyCount)
}

// encodePosting returns 6 bytes of hash and 5 of height.
func encodePosting(buffer []byte, hash, height uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], hash<<16)[:6], height<<24)[:11]
}

func runPebble(directory string) {
	measureWrites("pebble", func() uint64 {
		database := requireValue(pebble.Open(directory, &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, FormatMajorVersion: pebble.FormatNewest}))
		var encoded []byte
		for height := range *blockCount {
			batch := database.NewBatch()
			for _, key := range listKeys(height) {
				encoded = encodePosting(encoded, postings.HashKey(key), height)
				requireNoError(batch.Set(encoded, nil, nil))
			}
			requireNoError(batch.Commit(pebble.NoSync))
		}
		requireNoError(database.Flush())
		defer func() { requireNoError(database.Close()) }()
		return uint64(database.Metrics().Total().TablesSize)
	})
}

// runSSTable writes each posting once, to memory, and reads it once, as one level of merges would.
func runSSTable(string) {
	var runs []postings.Buffer
	for first := uint64(0); first < *blockCount; first += runBlocks {
		var buffer postings.Buffer
		for position := range uint64(runBlocks) {
			buffer = buffer.AppendKeys(position, listKeys(first+position))
		}
		slices.Sort(buffer)
		runs = append(runs, slices.Compact(buffer))
	}
	measureWrites("sstable, one level without sorting", func() (keptBytes uint64) {
		var encoded []byte
		for _, run := range runs {
			file := new(objstorage.MemObj)
			writer := sstable.NewWriter(file, sstable.WriterOptions{TableFormat: sstable.TableFormatMax})
			for _, packed := range run {
				encoded = encodePosting(encoded, packed/postings.MaxBufferBlocks, packed%postings.MaxBufferBlocks)
				requireNoError(writer.Set(encoded, nil))
			}
			requireNoError(writer.Close())
			keptBytes += uint64(len(file.Data()))
			reader := requireValue(sstable.NewMemReader(file.Data(), sstable.ReaderOptions{}))
			iterator := requireValue(reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
			for entry := iterator.First(); entry != nil; {
				entry = iterator.Next()
			}
			requireNoError(iterator.Close())
			requireNoError(reader.Close())
		}
		return keptBytes
	})
}

// runPostings uses a whole Store with empty blocks, and also times its searches.
func runPostings(directory string) {
	disk := storage.NewDirectoryFS(directory)
	measureWrites("postings", func() (keptBytes uint64) {
		store := requireValue(storage.Open(disk, storage.Options{}))
		for height := uint64(1); height <= *blockCount; height++ {
			store.AppendBlock(height, nil, nil)
			store.AppendCommit(height, int64(height), nil, nil, nil, listKeys(height)...)
			for task := store.NextTask(); task != nil; task = store.NextTask() {
				task()
			}
		}
		requireNoError(store.Close())
		for _, entry := range requireValue(os.ReadDir(directory)) {
			keptBytes += uint64(requireValue(entry.Info()).Size())
		}
		return keptBytes
	})
	store := requireValue(storage.Open(disk, storage.Options{}))
	fmt.Printf("%d files; CPU per search: %s from disk, %s from the page cache\n", len(requireValue(disk.List())), measureSearch(store), measureSearch(store))
	requireNoError(store.Close())
}

func measureSearch(store *storage.Store) time.Duration {
	startTime, _ := readUsage()
	for keys := range slices.Chunk(listKeys(1), 8) {
		heights := requireValue(store.FindHeights(keys[0]))
		if !slices.Equal(heights, []uint64{1}) {
			log.Fatalf("an order of block 1 has the heights %v", heights)
		}
	}
	endTime, _ := readUsage()
	return (endTime - startTime) / (keysPerBlock / 8)
}
