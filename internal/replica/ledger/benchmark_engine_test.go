package ledger_test

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"flag"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/offheap"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/replica/workers"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	recordingPath       = flag.String("recording", "", "file that keeps the blocks of BenchmarkEngine for later runs")
	backgroundTaskCount = flag.Int("background-tasks", 0, "goroutines that compete with BenchmarkEngine for threads")
)

// At 300,000 transfers/s, the busiest ledger starts a checkpoint every checkpointPeriod blocks, and writes it during checkpointDuration of them.
const checkpointPeriod, checkpointDuration = 80, 30

// hugeHeapBytes covers the recording too. A replica also has huge pages.
const hugeHeapBytes = 4 << 30

type recordedPayload struct {
	Time    receipt.Timestamp
	Payload []byte
}

// workerHost is an eventloop.Host that can only run parallel work.
type workerHost struct {
	workers.Runner
	unusedHost
}

type unusedHost struct{ eventloop.Host }

// BenchmarkEngine replays the busiest ledger's blocks of BenchmarkWorkload through an execution.Engine, with a replica's workers,
// channels, event trees, checkpoints and cold files. It reports the elapsed and the CPU time of ExecuteBlock per message
// or request. The CPU time includes that of -background-tasks. It needs -benchtime 1x. In a CPU profile, the measured samples have the label stage=execute.
func BenchmarkEngine(b *testing.B) {
	offheap.AdviseHugeHeap(hugeHeapBytes)
	policies := slices.Repeat([]proof.Policies{{RequireConfirmed: true}}, *benchmarkLedgerCount)
	payloads, genesis := loadRecording(b, policies), newManifest(policies)
	loop := eventloop.New(proof.ReplicaID{}, new(workerHost), nil, clock.Reading{})
	engine := execution.New(loop, execution.Config{
		Ledger:   ledger.Config{Genesis: genesis, Keyring: proof.NewKeyring(genesis, symbolic.Verifier{})},
		Verifier: symbolic.Verifier{}, Channel: channel.DefaultOptions(), AfterCommit: func(*execution.Result) {},
	})
	defer engine.Close()
	firstMeasured := len(payloads) - *benchmarkRoundCount
	var inputCount int
	var cpuTime time.Duration
	var durations []time.Duration
	var header proof.Header
	var checkpoint *table.Checkpoint
	for index, recorded := range payloads {
		block := &consensus.Block{Height: uint64(index + 1), Time: recorded.Time, Payload: recorded.Payload}
		block.Hash()
		inputs := engine.PreparePayload(block.Payload)
		if index == firstMeasured {
			runtime.GC()
			defer startBackgroundTasks(*backgroundTaskCount)()
		}
		if index < firstMeasured {
			header = engine.ExecuteBlock(block, inputs)
		} else {
			start, startCPU := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)
			pprof.Do(b.Context(), pprof.Labels("stage", "execute"), func(context.Context) { header = engine.ExecuteBlock(block, inputs) })
			durations, cpuTime = append(durations, time.Since(start)), cpuTime+readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU
			inputCount += len(inputs.Requests)
			for _, batch := range inputs.Batches {
				inputCount += len(batch.Encoded)
			}
		}
		engine.GetOldestUncommitted().Events.SetCertifiedHeader(&proof.CertifiedHeader{Header: header})
		engine.CommitBlock()
		inputs.Release()
		switch offset := index - firstMeasured + checkpointPeriod; {
		case offset >= 0 && offset%checkpointPeriod == 0:
			checkpoint = engine.Tables().Checkpoint()
		case checkpoint != nil && offset%checkpointPeriod == checkpointDuration:
			writeCheckpoint(b, checkpoint)
			engine.Tables().CompleteCheckpoint()
		}
	}
	if err := loop.Err(); err != nil {
		b.Fatal(err)
	}
	var elapsed time.Duration
	for _, duration := range durations {
		elapsed += duration
	}
	slices.Sort(durations)
	summary := engine.CommittedSummary()
	if summary.Records.Tombstones == 0 || summary.DiscardedInputCount > summary.ParallelInputCount/100 {
		b.Errorf("there are %d tombstones and %d discarded inputs, expected that the recorded orders settle", summary.Records.Tombstones, summary.DiscardedInputCount)
	}
	b.Logf("last header %.8x, records %+v, %d discarded inputs", header.Hash(), summary.Records, summary.DiscardedInputCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(inputCount)/float64(len(durations)), "inputs/block")
	b.ReportMetric(float64(elapsed)/float64(inputCount), "elapsed-ns/input")
	b.ReportMetric(float64(cpuTime)/float64(inputCount), "cpu-ns/input")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "p50-ms/block")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, "p99-ms/block")
}

