package orderstore

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/receipt"
)

// reopenInterval is how long the error of an attempt stands, so that requests do not each replay a damaged log.
const reopenInterval = time.Second

// openAttempt opens a backend in a goroutine, because that can block for as long as the disk is full or stalled.
type openAttempt struct {
	// done is closed once backend, err and endedAt are set.
	done    chan struct{}
	backend backend
	err     error
	endedAt time.Time
	// blocked is closed once writeError is set. The attempt continues, and succeeds if the disk recovers.
	blocked    chan struct{}
	writeError error
	blockOnce  sync.Once
}

func startOpenAttempt(fileSystem vfs.FS, directory string, isOrderRecorded func(receipt.OrderID) bool) *openAttempt {
	a := &openAttempt{done: make(chan struct{}), blocked: make(chan struct{})}
	go func() {
		defer close(a.done)
		a.backend, a.err = openBackend(fileSystem, directory, isOrderRecorded, a.reportWriteError)
		a.endedAt = time.Now()
	}()
	return a
}

func openBackend(fileSystem vfs.FS, directory string, isOrderRecorded func(receipt.OrderID) bool, reportError func(error)) (backend, error) {
	err := durable.CreateDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := createLockDirectory(directory); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName))
	isLocked, err := lock.TryLock()
	switch {
	case err != nil:
		return nil, err
	case isLocked:
		if err := checkLogTruncation(fileSystem, filepath.Join(directory, databaseName), isOrderRecorded); err != nil {
			return nil, errors.Join(err, lock.Unlock())
		}
		return startServer(fileSystem, directory, lock, reportError)
	}
	return dialServer(directory)
}

func (a *openAttempt) reportWriteError(err error) {
	a.blockOnce.Do(func() {
		a.writeError = err
		close(a.blocked)
	})
}

func (a *openAttempt) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

func (a *openAttempt) isRetryDue() bool {
	return a.isDone() && a.err != nil && time.Since(a.endedAt) > reopenInterval
}

func (a *openAttempt) waitForBackend(ctx context.Context) (backend, error) {
	if a.isDone() {
		return a.backend, a.err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-a.blocked:
	case <-a.done:
	}
	if a.isDone() {
		return a.backend, a.err
	}
	return nil, a.writeError
}

func (a *openAttempt) closeBackend() error {
	<-a.done
	if a.backend == nil {
		return nil
	}
	return a.backend.Close()
}
