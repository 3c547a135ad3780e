package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// The samples are evenly spaced over the load.
	sampleCount = 7
	// samplePause is inserted into the trace's schedule at each sample.
	samplePause = 3 * time.Second
	// fillerCount reads push the transfers before a sample out of the load generator's lookahead.
	fillerCount = loadgen.LookaheadCount + 1024
)

func prepareNetwork(ctx context.Context) error {
	server, err := s3test.StartServer(ctx, *directory)
	if err != nil {
		return err
	}
	defer server.Stop()
	proxy := s3test.StartProxy(server)
	defer proxy.Close()
	var requestCount atomic.Int64
	proxy.SetFault(func(http.ResponseWriter, *http.Request) bool {
		requestCount.Add(1)
		time.Sleep(*delay)
		return false
	})
	counter := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, requestCount.Swap(0)) }))
	defer counter.Close()
	if err := newCommand(fmt.Sprintf("devnet up --detach --ledgers %d --retention-size 1MiB --archive-url %s", *ledgerCount, proxy.FormatURL("history"))).Run(); err != nil {
		return err
	}
	network := preparedNetwork{RequestCountURL: counter.URL}
	network.Samples, err = runLoad(ctx)
	if err != nil {
		return err
	}
	timing.Sleep(ctx, 20*time.Second) // The last files leave the disks.
	network.Owners, err = findOwners()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(network)
	if err := errors.Join(err, newCommand("devnet down").Run(), printStoredBytes(ctx, server), os.WriteFile(joinPath("prepared.json"), encoded, 0o600)); err != nil {
		return err
	}
	log.Print("prepared")
	<-ctx.Done()
	return nil
}

