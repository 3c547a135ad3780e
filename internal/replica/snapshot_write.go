package replica

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// A snapshot is written in small steps, so that it delays neither the log's
// syncs nor the event loop. These are fractions of SnapshotOptions.Period.
const (
	// writeDurationDivisor gives the duration of a large snapshot's write.
	writeDurationDivisor = 3
	// stepIntervalDivisor gives the time between two steps.
	stepIntervalDivisor = 300
	// replicaDelayDivisor gives the time between the starts of two replicas, and so
	// between their deletions of old files, which can stall a shared disk.
	replicaDelayDivisor = 15
)

// maxChunksPerTask bounds a background task, which a shutdown waits for.
const maxChunksPerTask = 256

// minPauseIdleShare is the idle share of CPU time below which a write never pauses,
// because syncs are then slow from waiting for a core.
const minPauseIdleShare = 0.25

var errWriteAbandoned = errors.New("the snapshot write was abandoned")

// snapshotWrite is a snapshot on its way to the disk. While isRunning is set, only
// the background task uses the fields below it.
type snapshotWrite struct {
	height        uint64
	startedAt     receipt.Timestamp
	nextStepAt    receipt.Timestamp
	stepInterval  time.Duration
	chunksPerStep int
	// pausedUntil ends the current pause, and pausedDuration is the sum of all pauses.
	pausedUntil    receipt.Timestamp
	pausedDuration time.Duration
	isRunning      bool

	captured   *table.Snapshot
	pullChunk  func() ([]byte, error, bool)
	stopChunks func()
	file       storagetypes.SnapshotWriter
}

func (r *Replica) startSnapshotWrite() *snapshotWrite {
	period, captured := r.config.Options.Snapshot.Period, r.snapshots.captured
	w := &snapshotWrite{
		height: r.snapshots.capturedHeight, startedAt: r.now, captured: captured,
		nextStepAt:    r.now.Add(period / replicaDelayDivisor * time.Duration(r.config.ID.Index)),
		stepInterval:  max(period/stepIntervalDivisor, time.Microsecond),
		chunksPerStep: int(r.tables.SizeBytes()/table.ChunkSize)*writeDurationDivisor/stepIntervalDivisor + 1,
	}
	w.pullChunk, w.stopChunks = iter.Pull2(func(yield func([]byte, error) bool) {
		err := captured.WriteChunks(func(data []byte) error {
			if !yield(data, nil) {
				return errWriteAbandoned
			}
			return nil
		})
		if err != nil && !errors.Is(err, errWriteAbandoned) {
			yield(nil, err)
		}
	})
	return w
}

// advanceSnapshotWrite starts all steps that are due, and returns when the next one
// will be. One step per call would let the long rounds of an overloaded replica
// delay the snapshot, and with it pruning, without bound.
func (r *Replica) advanceSnapshotWrite() receipt.Timestamp {
	s := &r.snapshots
	if s.write == nil && s.captured != nil {
		s.write, s.captured = r.startSnapshotWrite(), nil
	}
	w := s.write
	if w == nil || w.isRunning {
		return receipt.Never
	}
	if w.maybePause(r.now, &r.config) {
		return w.pausedUntil
	}
	// Pacing ends if the next snapshot is waiting, or if the clock was set back.
	chunkCount := maxChunksPerTask
	if s.captured == nil && r.now >= w.startedAt {
		if r.now < w.nextStepAt {
			return w.nextStepAt
		}
		chunkCount = w.takeDueChunkCount(r.now)
	}
	w.isRunning = true
	var isFinished bool
	var err error
	r.host.RunInBackground(func() {
		for range chunkCount {
			if isFinished, err = r.writeNextChunk(w); isFinished || err != nil {
				isFinished, err = true, errors.Join(err, w.closeFile())
				return
			}
		}
	}, func(now receipt.Timestamp) {
		if w.isRunning = false; isFinished {
			r.finishSnapshotWrite(now, err)
		}
	})
	return receipt.Never
}

// maybePause leaves a congested disk to the log, and reports whether the write is paused.
// Pauses delay pruning and lengthen a replay, so their sum is limited to one period.
func (w *snapshotWrite) maybePause(now receipt.Timestamp, config *Config) bool {
	// A longer wait means that the clock was set back.
	if wait := w.pausedUntil.Sub(now); wait > 0 && wait <= w.stepInterval {
		return true
	}
	if now < w.nextStepAt || w.pausedDuration >= config.Options.Snapshot.Period || !config.isDiskBottleneck() {
		return false
	}
	w.pausedUntil = now.Add(w.stepInterval)
	w.pausedDuration += w.pausedUntil.Sub(w.nextStepAt)
	w.nextStepAt = w.pausedUntil // Catching up would congest the disk again.
	return true
}

func (c *Config) isDiskBottleneck() bool {
	return c.IsDiskCongested != nil && c.GetIdleCPUShare != nil && c.IsDiskCongested() && c.GetIdleCPUShare() >= minPauseIdleShare
}

func (w *snapshotWrite) takeDueChunkCount(now receipt.Timestamp) (chunkCount int) {
	for now >= w.nextStepAt && chunkCount < maxChunksPerTask {
		chunkCount, w.nextStepAt = chunkCount+w.chunksPerStep, w.nextStepAt.Add(w.stepInterval)
	}
	return chunkCount
}

func (r *Replica) finishSnapshotWrite(now receipt.Timestamp, err error) {
	w := r.snapshots.write
	switch r.snapshots.write = nil; {
	case err == nil:
		r.logger.Info("wrote a snapshot", "height", w.height, "duration", now.Sub(w.startedAt), "paused_duration", w.pausedDuration)
	case errors.Is(err, storagetypes.ErrCorrupt) || errors.Is(err, storagetypes.ErrPruned):
		r.logger.Warn("skipped a snapshot whose block is unreadable", "height", w.height, "error", err)
	default:
		r.halt(fmt.Errorf("write the snapshot at height %d: %w", w.height, err))
	}
}

// writeNextChunk runs in the background.
func (r *Replica) writeNextChunk(w *snapshotWrite) (isFinished bool, err error) {
	if w.file == nil {
		entry, err := r.store.ReadEntry(w.height)
		if err == nil {
			w.file, err = r.store.CreateSnapshot(entry, r.config.Keyring.EncodeEpochChain(r.config.ID.Ledger))
		}
		if err != nil {
			return false, err
		}
	}
	data, err, hasChunk := w.pullChunk()
	if !hasChunk {
		return true, w.file.Commit()
	}
	for chunk := range slices.Chunk(data, r.config.Options.Snapshot.ChunkBytes) {
		if err := w.file.AppendChunk(chunk); err != nil {
			return false, err
		}
	}
	return false, err
}

// closeFile also releases the captured pages.
func (w *snapshotWrite) closeFile() error {
	w.stopChunks()
	w.captured.Release()
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}
