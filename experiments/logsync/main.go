//go:build linux

// Command logsync compares ways to append to and sync many logs on one disk.
// journal/log-sync.md has the results.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const pageBytes = 4096

var (
	parentDirectory = flag.String("directory", os.TempDir(), "directory on the disk to measure")
	writerCount     = flag.Int("writers", 160, "number of logs; each group of four has a Zipf share of the bytes")
	syncCount       = flag.Int("syncs", 60, "syncs per log")
	largestWrite    = flag.Int("bytes", 400_000, "bytes per sync of the busiest log")
	syncInterval    = flag.Duration("interval", 50*time.Millisecond, "time between syncs of one log")
)

func main() {
	flag.Parse()
	for _, allocation := range []string{"append", "fallocate", "zeroed"} {
		for _, direct := range []bool{false, true} {
			measureVariant(allocation, direct)
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	exitOnError(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Stime.Nano() + usage.Utime.Nano())
}

func computeWriteSize(writer int) int {
	return (*largestWrite/(writer/4+1)/pageBytes + 1) * pageBytes
}

func createLog(path, allocation string, direct bool, data []byte) *os.File {
	flags := os.O_CREATE | os.O_RDWR
	if direct {
		flags |= unix.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0o600)
	exitOnError(err)
	switch allocation {
	case "fallocate":
		exitOnError(unix.Fallocate(int(file.Fd()), 0, 0, int64(len(data)**syncCount)))
	case "zeroed": // Without the preparation cost, this is a recycled segment.
		for index := range *syncCount {
			_, err = file.WriteAt(data, int64(index*len(data)))
			exitOnError(err)
		}
	}
	exitOnError(file.Sync())
	return file
}

func measureVariant(allocation string, direct bool) {
	directory, err := os.MkdirTemp(*parentDirectory, "logsync")
	exitOnError(err)
	data, err := unix.Mmap(-1, 0, computeWriteSize(0), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	exitOnError(err)
	clear(data)
	startCPU := readCPUTime()
	files := make([]*os.File, *writerCount)
	for writer := range files {
		files[writer] = createLog(filepath.Join(directory, strconv.Itoa(writer)), allocation, direct, data[:computeWriteSize(writer)])
	}
	preparedCPU, start := readCPUTime(), time.Now()
	latencies := make([]time.Duration, *writerCount**syncCount)
	var group sync.WaitGroup
	for writer, file := range files {
		group.Go(func() {
			size := computeWriteSize(writer)
			phase := *syncInterval * time.Duration(writer*37%*writerCount) / time.Duration(*writerCount)
			for index := range *syncCount {
				time.Sleep(time.Until(start.Add(phase + time.Duration(index)**syncInterval)))
				writeStart := time.Now()
				_, err := file.WriteAt(data[:size], int64(index*size))
				exitOnError(err)
				exitOnError(unix.Fdatasync(int(file.Fd())))
				latencies[writer**syncCount+index] = time.Since(writeStart)
			}
			exitOnError(file.Close())
		})
	}
	group.Wait()
	slices.Sort(latencies)
	count := time.Duration(len(latencies))
	fmt.Printf("%-9s direct=%-5t preparation_cpu/sync=%v cpu/sync=%v p50=%v p99=%v elapsed=%v\n", allocation, direct,
		(preparedCPU-startCPU)/count, (readCPUTime()-preparedCPU)/count, latencies[count/2], latencies[count*99/100], time.Since(start))
	exitOnError(os.RemoveAll(directory))
}