func runLoad(ctx context.Context) ([]sample, error) {
	generator := newCommand(fmt.Sprintf("bench generate --ledgers %d --receipts %d --only-orders --rate %d --seconds %d", *ledgerCount, *receiptCount, *rate, *transferCount / *rate))
	runner := newCommand("bench run --trace -")
	runner.Stdout, runner.Stderr = os.Stderr, nil
	trace, traceErr := generator.StdoutPipe()
	input, inputErr := runner.StdinPipe()
	progress, progressErr := runner.StderrPipe()
	if err := errors.Join(traceErr, inputErr, progressErr, generator.Start(), runner.Start()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var finishedCount atomic.Int64
	go func() {
		defer cancel()
		for lines := bufio.NewScanner(progress); lines.Scan(); {
			var count int64
			if _, err := fmt.Sscanf(lines.Text(), "load: %d operations finished (+0), 0 running", &count); err == nil {
				finishedCount.Store(count)
			}
			fmt.Fprintln(os.Stderr, lines.Text())
		}
	}()
	samples, err := copyTrace(input, workload.NewReader(trace), func(count int64) error {
		for finishedCount.Load() < count && timing.Sleep(ctx, 50*time.Millisecond) {
		}
		return ctx.Err()
	})
	err = errors.Join(err, input.Close(), trace.Close())
	<-ctx.Done()
	return samples, errors.Join(err, runner.Wait(), generator.Wait())
}

// traceReplay knows only the trace.
type traceReplay struct {
	sample
	owners map[int64]int64
}

func (r *traceReplay) moveReceipt(number, owner int64, ledger int) {
	if owner == workload.Absent {
		owner = r.owners[number]
	}
	r.owners[number] = owner
	for name, ownerNumber := range ownerNumbers {
		delete(r.Holdings[name], number)
		if owner == ownerNumber {
			r.Holdings[name][number] = ledger
		}
	}
}

func (r *traceReplay) takeSample() sample {
	taken := sample{Time: time.Now(), Holdings: map[string]map[int64]int{}, Stock: maps.Clone(r.Stock)}
	for name, holdings := range r.Holdings {
		taken.Holdings[name] = maps.Clone(holdings)
	}
	return taken
}

// copyTrace gives each receipt its own quantity, and each of ownerNumbers a receipt that names it. For a sample, it waits until all earlier transfers are saved.
func copyTrace(destination io.Writer, trace *workload.Reader, waitForTransfers func(count int64) error) (samples []sample, _ error) {
	const issueFormat = `{"op":"issue","receipt":%d,"ledger":%d,"owner":%d,"commodity":%q,"grade":%q,"quantity_g":%d}` + "\n"
	output := bufio.NewWriter(destination)
	replay := traceReplay{sample{Holdings: map[string]map[int64]int{}, Stock: map[int]uint64{}}, map[int64]int64{}}
	for name, owner := range ownerNumbers {
		replay.Holdings[name] = map[int64]int{}
		fmt.Fprintf(output, issueFormat, int64(*receiptCount+len(replay.Holdings)), 0, owner, "marker", fmt.Sprint(owner), 1)
	}
	var line workload.Operation
	for timedCount := int64(0); ; {
		if err := trace.ReadOperation(&line); errors.Is(err, io.EOF) {
			return samples, output.Flush()
		} else if err != nil {
			return nil, err
		}
		if line.Type == workload.Issue {
			grams := uint64(lotGrams + line.Receipt)
			fmt.Fprintf(output, issueFormat, line.Receipt, line.Ledger, line.Owner, line.Commodity, line.Grade, grams)
			replay.moveReceipt(line.Receipt, line.Owner, line.Ledger)
			replay.Stock[line.Ledger] += grams
			continue
		}
		if len(samples) < sampleCount && timedCount == int64(*transferCount*(len(samples)+1)/(sampleCount+1)) {
			for index := range fillerCount {
				fmt.Fprintf(output, `{"op":"read","receipt":%d,"at_us":%d}`+"\n", index%*receiptCount, line.AtMicroseconds+int64(len(samples))*samplePause.Microseconds())
			}
			if err := errors.Join(output.Flush(), waitForTransfers(timedCount+fillerCount*int64(len(samples)))); err != nil {
				return nil, err
			}
			samples = append(samples, replay.takeSample())
		}
		fmt.Fprintf(output, `{"op":%q,"receipts":[%d],"to_ledger":%d,"to_owner":%d`, line.Type, line.Receipts[0], line.ToLedger, line.ToOwner)
		if line.IsTimed() {
			timedCount++
			fmt.Fprintf(output, `,"at_us":%d`, line.AtMicroseconds+int64(len(samples))*samplePause.Microseconds())
		}
		fmt.Fprintln(output, "}")
		replay.moveReceipt(line.Receipts[0], line.ToOwner, line.ToLedger)
	}
}

// findOwners is needed because the load generator's keys are random.
func findOwners() (map[string]receipt.PublicKey, error) {
	var exposure struct {
		Receipts []struct {
			Kind  string
			Owner receipt.PublicKey
		}
	}
	encoded, err := newCommand("exposure 0 --json").Output()
	err = errors.Join(err, json.Unmarshal(encoded, &exposure))
	owners := map[string]receipt.PublicKey{}
	for _, exposed := range exposure.Receipts {
		for name, number := range ownerNumbers {
			if exposed.Kind == fmt.Sprint("marker/", number) {
				owners[name] = exposed.Owner
			}
		}
	}
	return owners, err
}

func printStoredBytes(ctx context.Context, server *s3test.Server) error {
	objects, err := server.NewClient()
	if err != nil {
		return err
	}
	var totalBytes, checkpointBytes, checkpointCount int64
	for object := range objects.ListObjects(ctx, s3test.BucketName, minio.ListObjectsOptions{Recursive: true}) {
		totalBytes, err = totalBytes+object.Size, errors.Join(err, object.Err)
		if strings.Contains(object.Key, "/checkpoint") {
			checkpointBytes += object.Size
		}
		if strings.Contains(object.Key, "/checkpoints/") {
			checkpointCount++
		}
	}
	fmt.Printf("the bucket has %d bytes, of which %d are %d checkpoints\n", totalBytes, checkpointBytes, checkpointCount)
	return err
}
