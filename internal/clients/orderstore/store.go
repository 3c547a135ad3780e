// Package orderstore keeps a gateway's idempotency keys, signed requests and outcomes.
//
// Several processes can open one directory. The one that holds its lock runs the
// database and serves the others over a Unix socket. When it exits, another takes over.
package orderstore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// takeoverTimeout is how long a failing command is repeated. It covers the start of the next lock holder.
	takeoverTimeout = 5 * time.Second
	retryInterval   = 50 * time.Millisecond
)

// ErrUnavailable matches every error of a Store. A write that fails may have taken effect.
var ErrUnavailable = errors.New("the order store is unavailable")

var (
	errClosed       = errors.New("it is closed")
	errDisconnected = errors.New("the process that holds its lock does not answer")
)

// Record is what the store has of one request. The zero value means none.
type Record struct {
	OrderID receipt.OrderID
	// Fingerprint identifies the operation that an idempotency key was first used for.
	Fingerprint receipt.Digest
	// Request and Outcome are opaque. Outcome is nil until one is stored.
	Request, Outcome []byte
}

// Exists reports whether r is a record.
func (r *Record) Exists() bool { return r.OrderID != receipt.OrderID{} }

// backend is the database or a connection to it. All commands are idempotent.
type backend interface {
	executeCommand(context.Context, *Command) (Record, error)
	Close() error
}

// Store is safe for concurrent use. Every write is synced before it returns, and concurrent writes share syncs.
type Store struct {
	directory string
	mutex     sync.Mutex
	backend   backend
	isClosed  bool
}

// New returns the store in directory, which is created and opened at the first use.
func New(directory string) *Store { return &Store{directory: directory} }

// FindByKey returns the record that key is bound to. That binding is durable.
func (s *Store) FindByKey(ctx context.Context, key string) (Record, error) {
	return s.executeCommand(ctx, &Command{Kind: commandFindByKey, Key: key})
}

// FindByOrder returns the record of id, without a Fingerprint.
func (s *Store) FindByOrder(ctx context.Context, id receipt.OrderID) (Record, error) {
	return s.executeCommand(ctx, &Command{Kind: commandFindByOrder, OrderID: id})
}

// CompareAndSwap binds key to record if key is bound to expectedID and that has no outcome,
// or if key is unbound. It returns the record that key is bound to afterwards.
func (s *Store) CompareAndSwap(ctx context.Context, key string, expectedID receipt.OrderID, record Record) (Record, error) {
	return s.executeCommand(ctx, &Command{Kind: commandCompareAndSwap, Key: key, OrderID: expectedID, Record: record})
}

// SaveOrder stores those of record's Request and Outcome that are not nil.
func (s *Store) SaveOrder(ctx context.Context, record Record) error {
	_, err := s.executeCommand(ctx, &Command{Kind: commandSaveOrder, Record: record})
	return err
}

// DeleteBefore deletes the requests whose deadlines precede cutoff, with their keys and outcomes.
func (s *Store) DeleteBefore(ctx context.Context, cutoff time.Time) error {
	_, err := s.executeCommand(ctx, &Command{Kind: commandDeleteBefore, Cutoff: receipt.NewTimestamp(cutoff)})
	return err
}

// CheckHealth returns an error unless the database answers.
func (s *Store) CheckHealth(ctx context.Context) error {
	_, err := s.FindByOrder(ctx, receipt.OrderID{})
	return err
}

// Close waits for the commands in progress, and releases the directory.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.backend
	s.backend, s.isClosed = nil, true
	if current == nil {
		return nil
	}
	return current.Close()
}

func (s *Store) executeCommand(ctx context.Context, command *Command) (Record, error) {
	for startedAt := time.Now(); ; time.Sleep(retryInterval) {
		var record Record
		current, err := s.openBackend()
		if err == nil {
			record, err = current.executeCommand(ctx, command)
		}
		if err == nil {
			return record, nil
		}
		if !errors.Is(err, errDisconnected) || ctx.Err() != nil || time.Since(startedAt) > takeoverTimeout {
			return Record{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		s.dropBackend(current)
	}
}

func (s *Store) openBackend() (backend, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, errClosed
	}
	if s.backend != nil {
		return s.backend, nil
	}
	err := durable.CreateDirectory(s.directory)
	if err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(s.directory, "lock"))
	isLocked, err := lock.TryLock()
	switch {
	case err != nil:
	case isLocked:
		s.backend, err = startServer(s.directory, lock)
	default:
		s.backend, err = dialServer(s.directory)
	}
	return s.backend, err
}

func (s *Store) dropBackend(failed backend) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failed != nil && s.backend == failed {
		_ = failed.Close() // The connection has failed already.
		s.backend = nil
	}
}
