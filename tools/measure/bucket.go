package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	coldLookupRepeatCount = 3
	diskSampleCount       = 8
	// quietDuration without a request shows that the replicas have finished the checks after their start.
	quietDuration = time.Second
)

var replicaPrefixPattern = regexp.MustCompile(`ledger-\d+-[0-9a-f]+/replica-\d`)

// objectStorage is the S3 server of flag -bucket.
type objectStorage struct {
	server *s3test.Server
	proxy  *s3test.Proxy

	mutex sync.Mutex
	// requestCounts is by replica.
	requestCounts map[string]int
}

func startObjectStorage(ctx context.Context, directory string) (*objectStorage, error) {
	s3test.SetCredentials()
	server, err := s3test.StartServer(ctx, directory)
	if err != nil {
		return nil, err
	}
	s := &objectStorage{server: server, proxy: s3test.StartProxy(server), requestCounts: map[string]int{}}
	s.proxy.SetFault(func(_ http.ResponseWriter, request *http.Request) bool {
		s.mutex.Lock()
		s.requestCounts[replicaPrefixPattern.FindString(request.URL.Path+request.URL.Query().Get("prefix"))]++
		s.mutex.Unlock()
		time.Sleep(*bucketDelay)
		return false
	})
	return s, nil
}

func (s *objectStorage) stop() {
	s.proxy.Close()
	s.server.Stop()
}

// takeRequestCounts returns those of the busiest replica and of all, since the last call.
func (s *objectStorage) takeRequestCounts() (maxCount, totalCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, count := range s.requestCounts {
		maxCount, totalCount = max(maxCount, count), totalCount+count
	}
	clear(s.requestCounts)
	return maxCount, totalCount
}

// evictPageCache makes the server read its files from the disk.
func (s *objectStorage) evictPageCache() error {
	return filepath.WalkDir(s.server.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".dat" {
			return nil // The server may have removed a file.
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}

type bucketFigures struct {
	// StoredMiB is the server's disk space, for all replicas.
	StoredMiB int64 `json:"stored_mib"`
	// LocalHistoryMiB has the log, archive and index of one replica of the busiest ledger, at equal intervals.
	LocalHistoryMiB []int64 `json:"local_history_mib,omitempty"`
	// ReplicaRequests is the median of the most requests that one replica has sent for a lookup, and Requests that of their sum.
	ReplicaRequests map[string]int `json:"requests_of_one_replica,omitempty"`
	Requests        map[string]int `json:"requests,omitempty"`
}

func (n *network) newBucketFigures() *bucketFigures {
	figures := &bucketFigures{ReplicaRequests: map[string]int{}, Requests: map[string]int{}}
	if n.objects != nil {
		figures.StoredMiB = sumValues(measureDisk(n.objects.server.Directory)) >> 20
	}
	return figures
}

// runLocalDisk is runSteady with samples of one replica's disk.
func runLocalDisk(ctx context.Context, n *network, p parameters, result *summary) error {
	var samples []int64
	directory := n.GetReplicaStatus(ctx, proof.ReplicaID{Ledger: busiestLedger}).DataDirectory
	_, err := n.runLoad(ctx, n.getNextWorkload(p.rate, p.seconds), result, func() error {
		for len(samples) < diskSampleCount && timing.Sleep(ctx, convertSeconds(p.seconds)/diskSampleCount) {
			sizes := measureDisk(directory)
			samples = append(samples, (sizes[".log"]+sizes[".archive"]+sizes[".postings"]+sizes[".tmp"])>>20)
		}
		return nil
	})
	result.Bucket = n.newBucketFigures()
	result.Bucket.LocalHistoryMiB = samples
	return err
}

// waitForHistory polls /ready of the busiest ledger's replicas.
func (n *network) waitForHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for index := uint8(0); index < proof.ReplicaCount; {
		response, err := http.Get("http://" + n.GetReplicaStatus(ctx, proof.ReplicaID{Ledger: busiestLedger, Index: index}).MonitorAddress + "/ready")
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			index++
		} else if !timing.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("replica %d of the busiest ledger lacks history: %w", index, ctx.Err())
		}
	}
	return nil
}

