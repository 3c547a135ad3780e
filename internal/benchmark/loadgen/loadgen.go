// Package loadgen replays a trace against a network through the SDK. The load is
// open-loop, every answer is checked against a model of the expected states, and
// the final state is read back from the ledgers.
package loadgen

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/signing"
)

// Defaults of Options.
const (
	DefaultDeadline     = 30 * time.Second
	DefaultStallTimeout = 3 * time.Minute
)

// maxWorkerCount limits the goroutines that build and sign requests.
const maxWorkerCount = 12

// ErrStalled means that no operation finished within Options.StallTimeout.
var ErrStalled = errors.New("the run stalled")

// Options configures a run. Only Profile is required.
type Options struct {
	// Profile holds the operator keys, which sign issues and redemptions.
	Profile identity.Profile
	// Fast asks for fast outcomes of the orders that allow them.
	Fast bool
	// DropShed drops a timed operation that fails with client.ErrOverloaded, and those that need its outputs,
	// so that a burst above the capacity leaves no backlog in the generator.
	DropShed bool
	// SampleAll makes the replicas trace every order, for a run with too few orders for a sample.
	SampleAll bool
	// Deadline is the lifetime of each order. An expired order is retried as a new one.
	Deadline time.Duration
	// StallTimeout ends the run if operations are outstanding and none finishes for this long.
	StallTimeout time.Duration
	// GetStartTime, unless nil, is called after the set-up. It delays time 0 of the trace, so that several generators start together.
	GetStartTime func() (time.Time, error)
	// ExcludedLedgers, unless empty, makes the report separate the transfers from
	// or to these ledgers from all others, to show the reach of a fault.
	ExcludedLedgers label.Set
	// History receives every request and answer. The final read then covers
	// every ledger that a receipt reached, and not only its controller.
	History *calllog.Writer
	// Probes adds unmeasured calls to History: reads that race with each order,
	// and double-spend attempts.
	Probes bool
	// PartialResult receives this generator's input to Combine.
	PartialResult io.Writer
	// Progress receives one line per second.
	Progress io.Writer
	// OnStart is called when the set-up is complete, and OnFinish when the last
	// operation has finished, before the final read.
	OnStart, OnFinish func()
}

type runner struct {
	Options
	ctx          context.Context
	abortRun     context.CancelCauseFunc
	client       *client.Client
	model        *model
	operatorKeys []func() (signing.Signer, error)
	// warrantPrefix is unique, so that a trace can run twice on one network.
	warrantPrefix string
	scheduler
	// hasShed is set if the SDK has shed a call within the current second.
	hasShed            atomic.Bool
	probes             sync.WaitGroup
	probeCount         atomic.Int64
	archiveSampleCount atomic.Int64
	archiveSampleSlots chan struct{}
}

// Run replays the trace in input. Wrong answers are counted in the report. If
// the run is cancelled or stalls, Run returns both the report so far and an error.
func Run(ctx context.Context, sdk *client.Client, input io.Reader, options Options) (*Report, error) {
	options.Deadline = cmp.Or(options.Deadline, DefaultDeadline)
	options.StallTimeout = cmp.Or(options.StallTimeout, DefaultStallTimeout)
	options.Progress, options.PartialResult = cmp.Or(options.Progress, io.Discard), cmp.Or(options.PartialResult, io.Discard)
	r := &runner{Options: options, client: sdk, model: newModel(), warrantPrefix: "bench-" + rand.Text()[:8] + "-"}
	r.archiveSampleSlots = make(chan struct{}, maxConcurrentSamples)
	r.initScheduler()
	r.ctx, r.abortRun = context.WithCancelCause(ctx)
	for _, ledger := range sdk.Manifest().Ledgers {
		r.operatorKeys = append(r.operatorKeys, sync.OnceValues(func() (signing.Signer, error) {
			found, err := options.Profile.FindKey(ledger.OperatorKey)
			if err != nil {
				return nil, err
			}
			return signature.NewSigner(found.Key), nil
		}))
	}

	var background sync.WaitGroup
	background.Go(r.monitorProgress)
	for range min(runtime.GOMAXPROCS(0), maxWorkerCount) {
		background.Go(func() { r.ready.runWorker((&worker{runner: r}).startTasks) })
	}
	state := newFinalState()
	err := r.runPhases(workload.NewReader(input), state)
	r.ready.closeQueue()
	r.abortRun(nil)
	background.Wait()

	if errors.Is(err, workload.ErrInvalidTrace) {
		return nil, err
	}
	if err != nil {
		r.measurements.addFailures(1, "the final state was not read: "+err.Error())
		report := r.measurements.buildReport(state)
		report.FinalDigest = ""
		return report, err
	}
	return r.measurements.buildReport(state), json.NewEncoder(r.PartialResult).Encode(r.measurements)
}

func (r *runner) runPhases(reader *workload.Reader, state *finalState) error {
	if err := r.dispatchTrace(reader); err != nil {
		r.abortRun(err)
	}
	r.drainSchedule()
	r.probes.Wait()
	if r.OnFinish != nil && r.ctx.Err() == nil {
		r.OnFinish()
	}
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	r.setPhase("final read")
	err := r.readFinalState(state)
	return cmp.Or(context.Cause(r.ctx), err)
}

func (r *runner) monitorProgress() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	lastProgress, previousCount, previousPhase := time.Now(), 0, ""
	for printedFailureCount := 0; ; {
		select {
		case <-r.ctx.Done():
			return
		case <-ticker.C:
		}
		r.hasShed.Store(false)
		r.mutex.Lock()
		if !r.DropShed {
			r.updateWeightLimit()
		}
		phase, finishedCount, runningCount, failedCount := r.phase, r.finishedCount, r.runningCount.Load(), r.measurements.FailedCount
		newFailures := r.measurements.Failures[printedFailureCount:]
		r.mutex.Unlock()
		for _, failure := range newFailures {
			fmt.Fprintf(r.Progress, "failed: %s\n", failure)
			printedFailureCount++
		}
		if phase != previousPhase {
			previousPhase, previousCount = phase, 0
		}
		fmt.Fprintf(r.Progress, "%s: %d operations finished (+%d), %d running, %d failed\n",
			phase, finishedCount, finishedCount-previousCount, runningCount, failedCount)
		if finishedCount != previousCount || runningCount == 0 {
			lastProgress, previousCount = time.Now(), finishedCount
		} else if time.Since(lastProgress) > r.StallTimeout {
			r.abortRun(fmt.Errorf("%w: none of %d operations finished in %v", ErrStalled, runningCount, r.StallTimeout))
		}
	}
}

// sleepFor returns after duration, or when the run is aborted.
func (r *runner) sleepFor(duration time.Duration) { timing.Sleep(r.ctx, duration) }
