package overflow

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestInterruptedSyncIsRepeated(t *testing.T) {
	var syncCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && syncCount.Add(1)%2 == 1 {
			return syscall.EINTR
		}
		return nil
	}))
	if err := new(fullDisk).runLifetime(fileSystem); err != nil || syncCount.Load() == 0 {
		t.Fatalf("error is %v after %d syncs, expected none after at least one", err, syncCount.Load())
	}
}
