package statesync

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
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

// minPauseIdleRatio is the idle ratio of CPU time below which a write never pauses,
// because syncs are then slow from waiting for a core.
const minPauseIdleRatio = 0.25

var errWriteAbandoned = errors.New("the snapshot write was abandoned")

// snapshotWrite is a snapshot on its way to the disk. While isRunning is set, only
// the background task uses the fields below it.
type snapshotWrite struct {
	height        uint64
	startedAt     clock.Instant
	nextStepAt    clock.Instant
	stepInterval  time.Duration
	chunksPerStep int
	// pausedUntil ends the current pause, and pausedDuration is the sum of all pauses.
	pausedUntil    clock.Instant
	pausedDuration time.Duration
	isRunning      bool

	captured   *table.Snapshot
	pullChunk  func() ([]byte, error, bool)
	stopChunks func()
	file       storagetypes.SnapshotWriter
}

func (s *Snapshotter) startWrite() *snapshotWrite {
	period, captured := s.config.Options.Period, s.captured
	w := &snapshotWrite{
		height: s.capturedHeight, startedAt: s.loop.Now(), captured: captured,
		nextStepAt:    s.loop.Now().Add(period / replicaDelayDivisor * time.Duration(s.loop.ID().Index)),
		stepInterval:  max(period/stepIntervalDivisor, time.Microsecond),
		chunksPerStep: int(s.config.Source.Tables().SizeBytes()/table.ChunkSize)*writeDurationDivisor/stepIntervalDivisor + 1,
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

// Advance starts all steps that are due, and returns when the next one
// will be. One step per call would let the long rounds of an overloaded replica
// delay the snapshot, and with it pruning, without bound.
func (s *Snapshotter) Advance() clock.Instant {
	if s.write == nil && s.captured != nil {
		s.write, s.captured = s.startWrite(), nil
	}
	w := s.write
	if w == nil || w.isRunning {
		return clock.Never
	}
	isPaused := w.maybePause(s.loop.Now(), &s.config)
	if isPaused {
		return w.pausedUntil
	}
	// Pacing ends if the next snapshot is waiting.
	chunkCount := maxChunksPerTask
	if s.captured == nil {
		if s.loop.Now() < w.nextStepAt {
			return w.nextStepAt
		}
		chunkCount = w.takeDueChunkCount(s.loop.Now())
	}
	w.isRunning = true
	var isFinished bool
	var err error
	s.loop.RunInBackground(func() {
		for range chunkCount {
			isFinished, err = s.writeNextChunk(w)
			if isFinished || err != nil {
				isFinished, err = true, errors.Join(err, w.closeFile())
				return
			}
		}
	}, func() {
		w.isRunning = false
		if isFinished {
			s.finishWrite(err)
		}
	})
	return clock.Never
}

// maybePause leaves a congested disk to the log, and reports whether the write is paused.
// Pauses delay pruning and lengthen a replay, so their sum is limited to one period.
func (w *snapshotWrite) maybePause(now clock.Instant, config *SnapshotterConfig) bool {
	if now < w.pausedUntil {
		return true
	}
	if now < w.nextStepAt || w.pausedDuration >= config.Options.Period || !config.isDiskBottleneck() {
		return false
	}
	w.pausedUntil = now.Add(w.stepInterval)
	w.pausedDuration += w.pausedUntil.Sub(w.nextStepAt)
	w.nextStepAt = w.pausedUntil // Catching up would congest the disk again.
	return true
}

func (c *SnapshotterConfig) isDiskBottleneck() bool {
	return c.IsDiskCongested != nil && c.GetIdleCPURatio != nil && c.IsDiskCongested() && c.GetIdleCPURatio() >= minPauseIdleRatio
}

func (w *snapshotWrite) takeDueChunkCount(now clock.Instant) (chunkCount int) {
	for now >= w.nextStepAt && chunkCount < maxChunksPerTask {
		chunkCount, w.nextStepAt = chunkCount+w.chunksPerStep, w.nextStepAt.Add(w.stepInterval)
	}
	return chunkCount
}

func (s *Snapshotter) finishWrite(err error) {
	w := s.write
	s.write = nil
	switch {
	case err == nil:
		s.loop.Logger().Info("wrote a snapshot", "height", w.height, "duration", s.loop.Now().Sub(w.startedAt), "paused_duration", w.pausedDuration)
	case errors.Is(err, storagetypes.ErrCorrupt) || errors.Is(err, storagetypes.ErrPruned):
		s.loop.Logger().Warn("skipped a snapshot whose block is unreadable", "height", w.height, "error", err)
	default:
		s.loop.Halt(fmt.Errorf("write the snapshot at height %d: %w", w.height, err))
	}
}

// writeNextChunk runs in the background.
func (s *Snapshotter) writeNextChunk(w *snapshotWrite) (isFinished bool, err error) {
	if w.file == nil {
		entry, err := s.config.Store.ReadEntry(w.height)
		if err == nil {
			w.file, err = s.config.Store.CreateSnapshot(entry, s.config.Keyring.EncodeEpochChain(s.loop.ID().Ledger))
		}
		if err != nil {
			return false, err
		}
	}
	data, err, hasChunk := w.pullChunk()
	if !hasChunk {
		return true, w.file.Commit()
	}
	for chunk := range slices.Chunk(data, s.config.Options.ChunkBytes) {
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
