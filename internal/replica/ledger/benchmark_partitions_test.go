package ledger_test

import (
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

var benchmarkRoundCount = flag.Int("rounds", 180, "measured blocks of BenchmarkPartitions and BenchmarkEngine")

// benchmarkThreadCounts take turns of blocksPerTurn. 0 is one thread without partitions. They ascend, because a kernel can take long to spread threads.
var benchmarkThreadCounts = []int{0, 1, 2, 4, 6, 8}

const blocksPerTurn = 12

// workloadBlock holds the encoded inputs of one block.
type workloadBlock struct {
	context  ledger.BlockContext
	requests [][]byte
	batches  []ledger.PreparedBatch
}

func (b *workloadBlock) countInputs() int {
	count := len(b.requests)
	for index := range b.batches {
		count += len(b.batches[index].Encoded)
	}
	return count
}

// BenchmarkPartitions replays the busiest ledger's blocks of BenchmarkWorkload without pauses, with each number of threads in
// turn. It reports the elapsed and the CPU time per message or request. It needs -benchtime 1x, and has no cold files.
func BenchmarkPartitions(b *testing.B) {
	runForEachMix(b, func(b *testing.B, mix workloadMix, roundSize int) {
		w := newWorkload(b, slices.Repeat([]proof.Policies{{RequireConfirmed: true}}, *benchmarkLedgerCount))
		var blocks []workloadBlock
		w.mix, w.recordBlock = mix, func(id label.LedgerID, block workloadBlock) {
			if id == 0 {
				blocks = append(blocks, block)
			}
		}
		w.runRecordedRounds(roundSize)
		replayWorkloadBlocks(b, newNode(0, w.nodes[0].Manifest(), 0, 0, table.Options{}), blocks)
	})
}

// runRecordedRounds issues the receipts, and runs the rounds until pruning is steady and then the measured ones.
func (w *workload) runRecordedRounds(roundSize int) {
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		var output bufferedOutput
		execute(&output)
		for _, sent := range output.messages {
			w.receiveMessage(id, sent.to, sent.encoded)
		}
	}
	for _, target := range w.nodes {
		target.ThreadCount = runtime.GOMAXPROCS(0)
	}
	w.issueReceipts(*benchmarkReceiptCount)
	for range int((workloadLifetime+time.Second)/roundInterval) + *benchmarkRoundCount {
		w.runRound(roundSize)
	}
}

func replayWorkloadBlocks(b *testing.B, target *node, blocks []workloadBlock) {
	defer target.store.Close()
	requests := make([][]ledger.PreparedRequest, len(blocks))
	for index := range blocks {
		requests[index] = target.PrepareRequests(blocks[index].requests, false)
		target.PrepareBatches(blocks[index].batches)
	}
	runtime.GC()
	inputCounts, elapsed, cpuTimes := map[int]int{}, map[int]time.Duration{}, map[int]time.Duration{}
	var output bufferedOutput
	for index, block := range blocks {
		position := index - (len(blocks) - *benchmarkRoundCount)
		threadCount := benchmarkThreadCounts[max(position, 0)/blocksPerTurn%len(benchmarkThreadCounts)]
		target.ThreadCount, output = threadCount, bufferedOutput{output.data[:0], output.events[:0], output.messages[:0], output.indexKeys[:0]}
		target.SetMinParallelBytes(1)
		if threadCount == 0 && position >= 0 {
			target.SetMinParallelBytes(math.MaxInt)
		}
		start, startCPU := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)
		target.store.Begin()
		target.ExecuteBlock(block.context, requests[index], block.batches, &output)
		if err := target.store.Commit(); err != nil {
			b.Fatal(err)
		}
		if position >= 0 {
			inputCounts[threadCount] += block.countInputs()
			elapsed[threadCount] += time.Since(start)
			cpuTimes[threadCount] += readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID) - startCPU
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(blocks[len(blocks)-1].countInputs()), "inputs/block")
	b.ReportMetric(100*float64(target.DiscardedInputCount)/float64(target.DiscardedInputCount+target.ParallelInputCount), "discarded-percent")
	for threadCount, inputCount := range inputCounts {
		b.ReportMetric(float64(elapsed[threadCount])/float64(inputCount), fmt.Sprintf("elapsed-ns/input-%d-threads", threadCount))
		b.ReportMetric(float64(cpuTimes[threadCount])/float64(inputCount), fmt.Sprintf("cpu-ns/input-%d-threads", threadCount))
	}
}
