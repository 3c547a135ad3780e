package storage

import "time"

const (
	// A compaction pauses for this part of the time in which its blocks were committed. Without pauses, the
	// replicas of a ledger all take a core and read the disk at full speed at once (journal/archive.md).
	pausePercent   = 66
	backlogSpeedup = 8
	// maxCompactionPause bounds the delay of other tasks.
	maxCompactionPause = 8 * time.Second
	// pauseIntervalBytes is the least work between two pauses.
	pauseIntervalBytes = 128 << 10
	// removalWeightDivisor spaces the removals of segments too, because each delays the syncs of the log.
	removalWeightDivisor = 4
)

// compactionPacer distributes the pauses of one compaction over its bytes. The zero value never pauses.
type compactionPacer struct {
	sleep              func(time.Duration)
	isShortOfCPU       func() bool
	nanosecondsPerByte float64
	pendingBytes       int
}

func (s *Store) newCompactionPacer(sources []*segment) *compactionPacer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first, last := sources[0], sources[len(sources)-1]
	span := time.Duration(last.lastTime-first.firstTime) * time.Microsecond
	pause := min(span/100*pausePercent, maxCompactionPause)
	if s.hasCompactionBacklog(last.endHeight()) {
		pause /= backlogSpeedup
	}
	return &compactionPacer{sleep: s.options.Sleep, isShortOfCPU: s.options.IsShortOfCPU, nanosecondsPerByte: float64(pause) / float64(sumBytes(sources))}
}

// hasCompactionBacklog reports whether a large compaction from height on is due too. It requires the mutex.
func (s *Store) hasCompactionBacklog(height uint64) bool {
	var sizeBytes int64
	for _, closed := range s.logSegments[searchSegments(s.logSegments, height):] {
		if !s.isDueForCompaction(closed) || sizeBytes >= maxCompactionBytes/2 {
			break
		}
		sizeBytes += closed.sizeBytes
	}
	return sizeBytes >= maxCompactionBytes/2
}

func (p *compactionPacer) addBytes(count int) {
	p.pendingBytes += count
	if p.sleep != nil && p.pendingBytes >= pauseIntervalBytes {
		p.sleep(time.Duration(p.nanosecondsPerByte * float64(p.pendingBytes)))
		p.pendingBytes = 0
	}
}
