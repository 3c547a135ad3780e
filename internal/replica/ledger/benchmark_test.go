package ledger_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

var (
	benchmarkReceiptCount = flag.Int("receipts", 1_000_000, "number of receipts of BenchmarkWorkload, at least 1000000")
	benchmarkLedgerCount  = flag.Int("ledgers", 40, "number of ledgers of BenchmarkWorkload")
)

const (
	// benchmarkRoundSize makes 70,000 transfers per second of ledger time.
	benchmarkRoundSize = 3500
	// evictionBytes exceeds a core's private caches.
	evictionBytes = 2 << 20
)

// bufferedOutput copies a block's effects into reused buffers, as a replica does.
type bufferedOutput struct {
	data      []byte
	messages  []sentMessage
	indexKeys []uint64
}

func (o *bufferedOutput) SendMessage(to label.LedgerID, encoded []byte, _ bool) {
	o.data = append(o.data, encoded...)
	o.messages = append(o.messages, sentMessage{to: to, encoded: o.data[len(o.data)-len(encoded):]})
}
func (o *bufferedOutput) EmitEvent(encoded []byte) { o.data = append(o.data, encoded...) }
func (o *bufferedOutput) AddIndexKey(key uint64)   { o.indexKeys = append(o.indexKeys, key) }

func readThreadTime(b *testing.B) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		b.Fatal(err)
	}
	return time.Duration(now.Nano())
}

// BenchmarkWorkload measures the CPU time of execution per transfer, on one replica
// of each ledger and on the busiest one alone. Each block starts with cold private
// caches. In a CPU profile, the measured samples have a label such as ledger=L0.
func BenchmarkWorkload(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w := newWorkload(b, make([]proof.Policies, *benchmarkLedgerCount))
	var output bufferedOutput
	var totalTime, busiestTime, prepareTime time.Duration
	var evictionBuffer []byte
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		output = bufferedOutput{output.data[:0], output.messages[:0], output.indexKeys[:0]}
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
		for _, sent := range output.messages {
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
		w.runRound(benchmarkRoundSize)
	}
	totalTime, busiestTime, prepareTime, evictionBuffer = 0, 0, 0, make([]byte, evictionBytes)
	for b.Loop() {
		w.runRound(benchmarkRoundSize)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(totalTime)/float64(b.N*benchmarkRoundSize), "ns/transfer")
	b.ReportMetric(float64(busiestTime)/float64(b.N*benchmarkRoundSize), "busiest-ns/transfer")
	b.ReportMetric(float64(prepareTime)/float64(b.N*benchmarkRoundSize), "prepare-ns/transfer")
	evictionBuffer = nil
	w.checkFinalStates()
}
