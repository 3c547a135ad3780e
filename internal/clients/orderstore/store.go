// Package orderstore keeps a gateway's idempotency keys, signed requests and outcomes.
//
// Several processes can open one directory. The one that holds its lock runs the
// database and serves the others over a Unix socket. When it exits, another takes over.
package orderstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// takeoverTimeout is how long a failing command is repeated. It covers the start of the next lock holder.
	takeoverTimeout = 5 * time.Second
	retryInterval   = 50 * time.Millisecond
	// closeTimeout lets a process exit while its disk is stalled.
	closeTimeout = 8 * time.Second
)

// ErrUnavailable matches every error of a Store. A write that fails may have taken effect.
var ErrUnavailable = errors.New("the order store is unavailable")

var (
	errClosed       = errors.New("it is closed")
	errDisconnected = errors.New("the process that holds its lock does not answer")
	errCloseTimeout = fmt.Errorf("the order store did not close in %v; check the disk", closeTimeout)
)

// Record is what the store has of one request. The zero value means none.
type Record struct {
	OrderID receipt.OrderID
	// Fingerprint identifies the operation that an idempotency key was first used for.
	Fingerprint receipt.Digest
	// MatchesAllPaddings means that the key is a number from a file, whose leading zeros a spreadsheet may have changed. Earlier releases never set it.
	MatchesAllPaddings bool
	// Request and Outcome are opaque. Outcome is nil until one is stored.
	Request, Outcome []byte
}

// Exists reports whether r is a record.
func (r *Record) Exists() bool { return r.OrderID != receipt.OrderID{} }

// backend is the database or a connection to it. All commands are idempotent.
type backend interface {
	executeCommand(context.Context, *Command) ([]Record, error)
	Close() error
}

// Store is safe for concurrent use. Every write is synced before it returns, and concurrent writes share syncs.
type Store struct {
	// IsOrderRecorded, unless nil, reports whether a ledger has certified an outcome of the order.
	// It must be set before the first use. See checkLogTruncation.
	IsOrderRecorded func(receipt.OrderID) bool

	directory  string
	fileSystem vfs.FS
	mutex      sync.Mutex
	attempt    *openAttempt
	isClosed   bool
}

// New returns the store in directory, which is created and opened at the first use.
func New(directory string) *Store { return &Store{directory: directory, fileSystem: vfs.Default} }

// FindByKey returns the records that key is bound to, oldest first. Those bindings are durable.
// There are several if clients with separate owners have chosen the same key.
func (s *Store) FindByKey(ctx context.Context, key string) ([]Record, error) {
	if s.excludesKeys(key) {
		return nil, nil
	}
	return s.executeCommand(ctx, &Command{Kind: commandFindByKey, Key: key})
}

// FindByKeys returns the result of FindByKey for each of keys.
func (s *Store) FindByKeys(ctx context.Context, keys []string) ([][]Record, error) {
	found := make([][]Record, len(keys))
	if len(keys) == 0 || s.excludesKeys(keys...) {
		return found, nil
	}
	records, err := s.executeCommand(ctx, &Command{Kind: commandFindByKeys, Keys: keys})
	index := 0
	for _, record := range records {
		if record.Exists() {
			found[index] = append(found[index], record)
		} else {
			index++
		}
	}
	return found, err
}

// FindByOrder returns the record of id, without Fingerprint and MatchesAllPaddings.
func (s *Store) FindByOrder(ctx context.Context, id receipt.OrderID) (Record, error) {
	records, err := s.executeCommand(ctx, &Command{Kind: commandFindByOrder, OrderID: id})
	if err != nil {
		return Record{}, err
	}
	return records[0], nil
}

// BindKey adds record to the records of key, and returns them. It adds nothing if the last of them is not
// that of expected, or if the store already has the order of record, so two keys never share an order.
// It also adds nothing if one of paddings is outdated. Their keys must differ from key only in leading zeros.
func (s *Store) BindKey(ctx context.Context, key string, expected []Record, record Record, paddings ...KeyState) ([]Record, error) {
	return s.executeWrite(ctx, &Command{Kind: commandBindKey, Key: key, OrderID: getLastOrderID(expected), Record: record, Paddings: paddings})
}

// SaveFirstOutcome stores outcome unless the request id has one.
func (s *Store) SaveFirstOutcome(ctx context.Context, id receipt.OrderID, outcome []byte) error {
	_, err := s.executeCommand(ctx, &Command{Kind: commandSaveFirstOutcome, Record: Record{OrderID: id, Outcome: outcome}})
	return err
}

// SaveOrder stores those of record's Request and Outcome that are not nil.
func (s *Store) SaveOrder(ctx context.Context, record Record) error {
	_, err := s.executeWrite(ctx, &Command{Kind: commandSaveOrder, Record: record})
	return err
}

// DeleteBefore deletes the requests whose deadlines precede cutoff, with their keys and outcomes.
func (s *Store) DeleteBefore(ctx context.Context, cutoff time.Time) error {
	_, err := s.executeCommand(ctx, &Command{Kind: commandDeleteBefore, Cutoff: receipt.NewTimestamp(cutoff)})
	return err
}

// CheckHealth returns an error unless the database can sync a write.
func (s *Store) CheckHealth(ctx context.Context) error {
	_, err := s.executeCommand(ctx, &Command{Kind: commandCheckHealth})
	return err
}

// Close waits up to closeTimeout for the commands in progress, and releases the directory.
func (s *Store) Close() error {
	s.mutex.Lock()
	attempt := s.attempt
	s.attempt, s.isClosed = nil, true
	s.mutex.Unlock()
	if attempt == nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), closeTimeout, errCloseTimeout)
	defer cancel()
	_, err := timing.AwaitCall(ctx, func() (struct{}, error) { return struct{}{}, attempt.closeBackend() })
	return err
}

// executeCommand returns when ctx ends, even if the disk or the lock holder is stalled.
func (s *Store) executeCommand(ctx context.Context, command *Command) ([]Record, error) {
	result, err := timing.AwaitCall(ctx, func() ([]Record, error) { return s.retryCommand(ctx, command) })
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return result, nil
}

func (s *Store) retryCommand(ctx context.Context, command *Command) (result []Record, _ error) {
	for startedAt := time.Now(); ; time.Sleep(retryInterval) {
		attempt := s.getAttempt()
		if attempt == nil {
			return result, errClosed
		}
		current, err := attempt.waitForBackend(ctx)
		if err == nil {
			result, err = current.executeCommand(ctx, command)
		}
		if !errors.Is(err, errDisconnected) || ctx.Err() != nil || time.Since(startedAt) > takeoverTimeout {
			return result, err
		}
		s.dropAttempt(attempt)
	}
}

// getAttempt returns the current attempt to open the directory, or starts one. It returns nil once s is closed.
func (s *Store) getAttempt() *openAttempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed && (s.attempt == nil || s.attempt.isRetryDue()) {
		s.attempt = startOpenAttempt(s.fileSystem, s.directory, s.IsOrderRecorded)
	}
	return s.attempt
}

func (s *Store) dropAttempt(disconnected *openAttempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.attempt == disconnected {
		_ = disconnected.closeBackend() // The connection has failed already.
		s.attempt = nil
	}
}
