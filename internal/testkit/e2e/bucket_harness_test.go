package e2e

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/replica/server"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	localArchiveSize = "1MiB"
	// sampleLifetime is short, because only an expired order has to be found in the archive.
	sampleLifetime = 20 * time.Second
)

// bucketNetwork is a devnet of two ledgers whose ledger 0 grows a history.
type bucketNetwork struct {
	owner
	*devnet.Network
	objects *s3test.Storage
	// samples are saved transfers to ledger 0, in the order of their blocks.
	samples []*client.Request
}

func startBucketNetwork(t *testing.T, objects *s3test.Storage) *bucketNetwork {
	user, network := startDevnet(t, "--ledgers", "2", "--archive-url", objects.URL, "--retention-size", localArchiveSize)
	return &bucketNetwork{owner: user.newOwner(), Network: network, objects: objects}
}

func (n *bucketNetwork) loadConfig(index uint8) server.Config {
	config, err := n.LoadConfig(proof.ReplicaID{Index: index})
	requireNoError(n.t, err)
	return config
}

// listObjects returns the names in a directory of a replica of ledger 0.
func (n *bucketNetwork) listObjects(index uint8, directory string) []string {
	config := n.loadConfig(index)
	genesis, err := config.LoadGenesis()
	requireNoError(n.t, err)
	return n.objects.ListObjects(config.FormatArchivePrefix(genesis) + "/" + directory)
}

