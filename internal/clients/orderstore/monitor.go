package orderstore

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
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

// newEventListener passes failed background writes to reportError.
func newEventListener(logger pebble.Logger, reportError func(error)) *pebble.EventListener {
	return &pebble.EventListener{
		// The default ends the process. The read that has found the damage returns an error.
		DataCorruption: func(info pebble.DataCorruptionInfo) { logger.Errorf("%v: %s: %v", ErrDamaged, info.Path, info.Details) },
		BackgroundError: func(err error) {
			logger.Errorf("background error: %v", err)
			if !pebble.IsCorruptionError(err) {
				reportError(err)
			}
			time.Sleep(backgroundRetryDelay)
		},
	}
}
