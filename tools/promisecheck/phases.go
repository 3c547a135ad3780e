package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
)

// maxExtraPeakSeconds is how long the peak load can outlast the scheduled faults.
const maxExtraPeakSeconds = 240

// recordCalls runs all phases, and sets facts.logStarts.
func recordCalls(ctx context.Context, cluster *chaos.Cluster, faults []chaos.Fault, facts *networkFacts, o options) (_ []call, err error) {
	finishFirstStart := func() error { return nil }
	if o.hasLateStart {
		finishFirstStart, err = delayFirstStart(ctx, cluster)
		if err != nil {
			return nil, err
		}
	}
	r, err := openRecorder(ctx, cluster.Directory)
	if err != nil {
		return nil, err
	}
	defer r.closeClients()
	var loops loopGroup
	cash, err := r.startCashWorkload(&loops, o.background.Seed)
	if err != nil {
		return nil, err
	}
	r.startWorkers(&loops, o.workerCount, o.background.Seed)
	r.startObservers(&loops)
	var counters counterTotals
	err = errors.Join(counters.startScraping(r.ctx, &loops, cluster), finishFirstStart())
	if err == nil {
		err = r.recordUnderLoad(cluster, faults, o)
	}
	timer := time.AfterFunc(finalPhaseTimeout+2*time.Since(r.start), r.cancel)
	defer timer.Stop()
	if err != nil {
		log.Printf("continuing after an error: %v", err)
	}
	if o.hasCompaction {
		err = errors.Join(err, r.ageUntilCompacted(cluster))
	}
	if o.hasOutages {
		err = errors.Join(err, r.recordOutages(cluster))
	}
	err = errors.Join(err, loops.stopLoops(), counters.reportWindowCounters(o.requiresWindow))
	logStarts, logError := findLogStarts(cluster)
	facts.logStarts, err = logStarts, errors.Join(err, logError)
	r.recordFinalState()
	cash.recordFinalCash()
	err = errors.Join(err, r.recordFinalStatements())
	if o.hasRetirement {
		err = errors.Join(err, r.recordRetirement(cluster, facts.dishonest.Members(), o))
	}
	exits, restartError := cluster.RestartExited()
	if len(exits) > 0 {
		err = errors.Join(err, fmt.Errorf("unexpected exits: %q", exits))
	}
	return r.calls, errors.Join(err, restartError)
}

// recordUnderLoad ages the network, and then runs the faults, the overload and the old disks beside the peak load.
func (r *recorder) recordUnderLoad(cluster *chaos.Cluster, faults []chaos.Fault, o options) (err error) {
	ledgerCount, seed := o.background.LedgerCount, o.background.Seed
	peak := prepareLoad(r.ctx, "peak load", cluster.Directory, workload.Parameters{
		LedgerCount: ledgerCount, ReceiptCount: o.peakReceiptCount, Rate: o.peakRate, Seconds: o.background.Seconds + maxExtraPeakSeconds, Seed: seed + 1,
	}, false)
	burst := prepareLoad(r.ctx, "overload", cluster.Directory, workload.Parameters{
		LedgerCount: ledgerCount, ReceiptCount: o.overloadRate * overloadReceiptsPerRate, Rate: o.overloadRate, Seconds: 2 * overloadSeconds, Seed: seed + 2,
	}, true)
	var policyChanges loopGroup
	defer func() { err = errors.Join(err, burst.stopLoad(), peak.stopLoad(), policyChanges.stopLoops()) }()
	if o.consumedIDCount > 0 {
		err = r.consumeIDs(0, o.consumedIDCount)
	}
	err = errors.Join(err, peak.waitUntilPrepared(), burst.waitUntilPrepared())
	if err != nil {
		return err
	}
	peak.startLoad()
	if o.hasPolicyChanges {
		r.startPolicyChanges(&policyChanges, seed)
	}
	err = runBackgroundLoad(r.ctx, cluster, o.background, faults)
	timer := time.AfterFunc(finalPhaseTimeout, r.cancel)
	defer timer.Stop()
	if burst != nil {
		err = errors.Join(err, r.recordOverload(cluster, burst))
	}
	if o.hasOldDisks {
		err = errors.Join(err, r.recordDiskReplacements(cluster))
	}
	return err
}

func runBackgroundLoad(ctx context.Context, cluster *chaos.Cluster, parameters workload.Parameters, faults []chaos.Fault) error {
	var trace bytes.Buffer
	if err := workload.Generate(&trace, parameters); err != nil {
		return err
	}
	result, err := cluster.RunTrace(ctx, &trace, faults,
		loadgen.Options{Deadline: 5 * time.Second, StallTimeout: loadgen.DefaultStallTimeout, Progress: os.Stderr})
	if err != nil {
		return err
	}
	result.WriteText(os.Stdout)
	if !result.Passed {
		return errors.New("the background run failed")
	}
	return nil
}
