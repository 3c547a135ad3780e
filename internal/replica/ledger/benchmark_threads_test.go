package ledger_test

import (
	"flag"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/label"
)

var benchmarkThreadCounts = flag.String("threads", "0", "thread counts that the busiest ledger of BenchmarkWorkload uses in turn, separated by commas; 0 disables its partitions")

// threadComparison changes the threads of the busiest ledger in each round, so that all counts meet the same state and the same noise.
type threadComparison struct {
	b            *testing.B
	threadCounts []int
	totals       map[int]executionTotals
}

type executionTotals struct {
	blockCount, inputCount, parallelInputCount int
	elapsed, cpuTime                           time.Duration
}

func newThreadComparison(b *testing.B) *threadComparison {
	c := &threadComparison{b: b, totals: map[int]executionTotals{}}
	for field := range strings.SplitSeq(*benchmarkThreadCounts, ",") {
		count, err := strconv.Atoi(field)
		if err != nil {
			b.Fatal(err)
		}
		c.threadCounts = append(c.threadCounts, count)
	}
	return c
}

func (c *threadComparison) measureBlock(w *workload, id label.LedgerID, execute func()) {
	const roundsPerSecond = int(time.Second / roundInterval) // The offset spreads the blocks that prune.
	target, threadCount := w.nodes[id], c.threadCounts[(w.round+w.round/roundsPerSecond)%len(c.threadCounts)]
	target.ThreadCount = threadCount
	target.SetMinParallelInputs(math.MaxInt)
	if id != 0 {
		execute()
		return
	}
	if threadCount > 0 {
		target.SetMinParallelInputs(1)
	}
	totals, previousCount := c.totals[threadCount], target.ParallelInputCount
	start, startCPU := time.Now(), readClock(c.b, unix.CLOCK_PROCESS_CPUTIME_ID)
	execute()
	totals.elapsed, totals.cpuTime = totals.elapsed+time.Since(start), totals.cpuTime+readClock(c.b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU
	totals.blockCount, totals.inputCount = totals.blockCount+1, totals.inputCount+w.inputCount
	totals.parallelInputCount += int(target.ParallelInputCount - previousCount)
	c.totals[threadCount] = totals
}

func (c *threadComparison) reportMetrics() {
	for threadCount, totals := range c.totals {
		c.b.ReportMetric(float64(totals.elapsed)/float64(totals.inputCount), fmt.Sprintf("elapsed-ns/input-%d-threads", threadCount))
		c.b.ReportMetric(float64(totals.cpuTime)/float64(totals.inputCount), fmt.Sprintf("cpu-ns/input-%d-threads", threadCount))
		c.b.ReportMetric(float64(totals.inputCount)/float64(totals.blockCount), "inputs/block")
		if threadCount > 0 {
			c.b.ReportMetric(100*float64(totals.parallelInputCount)/float64(totals.inputCount), "parallel-percent")
		}
	}
}
