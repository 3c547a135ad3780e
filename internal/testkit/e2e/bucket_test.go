package e2e

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/proof"
)

func TestBucketOutlastsDisksAndRepairsItself(t *testing.T) {
	t.Parallel()
	n := startBucketNetwork(t, s3test.NewStorage(t))
	n.addSample()
	n.evictSamples()
	n.runCommand("replica", "backup", "--config", n.ConfigPath(proof.ReplicaID{}), "--output", "backup")
	n.addSample()
	n.evictSamples()

	for index, whileDown := range map[uint8]func(dataDirectory string){
		1: func(string) {},
		2: func(string) {
			n.runCommand("replica", "restore", "--config", n.ConfigPath(proof.ReplicaID{Index: 2}), "--input", "backup")
		},
	} {
		storedHeight, objects := uint64(n.readMetric(index, "bucket_height")), n.listObjects(index, "blocks/")
		n.restartReplica(index, func(dataDirectory string) {
			requireNoError(t, os.RemoveAll(dataDirectory))
			whileDown(dataDirectory)
		})
		n.requireWholeHistory()
		if index == 1 && n.getFirstLocalHeight(index) <= storedHeight || !slices.Equal(n.listObjects(index, "blocks/")[:len(objects)], objects) {
			t.Fatalf("replica %d has copied or uploaded blocks below height %d, which its bucket had", index, storedHeight)
		}
	}

	// Each replica has other damage at the same time.
	for index, damage := range []struct{ kind, directory string }{{"deleted", "blocks/"}, {"truncated", "tables/"}, {"corrupted", "index/"}} {
		n.restartReplica(uint8(index), func(string) {
			s3test.Damages[damage.kind](n.objects, n.listObjects(uint8(index), damage.directory)[0])
		})
	}
	n.requireWholeHistory()
	for index := range uint8(3) {
		if n.countLogLines(index, "damaged or missing") == 0 {
			t.Errorf("replica %d has not noticed the damage", index)
		}
	}
	n.requireContiguousObjects()

	configPath, _ := killAndLocateData(t, n.Network, 3)
	config := n.loadConfig(3)
	config.ArchiveURL = ""
	requireNoError(t, config.WriteFile(configPath))
	requireContains(t, n.requireExitCode(1, "replica", "start", "--config", configPath).stderr, "archive_url is not set")
}

func TestFailingBucketStopsNoOrderAndLosesNothing(t *testing.T) {
	t.Parallel()
	n := startBucketNetwork(t, s3test.RequireServer(t))
	proxy := n.objects.Proxy
	n.addSample()
	n.evictSamples()
	var faultCount atomic.Int64
	for index, fault := range []s3test.Fault{
		func(response http.ResponseWriter, _ *http.Request) bool {
			faultCount.Add(1)
			response.WriteHeader(http.StatusServiceUnavailable)
			return true
		},
		func(_ http.ResponseWriter, request *http.Request) bool {
			faultCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
			select {
			case <-request.Context().Done():
			case <-time.After(10 * time.Second):
			}
			panic(http.ErrAbortHandler)
		},
		nil,
	} {
		earlierCount := faultCount.Load() + proxy.FailedCount.Load()
		proxy.SetFault(fault)
		if fault == nil {
			n.objects.Server.Stop()
		}
		for restarted := range uint8(proof.ReplicaCount) { // This empties the caches.
			n.restartReplica(restarted, func(string) {})
		}
		if index == 2 {
			n.wipeReplica(3)
		}
		n.growUntil("a backlog", func() bool {
			return n.readMetric(0, "bucket_backlog_bytes") > 0 && n.readMetric(0, "bucket_unavailable") == 1
		})
		if n.querySample(0, n.samples[0]) == nil || n.querySample(3, n.samples[0]) == nil || faultCount.Load()+proxy.FailedCount.Load() == earlierCount {
			t.Fatalf("fault %d had no effect", index)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		outcome, err := n.sdk.GetOutcome(ctx, n.samples[0].ID)
		cancel()
		if errors.Is(err, client.ErrPruned) || errors.Is(err, client.ErrNotFound) || outcome.Status == client.Refused {
			t.Fatalf("during fault %d, a saved transfer has the outcome %v with error %v", index, outcome.Status, err)
		}
		ctx, cancel = context.WithTimeout(t.Context(), time.Second)
		_, err = n.sdk.ExportTradeProof(ctx, n.samples[0].ID)
		cancel()
		if !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("during fault %d, the proof of a saved transfer has error %v, expected a retryable one", index, err)
		}
		n.addSample()
	}
	requireNoError(t, n.objects.Server.Start(t.Context()))
	n.evictSamples()
	n.requireWholeHistory()
	n.requireContiguousObjects()
	for index := range uint8(proof.ReplicaCount) {
		if n.countLogLines(index, s3test.Secret) > 0 || n.countLogLines(index, "will be repeated") == 0 {
			t.Errorf("the log of replica %d has the secret key, or no failure", index)
		}
	}
}

