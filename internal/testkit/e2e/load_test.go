package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func generateTrace(t *testing.T, ledgerCount int) []byte {
	var output bytes.Buffer
	requireNoError(t, workload.Generate(&output, workload.Parameters{LedgerCount: ledgerCount, ReceiptCount: 5000, Rate: 200, Seconds: 4, Seed: 1}))
	return output.Bytes()
}

// startLoad replays workload repeatedly, with new receipts each time, and
// returns once its timed part has begun. The result waits for the current
// replay, and fails the test if an operation or a history check has failed.
func (p profile) startLoad(workload []byte) (finish func()) {
	sdk := p.openClient()
	var isStopping atomic.Bool
	started, result := make(chan struct{}), make(chan error, 1)
	markStarted := sync.OnceFunc(func() { close(started) })
	go func() {
		defer markStarted()
		var err error
		for err == nil && !isStopping.Load() {
			err = p.replayAndCheck(p.t.Context(), sdk, workload, markStarted)
		}
		result <- err
	}()
	<-started
	return func() {
		p.t.Helper()
		isStopping.Store(true)
		requireNoError(p.t, <-result)
	}
}

func (p profile) replayAndCheck(ctx context.Context, sdk *client.Client, workload []byte, onStart func()) error {
	file, err := os.Create(p.joinPath("history.jsonl"))
	if err != nil {
		return err
	}
	recorder := calllog.NewWriter(file)
	report, err := loadgen.Run(ctx, sdk, bytes.NewReader(workload), loadgen.Options{
		Profile: identity.Profile{Directory: p.directory}, History: recorder, Probes: true, StallTimeout: waitTimeout, OnStart: onStart,
	})
	err = errors.Join(err, recorder.Flush(), file.Close())
	if err != nil {
		return err
	}
	if report.FailedOperations > 0 {
		return fmt.Errorf("%d operations failed: %q", report.FailedOperations, report.Failures)
	}
	verdict, err := checker.CheckFiles(file.Name())
	if err == nil && (verdict.ViolationCount > 0 || verdict.SavedOrderCount == 0 || verdict.FinalReadCount == 0) {
		err = fmt.Errorf("history check is %+v, expected saved orders, final reads and no violation", verdict)
	}
	return err
}
