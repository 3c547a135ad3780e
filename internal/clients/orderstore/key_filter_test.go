package orderstore

import (
	"bytes"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// waitForFilter returns the filter of store once it is complete and is not previous.
func waitForFilter(store *Store, previous *keyFilter) *keyFilter {
	d := store.attempt.backend.(*server).database
	for ; ; time.Sleep(time.Millisecond) {
		d.usage.RLock()
		filter := d.filter
		d.usage.RUnlock()
		if filter != previous && bytes.Compare(*filter.lowerBound.Load(), encodeOrderBound(receipt.NewTimestamp(time.Now().Add(filterDeadlineLead)))) <= 0 {
			return filter
		}
	}
}

func TestFilterHidesNoKeyOrOrder(t *testing.T) {
	directory := t.TempDir()
	store, records := newTestStore(t, directory), make([]Record, 3*filterScanKeyCount)
	bindRecords := func(start int) {
		var group sync.WaitGroup
		for index := start; index < start+filterScanKeyCount; index++ {
			records[index] = newRecord(time.Now().Add(time.Duration(index%3-1) * time.Hour))
			group.Go(func() { bindRecord(t, store, fmt.Sprint(index), records[index]) })
		}
		group.Wait()
	}
	bindRecords(0)
	checkError(t, store.attempt.backend.(*server).freezeGeneration())
	bindRecords(filterScanKeyCount)
	checkError(t, store.Close())
	store = newTestStore(t, directory)
	first := waitForFilter(store, nil)
	close(first.full) // Its replacement is loaded while further keys are bound.
	bindRecords(2 * filterScanKeyCount)
	if second := waitForFilter(store, first); len(second.words) <= len(first.words) || !store.excludesKeys("unused") {
		t.Errorf("the second filter has %d words, expected over %d and that it excludes an unused key", len(second.words), len(first.words))
	}
	for index, record := range records {
		expectBinding(t, store, fmt.Sprint(index), record)
		if bound, err := store.BindKey(t.Context(), "second", nil, record); err != nil || len(bound) > 0 {
			t.Fatalf("a second key of order %d has %d records with error %v, expected none", index, len(bound), err)
		}
	}
	for _, reader := range []*Store{store, newTestStore(t, directory)} {
		found, err := reader.FindByKeys(t.Context(), []string{"unused", "1", "01", "2"})
		if expected := [][]Record{nil, records[1:2], nil, records[2:3]}; err != nil || !reflect.DeepEqual(found, expected) {
			t.Errorf("the records are %v with error %v, expected %v", found, err, expected)
		}
	}
}
