// Command archivecodec compares codecs for the archive on the logs of a 40-ledger run.
// journal/archive.md has the results.
//
//	go run ./experiments/archivecodec -rate 30000 DIRECTORY
//
// DIRECTORY has LEDGER.bin for some ledgers: the last megabytes of one replica's log.
// The other ledgers are interpolated.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const ledgerCount = 40

type sample struct {
	ledger  int
	entries []storagetypes.Entry // descending
}

func main() {
	rate := flag.Float64("rate", 30000, "transfers per second of the run")
	pattern := flag.String("run", "", "regular expression that selects codecs")
	flag.Parse()
	var samples []sample
	for ledger := range ledgerCount {
		data, err := os.ReadFile(filepath.Join(flag.Arg(0), fmt.Sprintf("%d.bin", ledger)))
		if err == nil {
			samples = append(samples, sample{ledger, parseLog(data)})
		}
	}
	if len(samples) < 2 {
		log.Fatalf("directory %q has %d samples, expected at least 2", flag.Arg(0), len(samples))
	}
	runtime.LockOSThread()
	report := func(name string, measure func([]storagetypes.Entry) int) {
		var sizes, times []float64
		for _, s := range samples {
			transferCount := float64(s.entries[0].Time-s.entries[len(s.entries)-1].Time) / 1e6 * *rate
			transferCount *= float64(len(s.entries)) / float64(len(s.entries)-1)
			start := readThreadMicroseconds()
			sizes = append(sizes, float64(measure(s.entries))/transferCount)
			times = append(times, (readThreadMicroseconds()-start)/transferCount)
		}
		fmt.Printf("%-36s %7.1f bytes %6.2f us\n", name, sumLedgers(samples, sizes), sumLedgers(samples, times))
	}
	report("blocks, events and headers", sumBytes)
	report("without implied proofs", func(entries []storagetypes.Entry) int {
		const lastHeight = 1 << 20 // ends a window
		readEntry := func(height uint64) (storagetypes.Entry, error) { return entries[lastHeight-height], nil }
		index := 0
		for entry, err := range compaction.IterateEntries(lastHeight+1-uint64(len(entries)), lastHeight, readEntry) {
			entries[index].Block = append(entries[index].Block[:0], requireResult(entry, err).Block...)
			index++
		}
		return sumBytes(entries)
	})
	for _, candidate := range listCandidates() {
		if regexp.MustCompile(*pattern).MatchString(candidate.name) {
			candidate.measure(samples[0].entries) // allocates the buffers
			report(candidate.name, candidate.measure)
		}
	}
}

func sumBytes(entries []storagetypes.Entry) (total int) {
	for _, entry := range entries {
		total += entry.SizeBytes()
	}
	return total
}

func readThreadMicroseconds() float64 {
	var time unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &time) // The clock always exists.
	return float64(time.Nano()) / 1e3
}

// sumLedgers interpolates by a power law, since the load follows a Zipf distribution.
func sumLedgers(samples []sample, values []float64) (total float64) {
	upper := 1
	for ledger := range ledgerCount {
		if ledger > samples[upper].ledger && upper+1 < len(samples) {
			upper++
		}
		lowerRank, upperRank := float64(samples[upper-1].ledger+1), float64(samples[upper].ledger+1)
		fraction := math.Log(float64(ledger+1)/lowerRank) / math.Log(upperRank/lowerRank)
		total += values[upper-1] * math.Pow(values[upper]/values[upper-1], fraction)
	}
	return total
}

// parseLog returns the entries in a part of a log, without index keys and without the last 1.4 s, in which the load ends.
func parseLog(data []byte) (entries []storagetypes.Entry) {
	const recordHeaderBytes, blockKind, commitKind = 17, 3, 4
	blocks := map[uint64][]byte{}
	for len(data) >= recordHeaderBytes {
		size := min(max(int(binary.BigEndian.Uint32(data[4:])), recordHeaderBytes), len(data))
		reader := codec.NewReader(data[8:size])
		kind, height := reader.ReadUint8(), reader.ReadUint64()
		if (kind != blockKind && kind != commitKind) || height > math.MaxUint32 {
			data = data[1:]
			continue
		}
		time, first, second, _ := reader.ReadUvarint(), reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()
		switch {
		case reader.Finish() != nil:
			size = 1
		case kind == blockKind:
			blocks[height] = first
		case blocks[height] != nil:
			entries = append(entries, storagetypes.Entry{Height: height, Time: int64(time), Block: blocks[height], CertifiedHeader: first, Events: second})
		}
		data = data[size:]
	}
	slices.Reverse(entries)
	endTime := entries[0].Time - 1.4e6
	return slices.DeleteFunc(entries, func(entry storagetypes.Entry) bool { return entry.Time > endTime })
}
