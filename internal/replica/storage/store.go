// Package storage keeps a replica's durable data on disk: a short, segmented log of
// consensus state, blocks and commits, the compact archive of all earlier blocks,
// indexes, and snapshots. docs/storage.md has the formats.
//
// The package starts no goroutine and reads no clock, so the simulator runs it.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	maxDefaultSegmentBytes = 128 << 20
	minDefaultSegmentBytes = 4 << 20
	maxSegmentBytes        = 1 << 30
)

// Options configures a Store. The zero value keeps the whole archive.
type Options struct {
	// SegmentBytes is the size at which a segment is closed. Zero selects 4 to 128 MiB,
	// by the size of the log.
	SegmentBytes int64
	// CompactionBlocks is the number of blocks at which an archive file can end,
	// however small they are. Zero selects 256.
	CompactionBlocks int
	// CompactionLeadPercent, below 100, makes the first archive file after Open that much smaller, and moves that much
	// of each frame's pause before it. Replicas that commit at the same rate then compact at different times.
	CompactionLeadPercent int
	// Sleep, if set, lets a compaction pause, so that it takes CPU time and disk
	// bandwidth evenly. It may return early.
	Sleep func(time.Duration)
	// Yield, if set, waits while more urgent work needs the thread. Compactions, index merges and the writers of
	// data files call it about once a millisecond or more often, without a lock of the Store.
	Yield func()
	// IsDiskCongested, if set with Sleep, postpones compaction for a bounded time. Only a task calls it.
	IsDiskCongested func() bool
	// GetDeferrableBytes, if set with Sleep, returns how much log a busy ledger may now leave unencoded to save CPU time and disk bandwidth. Only a task calls it.
	GetDeferrableBytes func() int64
	// SkipsCompression, if set, makes a large record take half as much space again in the log, and less CPU time. It must be safe on any thread.
	SkipsCompression func() bool
	// RecentBytes bounds the latest commits that stay in memory until a compaction has
	// encoded them. It reads the others from the log.
	RecentBytes int64
	// RetentionBytes is the size above which the oldest segments are pruned, as
	// far as SetPruneLimit and the latest snapshot allow. Zero prunes nothing.
	RetentionBytes int64
	// AbsenceHorizon is how far before the first retained block LacksKeyBelow should reach.
	AbsenceHorizon time.Duration
	// Identity names the ledger. Open refuses a directory that was written under
	// another identity. The empty string accepts any.
	Identity string
	// BufferedIO opens no file with ModeDirect. Formats and syncs are the same.
	BufferedIO bool
	// IndexBufferBlocks is the most blocks whose postings stay in memory. Zero selects 4,096.
	IndexBufferBlocks int
	// SearchBuildBytes bounds the blocks that a search indexes itself instead of failing. Zero selects 256 MiB.
	SearchBuildBytes int64
	// ListIndexKeys returns at least the keys that entry was committed with. Nil selects archive.ListIndexKeys.
	ListIndexKeys func(entry *storagetypes.Entry) []uint64
	// GetArchiveFreeBytes, unless nil, measures the volume of the archive and its index.
	GetArchiveFreeBytes func() int64
	// Remote, unless nil, keeps the archive elsewhere too. Nothing is then pruned, and RetentionBytes bounds the local files.
	Remote Remote
	// Logger gets what the Store repairs or discards. It may be nil.
	Logger *slog.Logger
}

// Store is an open data directory. One goroutine, the writer, calls its methods; those documented as concurrent
// may also be called by any other. While the writer calls AppendState, AppendLockedBlocks or Sync, a second
// goroutine may call AppendBlock and AppendCommit, which then wait for the disk only during a rollover.
// After a write or sync has failed, every later Sync returns that error.
type Store struct {
	// volumes is directory together with the archive directory, if there is one.
	directory, volumes FS
	options            Options
	logger             *slog.Logger
	lock               io.Closer
	dataFiles          *dataFileSet

	// writeMutex is held during each write to the log's files, and guards the following fields.
	writeMutex     sync.Mutex
	positionFile   File
	state          []byte
	damage         string // the content of the recovery file, while it exists
	positionSynced bool
	positionBuffer [pageBytes]byte

	// commitBuffer is for the compression of AppendBlock and AppendCommit.
	commitBuffer       []byte
	isFromFirstRelease bool
	// rolloverMutex follows writeMutex, and keeps appends out of a segment that is being closed.
	rolloverMutex sync.Mutex

	// mutex guards the following fields, and is not held during I/O. A change
	// of active or output also needs writeMutex, which suffices to read these pointers.
	mutex sync.Mutex
	catalog
	index  archiveIndex
	recent recentCommits
	remote RemoteState
	// deferredArchives are ahead of the log, as after the loss of the data volume alone. They ascend.
	deferredArchives []*segment
	damagedArchives  []*segment
	active           *segment
	output           *appender
	uncommitted      uncommittedBlocks
	preparedEvents   map[uint64]preparedEvents // by height
	hasUnsynced      bool                      // records other than markers await a sync
	rolloverSize     int64
	pruneLimit       uint64
	pruneLimitTime   int64
	leasedHeight     uint64
	prunedHeight     uint64 // lower heights were pruned since Open
	snapshotHeight   uint64
	mayHaveTask      bool // saves NextTask from scanning all segments on every call
	scrub            scrubPass
	taskRunning      bool
	err              error

	// archiveMutex orders the removal of a closed segment and the creation of
	// another one with the same name.
	archiveMutex sync.Mutex
	// staleDownload resumes or removes the download that an earlier process left.
	staleDownload sync.Once
	// syncedHeight is a lower bound of the durable commits.
	syncedHeight atomic.Uint64
	readCache    atomic.Pointer[readWindow]
	archiveCache archiveCache
	compactor    compactor
}

