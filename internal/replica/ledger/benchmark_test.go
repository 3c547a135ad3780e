package ledger_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	benchmarkReceiptCount = flag.Int("receipts", 1_000_000, "number of receipts of BenchmarkWorkload, at least 1000000")
	benchmarkLedgerCount  = flag.Int("ledgers", 40, "number of ledgers of BenchmarkWorkload")
	benchmarkRoundSize    = flag.Int("round-size", 3500, "transfers of BenchmarkWorkload per 50 ms of ledger time, at most 1/250 of its receipts")
	isBenchmarkFast       = flag.Bool("fast", false, "run BenchmarkWorkload with fast orders and without require_confirmed")
)

// evictionBytes exceeds a core's private caches.
const evictionBytes = 2 << 20

// bufferedOutput copies a block's effects into reused buffers, as a replica does.
type bufferedOutput struct {
	data, events []byte
	messages     []sentMessage
	indexKeys    []uint64
}

func (o *bufferedOutput) SendMessage(to label.LedgerID, encoded []byte, _ bool) {
	o.data = append(o.data, encoded...)
	o.messages = append(o.messages, sentMessage{to: to, encoded: o.data[len(o.data)-len(encoded):]})
}
func (o *bufferedOutput) EmitEvent(encoded []byte) { o.events = append(o.events, encoded...) }
func (o *bufferedOutput) AddIndexKey(key uint64)   { o.indexKeys = append(o.indexKeys, key) }

func readThreadTime(b *testing.B) time.Duration { return readClock(b, unix.CLOCK_THREAD_CPUTIME_ID) }

func readClock(b *testing.B, clockID int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clockID, &now); err != nil {
		b.Fatal(err)
	}
	return time.Duration(now.Nano())
}

// classifyMessage returns the kind of a message and, for a statement, the type of its first item.
func classifyMessage(b *testing.B, encoded []byte) string {
	parsed, err := message.ParseMessage(encoded)
	if err != nil {
		b.Fatal(err)
	}
	if !parsed.Kind.IsStatement() {
		return parsed.Kind.String()
	}
	return fmt.Sprintf("%v-%v", parsed.Kind, parsed.Order.Items[0].Type)
}

// BenchmarkWorkload measures the CPU time of serial execution per transfer, on one replica
// of each ledger and on the busiest one alone. Each block starts with cold private
// caches. In a CPU profile, the measured samples have a label such as ledger=L0.
// The figures of a basket count it as one transfer, and those of a merge include one.
// Those of a cycle are for a merge, its three transfers and its split.
func BenchmarkWorkload(b *testing.B) { runForEachMix(b, runWorkloadBenchmark) }

func runForEachMix(b *testing.B, runBenchmark func(b *testing.B, mix workloadMix, roundSize int)) {
	b.Run("standard", func(b *testing.B) { runBenchmark(b, standardMix, *benchmarkRoundSize) })
	b.Run("transfers", func(b *testing.B) { runBenchmark(b, workloadMix{transferItemCount: 1}, *benchmarkRoundSize) })
	for _, itemCount := range []int{10, 100, 500} {
		mix := workloadMix{transferItemCount: itemCount}
		b.Run(fmt.Sprint("baskets_of_", itemCount), func(b *testing.B) { runBenchmark(b, mix, *benchmarkRoundSize/itemCount) })
	}
	for _, inputCount := range []int{10, 20, 40} {
		mix := workloadMix{transferItemCount: 1, mergePeriod: 1, mergeInputCount: inputCount}
		b.Run(fmt.Sprint("merges_of_", inputCount), func(b *testing.B) { runBenchmark(b, mix, *benchmarkRoundSize/5/inputCount) })
	}
	for _, inputCount := range []int{2, 5, 10, 16} {
		mix := workloadMix{mergePeriod: 1, mergeInputCount: inputCount, hasStandardCycle: true}
		b.Run(fmt.Sprint("cycles_of_", inputCount), func(b *testing.B) { runBenchmark(b, mix, *benchmarkRoundSize/standardMix.mergePeriod) })
	}
	longCycle := workloadMix{mergePeriod: 1, mergeInputCount: 10, hasStandardCycle: true, extraHopCount: 15}
	b.Run("18_hops_of_10_issuers", func(b *testing.B) { runBenchmark(b, longCycle, *benchmarkRoundSize/100) })
}

func runWorkloadBenchmark(b *testing.B, mix workloadMix, roundSize int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w := newWorkload(b, slices.Repeat([]proof.Policies{{RequireConfirmed: !*isBenchmarkFast}}, *benchmarkLedgerCount))
	w.mix = mix
	if *isBenchmarkFast {
		w.mode = receipt.ModeFast
	}
	var outputBytes, messageCount, indexKeyCount int
	bytesByKind := map[string]int{}
	var output bufferedOutput
	var totalTime, busiestTime, prepareTime time.Duration
	var evictionBuffer []byte
	for _, target := range w.nodes {
		target.SetMinParallelBytes(math.MaxInt)
	}
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		output = bufferedOutput{output.data[:0], output.events[:0], output.messages[:0], output.indexKeys[:0]}
		for offset := 0; offset < len(evictionBuffer); offset += 64 {
			evictionBuffer[offset]++
		}
		var labels pprof.LabelSet
		if evictionBuffer != nil {
			labels = pprof.Labels("ledger", fmt.Sprint("L", id))
		}
		start := readThreadTime(b)
		pprof.Do(b.Context(), labels, func(context.Context) { execute(&output) })
		elapsed := readThreadTime(b) - start
		totalTime += elapsed
		if id == 0 {
			busiestTime += elapsed
		}
		outputBytes, messageCount = outputBytes+len(output.data)+len(output.events), messageCount+len(output.messages)
		indexKeyCount += len(output.indexKeys)
		for _, sent := range output.messages {
			if mix.hasStandardCycle {
				bytesByKind[classifyMessage(b, sent.encoded)] += len(sent.encoded)
			}
			w.receiveMessage(id, sent.to, bytes.Clone(sent.encoded))
		}
	}
	w.prepareBlock = func(prepare func()) {
		start := readThreadTime(b)
		prepare()
		prepareTime += readThreadTime(b) - start
	}
	w.issueReceipts(*benchmarkReceiptCount)
	for range (workloadLifetime + time.Second) / roundInterval {
		w.runRound(roundSize)
	}
	totalTime, busiestTime, prepareTime, evictionBuffer = 0, 0, 0, make([]byte, evictionBytes)
	outputBytes, messageCount, indexKeyCount, w.requestBytes = 0, 0, 0, 0
	clear(bytesByKind)
	for b.Loop() {
		w.runRound(roundSize)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(totalTime)/float64(b.N*roundSize), "ns/transfer")
	b.ReportMetric(float64(busiestTime)/float64(b.N*roundSize), "busiest-ns/transfer")
	b.ReportMetric(float64(prepareTime)/float64(b.N*roundSize), "prepare-ns/transfer")
	b.ReportMetric(float64(outputBytes+w.requestBytes)/float64(b.N*roundSize), "bytes/transfer")
	b.ReportMetric(float64(messageCount)/float64(b.N*roundSize), "messages/transfer")
	b.ReportMetric(float64(indexKeyCount)/float64(b.N*roundSize), "index-keys/transfer")
	b.ReportMetric(float64(w.requestBytes)/float64(b.N*roundSize), "request-bytes/transfer")
	for kind, size := range bytesByKind {
		b.ReportMetric(float64(size)/float64(b.N*roundSize), kind+"-bytes/transfer")
	}
	evictionBuffer = nil
	w.checkFinalStates()
}
