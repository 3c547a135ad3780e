// Package bucket keeps a replica's archive and its index in object storage. It trusts no object:
// the replica signs a root that lists what it has stored, and a table of hashes for each other object.
// docs/object-storage.md has the formats.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// pollInterval is the pause of a worker that has nothing to do. After a failure it doubles up to maxRetryInterval.
	pollInterval     = 250 * time.Millisecond
	maxRetryInterval = 4 * time.Second
	// errorLogInterval spaces the log lines of a worker that keeps failing.
	errorLogInterval = time.Minute
)

// Config identifies one replica's objects.
type Config struct {
	Objects *objectstore.Store
	// Owner names the network, the ledger and the replica. Every signature covers it.
	Owner  string
	Signer signing.Signer
	// IsOwnKey reports whether the replica has or has had key.
	IsOwnKey func(key [32]byte) bool
	Verifier signing.Verifier
	// VerifyCertificate checks that a header is certified by the replica's ledger.
	VerifyCertificate func(*proof.CertifiedHeader) error
	ListIndexKeys     func(*storagetypes.Entry) []uint64
	Logger            *slog.Logger
}

// Archive implements storage.Remote. It is safe for concurrent use.
type Archive struct {
	config Config
	store  *storage.Store
	// writer identifies this process in the names of its tables.
	writer uint64
	// shardBytes and partBytes are those of new runs.
	shardBytes, partBytes int64

	// ctx ends at Close. No request is sent until isStarted, so that a replica's start never waits for one.
	ctx       context.Context
	cancel    context.CancelFunc
	isStarted atomic.Bool
	workers   sync.WaitGroup
	onChange  func()

	// rootMutex is held during each change of root, with its requests.
	rootMutex sync.Mutex
	// root is nil until the replica knows what the bucket has.
	root         atomic.Pointer[root]
	invalidRoots map[string]bool

	// stateMutex guards the following fields, and orders the calls of SetRemoteState.
	stateMutex sync.Mutex
	damaged    storage.HeightSet
	rootErr    error

	// deletedShards has the progress of the deletion of large runs. Only the index worker uses it.
	deletedShards map[run]uint64
	caches        caches
	scrubber      *scrubber
}

// New returns an Archive that must be attached and started. It sends no request.
func New(config Config) *Archive {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	a := &Archive{
		config: config, writer: rand.Uint64(), shardBytes: defaultShardBytes, partBytes: defaultPartBytes, onChange: func() {},
		invalidRoots: map[string]bool{}, deletedShards: map[run]uint64{}, caches: newCaches(), scrubber: newScrubber(),
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a
}

// AttachStore tells store what the bucket had when the replica last ran. Its Options.Remote must be a.
func (a *Archive) AttachStore(store *storage.Store) error {
	a.store = store
	record, err := store.ReadRemoteRecord()
	if err != nil || record.Root == nil {
		return err
	}
	saved, err := parseRoot(record.Root)
	if err == nil && saved.Owner == a.config.Owner { // Otherwise the directory is a copy of a peer's.
		a.setRoot(saved)
	}
	return err
}

// Start begins to read and write the bucket. onChange is called, on any goroutine, after the Store's view has changed.
func (a *Archive) Start(onChange func()) {
	a.onChange = onChange
	a.isStarted.Store(true)
	a.startWorker("read the root", a.watchRoot)
	a.startWorker("upload the archive", a.advanceUploads)
	a.startWorker("write the index", a.advanceIndex)
	a.startWorker("check damaged objects", a.checkSuspects)
	a.workers.Go(a.runAudits)
	a.workers.Go(a.runScrubs)
}

// Close ends all requests, and waits until the Store is no longer used.
func (a *Archive) Close() {
	a.cancel()
	a.workers.Wait()
}

// startWorker repeats step, which returns the pause after it.
func (a *Archive) startWorker(task string, step func() (pause time.Duration, err error)) {
	a.workers.Go(func() {
		var loggedAt time.Time
		for retryInterval := pollInterval; ; {
			pause, err := step()
			switch {
			case a.ctx.Err() != nil:
				return
			case err == nil:
				retryInterval = pollInterval
			case errors.Is(err, errCatchingUp):
				pause = pollInterval
			default:
				pause, retryInterval = retryInterval, min(2*retryInterval, maxRetryInterval)
				if time.Since(loggedAt) >= errorLogInterval {
					loggedAt = time.Now()
					a.config.Logger.Warn("a task on archive_url failed, and will be repeated", "task", task, "error", err)
				}
			}
			timing.Sleep(a.ctx, pause)
		}
	})
}

func (a *Archive) setRoot(next *root) {
	a.root.Store(next)
	a.updateDamage(storage.HeightRange{}, nil)
}

// updateDamage records that, of the heights in examined, exactly damaged lack an intact object.
func (a *Archive) updateDamage(examined storage.HeightRange, damaged storage.HeightSet) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	for _, heights := range damaged.Subtract(a.damaged...) {
		a.config.Logger.Error("blocks in archive_url are damaged or missing; repairing them from local files or peers",
			"first_height", heights.FirstHeight, "last_height", heights.EndHeight-1)
	}
	a.damaged = a.damaged.Subtract(examined)
	for _, heights := range damaged {
		a.damaged.AddRange(heights)
	}
	current := a.root.Load()
	a.store.SetRemoteState(storage.RemoteState{
		IsKnown: true, Blocks: current.Blocks, Intact: current.Blocks.Subtract(a.damaged...), FirstTimes: current.FirstTimes, Indexed: current.collectIndexedHeights(),
	})
	a.onChange()
}

func (a *Archive) getDamagedHeights() storage.HeightSet {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	return a.damaged.Subtract()
}

// getReadableRoot returns the root for a query.
func (a *Archive) getReadableRoot() (*root, error) {
	current := a.root.Load()
	if current == nil {
		return nil, fmt.Errorf("%w: the replica has not read its root yet", storage.ErrUnavailable)
	}
	return current, wrapAsUnavailable(a.checkChain(current))
}

// wrapAsUnavailable hides the cause from errors.Is, so that no caller takes it for a fact about the history.
func wrapAsUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", storage.ErrUnavailable, err.Error())
}

// Status describes an Archive at one moment.
type Status struct {
	// IsKnown is false until the replica knows what the bucket has. Err is why it last failed to check that, or nil.
	IsKnown bool
	Err     error
	// Height is that of the last uploaded block.
	Height                         uint64
	BacklogBytes                   int64
	DamagedBlocks, UnindexedBlocks uint64
	IndexRunCount                  int
	Requests                       *objectstore.Counters
}

// GetStatus sends no request.
func (a *Archive) GetStatus() Status {
	status := Status{BacklogBytes: a.store.SumUploadBacklog(), Requests: &a.config.Objects.Counters}
	if current := a.root.Load(); current != nil {
		status.IsKnown, status.Height, status.IndexRunCount = true, max(current.Blocks.GetEndHeight(), 1)-1, len(current.Runs)
		status.UnindexedBlocks = current.Blocks.Subtract(current.collectIndexedHeights()...).CountHeights()
	}
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	status.DamagedBlocks, status.Err = a.damaged.CountHeights(), a.rootErr
	return status
}

func newRange(firstHeight, endHeight uint64) storage.HeightRange {
	return storage.HeightRange{FirstHeight: firstHeight, EndHeight: endHeight}
}
