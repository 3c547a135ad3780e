package orderstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxWriteStall is how long a commit may take, as on a full or stalled disk, before further commands fail.
	maxWriteStall = 10 * time.Second
	// backgroundRetryDelay slows Pebble, which repeats a failed flush or compaction at once and without a limit.
	backgroundRetryDelay = 100 * time.Millisecond
	fatalLogTimeout      = time.Second
	errorLogInterval     = 10 * time.Second
)

// errorLogger omits Pebble's routine messages, and limits the rate of errors. A failed log write still ends the process.
type errorLogger struct {
	pebble.Logger
	loggedAt atomic.Pointer[time.Time]
}

func (*errorLogger) Infof(string, ...any) {}

func (l *errorLogger) Errorf(format string, arguments ...any) {
	loggedAt := l.loggedAt.Load()
	if loggedAt == nil || time.Since(*loggedAt) > errorLogInterval {
		l.loggedAt.Store(new(time.Now()))
		go l.Logger.Errorf("order store: %s", fmt.Sprintf(format, arguments...)) // The log's reader may be stalled.
	}
}

// Fatalf exits even if the log's reader is stalled, so that another gateway can take over.
func (l *errorLogger) Fatalf(format string, arguments ...any) {
	time.AfterFunc(fatalLogTimeout, func() { os.Exit(1) })
	l.Logger.Fatalf(format, arguments...)
}

// monitor receives Pebble's events. They arrive under Pebble's mutex, so it never blocks.
type monitor struct {
	logger *errorLogger
	// reportError gets the failed background writes.
	reportError func(error)
	// compactionDamage signals that a compaction has read a damaged table.
	compactionDamage chan struct{}
	failedAt         atomic.Pointer[time.Time]
}

func newMonitor(reportError func(error)) *monitor {
	return &monitor{logger: &errorLogger{Logger: pebble.DefaultLogger}, reportError: reportError, compactionDamage: make(chan struct{}, 1)}
}

func (m *monitor) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		// The default ends the process. The read that has found the damage returns an error.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			m.logger.Errorf("%v: %s: %v", ErrDamaged, info.Path, info.Details)
		},
		BackgroundError: func(err error) {
			m.logger.Errorf("background error: %v", err)
			m.failedAt.Store(new(time.Now()))
			if !isDamage(err) {
				m.reportError(err)
			}
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if isDamage(info.Err) {
				select {
				case m.compactionDamage <- struct{}{}:
				default:
				}
			}
		},
	}
}

// isDamage includes a sector that the disk cannot read.
func isDamage(err error) bool {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	return pebble.IsCorruptionError(err) || isPathError && pathErr.Op == "read" && errors.Is(pathErr, syscall.EIO)
}

// retryDelayFS delays the creation of tables after a background error. Pebble does not hold its mutex then.
type retryDelayFS struct {
	vfs.FS
	monitor *monitor
}

func (f retryDelayFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if failedAt := f.monitor.failedAt.Load(); failedAt != nil && filepath.Ext(name) == ".sst" {
		time.Sleep(backgroundRetryDelay - time.Since(*failedAt))
	}
	return f.FS.Create(name, category)
}
