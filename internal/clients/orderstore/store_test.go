package orderstore

import (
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

// bindRecord returns the only record of key after an attempt to bind it as a new key.
func bindRecord(t testing.TB, store *Store, key string, record Record) Record {
	current, err := store.BindKey(t.Context(), key, nil, record)
	if err != nil || len(current) != 1 {
		t.Errorf("key %q has %d records with error %v, expected 1", key, len(current), err)
		return Record{}
	}
	return current[0]
}

func expectBinding(t *testing.T, store *Store, key string, expected ...Record) {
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
			results[index] = bindRecord(t, stores[index%3], "key", newRecord(time.Now()))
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

func TestBindingAndFirstOutcomeAreNeverReplaced(t *testing.T) {
	store, first := newTestStore(t, t.TempDir()), newRecord(time.Now())
	bindRecord(t, store, "key", first)
	bindRecord(t, store, "key", newRecord(time.Now()))
	expectBinding(t, store, "key", first)
	first.Outcome = []byte("saved")
	checkError(t, store.SaveFirstOutcome(t.Context(), first.OrderID, first.Outcome))
	checkError(t, store.SaveFirstOutcome(t.Context(), first.OrderID, []byte("refused")))
	expectBinding(t, store, "key", first)
}

func TestDeleteBeforeKeepsLaterRecords(t *testing.T) {
	store, now, prefix := newTestStore(t, t.TempDir()), time.Now(), strings.Repeat("k", maxLiteralKeyBytes)
	old := bindRecord(t, store, prefix+"old", newRecord(now.Add(-time.Second)))
	recent := bindRecord(t, store, prefix+"recent", newRecord(now))
	second := newRecord(now)
	_, err := store.BindKey(t.Context(), "shared", []Record{bindRecord(t, store, "shared", newRecord(now.Add(-time.Second)))}, second)
	checkError(t, err)
	checkError(t, store.DeleteBefore(t.Context(), now))
	expectBinding(t, store, "shared", second)
	expectBinding(t, store, prefix+"old")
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
				_, err := running.executeCommand(t.Context(), &Command{Kind: commandBindKey, Key: key, Record: newRecord(time.Now())})
				checkError(t, err)
			}
		})
		var visible []Record
		for err == nil && len(visible) == 0 {
			visible, err = running.executeCommand(t.Context(), find)
		}
		checkError(t, err)
		restarted, err := openDatabase(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "store", func(error) {})
		checkError(t, err)
		recovered, err := restarted.executeCommand(t.Context(), find)
		if err != nil || !reflect.DeepEqual(recovered, visible) {
			t.Errorf("recovered record is %+v with error %v, expected %+v", recovered, err, visible)
		}
		checkError(t, restarted.Close())
	}
}
