package query

import (
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/statement"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// A checkpoint is due after this many bytes of blocks and events for each live receipt, and at least
	// minCheckpointIntervalBytes. That keeps checkpoints below 1% of the archive; see journal/statements.md.
	checkpointIntervalBytesPerReceipt = 24 << 10
	minCheckpointIntervalBytes        = 8 << 20
	// checkpointStepSlots is the number of table slots that a checkpoint scans between two blocks, in about a millisecond.
	checkpointStepSlots = 4096
	// minCheckpointPause follows each checkpoint, also one that has failed.
	minCheckpointPause = time.Second
	// checkpointRetryDivisor shortens the interval after a failure.
	checkpointRetryDivisor = 8
	intervalShareCount     = 1000
)

// checkpointSchedule decides when a replica scans its receipts for statements.
type checkpointSchedule struct {
	committedBytes, intervalBytes int64
	isRunning                     bool
	// firstIntervalShare, in units of 1/intervalShareCount, shortens the first interval after a start. It is
	// uniformly distributed, so frequent restarts change neither the mean interval nor the bytes.
	firstIntervalShare int64
	nextStartAt        clock.Instant
}

// RecordBlock starts a checkpoint if one is due after a committed block of sizeBytes, with its events.
func (s *Service) RecordBlock(sizeBytes, receiptCount int) {
	schedule := &s.checkpoints
	schedule.committedBytes += int64(sizeBytes)
	schedule.intervalBytes = max(minCheckpointIntervalBytes, checkpointIntervalBytesPerReceipt*int64(receiptCount))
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
	isLastRange := s.config.Ledger.ScanReceiptRange(api.IDWindow{}, startSlot, startSlot+checkpointStepSlots, func(view *message.ReceiptView) {
		encoded = (&api.Holding{State: view.State, OrderID: view.OrderID, Destination: view.MovedTo}).AppendTo(encoded)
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
			s.scanCheckpointRange(writer, startSlot+checkpointStepSlots)
		})
	})
}

func (s *Service) endCheckpoint(isStored bool) {
	schedule := &s.checkpoints
	schedule.isRunning, schedule.nextStartAt = false, s.loop.Now().Add(minCheckpointPause)
	if !isStored {
		schedule.committedBytes += schedule.intervalBytes - schedule.intervalBytes/checkpointRetryDivisor
	}
}
