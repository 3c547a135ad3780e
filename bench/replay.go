package main

import (
	"context"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

const (
	scheduleInterval = 2 * time.Millisecond
	// drainTimeout is how long after the last scheduled time operations may finish.
	drainTimeout = 20 * time.Second
)

// replayer is the open-loop client and the relayer.
type replayer struct {
	network    *peerNetwork
	operations []operation
	progress   []progress
	unsigned   chan int
	startTime  time.Time

	dueCount         int // operations whose scheduled time has passed
	finishedCount    int
	failedCount      int
	unconfirmedCount int // acknowledgements that are not committed yet
	latencies        []time.Duration
	seconds          []secondFigures
	maxLag           time.Duration
	lastFinishedAt   time.Duration
}

type progress struct {
	startedAt        time.Duration
	finishedCount    int // of its dependencies
	lockedInputCount int
}

func replayOperations(ctx context.Context, network *peerNetwork, operations []operation) (*report, error) {
	r := &replayer{
		network: network, operations: operations,
		progress: make([]progress, len(operations)), unsigned: make(chan int, len(operations)),
	}
	defer close(r.unsigned)
	for range runtime.GOMAXPROCS(0) {
		go func() {
			for index := range r.unsigned {
				r.submitOperation(index)
			}
		}()
	}
	runtime.GC()
	startCPUTime := getCPUTime()
	r.startTime = time.Now()
	ticks, timeout := time.Tick(scheduleInterval), time.After(operations[len(operations)-1].scheduledAt+drainTimeout)
	for r.finishedCount < len(operations) || r.unconfirmedCount > 0 {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return r.buildReport(getCPUTime() - startCPUTime), nil
		case <-ticks:
			for now := time.Since(r.startTime); r.dueCount < len(operations) && operations[r.dueCount].scheduledAt <= now; {
				r.dueCount++
				r.maybeStartOperation(r.dueCount - 1)
			}
		case outcomes := <-network.blocks:
			for index := range outcomes {
				r.handleOutcome(&outcomes[index])
			}
		}
	}
	return r.buildReport(getCPUTime() - startCPUTime), nil
}

func (r *replayer) maybeStartOperation(index int) {
	next, state := &r.operations[index], &r.progress[index]
	if index >= r.dueCount || state.finishedCount < next.dependencyCount {
		return
	}
	state.startedAt = max(state.startedAt, next.scheduledAt)
	r.maxLag = max(r.maxLag, time.Since(r.startTime)-next.scheduledAt)
	if next.kind != workload.Read {
		r.unsigned <- index
		return
	}
	expected := next.inputs[0]
	actual := r.network.ledgers[expected.ledger].getNewestApplication().getRecord(expected.receipt)
	if actual != (record{owner: r.network.signers[expected.owner].PublicKey()}) {
		r.failedCount++
	}
	r.finishOperation(index)
}

func (o *operation) crossesLedgers() bool {
	return len(o.outputs) > 0 && slices.ContainsFunc(o.inputs, func(input holding) bool { return input.ledger != o.outputs[0].ledger })
}

func (r *replayer) submitOperation(index int) {
	switch next := &r.operations[index]; {
	case next.kind == workload.Issue:
		r.submitTransactions(index, kindReceive)
	case next.crossesLedgers():
		r.submitTransactions(index, kindSend)
	default:
		r.submitTransactions(index, kindLocal)
	}
}

// submitTransactions submits one step of an operation to its destination or to
// each of its sources, and returns the number of transactions.
func (r *replayer) submitTransactions(index int, kind uint8) int {
	next, step := &r.operations[index], transaction{kind: kind, operation: index}
	for _, output := range next.outputs {
		step.destination, step.newOwner = uint8(output.ledger), r.network.signers[output.owner].PublicKey()
		if kind == kindReceive || kind == kindLocal {
			step.outputs = append(step.outputs, output.receipt)
		}
	}
	if kind == kindReceive {
		r.network.ledgers[step.destination].submitTransaction(encodeTransaction(&step, nil))
		return 1
	}
	inputsBySource := map[int][]int64{}
	for _, input := range next.inputs {
		inputsBySource[input.ledger] = append(inputsBySource[input.ledger], input.receipt)
	}
	for source, inputs := range inputsBySource {
		step.inputs = inputs
		r.network.ledgers[source].submitTransaction(encodeTransaction(&step, r.network.signers[next.inputs[0].owner]))
	}
	return len(inputsBySource)
}

// handleOutcome relays. After a rejection, the operation never finishes.
func (r *replayer) handleOutcome(result *outcome) {
	index := result.operation
	switch {
	case !result.isAccepted:
	case result.kind == kindSend:
		r.progress[index].lockedInputCount += len(result.inputs)
		if r.progress[index].lockedInputCount == len(r.operations[index].inputs) {
			r.submitTransactions(index, kindReceive)
		}
	case result.kind == kindReceive:
		r.unconfirmedCount += r.submitTransactions(index, kindAcknowledge)
		r.finishOperation(index)
	case result.kind == kindAcknowledge:
		r.unconfirmedCount--
	default:
		r.finishOperation(index)
	}
}

func (r *replayer) finishOperation(index int) {
	finished, now := &r.operations[index], time.Since(r.startTime)
	r.finishedCount++
	r.lastFinishedAt = now
	if finished.kind == workload.Transfer && finished.crossesLedgers() {
		r.latencies = append(r.latencies, now-r.progress[index].startedAt)
		for len(r.seconds) <= int(now/time.Second) {
			r.seconds = append(r.seconds, secondFigures{Second: len(r.seconds)})
		}
		r.seconds[now/time.Second].TransferCount++
	}
	for _, dependent := range finished.dependents {
		r.progress[dependent].finishedCount++
		r.progress[dependent].startedAt = now
		r.maybeStartOperation(dependent)
	}
}

func (r *replayer) buildReport(cpuTime time.Duration) *report {
	convertToMilliseconds := func(duration time.Duration) float64 { return float64(duration.Milliseconds()) }
	result := &report{Seconds: r.seconds, CPUCores: cpuTime.Seconds() / time.Since(r.startTime).Seconds()}
	result.FailedOperations = r.failedCount + len(r.operations) - r.finishedCount
	result.MaxScheduleLag = convertToMilliseconds(r.maxLag)
	if count := len(r.latencies); count > 0 {
		slices.Sort(r.latencies)
		result.TransferCount, result.TransfersPerSecond = uint64(count), float64(count)/r.lastFinishedAt.Seconds()
		result.TransferLatency = loadgen.Latency{
			P50: convertToMilliseconds(r.latencies[count/2]),
			P99: convertToMilliseconds(r.latencies[count*99/100]),
			Max: convertToMilliseconds(r.latencies[count-1]),
		}
	}
	return result
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
