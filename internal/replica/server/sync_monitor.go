package server

import (
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

const (
	// toleratedSyncDelay is how far a sync on an uncongested disk may exceed the baseline.
	toleratedSyncDelay = 5 * time.Millisecond
	// The disk counts as congested for congestionPerDelay times any further delay,
	// up to maxCongestionDuration.
	congestionPerDelay    = 10
	maxCongestionDuration = time.Second
	// baselineSyncCount is roughly how many syncs it takes the baseline to rise.
	baselineSyncCount = 1024
)

// syncMonitor is a storage.FS that infers congestion from the duration of its
// files' syncs. See journal/disk-congestion.md.
type syncMonitor struct {
	storage.FS

	mutex sync.Mutex
	// baseline follows the fastest syncs, so that a disk that is always slow is not congested.
	baseline       time.Duration
	congestedUntil time.Time
	syncCount      uint64
	syncTime       time.Duration
}

func (m *syncMonitor) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := m.FS.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, m}, nil
}

func (m *syncMonitor) recordSync(end time.Time, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncCount, m.syncTime = m.syncCount+1, m.syncTime+duration
	m.baseline = min(duration, m.baseline+(duration-m.baseline)/baselineSyncCount)
	delay := duration - m.baseline - toleratedSyncDelay
	if until := end.Add(min(congestionPerDelay*delay, maxCongestionDuration)); until.After(m.congestedUntil) {
		m.congestedUntil = until
	}
}

func (m *syncMonitor) isCongested(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now.Before(m.congestedUntil)
}

func (m *syncMonitor) getTotals() (syncCount uint64, syncTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.syncCount, m.syncTime
}

func (m *syncMonitor) getBaseline() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.baseline
}

type monitoredFile struct {
	storage.File
	monitor *syncMonitor
}

func (f monitoredFile) Sync() error {
	start := time.Now()
	err := f.File.Sync()
	end := time.Now()
	f.monitor.recordSync(end, end.Sub(start))
	return err
}
