// Package chaos implements tessera-chaos. It replays a trace against real
// replica processes under a fault schedule, records the client history and
// checks it. It needs no privileges: faults are signals to its own child
// processes, edits of their files, and wrappers inside them.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/internal/benchmark/checker"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

const (
	historyFileName = "history.jsonl"
	// superviseInterval is the period of the checks for exits and of the resource samples.
	superviseInterval = 2 * time.Second
)

// Result is the outcome of a run under faults.
type Result struct {
	// Passed means that no operation failed, no promise was broken, no replica
	// exited by itself, and every replica was ready at the end.
	Passed bool `json:"passed"`
	// Error says why the run ended early.
	Error           string           `json:"error,omitempty"`
	Check           *checker.Result  `json:"check"`
	UnexpectedExits []string         `json:"unexpected_exits"`
	Report          *loadgen.Report  `json:"report"`
	Resources       []ResourceSample `json:"resources"`
}

// WriteText writes r for people.
func (r *Result) WriteText(output io.Writer) {
	r.Report.WriteText(output)
	r.Check.WriteText(output)
	const periodCount = 6
	for period := range slices.Chunk(r.Resources, len(r.Resources)/periodCount+1) {
		residentMiB, openFiles := 0, 0
		for _, sample := range period {
			residentMiB, openFiles = max(residentMiB, sample.TotalResidentMiB), max(openFiles, sample.TotalOpenFiles)
		}
		fmt.Fprintf(output, "Peak of all replicas from second %d: %d MiB resident, %d open files\n", period[0].Second, residentMiB, openFiles)
	}
	for _, exit := range r.UnexpectedExits {
		fmt.Fprintln(output, exit)
	}
	switch {
	case !r.Passed:
		fmt.Fprintln(output, "FAILED", r.Error)
	case len(r.Check.Unchecked) > 0:
		fmt.Fprintf(output, "PASSED, but %d of the promises went partly unchecked; see above\n", len(r.Check.Unchecked))
	default:
		fmt.Fprintln(output, "PASSED")
	}
}

// RunTrace replays the trace in input under faults. Once all faults have ended
// and all replicas are ready, it reads the final state and checks the history,
// which it leaves in the cluster's directory. options.Progress must be safe for
// concurrent use.
func (c *Cluster) RunTrace(ctx context.Context, input io.Reader, faults []Fault, options loadgen.Options) (*Result, error) {
	sdk, err := client.Open(c.Directory)
	if err != nil {
		return nil, err
	}
	defer sdk.Close()
	lieClient, err := client.Open(c.Directory) // The load's client sheds orders while a fault makes them queue.
	if err != nil {
		return nil, err
	}
	defer lieClient.Close()
	historyFile, err := os.Create(filepath.Join(c.Directory, historyFileName))
	if err != nil {
		return nil, err
	}
	ctx, abortRun := context.WithCancelCause(ctx)
	result := new(Result)
	var schedule, supervisor sync.WaitGroup
	options.Profile, options.History, options.Probes = identity.Profile{Directory: c.Directory}, calllog.NewWriter(historyFile), true
	options.OnStart = func() {
		faultExecutor := &executor{cluster: c, client: lieClient, history: options.History, progress: options.Progress, start: time.Now()}
		supervisor.Go(func() { abortRun(c.superviseReplicas(ctx, result)) })
		schedule.Go(func() {
			err := faultExecutor.runSchedule(ctx, faults)
			if err == nil {
				err = c.waitForReplicas(ctx, c.ListReplicas())
			}
			if err != nil {
				abortRun(err)
			}
		})
	}
	options.OnFinish = schedule.Wait

	var runErr error
	result.Report, runErr = loadgen.Run(ctx, sdk, input, options)
	abortRun(nil)
	schedule.Wait()
	supervisor.Wait()
	result.UnexpectedExits, err = c.RestartExited()
	err = errors.Join(err, options.History.Flush(), historyFile.Close())
	if err != nil || result.Report == nil {
		return nil, errors.Join(runErr, err)
	}
	result.Check, err = checker.CheckFiles(historyFile.Name())
	if err != nil {
		return nil, errors.Join(runErr, err)
	}
	if runErr != nil {
		result.Error = runErr.Error()
	}
	result.Passed = runErr == nil && result.Report.FailedOperations+result.Check.ViolationCount+len(result.UnexpectedExits) == 0
	return result, nil
}

// superviseReplicas samples resources and restarts exited replicas until ctx ends.
func (c *Cluster) superviseReplicas(ctx context.Context, result *Result) (err error) {
	for start := time.Now(); err == nil; {
		result.Resources = append(result.Resources, c.sampleResources(int(time.Since(start)/time.Second)))
		_, err = c.RestartExited()
		if err == nil {
			err = sleepFor(ctx, superviseInterval)
		}
	}
	return err
}
