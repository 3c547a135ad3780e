package statesync

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

// A snapshot is written in small steps, so that it delays neither the log's
// syncs nor the event loop. These are fractions of a window.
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
const minPauseIdleRatio = 0.15

// snapshotWrite paces a snapshotTask.
type snapshotWrite struct {
	task      *snapshotTask
	sizeBytes int64

	// stepInterval is 0 until the write starts.
	stepInterval  time.Duration
	startedAt     clock.Instant
	nextStepAt    clock.Instant
	chunksPerStep int
	// pausedUntil ends the current pause, and pausedDuration is the sum of all pauses.
	pausedUntil    clock.Instant
	pausedDuration time.Duration
	isRunning      bool
}

func (w *snapshotWrite) startPacing(now clock.Instant, window time.Duration, replicaIndex uint8) {
	w.startedAt = now
	w.nextStepAt = now.Add(window / replicaDelayDivisor * time.Duration(replicaIndex))
	w.stepInterval = max(window/stepIntervalDivisor, time.Microsecond)
	w.chunksPerStep = int(w.sizeBytes/table.ChunkSize)*writeDurationDivisor/stepIntervalDivisor + 1
}

// Advance starts all steps that are due, and returns when the next one
// will be. One step per call would let the long rounds of an overloaded replica
// delay the snapshot, and with it pruning, without bound.
func (s *Snapshotter) Advance() clock.Instant {
	if len(s.writes) == 0 || s.loop.Err() != nil {
		return clock.Never
	}
	w := s.writes[0]
	isPeriodBehind := time.Duration(len(s.writes))*s.getWindowDuration() > s.config.Options.Period
	// A long merge or migration of cold records must not keep the pages of later checkpoints captured.
	if later := s.findUnwrittenIncrement(); isPeriodBehind && later != nil && later != w && !later.isRunning {
		s.startSteps(later, scopeIncrement, maxChunksPerTask)
	}
	if w.isRunning {
		return clock.Never
	}
	if w.stepInterval == 0 {
		w.startPacing(s.loop.Now(), s.getWindowDuration(), s.loop.ID().Index)
	}
	isPaused := !isPeriodBehind && w.maybePause(s.loop.Now(), &s.config)
	switch {
	case isPaused:
		return w.pausedUntil
	case len(s.writes) > 1:
		s.startSteps(w, scopeAllFiles, maxChunksPerTask)
	case s.loop.Now() < w.nextStepAt:
		return w.nextStepAt
	default:
		s.startSteps(w, scopeAllFiles, w.takeDueChunkCount(s.loop.Now()))
	}
	return clock.Never
}

// findUnwrittenIncrement returns the oldest such write, or nil.
func (s *Snapshotter) findUnwrittenIncrement() *snapshotWrite {
	for _, w := range s.writes {
		if w.task.hasUnwrittenIncrement() {
			return w
		}
	}
	return nil
}

func (s *Snapshotter) startSteps(w *snapshotWrite, scope taskScope, stepCount int) {
	w.isRunning = true
	var isFinished bool
	s.loop.RunInBackground(func() { isFinished = w.task.runSteps(scope, stepCount) }, func() {
		w.isRunning = false
		if isFinished {
			s.finishWrite(w)
		}
	})
}

// reduceBacklog writes an increment, or else the oldest snapshot, on the event loop.
func (s *Snapshotter) reduceBacklog() {
	w, scope := s.writes[0], scopeAllFiles
	if later := s.findUnwrittenIncrement(); later != nil && later != w {
		w, scope = later, scopeIncrement
	}
	isFinished := w.task.runSteps(scope, math.MaxInt)
	if isFinished {
		s.finishWrite(w)
	}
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

// finishWrite has no effect if w was already finished or abandoned. Only an error ends a write that is not the oldest.
func (s *Snapshotter) finishWrite(w *snapshotWrite) {
	if !slices.Contains(s.writes, w) {
		return
	}
	task := w.task
	if task.err != nil {
		s.loop.Halt(fmt.Errorf("write the snapshot at height %d: %w", task.height, task.err))
		return
	}
	s.writes = slices.Delete(s.writes, 0, 1)
	s.config.Source.Tables().CompleteCheckpoint()
	if task.skipCause != nil {
		s.loop.Logger().Warn("skipped a snapshot whose block is unreadable", "height", task.height, "error", task.skipCause)
		return
	}
	s.loop.Logger().Info("wrote a snapshot", "height", task.height, "written_bytes", task.writtenBytes,
		"duration", s.loop.Now().Sub(cmp.Or(w.startedAt, s.loop.Now())), "paused_duration", w.pausedDuration, "queued_count", len(s.writes))
}