// readMetric returns 0 if the replica is down.
func (n *bucketNetwork) readMetric(index uint8, name string) float64 {
	response, err := http.Get("http://" + n.loadConfig(index).MonitorAddress + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^tessera_` + name + `[^ ]* (\S+)$`).FindSubmatch(text)
	if match == nil {
		return 0
	}
	value, _ := strconv.ParseFloat(string(match[1]), 64)
	return value
}

// getFirstLocalHeight returns the lowest height of a replica's segments and archive files.
func (n *bucketNetwork) getFirstLocalHeight(index uint8) uint64 {
	names, err := n.loadConfig(index).LocateVolumes().List()
	requireNoError(n.t, err)
	first := names[slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".log" || filepath.Ext(name) == ".archive" })]
	height, err := strconv.ParseUint(first[:20], 10, 64)
	requireNoError(n.t, err)
	return height
}

func (n *bucketNetwork) addSample() {
	sample, err := n.getDriver().SignTransfer([]receipt.State{n.issueReceipt(1)}, 0, client.Options{Lifetime: sampleLifetime})
	requireNoError(n.t, err)
	n.requireSaved(sample)
	n.samples = append(n.samples, sample)
}

// growUntil adds blocks until isDone. They repeat one issuance, because snapshots of a growing state would become rare.
func (n *bucketNetwork) growUntil(description string, isDone func() bool) {
	n.t.Helper()
	warrants := n.buildIssue(0, 800).Warrants
	waitUntilWithTimeout(n.t, 4*waitTimeout, func() error {
		for range 8 {
			warrants[0].Number = rand.Text() // An issuance without a new number is refused.
			_, err := n.getDriver().SubmitAsOperator(newContext(n.t), n.sdk.BuildIssue(0, warrants, client.Options{Lifetime: waitTimeout, Reference: rand.Text()}))
			requireNoError(n.t, err)
		}
		if !isDone() {
			return errors.New("expected " + description)
		}
		return nil
	})
}

// evictSamples returns once no replica has a local copy of a sample's block.
func (n *bucketNetwork) evictSamples() {
	n.t.Helper()
	var height uint64
	for _, status := range n.GetStatus(newContext(n.t))[:proof.ReplicaCount] {
		height = max(height, status.Height)
	}
	n.growUntil("the samples to leave the disks", func() bool {
		return min(n.getFirstLocalHeight(0), n.getFirstLocalHeight(1), n.getFirstLocalHeight(2), n.getFirstLocalHeight(3)) > height
	})
}

// querySample asks one replica. It returns only an error that a client retries, and fails the test on a wrong answer.
func (n *bucketNetwork) querySample(index uint8, sample *client.Request) error {
	n.t.Helper()
	id := proof.ReplicaID{Index: index}
	query, err := json.Marshal(api.HistoryQuery{ReceiptIDs: []receipt.ID{sample.InputStates[0].ID}})
	requireNoError(n.t, err)
	var history api.EventsResult
	answer, historyErr := n.sdk.QueryReplica(newContext(n.t), id, api.QueryHistory, query)
	if historyErr == nil && (json.Unmarshal(answer, &history) != nil || history.Pruned || len(history.Events) == 0) {
		n.t.Fatalf("replica %d has the history %s of a saved transfer", index, answer)
	}
	answer, requestErr := n.sdk.QueryReplica(newContext(n.t), id, api.QueryRequest, sample.ID[:])
	if requestErr == nil && len(answer) == 0 {
		n.t.Fatalf("replica %d has no request for a saved transfer", index)
	}
	for _, err := range []error{historyErr, requestErr} {
		if err != nil && !errors.Is(err, client.ErrUnavailable) {
			n.t.Fatalf("replica %d has error %v, expected a retryable one", index, err)
		}
	}
	return errors.Join(historyErr, requestErr)
}

// requireWholeHistory waits until each replica answers for every sample and has nothing to repair.
func (n *bucketNetwork) requireWholeHistory() {
	n.t.Helper()
	for index := range uint8(proof.ReplicaCount) {
		waitUntil(n.t, func() (err error) {
			for _, sample := range n.samples {
				err = errors.Join(err, n.querySample(index, sample))
			}
			for _, name := range []string{"missing_height", "bucket_damaged_blocks", "bucket_backlog_bytes", "indexing_history"} {
				if value := n.readMetric(index, name); value > 0 {
					err = errors.Join(err, fmt.Errorf("%s of replica %d is %v", name, index, value))
				}
			}
			return err
		})
	}
	for _, sample := range n.samples {
		outcome, err := n.sdk.GetOutcome(newContext(n.t), sample.ID)
		if err != nil || outcome.Status != client.Saved {
			n.t.Fatalf("a saved transfer has the outcome %v with error %v", outcome.Status, err)
		}
		_, err = n.sdk.ExportTradeProof(newContext(n.t), sample.ID)
		requireNoError(n.t, err)
	}
}

// requireContiguousObjects reads the names of the files in each replica's prefix.
func (n *bucketNetwork) requireContiguousObjects() {
	n.t.Helper()
	for index := range uint8(proof.ReplicaCount) {
		height := uint64(n.readMetric(index, "bucket_height"))
		var heights storage.HeightSet
		for _, name := range n.listObjects(index, "blocks/") {
			file, _ := storage.ParseArchiveFile(filepath.Base(name))
			heights.AddRange(file.HeightRange)
		}
		if height == 0 || !heights.ContainsRange(storage.HeightRange{FirstHeight: 1, EndHeight: height + 1}) {
			n.t.Fatalf("the objects of replica %d have the heights %v, expected 1 to %d", index, heights, height)
		}
	}
}

// restartReplica kills a replica of ledger 0, calls whileDown and starts it. It removes the local index, so that searches need the bucket.
func (n *bucketNetwork) restartReplica(index uint8, whileDown func(dataDirectory string)) {
	n.t.Helper()
	_, dataDirectory := killAndLocateData(n.t, n.Network, index)
	runs, _ := filepath.Glob(filepath.Join(dataDirectory, "archive", "*.postings"))
	for _, path := range runs {
		requireNoError(n.t, os.Remove(path))
	}
	whileDown(dataDirectory)
	requireNoError(n.t, n.StartReplica(proof.ReplicaID{Index: index}))
	waitUntil(n.t, func() error {
		if n.readMetric(index, "ready") == 0 {
			return fmt.Errorf("replica %d does not vote", index)
		}
		return nil
	})
}

func (n *bucketNetwork) wipeReplica(index uint8) {
	n.t.Helper()
	n.restartReplica(index, func(dataDirectory string) { requireNoError(n.t, os.RemoveAll(dataDirectory)) })
}

func (n *bucketNetwork) countLogLines(index uint8, text string) int {
	log, err := os.ReadFile(n.LogPath(proof.ReplicaID{Index: index}))
	requireNoError(n.t, err)
	return strings.Count(string(log), text)
}

// readFirstEvents returns the events of the first blocks, as one replica has them.
func (n *bucketNetwork) readFirstEvents(index uint8) string {
	query, err := json.Marshal(auditquery.HeightRange{Through: 64})
	requireNoError(n.t, err)
	answer, err := n.sdk.QueryReplica(newContext(n.t), proof.ReplicaID{Index: index}, auditquery.QueryEvents, query)
	requireNoError(n.t, err)
	return string(answer)
}
