package replica

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/archive"
	"github.com/tevora-clearing/tessera/internal/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// inlineTaskHost completes a background task before it returns.
type inlineTaskHost struct{ Host }

func (inlineTaskHost) RunInBackground(work func(), done func(receipt.Timestamp)) {
	work()
	done(0)
}

type countingSnapshotWriter struct {
	archive.SnapshotWriter
	chunkCount  int
	isCommitted bool
}

func (w *countingSnapshotWriter) AppendChunk([]byte) error { w.chunkCount++; return nil }
func (w *countingSnapshotWriter) Commit() error            { w.isCommitted = true; return nil }
func (w *countingSnapshotWriter) Close() error             { return nil }

func TestSnapshotWriteDurationIsIndependentOfRoundDuration(t *testing.T) {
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
	for _, roundDuration := range []time.Duration{time.Millisecond, 400 * time.Millisecond} {
		r := &Replica{config: Config{Options: DefaultOptions()}, host: inlineTaskHost{}, tables: tables, logger: slog.New(slog.DiscardHandler)}
		r.snapshots.captured = tables.Snapshot()
		write, file := r.startSnapshotWrite(), &countingSnapshotWriter{}
		r.snapshots.write, r.snapshots.captured, write.file = write, nil, file
		for r.advanceSnapshotWrite(); !file.isCommitted; r.advanceSnapshotWrite() {
			r.now = r.now.Add(roundDuration)
		}
		actual, expected := r.now.Sub(0), time.Duration(file.chunkCount)*write.stepInterval
		if actual < expected || actual > expected+roundDuration {
			t.Errorf("with rounds of %v, %d chunks took %v, expected %v", roundDuration, file.chunkCount, actual, expected)
		}
	}
}
