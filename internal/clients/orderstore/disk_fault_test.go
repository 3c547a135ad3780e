package orderstore

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func newFaultyStore(t *testing.T, directory string, inject errorfs.InjectorFunc) *Store {
	store := New(directory)
	store.fileSystem = errorfs.Wrap(vfs.Default, inject)
	t.Cleanup(func() { checkError(t, store.Close()) })
	return store
}

func TestStalledSyncEndsCommandsAtTheirTimeouts(t *testing.T) {
	var disk sync.RWMutex
	store := newFaultyStore(t, t.TempDir(), func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			disk.RLock()
			defer disk.RUnlock()
		}
		return nil
	})
	checkError(t, store.CheckHealth(t.Context()))
	disk.Lock()
	for name, run := range map[string]func(context.Context) error{
		"write":        func(ctx context.Context) error { return store.SaveOrder(ctx, newRecord(time.Now())) },
		"health check": store.CheckHealth,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if err := run(ctx); !errors.Is(err, ErrUnavailable) {
			t.Errorf("%s: error is %v, expected %v", name, err, ErrUnavailable)
		}
		cancel()
	}
	disk.Unlock()
	expectBinding(t, store, "key", bindRecord(t, store, "key", newRecord(time.Now())))
}

func TestOpenOnFullDiskFailsUntilSpaceIsFree(t *testing.T) {
	directory, records := writeTestStore(t)
	var hasSpace atomic.Bool
	store := newFaultyStore(t, directory, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && filepath.Ext(operation.Path) == ".sst" && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := store.DeleteBefore(t.Context(), time.Unix(1, 0)); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected %v", err, syscall.ENOSPC)
	}
	hasSpace.Store(true)
	<-store.attempt.done
	for key, expected := range records {
		expectBinding(t, store, key, expected)
	}
}
