package server

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	clockFileName     = "CLOCK"
	clockPollInterval = time.Second
	// clockSaveInterval is how far the file may lag behind a running replica's clock.
	clockSaveInterval = time.Minute
)

// clockFile keeps the latest time that the replica trusted, so that a start can tell a
// jump of the clock from a ledger that was merely idle.
type clockFile struct {
	directory     string
	logger        *slog.Logger
	confirmedTime atomic.Int64
	// storedTime is the file's content as last read or written.
	storedTime receipt.Timestamp
}

// ConfirmClock records that now is the right time, also for a replica that is running.
func ConfirmClock(dataDirectory string, now time.Time) error {
	return durable.ReplaceFile(filepath.Join(dataDirectory, clockFileName), now.UTC().AppendFormat(nil, time.RFC3339Nano), 0o644)
}

// RequireClockConfirmation makes the replica of a new ledger wait until another ledger or the operator confirms its clock.
func RequireClockConfirmation(dataDirectory string) error {
	return ConfirmClock(dataDirectory, time.Unix(1, 0)) // Every start is a jump from this time. 0 would mean no record.
}

func openClockFile(dataDirectory string, logger *slog.Logger) *clockFile {
	f := &clockFile{directory: dataDirectory, logger: logger}
	if err := f.loadTime(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the damaged file "+clockFileName, "error", err)
	}
	return f
}

func (f *clockFile) loadTime() error {
	content, err := os.ReadFile(filepath.Join(f.directory, clockFileName))
	if err != nil {
		return err
	}
	parsed, err := time.Parse(time.RFC3339Nano, string(content))
	if loaded := receipt.NewTimestamp(parsed); err == nil && loaded != f.storedTime {
		f.storedTime = loaded
		f.confirmedTime.Store(int64(loaded))
	}
	return err
}

// startSynchronizing saves the replica's time and loads the operator's, until stop returns.
func (f *clockFile) startSynchronizing() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for ticks := time.Tick(clockPollInterval); ; {
			select {
			case <-ticks:
				f.synchronizeTime()
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

func (f *clockFile) synchronizeTime() {
	_ = f.loadTime() // A file that cannot be read confirms nothing, and the next save replaces it.
	confirmed := receipt.Timestamp(f.confirmedTime.Load())
	if confirmed.Sub(f.storedTime).Abs() < clockSaveInterval {
		return
	}
	if err := ConfirmClock(f.directory, confirmed.Time()); err != nil {
		f.logger.Warn("could not write the file "+clockFileName, "error", err)
		return
	}
	f.storedTime = confirmed
}
