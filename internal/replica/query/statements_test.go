package query

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestReplaysAreLimitedAndLeaveSlotsForOtherQueries(t *testing.T) {
	service, host := newTestService(new(fakeReplica))
	startCounts := map[cost]int{}
	submitQueries := func(key byte, class cost, count int) {
		client := looptest.NewClient(session.Client{Key: receipt.PublicKey{key}}, 1<<20)
		for range count {
			service.submitJob(job{Reply: client.Reply, class: class, serve: func(j job) time.Duration {
				startCounts[class]++
				service.runInBackground(j.Reply, class, func() {}, func() time.Duration { return 0 })
				return 0
			}})
		}
	}
	const replayClass = costArchive | costReplay
	submitQueries(1, replayClass, 3)
	firstCount := startCounts[replayClass]
	submitQueries(2, replayClass, 3)
	submitQueries(1, costArchive, 1)
	if firstCount != maxClientReplays || startCounts[replayClass] != maxReplays || startCounts[costArchive] != 1 {
		t.Fatalf("%d replays of one certificate and %v of all have started, expected %d, %d and the other query", firstCount, startCounts, maxClientReplays, maxReplays)
	}
	for host.FinishTasks() > 0 {
		service.ServeDeferred()
	}
	if startCounts[replayClass] != 6 {
		t.Errorf("%d replays have started in the end, expected 6", startCounts[replayClass])
	}
}

func TestBusyLedgerDefersCheckpoints(t *testing.T) {
	service, host := newTestService(new(fakeReplica))
	for _, test := range []struct{ bytesPerSecond, expectedFactor int64 }{{minBusyBytesPerSecond, busyCheckpointFactor}, {minBusyBytesPerSecond / 2, 1}} {
		for range 20 {
			host.AdvanceTime(time.Second / 8)
			service.RecordBlock(int(test.bytesPerSecond/8), 1)
		}
		if actual := service.checkpoints.intervalBytes; actual != test.expectedFactor*minCheckpointIntervalBytes {
			t.Errorf("at %d bytes/s the interval is %d bytes, expected %d times the minimum", test.bytesPerSecond, actual, test.expectedFactor)
		}
	}
}
