// Command statements times statements against the length of the history, on a devnet whose
// archive is in SeaweedFS with a delay on each request. journal/statements.md has its results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/receipt"
)

const sampleCount = 5

var (
	binaryPath   = flag.String("binary", "bin/tessera", "the tessera executable")
	receiptCount = flag.Int("receipts", 5000, "live receipts")
	hotPercent   = flag.Int("hot-percent", 100, "share of the receipts that get most trades")
	rate         = flag.Int("rate", 4000, "transfers per second")
	seconds      = flag.Int("seconds", 20, "duration of the load")
	delay        = flag.Duration("delay", 30*time.Millisecond, "added to each request to the bucket")
	usesBucket   = flag.Bool("bucket", true, "keep the history in object storage, and 1 MiB of it locally")
)

func main() {
	flag.Parse()
	if err := runExperiment(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "statements-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	s3test.SetCredentials()
	server, err := s3test.StartServer(ctx, directory)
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
	profile, flags := filepath.Join(directory, "profile"), ""
	if *usesBucket {
		flags = fmt.Sprintf("--archive-url '%s' --retention-size 1MiB", proxy.FormatURL("history"))
	}
	runScript := func(script string) ([]byte, error) {
		command := exec.CommandContext(ctx, "sh", "-ec", strings.ReplaceAll(script, "TESSERA", *binaryPath+" --dir "+profile))
		command.Stderr = os.Stderr
		return command.Output()
	}
	defer func() { _, _ = runScript("TESSERA devnet down") }()
	if _, err := runScript(fmt.Sprintf(`TESSERA devnet up --detach --ledgers 2 %s
		TESSERA bench generate --ledgers 2 --receipts %d --hot-percent %d --only-orders --rate %d --seconds %d | TESSERA bench run --trace - >&2`,
		flags, *receiptCount, *hotPercent, *rate, *seconds)); err != nil {
		return err
	}
	loadEnd := time.Now()
	exposure, err := runScript("sleep 20; TESSERA exposure 0 --json")
	if err != nil {
		return err
	}
	openColdClient := func() (*client.Client, error) {
		if _, err := runScript("TESSERA devnet down; TESSERA devnet up --detach; sleep 1"); err != nil {
			return nil, err
		}
		return client.Open(profile)
	}
	return errors.Join(timeStatements(ctx, openColdClient, exposure, loadEnd, &requestCount), printStoredBytes(ctx, server))
}

// timeStatements asks for evenly spaced times in the first half of the load, whose blocks have left the disks.
// All replicas restart before each, which empties their caches. Its owners are those with the most and with the median number of receipts.
func timeStatements(ctx context.Context, openColdClient func() (*client.Client, error), exposure []byte, loadEnd time.Time, requestCount *atomic.Int64) error {
	var listed struct {
		Receipts []struct{ Owner receipt.PublicKey }
	}
	if err := json.Unmarshal(exposure, &listed); err != nil {
		return err
	}
	counts := map[receipt.PublicKey]int{}
	var owners []receipt.PublicKey
	for _, exposed := range listed.Receipts {
		counts[exposed.Owner]++
		if counts[exposed.Owner] == 1 {
			owners = append(owners, exposed.Owner)
		}
	}
	slices.SortFunc(owners, func(a, b receipt.PublicKey) int { return counts[b] - counts[a] })
	for caseIndex, name := range []string{"stock", "median owner", "largest owner"} {
		var durations []time.Duration
		var rowCount int
		var totalRequests int64
		for index := range sampleCount {
			span := time.Duration(*seconds) * time.Second / 2
			asOf := loadEnd.Add(-span - span*time.Duration(3*index+caseIndex+1)/(3*sampleCount+2))
			sdk, err := openColdClient()
			if err != nil {
				return err
			}
			requestCount.Store(0)
			start := time.Now()
			rowCount, err = readStatement(ctx, sdk, []receipt.PublicKey{{}, owners[len(owners)/2], owners[0]}[caseIndex], asOf)
			durations, totalRequests = append(durations, time.Since(start).Round(time.Millisecond)), totalRequests+requestCount.Load()
			sdk.Close()
			if err != nil {
				return err
			}
		}
		slices.Sort(durations)
		fmt.Printf("%s: %d rows, median %v, all %v, %d requests each\n", name, rowCount, durations[sampleCount/2], durations, totalRequests/sampleCount)
	}
	return nil
}

// readStatement reads the stock if owner is zero.
func readStatement(ctx context.Context, sdk *client.Client, owner receipt.PublicKey, asOf time.Time) (rowCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var scope client.StatementScope
	if owner == (receipt.PublicKey{}) {
		var stock client.StockStatement
		stock, err = sdk.GetStock(ctx, asOf)
		scope, rowCount = stock.StatementScope, len(stock.Rows)
	} else {
		var holdings client.HoldingsStatement
		holdings, err = sdk.GetHoldingsStatement(ctx, client.Owner{PublicKey: owner}, sdk.ListLedgers(ctx), asOf)
		scope, rowCount = holdings.StatementScope, len(holdings.Holdings)
	}
	if err == nil && len(scope.Missing) > 0 {
		err = fmt.Errorf("the statement lacks %+v", scope.Missing)
	}
	return rowCount, err
}

func printStoredBytes(ctx context.Context, server *s3test.Server) error {
	objects, err := server.NewClient()
	if err != nil {
		return err
	}
	var totalBytes, checkpointBytes int64
	for object := range objects.ListObjects(ctx, s3test.BucketName, minio.ListObjectsOptions{Recursive: true}) {
		totalBytes, err = totalBytes+object.Size, errors.Join(err, object.Err)
		if strings.Contains(object.Key, "/checkpoint") {
			checkpointBytes += object.Size
		}
	}
	fmt.Printf("the bucket has %d bytes, of which %d are checkpoints\n", totalBytes, checkpointBytes)
	return err
}
