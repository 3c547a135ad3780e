package replica

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// inlineTaskHost completes a background task before it returns.
type inlineTaskHost struct{ Host }

func (inlineTaskHost) RunInBackground(work func(), done func(receipt.Timestamp)) {
	work()
	done(0)
}

type countingSnapshotWriter struct {
	storagetypes.SnapshotWriter
	chunkCount  int
	isCommitted bool
}

func (w *countingSnapshotWriter) AppendChunk([]byte) error { w.chunkCount++; return nil }
func (w *countingSnapshotWriter) Commit() error            { w.isCommitted = true; return nil }
func (w *countingSnapshotWriter) Close() error             { return nil }

// measureWriteDelay returns how much longer than its schedule the write of a snapshot takes.
func measureWriteDelay(t *testing.T, roundDuration, congestionDuration time.Duration, idleShare float64) time.Duration {
	tables := table.NewStore(table.Options{})
	defer tables.Close()
	records := tables.NewTable("records", 8, 1<<10)
	tables.Begin()
	for key := range uint64(16 << 10) {
		records.Put(binary.BigEndian.AppendUint64(nil, key), make([]byte, 1<<10))
	}
	if err := tables.Commit(); err != nil {
		t.Fatal(err)
	}
	r := &Replica{config: Config{Options: DefaultOptions()}, host: inlineTaskHost{}, tables: tables, logger: slog.New(slog.DiscardHandler)}
	r.config.IsDiskCongested = func() bool { return r.now.Sub(0) < congestionDuration }
	r.config.GetIdleCPUShare = func() float64 { return idleShare }
	r.snapshots.captured = tables.Snapshot()
	write, file := r.startSnapshotWrite(), &countingSnapshotWriter{}
	r.snapshots.write, r.snapshots.captured, write.file = write, nil, file
	for r.advanceSnapshotWrite(); !file.isCommitted; r.advanceSnapshotWrite() {
		r.now = r.now.Add(roundDuration)
	}
	return r.now.Sub(0) - time.Duration(file.chunkCount)*write.stepInterval
}

func TestSnapshotWriteDurationIsIndependentOfRoundDuration(t *testing.T) {
	for _, roundDuration := range []time.Duration{time.Millisecond, 400 * time.Millisecond} {
		if delay := measureWriteDelay(t, roundDuration, 0, 1); delay < 0 || delay > roundDuration {
			t.Errorf("with rounds of %v, the delay is %v, expected at most one round", roundDuration, delay)
		}
	}
}

func TestSnapshotWritePausesOnACongestedDisk(t *testing.T) {
	for _, test := range []struct {
		name               string
		congestionDuration time.Duration
		idleShare          float64
		expected           time.Duration
	}{
		{"it resumes without a burst", 3 * time.Second, 1, 3 * time.Second},
		{"pauses are limited to one period", time.Minute, 1, defaultSnapshotOptions().Period},
		{"a CPU shortage causes no pause", time.Minute, minPauseIdleShare / 2, 0},
	} {
		if delay := measureWriteDelay(t, time.Millisecond, test.congestionDuration, test.idleShare); delay != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", test.name, delay, test.expected)
		}
	}
}
