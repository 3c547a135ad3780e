package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

type unprunedStore struct{ Store }

func (unprunedStore) SetPruneLimit(uint64, int64) {}

// A state transfer needs two peers with the same latest snapshot, so a release with
// another schedule can halt a ledger during a rolling upgrade.
func TestSnapshotScheduleMatchesSecondRelease(t *testing.T) {
	const period, minLogBytes, maxLogBytes = 15 * time.Second, 8 << 20, 96 << 20
	tables := table.NewStore(table.Options{})
	defer tables.Close()
	r := &Replica{config: Config{Options: DefaultOptions()}, store: unprunedStore{}, tables: tables}
	r.ledger = ledger.New(ledger.Config{}, tables, nil)
	r.snapshots.logBytes = tables.NewTable("log_bytes", 1, 8)
	records, value := tables.NewTable("records", 8, 1<<10), make([]byte, 1<<10)
	takesSnapshot := func(elapsed time.Duration, stateBytes, logBytes int64) bool {
		tables.Begin()
		for tables.SizeBytes() < stateBytes {
			records.Put(binary.BigEndian.AppendUint64(nil, uint64(records.Len())), value)
		}
		r.snapshots.logBytes.Put(logBytesKey, binary.BigEndian.AppendUint64(nil, uint64(logBytes)))
		if err := tables.Commit(); err != nil {
			t.Fatal(err)
		}
		r.committed.Header.Time = r.committed.Header.Time.Add(elapsed)
		r.maybeTakeSnapshot(&consensus.Block{})
		defer r.snapshots.releaseCaptured()
		return r.snapshots.captured != nil
	}
	for _, stateBytes := range []int64{0, 40 << 20, 100 << 20} {
		takesSnapshot(period, stateBytes, 0)
		interval := max(min(tables.SizeBytes(), maxLogBytes), minLogBytes)
		actual := [...]bool{takesSnapshot(period, 0, interval-1), takesSnapshot(period-time.Microsecond, 0, interval), takesSnapshot(time.Microsecond, 0, interval)}
		if expected := [...]bool{false, false, true}; actual != expected {
			t.Errorf("with stateBytes %d, the snapshots before the interval, before the window and after both are %v, expected %v", stateBytes, actual, expected)
		}
	}
}
