package orderstore

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// A paused process keeps the lock and its socket, and accepts no connection.
func TestPausedLockHolderDoesNotBlockOtherStores(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, ErrUnavailable.Error(), func(t *testing.T) {
		directory := t.TempDir()
		checkError(t, createLockDirectory(directory))
		lock := flock.New(filepath.Join(directory, lockName))
		checkError(t, lock.Lock())
		defer lock.Close()
		listener, err := listenPrivately(directory)
		checkError(t, err)
		defer listener.Close()
		store := New(directory)
		defer store.Close()
		ctx, cancel := context.WithTimeout(t.Context(), takeoverTimeout)
		defer cancel()
		checkError(t, store.CheckHealth(ctx))
	})
}
