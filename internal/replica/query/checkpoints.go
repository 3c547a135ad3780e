package query

import (
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/statement"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// A checkpoint is due after this many bytes of blocks and events for each live receipt, and at least
	// minCheckpointIntervalBytes. That keeps checkpoints below 1% of the written bytes; see journal/statements.md.
	checkpointIntervalBytesPerReceipt = 6 << 10
	minCheckpointIntervalBytes        = 8 << 20
	// checkpointStepSlots is the number of table slots that a checkpoint scans between two blocks, in about a millisecond.
	checkpointStepSlots = 4096
	// A busy ledger waits busyCheckpointFactor times as long, and divides its steps by it.
	busyCheckpointFactor = 4
	// A ledger is busy after a second with this many bytes of blocks and events, which is a third of what 8 cores execute.
	minBusyBytesPerSecond = 32 << 20
	// minCheckpointPause follows each checkpoint, also one that has failed.
	minCheckpointPause = time.Second
	// checkpointRetryDivisor shortens the interval after a failure.
	checkpointRetryDivisor = 8
	intervalShareCount     = 1000
)

// loadMonitor tells the work for statements when to yield to orders.
type loadMonitor struct {
	periodStart clock.Instant
	periodBytes int64
	// bytesPerSecond is at most minBusyBytesPerSecond.
	bytesPerSecond atomic.Int64
}

func (m *loadMonitor) addBytes(now clock.Instant, sizeBytes int) {
	m.periodBytes += int64(sizeBytes)
	if period := now.Sub(m.periodStart); period >= time.Second {
		m.bytesPerSecond.Store(min(int64(float64(m.periodBytes)/period.Seconds()), minBusyBytesPerSecond))
		m.periodStart, m.periodBytes = now, 0
	}
}

func (m *loadMonitor) getCheckpointFactor() int64 {
	if m.bytesPerSecond.Load() == minBusyBytesPerSecond {
		return busyCheckpointFactor
	}
	return 1
}

// checkpointSchedule decides when a replica scans its receipts for statements.
type checkpointSchedule struct {
	committedBytes, intervalBytes int64
	isRunning                     bool
	// firstIntervalShare, in units of 1/intervalShareCount, shortens the first interval after a start. It is
	// uniformly distributed, so frequent restarts change neither the mean interval nor the bytes.
	firstIntervalShare       int64
	nextStartAt              clock.Instant
	storedCount, failedCount uint64
}

// CountCheckpoints returns how many checkpoints for statements have been stored, and how many have failed.
func (s *Service) CountCheckpoints() (storedCount, failedCount uint64) {
	return s.checkpoints.storedCount, s.checkpoints.failedCount
}

// RecordBlock starts a checkpoint if one is due after a committed block of sizeBytes, with its events.
func (s *Service) RecordBlock(sizeBytes, receiptCount int) {
	schedule := &s.checkpoints
	schedule.committedBytes += int64(sizeBytes)
	s.load.addBytes(s.loop.Now(), sizeBytes)
	schedule.intervalBytes = s.load.getCheckpointFactor() * max(minCheckpointIntervalBytes, checkpointIntervalBytesPerReceipt*int64(receiptCount))
	if schedule.committedBytes >= schedule.intervalBytes-schedule.intervalBytes/intervalShareCount*schedule.firstIntervalShare {
		s.maybeStartCheckpoint()
	}
}

func (s *Service) maybeStartCheckpoint() {
	schedule := &s.checkpoints
	if s.config.Checkpoints == nil || schedule.isRunning || s.loop.Now() < schedule.nextStartAt || !s.config.Consensus.CanServeReads() {
		return
	}
	schedule.isRunning, schedule.committedBytes, schedule.firstIntervalShare = true, 0, 0
	s.loop.RunInBackground(func() {}, func() { s.scanCheckpointRange(nil, 0) }) // The caller may be inside a commit.
}

// scanCheckpointRange needs the tables. writer is nil if startSlot is 0. A range is read again if its block is reverted.
func (s *Service) scanCheckpointRange(writer *statement.CheckpointWriter, startSlot uint64) {
	if s.loop.Err() != nil || !s.config.Consensus.CanServeReads() {
		s.endCheckpoint(false)
		return
	}
	point := s.config.Engine.GetReadPoint()
	if startSlot == 0 {
		checkpoint := storagetypes.Checkpoint{BaseHeight: point.Height, StartTime: int64(s.loop.WallTime())}
		writer = &statement.CheckpointWriter{Checkpoints: s.config.Checkpoints, Checkpoint: checkpoint, Outstanding: s.listOutstanding()}
	}
	var encoded []byte
	endSlot := startSlot + uint64(checkpointStepSlots/s.load.getCheckpointFactor())
	isLastRange := s.config.Ledger.ScanReceiptRange(api.IDWindow{}, startSlot, endSlot, func(view *message.ReceiptView) {
		holding := statement.NewHolding(view)
		encoded = holding.AppendTo(encoded)
	})
	point.AfterCommit(func(isCommitted bool) {
		if !isCommitted {
			s.loop.RunInBackground(func() {}, func() { s.scanCheckpointRange(writer, startSlot) })
			return
		}
		var err error
		s.loop.RunInBackground(func() {
			err = writer.AddHoldings(encoded)
			if err == nil && isLastRange {
				err = writer.Finish(s.config.Store, point.Height)
			}
		}, func() {
			if err != nil {
				s.loop.Logger().Warn("a checkpoint for statements failed, and will be repeated", "base_height", writer.Checkpoint.BaseHeight, "error", err)
			}
			if err != nil || isLastRange {
				s.endCheckpoint(err == nil)
				return
			}
			s.scanCheckpointRange(writer, endSlot)
		})
	})
}

func (s *Service) endCheckpoint(isStored bool) {
	schedule := &s.checkpoints
	schedule.isRunning, schedule.nextStartAt = false, s.loop.Now().Add(minCheckpointPause)
	if isStored {
		schedule.storedCount++
		return
	}
	schedule.failedCount++
	schedule.committedBytes += schedule.intervalBytes - schedule.intervalBytes/checkpointRetryDivisor
}