// emptyCaches restarts the replicas of the first order's ledgers without their local index.
func (n *network) emptyCaches(ctx context.Context) error {
	var restarts errgroup.Group
	for _, status := range n.GetStatus(ctx) {
		if !slices.Contains([]label.LedgerID{busiestLedger, secondLedger}, status.Ledger) {
			continue
		}
		restarts.Go(func() error {
			err := n.StopReplica(status.ReplicaID)
			runs, _ := filepath.Glob(filepath.Join(status.DataDirectory, "archive", "*.postings"))
			for _, path := range runs {
				err = errors.Join(err, os.Remove(path))
			}
			return errors.Join(err, n.StartReplica(status.ReplicaID))
		})
	}
	if err := errors.Join(restarts.Wait(), n.WaitUntilReady(ctx), n.waitForHistory(ctx)); err != nil {
		return err
	}
	for totalCount := 1; totalCount > 0 && timing.Sleep(ctx, quietDuration); {
		_, totalCount = n.objects.takeRequestCounts()
	}
	return n.objects.evictPageCache()
}

func (t lookupTarget) exportTradeProof(ctx context.Context, sdk *client.Client) error {
	_, err := sdk.ExportTradeProof(ctx, t.order.ID)
	return err
}

// runColdLookups times the lookups of the network's oldest order, each after emptyCaches.
func runColdLookups(ctx context.Context, n *network, _ parameters, result *summary) error {
	result.Lookups, result.Bucket = n.newLookupFigures(ctx), n.newBucketFigures()
	findBlockByTime := func(ctx context.Context, _ *client.Client) error {
		auditor, err := client.Open(n.Directory)
		if err != nil {
			return err
		}
		defer auditor.Close()
		query, _ := json.Marshal(n.firstOrder.order.ID.Deadline()) // It is an integer.
		_, err = auditor.QueryMatching(ctx, busiestLedger, auditquery.QueryHeightBefore, query)
		return err
	}
	for name, lookUp := range map[string]func(context.Context, *client.Client) error{
		"order_status": n.firstOrder.readOrderStatus, "history": n.firstOrder.readHistory,
		"trade_proof": n.firstOrder.exportTradeProof, "block_by_time": findBlockByTime,
	} {
		var maxCounts, totalCounts []int
		err := result.Lookups.addMedian(name, coldLookupRepeatCount, func() (time.Duration, error) {
			duration, err := n.timeColdLookup(ctx, lookUp)
			maxCount, totalCount := n.objects.takeRequestCounts()
			maxCounts, totalCounts = append(maxCounts, maxCount), append(totalCounts, totalCount)
			if err == nil && totalCount == 0 {
				err = fmt.Errorf("the first order is still on the disks after %d transfers; run more, or lower the retention size", n.transferCount)
			}
			return duration, err
		})
		if err != nil {
			return err
		}
		slices.Sort(maxCounts)
		slices.Sort(totalCounts)
		result.Bucket.ReplicaRequests[name], result.Bucket.Requests[name] = maxCounts[len(maxCounts)/2], totalCounts[len(totalCounts)/2]
	}
	n.addLookupRatios(result.Lookups)
	return nil
}

// timeColdLookup includes the connections of a new client.
func (n *network) timeColdLookup(ctx context.Context, lookUp func(context.Context, *client.Client) error) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := n.emptyCaches(ctx); err != nil {
		return 0, err
	}
	reader, err := n.newParticipant("lookups")
	if err != nil {
		return 0, err
	}
	defer reader.Client.Close()
	n.objects.takeRequestCounts()
	start := time.Now()
	err = lookUp(ctx, reader.Client)
	return time.Since(start), err
}
