// Command livestate compares live state in internal/replica/table with live state in
// Pebble. journal/live-state.md has the results.
//
//	go run ./experiments/livestate -backend pebble -receipts 500000
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"
	"time"
)

const (
	idSize        = 16
	recordSize    = 80
	stepsPerBlock = 1000
)

// The tables that a transfer touches.
const (
	receiptTable = iota
	registryTable
)

// backend is a transactional store. Errors are sticky until commitBlock.
type backend interface {
	getValue(table byte, key []byte) ([]byte, bool)
	putValue(table byte, key, value []byte)
	deleteValue(table byte, key []byte)
	commitBlock() error
	// saveAndClose makes the state durable in the backend's directory.
	saveAndClose() error
}

type experiment struct {
	openBackend             func(directory string) (backend, error)
	receiptCount, stepCount int
	state                   backend
	versions                []uint32 // expected, by receipt
}

func main() {
	var e experiment
	name := flag.String("backend", "memory", "memory or pebble")
	cacheMiB := flag.Int64("cache-mib", 128, "size of Pebble's block cache")
	flag.IntVar(&e.receiptCount, "receipts", 500_000, "receipts of one replica, at least 50")
	flag.IntVar(&e.stepCount, "steps", 300_000, "timed steps")
	flag.Parse()
	e.openBackend = map[string]func(string) (backend, error){
		"memory": openMemory,
		"pebble": func(directory string) (backend, error) { return openPebble(directory, *cacheMiB<<20) },
	}[*name]
	if e.openBackend == nil || e.receiptCount < 50 || e.stepCount < 1 {
		flag.Usage()
		os.Exit(2)
	}
	directory, err := os.MkdirTemp("", "livestate-")
	if err == nil {
		err = errors.Join(e.runPhases(directory), os.RemoveAll(directory))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (e *experiment) runPhases(directory string) error {
	e.versions = make([]uint32, e.receiptCount)
	random := rand.New(rand.NewPCG(1, 0))
	moveRandomReceipt := func(int) error {
		// As in the standard workload, 75% of the moves hit 2% of the receipts.
		if random.IntN(4) > 0 {
			return e.moveReceipt(random.IntN(e.receiptCount / 50))
		}
		return e.moveReceipt(random.IntN(e.receiptCount))
	}
	openState := func() (err error) {
		e.state, err = e.openBackend(directory)
		return err
	}
	saveState := func() error { return e.state.saveAndClose() }
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"create", openState},
		{"issue", func() error { return e.runBlocks(e.receiptCount, e.writeReceipt) }},
		{"move", func() error { return e.runBlocks(e.stepCount, moveRandomReceipt) }},
		{"save", saveState},
		{"restart", openState},
		{"verify", func() error { return e.runBlocks(stepsPerBlock, moveRandomReceipt) }},
		{"close", saveState},
	} {
		startTime := time.Now()
		startCPUSeconds, _ := getUsage()
		if err := phase.run(); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		cpuSeconds, peakMiB := getUsage()
		fmt.Printf("%-8s wall=%.3fs cpu=%.3fs peak=%dMiB\n", phase.name, time.Since(startTime).Seconds(), cpuSeconds-startCPUSeconds, peakMiB)
	}
	return nil
}

func getUsage() (cpuSeconds float64, peakMiB int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	if runtime.GOOS == "darwin" {
		usage.Maxrss >>= 10 // bytes instead of KiB
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), usage.Maxrss >> 10
}

func (e *experiment) runBlocks(count int, runStep func(index int) error) error {
	for index := range count {
		err := runStep(index)
		if err != nil || (index+1)%stepsPerBlock == 0 || index+1 == count {
			err = errors.Join(err, e.state.commitBlock())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deriveReceipt returns the expected record of a receipt and its two keys.
func (e *experiment) deriveReceipt(number int) (id, record, digest []byte) {
	seed := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(number)))
	stateDigest := sha256.Sum256(binary.BigEndian.AppendUint32(seed[:], e.versions[number]))
	record = append(append(make([]byte, 0, recordSize), stateDigest[:]...), seed[idSize:]...)
	return seed[:idSize], record[:recordSize], record[:sha256.Size]
}

func (e *experiment) writeReceipt(number int) error {
	id, record, digest := e.deriveReceipt(number)
	e.state.putValue(receiptTable, id, record)
	e.state.putValue(registryTable, digest, nil)
	return nil
}

// moveReceipt makes five table operations: two reads, a deletion and two writes.
func (e *experiment) moveReceipt(number int) error {
	id, expected, digest := e.deriveReceipt(number)
	if actual, _ := e.state.getValue(receiptTable, id); !bytes.Equal(actual, expected) {
		return fmt.Errorf("receipt %d is %x, expected %x", number, actual, expected)
	}
	if _, found := e.state.getValue(registryTable, digest); !found {
		return fmt.Errorf("receipt %d is not in the registry", number)
	}
	e.state.deleteValue(registryTable, digest)
	e.versions[number]++
	return e.writeReceipt(number)
}
