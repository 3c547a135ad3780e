package statesync

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	// archiveReplayDelay lets a repair prefer a snapshot from peers, which is faster for a long history.
	archiveReplayDelay = 5 * time.Second
	// Between steps of this size, the replica serves peers and status requests, and can stop.
	archiveReplayStepBlocks = 256
	archiveReplayStepBytes  = 8 << 20
)

// maybeReplayArchive executes the next compact blocks, unless peers are supplying a snapshot.
// It reports whether it has executed any.
func (r *LogRepair) maybeReplayArchive() bool {
	progressTime := r.startTime
	if download := r.loader.syncer.fetcher.download; download != nil {
		progressTime = max(progressTime, download.progressTime)
	}
	if r.loader.isRestoring || r.loop.Now() < progressTime.Add(archiveReplayDelay) {
		return false
	}
	firstHeight := r.getNextHeight()
	lastHeight := min(firstHeight+archiveReplayStepBlocks-1, r.store.CommittedHeight())
	for sizeBytes := 0; sizeBytes < archiveReplayStepBytes && r.getNextHeight() <= lastHeight && r.loop.Err() == nil; {
		entry := r.findCompactEntry(r.getNextHeight())
		if entry == nil {
			break
		}
		r.archiveErr = r.replayer.ReplayCompactEntry(entry)
		if r.archiveErr != nil {
			break
		}
		sizeBytes += entry.SizeBytes()
	}
	return r.getNextHeight() > firstHeight
}

// findCompactEntry returns the entry of the archive, or else the one that a peer has sent, or nil.
// It leaves a gap in the archive to the backfill, which also verifies events and delivery proofs.
func (r *LogRepair) findCompactEntry(height uint64) *storagetypes.Entry {
	entry, err := r.store.ReadEntry(height)
	if err == nil && entry.IsCompact {
		return &entry
	}
	if repair := &r.loader.syncer.repair; repair.height == height {
		return repair.compactEntry
	}
	return nil
}
