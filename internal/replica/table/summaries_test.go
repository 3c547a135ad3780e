package table

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestScanMatchingReadsOnlyMatchingAndWrittenRecords(t *testing.T) {
	const writeCount = 8
	random, store := rand.New(rand.NewPCG(1, 0)), NewStore(Options{})
	defer store.Close()
	records := store.NewTable("records", 1, 8)
	summarize := func(_, value []byte) uint16 { return minRecordSummary + uint16(value[0]) }
	for step := range 500 {
		store.Begin()
		for range writeCount {
			key, value := []byte{byte(random.IntN(256))}, [8]byte{byte(random.IntN(16))}
			if random.IntN(4) == 0 {
				records.Delete(key)
			} else {
				records.Put(key, value[:])
			}
		}
		if random.IntN(4) == 0 {
			records.ScanMatching(0, 256, 0, 0xffff, func([]byte) bool { return true }, summarize, func(_, _ []byte) {})
			store.Rollback()
		} else if err := store.Commit(); err != nil {
			t.Fatal(err)
		}
		summary := minRecordSummary + uint16(step%16)
		var expected, found []byte
		records.ScanRange(0, 256, func(key, value []byte) {
			if summarize(key, value) == summary {
				expected = append(expected, key...)
			}
		})
		isLastRange, readCount := records.ScanMatching(0, 256, summary, 0xffff, func([]byte) bool { return true }, summarize, func(key, _ []byte) { found = append(found, key...) })
		if !slices.Equal(found, expected) || !isLastRange || readCount > len(expected)+writeCount {
			t.Fatalf("step %d: found keys %v in %d reads, expected %v in at most %d more reads than keys", step, found, readCount, expected, writeCount)
		}
	}
}
