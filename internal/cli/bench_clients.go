package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
)

// 'bench run --clients' starts one child process per client. After its set-up, a child writes
// a line to its standard output, and reads the time at which all start from its standard input.

const (
	childFlag = "child"
	// setUpsPerCPU bounds the children that connect and issue their receipts at the same time.
	setUpsPerCPU = 4
	// childStartDelay lets all children read the start time before it.
	childStartDelay          = 2 * time.Second
	childCertificateLifetime = 24 * time.Hour
)

// parentFlags are those of 'bench run' that the children do not inherit.
var parentFlags = []string{"clients", "trace", "partial-result", "start-at", "cpu-profile", "exclude-ledger", "json"}

// clientProcesses is one run of 'bench run --clients'.
type clientProcesses struct {
	*benchRunFlags
	env       *environment
	directory string
	arguments []string

	setUpSlots             chan struct{}
	readyCount, endedCount atomic.Int64
	// startTime is set once allReady is closed.
	startTime time.Time
	allReady  chan struct{}
}

func (run *benchRunFlags) replayInProcesses(ctx context.Context, env *environment, flags *pflag.FlagSet) (*loadgen.Report, error) {
	directory, err := os.MkdirTemp("", "tessera-clients-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	p := &clientProcesses{
		benchRunFlags: run, env: env, directory: directory, setUpSlots: make(chan struct{}, setUpsPerCPU*runtime.NumCPU()), allReady: make(chan struct{}),
		arguments: []string{"--dir", env.directory, "bench", "run", "--" + childFlag, "--exclude-ledger=" + strings.Join(run.excludedLedgers, ",")},
	}
	flags.Visit(func(flag *pflag.Flag) {
		if !slices.Contains(parentFlags, flag.Name) {
			p.arguments = append(p.arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	if err := p.splitTrace(); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range run.clientCount {
		group.Go(func() error { return p.runChild(ctx, index) })
	}
	var progress sync.WaitGroup
	progress.Go(func() { p.printProgress(ctx) })
	defer progress.Wait() // group.Wait ends ctx.
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return p.combineResults()
}

func (p *clientProcesses) getPath(name string, index int) string {
	return filepath.Join(p.directory, fmt.Sprint(name, "-", index))
}

func (p *clientProcesses) splitTrace() error {
	var files fileSet
	var input *os.File
	if p.tracePath == "-" {
		input = files.addFile(os.Create, filepath.Join(p.directory, "trace"))
		if files.err == nil {
			_, files.err = io.Copy(input, p.env.stdin)
		}
	} else {
		input = files.addFile(os.Open, p.tracePath)
	}
	outputs := make([]io.Writer, p.clientCount)
	for index := range outputs {
		outputs[index] = files.createFile(p.getPath("trace", index))
	}
	if files.err != nil {
		return files.closeFiles(nil)
	}
	return files.closeFiles(workload.Subdivide(input, outputs))
}

// runChild returns nil for a child that has written its partial result, even one with failed operations.
func (p *clientProcesses) runChild(ctx context.Context, index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := append(slices.Clip(p.arguments), "--trace", p.getPath("trace", index), "--partial-result", p.getPath("result", index))
	if index == 0 && p.cpuProfilePath != "" {
		arguments = append(arguments, "--cpu-profile", p.cpuProfilePath)
	}
	child := exec.CommandContext(ctx, executable, arguments...)
	var files fileSet
	child.Stderr = files.createFile(p.getPath("log", index))
	if files.err != nil {
		return files.err
	}
	err = files.closeFiles(p.superviseChild(ctx, child))
	p.endedCount.Add(1)
	if result, openErr := os.Open(p.getPath("result", index)); openErr == nil {
		defer result.Close()
		if _, err := loadgen.ReadMeasurements(result); err == nil {
			return nil
		}
	}
	log, _ := os.ReadFile(p.getPath("log", index)) // It only explains the error.
	return fmt.Errorf("client %d has no result: %w; its last output: %q", index, err, log[max(len(log)-500, 0):])
}

func (p *clientProcesses) superviseChild(ctx context.Context, child *exec.Cmd) error {
	input, err := child.StdinPipe()
	if err != nil {
		return err
	}
	output, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	p.setUpSlots <- struct{}{}
	if err := child.Start(); err != nil {
		<-p.setUpSlots
		return err
	}
	_, err = bufio.NewReader(output).ReadString('\n')
	<-p.setUpSlots
	if err != nil {
		return child.Wait()
	}
	if p.readyCount.Add(1) == int64(p.clientCount) {
		p.startTime = time.Now().Add(childStartDelay)
		if requested := time.Unix(p.startAtSeconds, 0); requested.After(p.startTime) {
			p.startTime = requested
		}
		close(p.allReady)
	}
	select {
	case <-p.allReady:
		fmt.Fprintln(input, p.startTime.UnixNano())
	case <-ctx.Done():
	}
	return child.Wait()
}

func (p *clientProcesses) printProgress(ctx context.Context) {
	for timing.Sleep(ctx, time.Second) {
		select {
		case <-p.allReady:
			if time.Now().After(p.startTime) {
				fmt.Fprintf(p.env.stderr, "load: %d of %d clients have finished\n", p.endedCount.Load(), p.clientCount)
				continue
			}
		default:
		}
		fmt.Fprintf(p.env.stderr, "set-up: %d of %d clients are ready\n", p.readyCount.Load(), p.clientCount)
	}
}

func (p *clientProcesses) combineResults() (*loadgen.Report, error) {
	var files fileSet
	inputs, output := make([]io.Reader, p.clientCount), io.Discard
	for index := range inputs {
		inputs[index] = files.addFile(os.Open, p.getPath("result", index))
	}
	if p.partialResultPath != "" {
		output = files.createFile(p.partialResultPath)
	}
	if files.err != nil {
		return nil, files.closeFiles(nil)
	}
	report, err := loadgen.Combine(inputs, output)
	return report, files.closeFiles(err)
}

// waitForParent is the loadgen.Options.GetStartTime of a child.
func (env *environment) waitForParent() (time.Time, error) {
	fmt.Fprintln(env.stdout, "ready")
	var nanoseconds int64
	if _, err := fmt.Fscanln(env.stdin, &nanoseconds); err != nil {
		return time.Time{}, fmt.Errorf("read the start time from the parent process: %w", err)
	}
	return time.Unix(0, nanoseconds), nil
}

// useOwnCertificate gives a child a new certificate, if the profile has the authority's key. The children share that of the profile otherwise.
func useOwnCertificate(config *client.Config) {
	authorityKey, err := identity.Profile{Directory: config.ProfileDirectory}.FindKey(config.Manifest.AuthorityKey)
	if err != nil {
		return
	}
	key := identity.GenerateKey()
	certificate, err := identity.IssueCertificate(authorityKey.Key, identity.Client{
		Network: config.Manifest.Network, Name: fmt.Sprint("bench-", os.Getpid()), Role: identity.RoleParticipant,
		PublicKey: identity.GetPublicKey(key), Expiry: time.Now().Add(childCertificateLifetime),
	})
	if err == nil {
		config.Certificate, config.Key = certificate, key
	}
}
