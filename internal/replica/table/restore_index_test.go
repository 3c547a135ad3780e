package table

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
)

func restoreConcurrently(store *Store, encoded []byte) (err error) {
	restorer := store.NewRestorer()
	defer restorer.Abort()
	restorer.RunParallel = func(count int, work func(index int)) {
		var tasks sync.WaitGroup
		for index := range count {
			tasks.Go(func() { work(index) })
		}
		tasks.Wait()
	}
	for chunk := range slices.Chunk(encoded, ChunkSize) {
		err = errors.Join(err, restorer.AddChunk(chunk))
	}
	return errors.Join(err, restorer.Finish(), store.Install(restorer))
}

func TestConcurrentIndexBuild(t *testing.T) {
	// These records take two rounds and fill the reserved segments, so that half of them split.
	const reservedDepth = 7
	const recordCount = maxSegmentBuckets * bucketEntryCount * maxLoadPercent / 100 << reservedDepth
	makeKey := func(number int) []byte { return append([]byte("key"), encodeNumber(number)...) }
	store := NewStore(Options{})
	defer store.Close()
	records := store.NewTable("records", len(makeKey(0)), 8)
	store.Begin()
	for number := range recordCount {
		records.Put(makeKey(number), encodeNumber(number))
	}
	requireNoError(t, store.Commit())
	encoded := encodeSnapshot(t, store.Snapshot())

	requireNoError(t, restoreConcurrently(store, encoded))
	if records.index.depth != reservedDepth+1 {
		t.Fatalf("index depth is %d, expected %d", records.index.depth, reservedDepth+1)
	}
	for number := range recordCount {
		if value, _ := records.Get(makeKey(number)); !bytes.Equal(value, encodeNumber(number)) {
			t.Fatalf("restored record %d is %x", number, value)
		}
	}

	err := restoreConcurrently(store, bytes.Replace(encoded, makeKey(recordCount/2), makeKey(1), 1))
	if !errors.Is(err, ErrInvalidSnapshot) || !strings.Contains(err.Error(), "occurs twice") {
		t.Fatalf("error is %v, expected a duplicate key", err)
	}
}
