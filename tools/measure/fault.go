package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	faultNames = "kill-leader, restart-follower or wipe-follower (of the busiest ledger), or stop-ledger (the fifth)"
	// downtime is how long a killed replica stays down.
	downtime         = 5 * time.Second
	stoppedLedger    = 4
	timedPhasePrefix = "load:"
)

// faultResult describes the injected fault.
type faultResult struct {
	Name     string `json:"name"`
	AtSecond int    `json:"at_second"`
	// RecoverySeconds runs from the restart until the killed replicas are ready.
	RecoverySeconds float64 `json:"recovery_seconds"`
}

type replicaStatus struct {
	Ledger, Replica, PID int
	DataDirectory        string `json:"data_directory"`
	Ready, Leader        bool
}

// faultInjector follows the load generator's progress lines to learn when the timed part starts.
type faultInjector struct {
	start   func()
	running sync.WaitGroup
	result  *faultResult
	err     error
}

func newFaultInjector(ctx context.Context, devnet network) *faultInjector {
	injector := &faultInjector{}
	injector.start = sync.OnceFunc(func() {
		injector.running.Go(func() { injector.result, injector.err = injectFault(ctx, devnet) })
	})
	return injector
}

// Write implements io.Writer.
func (f *faultInjector) Write(progress []byte) (int, error) {
	if *faultName != "" && bytes.HasPrefix(progress, []byte(timedPhasePrefix)) {
		f.start()
	}
	return os.Stderr.Write(progress)
}

func (f *faultInjector) waitForResult() (*faultResult, error) {
	f.running.Wait()
	return f.result, f.err
}

func (n network) getReplicas(ctx context.Context) ([]replicaStatus, error) {
	var status struct{ Replicas []replicaStatus }
	encoded, err := n.newCommand(ctx, "devnet status --json").Output()
	err = errors.Join(err, json.Unmarshal(encoded, &status))
	return status.Replicas, err
}

func selectTargets(replicas []replicaStatus) ([]replicaStatus, error) {
	switch *faultName {
	case "stop-ledger":
		return slices.DeleteFunc(replicas, func(r replicaStatus) bool { return r.Ledger != stoppedLedger }), nil
	case "kill-leader", "restart-follower", "wipe-follower":
		matches := slices.DeleteFunc(replicas, func(r replicaStatus) bool { return r.Ledger != 0 || r.Leader != (*faultName == "kill-leader") })
		return matches[max(len(matches)-1, 0):], nil
	}
	return nil, fmt.Errorf("fault is %q, expected %s", *faultName, faultNames)
}

func injectFault(ctx context.Context, devnet network) (*faultResult, error) {
	result := &faultResult{Name: *faultName, AtSecond: *seconds / 3}
	time.Sleep(time.Duration(result.AtSecond) * time.Second)
	replicas, err := devnet.getReplicas(ctx)
	if err != nil {
		return nil, err
	}
	targets, err := selectTargets(replicas)
	if err != nil {
		return nil, err
	}
	if len(targets) == 0 || slices.ContainsFunc(targets, func(r replicaStatus) bool { return r.PID <= 0 }) {
		return nil, fmt.Errorf("fault %s has no running target", *faultName)
	}
	for _, target := range targets {
		err = errors.Join(err, syscall.Kill(target.PID, syscall.SIGKILL))
	}
	time.Sleep(downtime)
	if *faultName == "wipe-follower" {
		err = errors.Join(err, os.RemoveAll(targets[0].DataDirectory))
	}
	restartTime := time.Now()
	for err = errors.Join(err, devnet.startReplicas(ctx)); err == nil; time.Sleep(500 * time.Millisecond) {
		result.RecoverySeconds = roundToHundredths(time.Since(restartTime).Seconds())
		replicas, err = devnet.getReplicas(ctx)
		if !slices.ContainsFunc(replicas, func(r replicaStatus) bool { return r.Ledger == targets[0].Ledger && !r.Ready }) {
			break
		}
	}
	return result, err
}
