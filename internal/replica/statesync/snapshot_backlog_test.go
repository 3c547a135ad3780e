package statesync

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
)

// discardedFile is a data file and its writer.
type discardedFile struct {
	storagetypes.DataFile
	source *fakeSource
}

func (f discardedFile) AppendChunk(chunk []byte) error         { return f.source.AppendChunk(chunk) }
func (f discardedFile) Commit() (storagetypes.DataFile, error) { return f, nil }
func (discardedFile) Close() error                             { return nil }
func (discardedFile) Release()                                 {}
func (discardedFile) Description() *storagetypes.FileDescription {
	return new(storagetypes.FileDescription)
}

func (f *fakeSource) CreateDataFile(storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
	return discardedFile{source: f}, nil
}

func newIncrementalSnapshotter(t *testing.T) (*Snapshotter, *fakeSource, *looptest.Host) {
	host := looptest.NewHost()
	snapshotter, source := newTestSnapshotter(t, host.Loop)
	t.Cleanup(snapshotter.Close)
	return snapshotter, source, host
}

// The first checkpoint after an upgrade moves all tombstones, which can take many minutes.
func TestLongCheckpointNeitherShedsOrdersNorDelaysCommits(t *testing.T) {
	const laterCount = 10 * maxWritesInMemory
	snapshotter, source, host := newIncrementalSnapshotter(t)
	snapshotter.captureState()
	first := snapshotter.writes[0]
	first.task.runSteps(scopeIncrement, maxChunksPerTask)
	first.isRunning = true
	for count := range int64(laterCount) {
		source.growState(t, count<<10)
		snapshotter.captureState()
		snapshotter.Advance()
		host.FinishTasks()
		err := snapshotter.CheckProgress()
		if err != nil || source.isCommitted {
			t.Fatalf("after %d checkpoints, the error is %v and isCommitted is %t, expected nil and false", count, err, source.isCommitted)
		}
	}
	first.isRunning = false
	for range laterCount + 1 {
		snapshotter.Advance()
		host.FinishTasks()
	}
	if len(snapshotter.writes) > 1 || host.Loop.Err() != nil {
		t.Errorf("%d writes remain and the error is %v, expected at most the paced one", len(snapshotter.writes), host.Loop.Err())
	}
}

// A replay captures checkpoints without running background tasks.
func TestCheckpointBacklogIsBounded(t *testing.T) {
	snapshotter, source, _ := newIncrementalSnapshotter(t)
	for range 2 * maxQueuedWrites {
		snapshotter.captureState()
		if percent := snapshotter.computeBacklogPercent(); percent > 100 {
			t.Fatalf("the backlog is %d%% of the limit", percent)
		}
	}
	if !source.isCommitted {
		t.Error("no snapshot was completed")
	}
}

func TestCheckpointIntervalFollowsTheStateSize(t *testing.T) {
	snapshotter, source, _ := newIncrementalSnapshotter(t)
	for _, test := range []struct{ stateMiB, expectedMiB int64 }{{0, 8}, {20, 32}, {70, 64}} {
		source.growState(t, test.stateMiB<<20)
		if interval := snapshotter.computeIntervalBytes(); interval != test.expectedMiB<<20 {
			t.Errorf("with a state of %d MiB, the interval is %d bytes, expected %d MiB", test.stateMiB, interval, test.expectedMiB)
		}
	}
}
