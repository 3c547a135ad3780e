package orderstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tevora-clearing/tessera/receipt"
)

func newRecord(deadline time.Time) Record {
	record := Record{Fingerprint: receipt.Digest{1}, Request: []byte(rand.Text())}
	binary.BigEndian.PutUint64(record.OrderID[:], uint64(receipt.NewTimestamp(deadline)))
	copy(record.OrderID[8:], record.Request)
	return record
}

func newTestStore(t testing.TB, directory string) *Store {
	store := New(directory)
	t.Cleanup(func() { checkError(t, store.Close()) })
	checkError(t, store.CheckHealth(t.Context()))
	return store
}

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

func swapRecord(t testing.TB, store *Store, key string, expectedID receipt.OrderID, record Record) Record {
	current, err := store.CompareAndSwap(t.Context(), key, expectedID, record)
	if err != nil {
		t.Error(err)
	}
	return current
}

func expectBinding(t *testing.T, store *Store, key string, expected Record) {
	t.Helper()
	actual, err := store.FindByKey(t.Context(), key)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("key %q has %+v with error %v, expected %+v", key, actual, err, expected)
	}
}

func TestStoresOnOneDirectoryBindKeyOnce(t *testing.T) {
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", maxSocketPathBytes))
	stores := []*Store{newTestStore(t, directory), newTestStore(t, directory), newTestStore(t, directory)}
	results := make([]Record, 30)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			results[index] = swapRecord(t, stores[index%3], "key", receipt.OrderID{}, newRecord(time.Now()))
		})
	}
	group.Wait()
	for _, store := range stores { // Each takes over from the previous one.
		for _, result := range results {
			expectBinding(t, store, "key", result)
		}
		checkError(t, store.Close())
	}
}

func TestOnlyUndecidedRequestIsReplaced(t *testing.T) {
	store, first, second := newTestStore(t, t.TempDir()), newRecord(time.Now()), newRecord(time.Now())
	swapRecord(t, store, "key", receipt.OrderID{}, first)
	swapRecord(t, store, "key", first.OrderID, second)
	first.Outcome = []byte("refused")
	swapRecord(t, store, "key", first.OrderID, first)
	expectBinding(t, store, "key", second)
	second.Outcome = []byte("refused")
	swapRecord(t, store, "key", second.OrderID, second)
	swapRecord(t, store, "key", second.OrderID, newRecord(time.Now()))
	expectBinding(t, store, "key", second)
}

func TestDeleteBeforeKeepsLaterRecords(t *testing.T) {
	store, now, prefix := newTestStore(t, t.TempDir()), time.Now(), strings.Repeat("k", maxLiteralKeyBytes)
	old := swapRecord(t, store, prefix+"old", receipt.OrderID{}, newRecord(now.Add(-time.Second)))
	recent := swapRecord(t, store, prefix+"recent", receipt.OrderID{}, newRecord(now))
	checkError(t, store.DeleteBefore(t.Context(), now))
	expectBinding(t, store, prefix+"old", Record{})
	expectBinding(t, store, prefix+"recent", recent)
	found, err := store.FindByOrder(t.Context(), old.OrderID)
	if err != nil || found.Exists() {
		t.Errorf("the deleted order is %+v with error %v, expected none", found, err)
	}
}

// A reader sends the request that it finds, so whatever it can see must survive a power loss.
func TestVisibleBindingSurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	running, err := openDatabase(fileSystem, "store", func(error) {})
	checkError(t, err)
	defer running.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	for index := range 5 {
		find := &Command{Kind: commandFindByKey, Key: fmt.Sprint(index)}
		writers.Go(func() {
			for _, key := range []string{rand.Text(), find.Key} { // The second sync waits for minSyncInterval.
				_, err := running.executeCommand(t.Context(), &Command{Kind: commandCompareAndSwap, Key: key, Record: newRecord(time.Now())})
				checkError(t, err)
			}
		})
		var visible Record
		for err == nil && !visible.Exists() {
			visible, err = running.executeCommand(t.Context(), find)
		}
		checkError(t, err)
		restarted, err := openDatabase(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "store", func(error) {})
		checkError(t, err)
		recovered, err := restarted.executeCommand(t.Context(), find)
		if err != nil || !bytes.Equal(recovered.Request, visible.Request) {
			t.Errorf("recovered record is %+v with error %v, expected %+v", recovered, err, visible)
		}
		checkError(t, restarted.Close())
	}
}
