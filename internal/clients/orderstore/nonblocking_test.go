package orderstore

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNewBindingsAreExclusiveAndDurable(t *testing.T) {
	fileSystem, store := vfs.NewCrashableMem(), New(t.TempDir())
	store.fileSystem = fileSystem
	defer func() { checkError(t, store.Close()) }()
	checkError(t, fileSystem.MkdirAll(store.directory, 0o700))
	for directory := store.directory; directory != "/"; directory = filepath.Dir(directory) {
		checkError(t, createDirectory(fileSystem, directory)) // This syncs its parent.
	}
	checkError(t, store.CheckHealth(t.Context()))
	waitForFilter(store, nil)
	deadline := time.Now().Add(time.Hour)
	if store.tryStartWrite(&Command{Kind: commandBindKey, Key: "new", Record: newRecord(deadline)}) == nil {
		t.Fatal("the binding of a new key needs a goroutine")
	}
	sharedOrder, paddedKeys := newRecord(deadline), []string{"7", "07", "007", "0007"}
	for name, newCommand := range map[string]func(index int) (key string, _ Record, paddings []KeyState){
		"one key":   func(int) (string, Record, []KeyState) { return "key", newRecord(deadline), nil },
		"one order": func(index int) (string, Record, []KeyState) { return fmt.Sprint("key", index), sharedOrder, nil },
		"one number": func(index int) (key string, _ Record, paddings []KeyState) {
			for _, other := range slices.Delete(slices.Clone(paddedKeys), index, index+1) {
				paddings = append(paddings, NewKeyState(other, nil))
			}
			return paddedKeys[index], newRecord(deadline), paddings
		},
	} {
		var callers sync.WaitGroup
		var boundCount atomic.Int32
		for index := range paddedKeys {
			callers.Go(func() {
				key, record, paddings := newCommand(index)
				bound, err := store.BindKey(t.Context(), key, nil, record, paddings...)
				checkError(t, err)
				if getLastOrderID(bound) == record.OrderID {
					boundCount.Add(1)
					expectDurableBinding(t, fileSystem, store.directory, key)
				}
			})
		}
		callers.Wait()
		if count := boundCount.Load(); count != 1 {
			t.Errorf("%s: %d calls have added a binding, expected 1", name, count)
		}
	}
}

func expectDurableBinding(t *testing.T, fileSystem *vfs.MemFS, directory, key string) {
	restarted, err := openDatabase(fileSystem.CrashClone(vfs.CrashCloneCfg{}), filepath.Join(directory, databaseName), func(error) {})
	if err != nil {
		t.Error(err)
		return
	}
	if found, err := restarted.executeCommand(t.Context(), &Command{Kind: commandFindByKey, Key: key}); len(found) != 1 {
		t.Errorf("after a power loss, key %q has %d records with error %v, expected 1", key, len(found), err)
	}
	checkError(t, restarted.Close())
}
