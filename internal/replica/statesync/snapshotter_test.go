package statesync

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/receipt"
)

// fakeSource is the source and the store of a Snapshotter, and its one snapshot file.
type fakeSource struct {
	usesFormatVersion1 bool
	storagetypes.SnapshotWriter
	SnapshotStore
	tables      *table.Store
	records     *table.Table
	blockTime   receipt.Timestamp
	logBytes    int64
	chunkCount  int
	isCommitted bool
}

func (f *fakeSource) Tables() *table.Store             { return f.tables }
func (*fakeSource) CommittedHeight() uint64            { return 1 }
func (f *fakeSource) CommittedTime() receipt.Timestamp { return f.blockTime }
func (f *fakeSource) LogBytes() int64                  { return f.logBytes }
func (*fakeSource) SetPruneLimit(uint64, int64)        {}
func (f *fakeSource) UsesFormatVersion1() bool         { return f.usesFormatVersion1 }
func (*fakeSource) Close() error                       { return nil }

func (*fakeSource) ReadEntry(uint64) (storagetypes.Entry, error) { return storagetypes.Entry{}, nil }

func (f *fakeSource) CreateSnapshot(storagetypes.Entry, []byte) (storagetypes.SnapshotWriter, error) {
	return f, nil
}

func (f *fakeSource) AppendChunk([]byte) error {
	f.chunkCount++
	return nil
}

func (f *fakeSource) Commit([]storagetypes.FileDescription) error {
	f.isCommitted = true
	return nil
}

func (f *fakeSource) growState(t *testing.T, stateBytes int64) {
	f.tables.Begin()
	for f.tables.SizeBytes() < stateBytes {
		f.records.Put(binary.BigEndian.AppendUint64(nil, uint64(f.records.Len())), make([]byte, 1<<10))
	}
	err := f.tables.Commit()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestSnapshotter(t *testing.T, loop *eventloop.Loop) (*Snapshotter, *fakeSource) {
	source := &fakeSource{tables: table.NewStore(table.Options{})}
	t.Cleanup(source.tables.Close)
	source.records = source.tables.NewTable("records", 8, 1<<10)
	return NewSnapshotter(loop, SnapshotterConfig{
		Source: source, Store: source, Keyring: prooftest.NewKeyring(1), GetOldestNeededHeight: source.CommittedHeight, Options: DefaultSnapshotOptions(),
		SaveHeads: func() error { return nil },
	}), source
}

// A checkpoint changes which slots later records get, so the replay of an earlier release's log needs that release's schedule.
func TestFormatVersion1HasWindowsButNoCheckpoints(t *testing.T) {
	const period, minLogBytes = 15 * time.Second, 8 << 20
	snapshotter, source := newTestSnapshotter(t, looptest.NewHost().Loop)
	takesCheckpoint := func(elapsed time.Duration, logBytes int64) bool {
		source.blockTime, source.logBytes = source.blockTime.Add(elapsed), logBytes
		snapshotter.HandleCommit()
		return len(snapshotter.writes) > 0
	}
	source.usesFormatVersion1 = true
	if takesCheckpoint(period, minLogBytes) || takesCheckpoint(period-time.Microsecond, 2*minLogBytes) {
		t.Fatal("format version 1 took a checkpoint")
	}
	source.usesFormatVersion1 = false
	if !takesCheckpoint(0, 2*minLogBytes) {
		t.Error("the first block after format version 1 took no checkpoint, although its last window began one interval earlier")
	}
}

// pacingPeriod makes the interval of steps a whole number of milliseconds.
const pacingPeriod = 9 * time.Second

// measureWriteDelay returns how much longer than its schedule the write of a snapshot takes.
func measureWriteDelay(t *testing.T, roundDuration, congestionDuration time.Duration, idleRatio float64) time.Duration {
	host := looptest.NewHost()
	snapshotter, source := newTestSnapshotter(t, host.Loop)
	source.growState(t, 16<<20)
	snapshotter.config.Options.Period = pacingPeriod
	snapshotter.config.IsDiskCongested = func() bool { return host.Loop.Now().Sub(clock.Start) < congestionDuration }
	snapshotter.config.GetIdleCPURatio = func() float64 { return idleRatio }
	snapshotter.captureState()
	for {
		snapshotter.Advance()
		stepInterval := snapshotter.writes[0].stepInterval
		host.FinishTasks()
		if source.isCommitted {
			return host.Loop.Now().Sub(clock.Start) - time.Duration(source.chunkCount+1)*stepInterval // One step follows the increment.
		}
		host.AdvanceTime(roundDuration)
	}
}

func TestSnapshotWriteDurationIsIndependentOfRoundDuration(t *testing.T) {
	for _, roundDuration := range []time.Duration{time.Millisecond, 400 * time.Millisecond} {
		if delay := measureWriteDelay(t, roundDuration, 0, 1); delay < 0 || delay > roundDuration {
			t.Errorf("with rounds of %v, the delay is %v, expected at most one round", roundDuration, delay)
		}
	}
}

func TestCheckpointBacklogIsReportedBeforeCommitsWait(t *testing.T) {
	snapshotter, _, _ := newIncrementalSnapshotter(t)
	for count := 1; count < maxWritesInMemory; count++ {
		snapshotter.captureState()
		err := snapshotter.CheckProgress()
		if (err != nil) != (count >= maxWritesInMemory/2) {
			t.Errorf("with %d queued checkpoints, the error is %v", count, err)
		}
	}
}

func TestSnapshotWritePausesOnACongestedDisk(t *testing.T) {
	for _, test := range []struct {
		name               string
		congestionDuration time.Duration
		idleRatio          float64
		expected           time.Duration
	}{
		{"it resumes without a burst", 3 * time.Second, 1, 3 * time.Second},
		{"pauses are limited to one period", time.Minute, 1, pacingPeriod},
		{"a CPU shortage causes no pause", time.Minute, minPauseIdleRatio / 2, 0},
	} {
		if delay := measureWriteDelay(t, time.Millisecond, test.congestionDuration, test.idleRatio); delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", test.name, delay, test.expected)
		}
	}
}
