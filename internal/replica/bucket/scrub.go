package bucket

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// A scrub reads all objects.
const (
	scrubBytesPerSecond = 1 << 20
	firstScrubDelay     = time.Minute
	scrubPause          = 24 * time.Hour
	// scrubSkipBlocks is the step over heights without a file, which an audit finds.
	scrubSkipBlocks = 256

	maxSuspects = 64
)

// scrubber has the requests for checks. A failed read is only a suspicion until a check has repeated it.
type scrubber struct {
	auditRequests chan struct{}
	mutex         sync.Mutex
	suspects      map[string]func() error
}

func newScrubber() *scrubber {
	return &scrubber{auditRequests: make(chan struct{}, 1), suspects: map[string]func() error{}}
}

func (s *scrubber) requestAudit() {
	select {
	case s.auditRequests <- struct{}{}:
	default:
	}
}

func (s *scrubber) reportSuspect(key string, check func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.suspects) < maxSuspects {
		s.suspects[key] = check
	}
}

// checkSuspects drops a check that fails, because the next read reports it again.
func (a *Archive) checkSuspects() (pause time.Duration, err error) {
	s := a.scrubber
	s.mutex.Lock()
	checks := s.suspects
	s.suspects = map[string]func() error{}
	s.mutex.Unlock()
	for _, check := range checks {
		err = errors.Join(err, check())
	}
	return pollInterval, err
}

// checkSuspectBlock finds the whole damage around height, so that one repair covers it.
func (a *Archive) checkSuspectBlock(height uint64) error {
	if a.getDamagedHeights().Contains(height) {
		return nil
	}
	a.scrubber.requestAudit()
	_, err := a.checkFileAt(height)
	return errors.Join(err, a.auditGroup(height/groupHeights))
}

// checkFileAt reads the first file with height. It returns the zero value if there is none.
func (a *Archive) checkFileAt(height uint64) (uploadedFile, error) {
	for file, err := range a.iterateFiles(newRange(height, height+1)) {
		if err == nil {
			err = a.checkBlocks(file.HeightRange)
		}
		return file, err
	}
	return uploadedFile{}, nil
}

// checkBlocks reads the stored blocks of examined, and records those that no file has intact.
func (a *Archive) checkBlocks(examined storage.HeightRange) error {
	damaged := a.root.Load().Blocks.Intersect(examined)
	for file, err := range a.iterateFiles(examined) {
		if err != nil {
			return err
		}
		if needed := damaged.Intersect(file.HeightRange); len(needed) > 0 {
			intact, err := a.verifyFile(file, newRange(needed[0].FirstHeight, needed.GetEndHeight()))
			if err != nil {
				return err
			}
			damaged = damaged.Subtract(intact...)
		}
		if len(damaged) == 0 {
			break
		}
	}
	a.updateDamage(examined, damaged)
	return nil
}

// checkShard discards a run that has a damaged shard. Its blocks are then indexed again.
func (a *Archive) checkShard(source run, shard uint64) error {
	if !slices.Contains(a.root.Load().Runs, source) {
		return nil
	}
	cause := a.verifyShard(source, shard)
	if !isDamage(cause) {
		return cause
	}
	return a.changeRoot(func(next *root) {
		if slices.Contains(next.Runs, source) { // Otherwise a merge has deleted it.
			a.config.Logger.Error("a part of the index in archive_url is damaged or missing; rebuilding it from the blocks",
				"first_height", source.FirstHeight, "last_height", source.EndHeight-1, "error", cause)
			next.discardIndex(source.HeightRange)
		}
	})
}

// runScrubs starts at a random point, so that a replica that restarts more often than a scrub takes does not read the same objects.
func (a *Archive) runScrubs() {
	for pause := firstScrubDelay; timing.Sleep(a.ctx, pause); {
		current := a.root.Load()
		if current == nil || len(current.Blocks) == 0 {
			continue
		}
		pause = scrubPause
		splitHeight := rand.Uint64N(current.Blocks.GetEndHeight())
		for _, heights := range slices.Concat(current.Blocks.Subtract(newRange(0, splitHeight)), current.Blocks.Intersect(newRange(0, splitHeight))) {
			for height := heights.FirstHeight; height < heights.EndHeight && a.ctx.Err() == nil; {
				var sizeBytes int64
				height, sizeBytes = a.scrubFileAt(height)
				timing.Sleep(a.ctx, time.Second+time.Duration(sizeBytes)*time.Second/scrubBytesPerSecond)
			}
		}
	}
}

// scrubFileAt reads the file with height, and the same part of the shards of its run. The next scrub covers what fails.
func (a *Archive) scrubFileAt(height uint64) (endHeight uint64, sizeBytes int64) {
	file, _ := a.checkFileAt(height)
	endHeight = cmp.Or(file.EndHeight, height+scrubSkipBlocks)
	for _, stored := range a.root.Load().listRunsWithin(newRange(height, endHeight)) {
		for shard := stored.mapHeightToShard(height); shard < stored.mapHeightToShard(endHeight); shard++ {
			_ = a.checkShard(stored, shard)
		}
	}
	return endHeight, file.SizeBytes
}

// mapHeightToShard scales the heights of r to its shard numbers.
func (r run) mapHeightToShard(height uint64) uint64 {
	position := min(max(height, r.FirstHeight), r.EndHeight) - r.FirstHeight
	return uint64(float64(position) / float64(r.EndHeight-r.FirstHeight) * float64(r.countShards()))
}
