package orderstore

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/common/durable"
)

// The store's first release numbers no commits and deletes files after damage. It cannot open
// a store in which its lock file has become a directory.
const (
	lockDirectoryName = "lock"
	lockName          = lockDirectoryName + "/v2"
)

// createLockDirectory replaces the first release's lock file. It returns errDisconnected while a process holds that lock.
func createLockDirectory(directory string) error {
	path := filepath.Join(directory, lockDirectoryName)
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		lock := flock.New(path)
		defer lock.Close()
		isLocked, err := lock.TryLock()
		if isLocked {
			err = syscall.Unlink(path) // os.Remove would also remove the directory of a concurrent call.
		}
		if !isLocked || err != nil {
			return errors.Join(errDisconnected, err)
		}
	}
	return durable.CreateDirectory(path)
}
