package wallet

import (
	"os"
	"sync"
	"time"
)

const (
	// modificationTimeResolution is that of the coarsest file systems. A further change within it can leave the time equal.
	modificationTimeResolution = 2 * time.Second
	// maxLoadAge bounds how long a file that was overwritten in place, which its directory does not show, stays unnoticed.
	maxLoadAge = time.Minute
)

// directoryLoader keeps cache misses from each reading a whole directory.
type directoryLoader struct {
	mutex sync.Mutex
	// These describe the last load.
	startedAt, modifiedAt time.Time
	err                   error
}

// maybeLoad calls load unless the last load has seen directory as it was when this call began.
func (l *directoryLoader) maybeLoad(directory string, load func() error) error {
	requestedAt := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.startedAt.After(requestedAt) {
		return l.err
	}
	startedAt, modifiedAt := time.Now(), time.Time{}
	if info, err := os.Stat(directory); err == nil { // load reports the error.
		modifiedAt = info.ModTime()
	}
	isUnchanged := modifiedAt.Equal(l.modifiedAt) && l.startedAt.Sub(modifiedAt) > modificationTimeResolution
	if !isUnchanged || l.err != nil || startedAt.Sub(l.startedAt) > maxLoadAge {
		l.startedAt, l.modifiedAt, l.err = startedAt, modifiedAt, load()
	}
	return l.err
}