func TestReplicasKilledDuringUploadsLoseNothing(t *testing.T) {
	t.Parallel()
	n := startBucketNetwork(t, s3test.RequireServer(t))
	for index, suffix := range []string{".archive", ".table", ".postings", ".b"} {
		n.addSample()
		id := proof.ReplicaID{Index: uint8(index)}
		var isKilled atomic.Bool
		n.objects.Proxy.SetFault(func(_ http.ResponseWriter, request *http.Request) bool {
			isTarget := strings.Contains(request.URL.Path, "/ledger-0-") && strings.Contains(request.URL.Path, "/replica-"+string('0'+id.Index)+"/")
			if isTarget && request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, suffix) && !isKilled.Load() {
				isKilled.Store(n.KillReplica(id) == nil)
			}
			return false
		})
		n.growUntil("an upload of "+suffix, isKilled.Load)
		if index%2 == 0 {
			n.restartReplica(id.Index, func(string) {})
		} else {
			n.wipeReplica(id.Index)
		}
		n.requireWholeHistory()
	}
	n.evictSamples()
	for index := range uint8(proof.ReplicaCount) {
		n.restartReplica(index, func(string) {})
	}
	n.requireWholeHistory()
	n.requireContiguousObjects()
}

func TestLostBucketIsRepairedDespiteALyingPeer(t *testing.T) {
	t.Parallel()
	user, objects := newProfile(t), s3test.NewStorage(t)
	options := devnet.Options{LedgerCount: 2, Policies: proof.DefaultPolicies(), ArchiveURL: objects.URL}
	requireNoError(t, options.RetentionSize.Set(localArchiveSize))
	cluster, err := chaos.StartCluster(newContext(t), user.directory, options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	n := &bucketNetwork{owner: user.newOwner(), Network: cluster.Network, objects: objects}
	n.addSample()
	n.evictSamples()
	// Replica 1 is the first source of replica 0. With replica 2 down, no two honest peers can vouch for a block.
	endLies, err := cluster.InjectFault(newContext(t), chaos.Fault{Kind: chaos.LyingReplica, Target: "0/1", Behavior: "false-snapshots"})
	requireNoError(t, err)
	requireNoError(t, n.KillReplica(proof.ReplicaID{Index: 2}))
	n.restartReplica(0, func(string) {
		for _, name := range n.listObjects(0, "") {
			objects.DeleteObject(name)
		}
	})
	waitUntilWithTimeout(t, 3*waitTimeout, func() error { return n.querySample(0, n.samples[0]) })
	if n.countLogLines(0, "damaged or missing") == 0 || n.readMetric(1, `bucket_events_total{kind="read_bytes"`) == 0 {
		t.Fatal("the loss was not noticed, or the liar was not asked for a block")
	}
	requireNoError(t, errors.Join(n.StartReplica(proof.ReplicaID{Index: 2}), endLies()))
	n.requireWholeHistory()
	n.requireContiguousObjects()
}

func TestArchivesOfEarlierReleasesMoveToABucket(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/killed_networks/*")
	if len(paths) == 0 {
		t.Fatalf("no fixture in testdata/killed_networks: %v", err)
	}
	objects := s3test.NewStorage(t) // The networks share one URL.
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			user := startReleasedNetwork(t, path)
			network, err := devnet.Open(user.directory)
			requireNoError(t, err)
			network.Executable = executablePath
			n := &bucketNetwork{owner: user.newOwner(), Network: network, objects: objects}
			n.growUntil("an archive file", func() bool {
				names, _ := filepath.Glob(filepath.Join(n.loadConfig(0).DataDirectory, "archive", "*.archive"))
				return len(names) > 0
			})
			expected := n.readFirstEvents(0)
			for index := range uint8(proof.ReplicaCount) {
				config := n.loadConfig(index)
				config.ArchiveURL = objects.URL
				requireNoError(t, errors.Join(config.RetentionSize.Set(localArchiveSize), config.WriteFile(n.ConfigPath(proof.ReplicaID{Index: index}))))
				n.restartReplica(index, func(string) {})
			}
			n.evictSamples()
			n.wipeReplica(0)
			n.requireWholeHistory()
			if actual := n.readFirstEvents(0); actual != expected {
				t.Fatalf("the first blocks have %d bytes of other events, expected %d", len(actual), len(expected))
			}
			n.requireContiguousObjects()
		})
	}
}
