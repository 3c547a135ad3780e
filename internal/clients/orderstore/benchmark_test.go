package orderstore

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"flag"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

var (
	priorKeyCount = flag.Uint64("prior-keys", 0, "idempotency keys in the store before BenchmarkTrades starts")
	keyPrefix     = flag.String("key-prefix", "", "start of the keys of BenchmarkTrades, such as a time")
)

// BenchmarkTrades stores trades with random keys and incompressible values, and reports the CPU
// time of the second and the last tenth. Run it with a count, such as -benchtime 3000000x.
func BenchmarkTrades(b *testing.B) {
	const writerCount, requestBytes, outcomeBytes = 2000, 300, 500
	directory := b.TempDir()
	store := newTestStore(b, directory)
	insertPriorKeys(b, getPebble(store))
	startCPUTime := readCPUTime(b)
	var cpuTimes [10]float64
	for tenth := range cpuTimes {
		var startedCount atomic.Int64
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for startedCount.Add(1) <= int64(b.N/10) {
					key, record, values := *keyPrefix+rand.Text(), newRecord(time.Now().Add(filterDeadlineLead)), make([]byte, requestBytes+outcomeBytes)
					_, _ = rand.Read(values) // It never fails.
					record.Request = values[:requestBytes]
					_, findError := store.FindByKey(b.Context(), key)
					bindRecord(b, store, key, record)
					saveError := store.SaveOrder(b.Context(), Record{OrderID: record.OrderID, Outcome: values[requestBytes:]})
					if findError != nil || saveError != nil {
						b.Error(findError, saveError)
					}
				}
			})
		}
		writers.Wait()
		cpuTimes[tenth] = float64((readCPUTime(b) - startCPUTime).Microseconds()) / float64(max(b.N/10, 1))
	}
	b.ReportMetric(cpuTimes[1]-cpuTimes[0], "early-cpu-us/op")
	b.ReportMetric(cpuTimes[9]-cpuTimes[8], "late-cpu-us/op")
	b.ReportMetric(cpuTimes[9]/10, "cpu-us/op")
	b.StopTimer()
	total := getPebble(store).Metrics().Total()
	b.ReportMetric(float64(total.TablesCount), "files")
	b.ReportMetric(float64(total.TablesSize>>20), "stored-MiB")
	b.ReportMetric(float64(readUsage(b).Maxrss>>10), "memory-MiB")
	checkError(b, store.Close())
	openedAt := time.Now()
	newTestStore(b, directory)
	b.ReportMetric(time.Since(openedAt).Seconds(), "open-s")
}

func readUsage(b *testing.B) (usage syscall.Rusage) {
	checkError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func readCPUTime(b *testing.B) time.Duration {
	usage := readUsage(b)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getPebble(store *Store) *pebble.DB { return store.attempt.backend.(*server).db }

// insertPriorKeys spreads bindings over the range of rand.Text. They arrive in order, which needs no compaction.
func insertPriorKeys(b *testing.B, db *pebble.DB) {
	encoding := base32.NewEncoding("234567ABCDEFGHIJKLMNOPQRSTUVWXYZ").WithPadding(base32.NoPadding)
	batch, random := db.NewBatch(), make([]byte, 16+bindingBytes)
	for index := uint64(0); index < *priorKeyCount && b.N > 1; index++ {
		_, _ = rand.Read(random) // It never fails.
		binary.BigEndian.PutUint64(random, math.MaxUint64 / *priorKeyCount * index)
		_ = batch.Set(encodeIdempotencyKey(encoding.EncodeToString(random[:16])), random[16:], nil) // Only an indexed batch can fail.
		if batch.Len() >= 1<<20 {
			checkError(b, batch.Commit(pebble.NoSync))
			batch.Reset()
		}
	}
	checkError(b, batch.Commit(pebble.Sync))
	checkError(b, db.Flush())
	b.ResetTimer()
}