// startBackgroundTasks imitates the archive, the sockets and the event loop: each task computes for about a millisecond at a time.
func startBackgroundTasks(count int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	for range count {
		tasks.Go(func() {
			for data := make([]byte, 2<<20); ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
				data[0] = sha256.Sum256(data)[0]
			}
		})
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

func loadRecording(b *testing.B, policies []proof.Policies) (payloads []recordedPayload) {
	path := *recordingPath
	if path == "" {
		return recordPayloads(b, policies)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		payloads = recordPayloads(b, policies)
		file, err = os.Create(path)
		for index := 0; err == nil && index < len(payloads); index++ {
			err = gob.NewEncoder(file).Encode(payloads[index])
		}
	} else if err == nil {
		for reader := bufio.NewReader(file); err == nil; {
			if _, peekErr := reader.Peek(1); peekErr != nil {
				break
			}
			payloads = append(payloads, recordedPayload{})
			err = gob.NewDecoder(reader).Decode(&payloads[len(payloads)-1])
		}
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		b.Fatal(err)
	}
	return payloads
}

// recordPayloads returns the blocks of ledger 0. Their deliveries acknowledge everything, and have no proofs.
func recordPayloads(b *testing.B, policies []proof.Policies) (payloads []recordedPayload) {
	w := newWorkload(b, policies)
	var sequences [label.MaxLedgers]uint64
	w.recordBlock = func(id label.LedgerID, block workloadBlock) {
		if id != 0 {
			return
		}
		payload := blockdata.Payload{Requests: block.requests, RulesVersion: ledger.LatestRulesVersion}
		for _, batch := range block.batches {
			delivery := proof.Delivery{FirstSequence: sequences[batch.Sender]}
			delivery.Certified.Header.Ledger, delivery.Certified.Header.Height, delivery.Acknowledged = batch.Sender, 1, math.MaxUint32
			delivery.LeafPath.LeafCount, delivery.Certified.Certificate.Signers = 1, 0b111
			for messages := range slices.Chunk(batch.Encoded, proof.MaxBatchMessages) {
				delivery.Batches = append(delivery.Batches, proof.Batch{Time: batch.SendTime, Messages: messages})
			}
			sequences[batch.Sender], payload.Deliveries = delivery.EndSequence(), append(payload.Deliveries, delivery.AppendTo(nil))
		}
		payloads = append(payloads, recordedPayload{block.context.Time, payload.Encode()})
	}
	w.runRecordedRounds(*benchmarkRoundSize)
	for _, target := range w.nodes {
		target.store.Close()
	}
	return payloads
}

func writeCheckpoint(b *testing.B, checkpoint *table.Checkpoint) {
	_, _, err := checkpoint.WriteFiles(func(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
		file, err := os.Create(filepath.Join(b.TempDir(), "data"))
		return &temporaryFile{file: file, description: storagetypes.FileDescription{Access: access}}, err
	})
	if err != nil {
		b.Fatal(err)
	}
}

// temporaryFile is a data file that stores only what execution reads: the contents of a cold file.
type temporaryFile struct {
	storagetypes.DataFile
	file        *os.File
	description storagetypes.FileDescription
}

func (f *temporaryFile) AppendChunk(chunk []byte) (err error) {
	if f.description.Access == storagetypes.AccessRandom {
		_, err = f.file.Write(chunk)
	}
	return errors.Join(err, f.description.AddChunk(chunk))
}

func (f *temporaryFile) ReadAt(buffer []byte, offset int64) error {
	_, err := f.file.ReadAt(buffer, offset)
	return err
}

func (f *temporaryFile) Commit() (storagetypes.DataFile, error)     { return f, nil }
func (f *temporaryFile) Description() *storagetypes.FileDescription { return &f.description }
func (f *temporaryFile) Release()                                   { _ = f.file.Close() }
func (*temporaryFile) Close() error                                 { return nil }
func (*temporaryFile) NeedsPrefetch() bool                          { return false }
