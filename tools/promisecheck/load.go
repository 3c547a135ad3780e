package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

// unrecordedLoad is a load generator that checks each answer and its final state, but writes
// no history, which would not fit on a disk at the peak rate. A nil value generates no load.
type unrecordedLoad struct {
	name                        string
	prepared, started, finished chan struct{}
	startOnce                   sync.Once
	isStopped                   atomic.Bool
	// sdk is set once the load is prepared, and err once it is finished.
	sdk *client.Client
	err error
}

// prepareLoad starts to issue the receipts of the load. It returns nil if parameters.Rate is 0.
func prepareLoad(ctx context.Context, name, directory string, parameters workload.Parameters, dropsShedOrders bool) *unrecordedLoad {
	if parameters.Rate == 0 {
		return nil
	}
	l := &unrecordedLoad{name: name, prepared: make(chan struct{}), started: make(chan struct{}), finished: make(chan struct{})}
	go func() {
		defer close(l.finished)
		l.err = l.runGenerator(ctx, parameters, loadgen.Options{
			Profile: identity.Profile{Directory: directory}, DropShed: dropsShedOrders, StallTimeout: loadgen.DefaultStallTimeout,
			OnStart: func() {
				close(l.prepared)
				<-l.started
			},
		})
	}()
	return l
}

func (l *unrecordedLoad) runGenerator(ctx context.Context, parameters workload.Parameters, options loadgen.Options) error {
	sdk, err := openNewClient(options.Profile.Directory, l.name)
	if err != nil {
		return err
	}
	defer sdk.Close()
	l.sdk = sdk
	trace, traceWriter := io.Pipe()
	defer trace.Close()
	go func() { traceWriter.CloseWithError(l.writeTrace(traceWriter, parameters)) }()
	report, err := loadgen.Run(ctx, sdk, trace, options)
	if report == nil {
		return err
	}
	fmt.Printf("The %s:\n", l.name)
	report.WriteText(os.Stdout)
	if report.FailedOperations > 0 {
		return errors.Join(err, fmt.Errorf("%d operations of the %s failed", report.FailedOperations, l.name))
	}
	return err
}

// writeTrace writes whole lines of the standard workload until endTrace.
func (l *unrecordedLoad) writeTrace(output io.Writer, parameters workload.Parameters) error {
	generated, generatedWriter := io.Pipe()
	defer generated.Close()
	go func() { generatedWriter.CloseWithError(workload.Generate(generatedWriter, parameters)) }()
	lines, buffered := bufio.NewReaderSize(generated, workload.MaxLineSize), bufio.NewWriter(output)
	for !l.isStopped.Load() {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil {
			_, err = buffered.Write(line)
		}
		if err != nil {
			return err
		}
	}
	return buffered.Flush()
}

func (l *unrecordedLoad) waitUntilPrepared() error {
	if l == nil {
		return nil
	}
	select {
	case <-l.prepared:
		return nil
	case <-l.finished:
		return l.err
	}
}

func (l *unrecordedLoad) startLoad() {
	if l != nil {
		l.startOnce.Do(func() {
			log.Printf("starting the %s", l.name)
			close(l.started)
		})
	}
}

func (l *unrecordedLoad) endTrace() { l.isStopped.Store(true) }

// stopLoad returns once the generator has finished the operations that it has read, and checked its final state.
func (l *unrecordedLoad) stopLoad() error {
	if l == nil {
		return nil
	}
	l.endTrace()
	l.startLoad()
	<-l.finished
	return l.err
}
