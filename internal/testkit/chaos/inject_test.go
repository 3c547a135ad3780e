package chaos

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/devnet"
)

func TestFaultWithoutEffectIsRefused(t *testing.T) {
	network, err := devnet.Create(t.TempDir(), devnet.Options{LedgerCount: 2})
	expectNoError(t, err)
	network.Executable = "true"
	for cause, fault := range map[string]Fault{
		`fault is "crash"`:              {Kind: "crash", Target: "0"},
		"need a positive delay":         {Kind: SlowDisk, Target: "0"},
		"unknown behavior":              {Kind: LyingReplica, Target: "0/1", Behavior: "stale_read"},
		"runs only in a schedule":       {Kind: DishonestLedger, Target: "1", Lie: "fork"},
		"does not run in tessera-chaos": {Kind: Delay, Target: "0", Delay: Duration{time.Second}},
	} {
		_, err := AttachCluster(network).InjectFault(t.Context(), fault)
		if !errors.Is(err, ErrInvalidSchedule) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%v: error is %v, expected %q", fault, err, cause)
		}
	}
}

func TestLateFaultKeepsItsDuration(t *testing.T) {
	const duration = 300 * time.Millisecond
	network, err := devnet.Create(t.TempDir(), devnet.Options{LedgerCount: 1})
	expectNoError(t, err)
	network.Executable, network.ReplicaArguments = "true", []string{replicaCommandName}
	late := executor{cluster: AttachCluster(network), history: calllog.NewWriter(io.Discard), progress: io.Discard, start: time.Now().Add(-time.Minute)}
	start := time.Now()
	expectNoError(t, late.runFault(t.Context(), Fault{Kind: LyingReplica, Target: "0/1", Behavior: "all", Duration: Duration{duration}}))
	if elapsed := time.Since(start); elapsed < duration {
		t.Errorf("the fault lasted %v, expected at least %v", elapsed, duration)
	}
}

func TestAbortedScheduleEndsItsFaults(t *testing.T) {
	network, err := devnet.Create(t.TempDir(), devnet.Options{LedgerCount: 1})
	expectNoError(t, err)
	network.Executable, network.ReplicaArguments = "true", []string{replicaCommandName}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	aborted := executor{cluster: AttachCluster(network), history: calllog.NewWriter(io.Discard), progress: cancelingWriter(cancel), start: time.Now()}
	err = aborted.runFault(ctx, Fault{Kind: LyingReplica, Target: "0/1", Behavior: "all", Duration: Duration{time.Hour}})
	if activeCount := len(aborted.cluster.active); !errors.Is(err, context.Canceled) || activeCount > 0 {
		t.Errorf("error is %v with %d active faults, expected context.Canceled and none", err, activeCount)
	}
}

// cancelingWriter cancels a context at the first progress report, which is that of a fault's start.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(report []byte) (int, error) {
	cancel()
	return len(report), nil
}

func TestInjectedFaultIsInForceOnReturn(t *testing.T) {
	cluster, _ := startScript(t)
	_, err := cluster.InjectFault(t.Context(), Fault{Kind: ClockSkew, Target: "0/1", Offset: Duration{time.Millisecond}})
	expectNoError(t, err)
	var loaded conditions
	expectNoError(t, readJSONFile(getConditionsPath(cluster.ConfigPath(cluster.ListReplicas()[1]))+loadedSuffix, &loaded))
	if loaded.ClockOffset != time.Millisecond {
		t.Errorf("the replica has loaded the clock offset %v, expected 1ms", loaded.ClockOffset)
	}
}
