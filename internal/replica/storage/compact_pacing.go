package storage

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/compaction"
)

const (
	// A batch pauses for this part of the time in which its blocks were committed. Without pauses,
	// replicas that share a machine and commit at the same rate all take a core at once (journal/archive.md).
	pausePercent = 60
	// The pause of a busy ledger is shorter, so that it and the encoding take no longer than the commits did.
	maxEncodingTimePerByte = 12 * time.Nanosecond
	// A backlog halves the pauses, and divides them by 1 more for each backlogStepBlocks. Catching
	// up at full speed would congest the disk again.
	backlogStepBlocks = 1024
	// A batch waits for a congested disk in steps of congestionPause, until its blocks are maxCongestionDelay old.
	congestionPause    = 250 * time.Millisecond
	maxCongestionDelay = 30 * time.Second
	// A ledger that logs minDeferredBytesPerSecond defers a batch in steps of deferralPause.
	minDeferredBytesPerSecond = 1 << 20
	deferralPause             = time.Second
	// maxBatchPause bounds the delay of other tasks, and the blocks that collect in memory.
	maxBatchPause = 2 * time.Second
	// Within a frame, a shortPause after each stepBytes of work lets the event loop have the
	// thread. After a long one, the encoder would load its tables and text into the cache again.
	shortPause = 200 * time.Microsecond
	stepBytes  = 384 << 10
	// removalPause spaces the removals of segments, because each delays the syncs of the log.
	removalPause = 20 * time.Millisecond
)

// batchPacer distributes the pause of one batch between its frames.
type batchPacer struct {
	sleep func(time.Duration)
	// yield is nil behind a backlog, which so cannot grow for lack of a thread.
	yield                      func()
	framePause, remainingPause time.Duration
	pendingBytes               int
}

func (s *Store) newBatchPacer(firstHeight, endHeight uint64) *batchPacer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first, last := s.findSegment(firstHeight), s.findSegment(endHeight-1)
	blockInterval := time.Duration(last.lastTime-first.firstTime) * time.Microsecond / time.Duration(last.endHeight()-first.firstHeight)
	sizeBytes := s.estimateLogBytes(firstHeight, endHeight) * 3 / 2 // The log compresses to about two thirds.
	duration := blockInterval * time.Duration(endHeight-firstHeight)
	pause := max(min(duration/100*pausePercent, duration-time.Duration(sizeBytes)*maxEncodingTimePerByte, maxBatchPause), 0)
	backlogBlocks := compaction.GetWindowStart(s.active.endHeight()) - 1 - compaction.GetWindowEnd(endHeight-1)
	yield := s.options.Yield
	if backlogBlocks > 0 {
		pause, yield = pause/time.Duration(2+backlogBlocks/backlogStepBlocks), nil
	}
	return &batchPacer{sleep: s.pauseTask, yield: yield, framePause: pause / time.Duration(1+sizeBytes/s.getFrameBytes()), remainingPause: pause}
}

// pauseForFrame takes percent of the pause of one frame.
func (p *batchPacer) pauseForFrame(percent int) {
	pause := min(p.framePause/100*time.Duration(percent), p.remainingPause)
	p.remainingPause -= pause
	p.sleep(pause)
}

func (p *batchPacer) finishBatch() { p.sleep(p.remainingPause) }

func (p *batchPacer) addBytes(count int) {
	p.pendingBytes += count
	if p.pendingBytes >= stepBytes {
		p.pendingBytes = 0
		p.sleep(shortPause)
	}
}

// yieldsToLog reports whether the batch at firstHeight must leave the disk's bandwidth to the log.
func (s *Store) yieldsToLog(firstHeight uint64) bool {
	if s.options.IsDiskCongested == nil || !s.options.IsDiskCongested() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest := s.findSegmentBelow(s.active.endHeight())
	return latest.lastTime-s.findSegment(firstHeight).firstTime < maxCongestionDelay.Microseconds()
}

// deferBatch pauses and returns true if the batch at firstHeight must leave the CPUs and the disk to new blocks. The log then absorbs
// a peak, and is encoded after it. It takes at most half of the retention size that way, so that the history stays nearly as long.
func (s *Store) deferBatch(firstHeight uint64) bool {
	if s.options.GetDeferrableBytes == nil {
		return false
	}
	s.mutex.Lock()
	endHeight := s.active.endHeight()
	backlogBytes := s.estimateLogBytes(firstHeight, endHeight)
	duration := time.Duration(s.findSegmentBelow(endHeight).lastTime-s.findSegment(firstHeight).firstTime) * time.Microsecond
	s.mutex.Unlock()
	isBusy := float64(backlogBytes) >= minDeferredBytesPerSecond*duration.Seconds()
	if !isBusy || s.options.RetentionBytes > 0 && backlogBytes >= s.options.RetentionBytes/2 || backlogBytes >= s.options.GetDeferrableBytes() {
		return false
	}
	s.mutex.Lock()
	if _, isInMemory := s.recent.findRecord(firstHeight, recordCommit); !isInMemory {
		// The later blocks would also leave memory before their turn.
		s.recent.removeBelow(compaction.GetWindowStart(endHeight))
	}
	s.mutex.Unlock()
	s.pauseTask(deferralPause)
	// Without new blocks, duration stops growing, and the load of other programs would defer the batch forever.
	return s.CommittedHeight() >= endHeight
}

func (s *Store) pauseTask(duration time.Duration) {
	if s.options.Sleep != nil {
		s.options.Sleep(duration)
	}
}

func (s *Store) yieldThread() {
	if s.options.Yield != nil {
		s.options.Yield()
	}
}