func lockStore(directory FS, options Options) (*Store, []string, error) {
	dataVolume := getDataVolume(directory)
	if options.BufferedIO {
		directory, dataVolume = bufferedFS{directory}, bufferedFS{dataVolume}
	}
	lock, err := directory.Lock()
	if err != nil {
		return nil, nil, err
	}
	names, err := directory.List()
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Store{
		directory: dataVolume, volumes: directory, options: options, lock: lock, mayHaveTask: true, archiveCache: newArchiveCache(),
		logger: logger, dataFiles: newDataFileSet(dataVolume, logger), preparedEvents: map[uint64]preparedEvents{},
		pruneLimit: math.MaxUint64, pruneLimitTime: math.MaxInt64, leasedHeight: math.MaxUint64,
	}, names, nil
}

// computeSegmentBytes requires the mutex. Compaction and pruning remove whole segments,
// so small ones keep the log short. A long log gains little from them, and each
// rollover costs the writer a file creation and three syncs, and copies the uncommitted blocks.
func (s *Store) computeSegmentBytes() int64 {
	if s.options.SegmentBytes > 0 {
		return min(s.options.SegmentBytes, maxSegmentBytes)
	}
	return min(max(sumBytes(s.logSegments)/8, minDefaultSegmentBytes), maxDefaultSegmentBytes)
}

// Create initializes the directory of a new ledger with its first consensus
// state. It fails with ErrExists if the directory has a log or an archive.
func Create(directory FS, options Options, genesisState []byte) error {
	s, names, err := lockStore(directory, options)
	if err != nil {
		return err
	}
	heights, archived := parseFileHeights(names, segmentSuffix), parseArchiveNames(names)
	if len(heights) > 0 {
		err = fmt.Errorf("%w: it contains %s", ErrExists, formatFileName(heights[0], segmentSuffix))
	} else if len(archived) > 0 {
		err = fmt.Errorf("%w: its archive directory contains %s", ErrExists, archived[0].archiveName)
	} else {
		s.state = genesisState
		err = s.startSegment(1, nil)
	}
	return errors.Join(err, s.closeFiles())
}

// State returns the latest argument of AppendState. It is nil if the directory
// was empty or restored, or if its last records may be lost. The replica must then
// recover; it stays nil across restarts until a later AppendState is synced.
func (s *Store) State() []byte { return s.state }

// Damage returns why the state was discarded, or the empty string.
func (s *Store) Damage() string { return s.damage }

// Identity returns the name of the ledger that the directory belongs to.
func (s *Store) Identity() string { return s.options.Identity }

// CommittedHeight returns the highest committed height. It is concurrent.
func (s *Store) CommittedHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active.endHeight() - 1
}

// HighestHeight returns the height of the highest block, committed or not. It is concurrent.
func (s *Store) HighestHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if blocks := s.uncommitted.listBlocks(); len(blocks) > 0 {
		return blocks[len(blocks)-1].height
	}
	return s.active.endHeight() - 1
}

// Err returns the error that stopped the Store, if any. It is concurrent.
func (s *Store) Err() error { return s.recordError(nil) }

// recordError stops the Store unless err is nil, and returns the first error.
func (s *Store) recordError(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = err
	}
	return s.err
}

// Close syncs the log and releases the directory. Background tasks and
// snapshot writers must have returned.
func (s *Store) Close() error {
	err := s.SyncIdle()
	if err == nil {
		err = s.writeBufferedRuns()
	}
	err = errors.Join(err, s.closeFiles())
	_ = s.recordError(fs.ErrClosed)
	return err
}

func (s *Store) closeFiles() error {
	var err error
	if s.output != nil {
		err = s.output.file.Close()
	}
	for _, run := range s.index.runs {
		run.closeFile()
	}
	for _, merge := range s.index.merges {
		err = errors.Join(err, merge.closeOutput())
	}
	if s.compactor.writer != nil {
		err = errors.Join(err, s.compactor.writer.closeFile())
	}
	if s.positionFile != nil {
		err = errors.Join(err, s.positionFile.Close())
	}
	s.dataFiles.closeReaders()
	return errors.Join(err, s.lock.Close())
}
