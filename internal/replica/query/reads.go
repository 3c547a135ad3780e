package query

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

const receiptIDBytes = len(receipt.ID{})

const (
	// maxSmallReadReceipts is the size above which a read is bulk work.
	maxSmallReadReceipts = 1024
	typicalViewBytes     = 128
	// prefetchReadCount reads overlap their cache misses.
	prefetchReadCount = 32
)

// HandleRead responds with the committed views of the receipts that read names.
func (s *Service) HandleRead(to session.Reply, read *api.Read) {
	ids := read.ReceiptIds
	if len(ids)%receiptIDBytes != 0 || len(ids)/receiptIDBytes > api.MaxReadReceipts {
		to.SendError(api.ErrorCode_INVALID, fmt.Errorf(
			"receipt_ids has %d bytes, expected at most %d IDs of %d bytes", len(ids), api.MaxReadReceipts, receiptIDBytes))
		return
	}
	class := costTables
	if len(ids)/receiptIDBytes > maxSmallReadReceipts {
		class |= costScan
	}
	// A waiting job must not retain the batch around ids.
	s.submitJob(job{Reply: to, class: class, size: len(ids), receiptIDs: bytes.Clone(ids), prefersRegistry: read.PrefersRegistry})
}

func (j *job) isRead() bool { return j.serve == nil }

// scheduleRead leaves j to startReads, and returns its work.
func (s *scheduler) scheduleRead(j *job) time.Duration {
	s.dueReads = append(s.dueReads, *j)
	return readCost + time.Duration(len(j.receiptIDs)/receiptIDBytes)*receiptCost
}

// startReads reads the tables once for all due reads.
func (s *scheduler) startReads() {
	jobs := s.dueReads
	if len(jobs) == 0 {
		return
	}
	s.dueReads = make([]job, 0, min(len(jobs), prefetchReadCount))
	idCount, showsOrderIDs := 0, make([]bool, len(jobs))
	for index := range jobs {
		idCount += len(jobs[index].receiptIDs) / receiptIDBytes
		showsOrderIDs[index] = jobs[index].Session.Client().CanSeeLedger(s.loop.ID().Ledger)
	}
	var results []api.ReadResult
	var point *eventloop.ReadPoint
	batch := &heldBatch{jobs: jobs, sizeBytes: len(jobs)*session.EntryOverheadBytes + idCount*typicalViewBytes, respond: func(index int) {
		result, sizeBytes := &results[index], 0
		for _, view := range result.Views {
			sizeBytes += len(view)
		}
		s.receiptsRead += uint64(len(result.Views))
		response := jobs[index].Session.GetResponse(sizeBytes)
		response.Reads = append(response.Reads, result)
	}}
	s.holdBatch(batch)
	s.loop.ReadTables(
		func() { point, results = s.config.Engine.GetReadPoint(), s.readViews(jobs, showsOrderIDs, idCount) },
		func() { s.respondAfterCommit(batch, point) })
}

// readViews needs the tables, and no field of s that changes.
func (s *scheduler) readViews(jobs []job, showsOrderIDs []bool, idCount int) []api.ReadResult {
	results, views := make([]api.ReadResult, len(jobs)), make([][]byte, 0, idCount)
	buffer := make([]byte, 0, idCount*typicalViewBytes)
	var prefetched []byte
	for index := range jobs {
		if index%prefetchReadCount == 0 {
			prefetched = prefetched[:0]
			for _, j := range jobs[index:min(index+prefetchReadCount, len(jobs))] {
				prefetched = append(prefetched, j.receiptIDs...)
			}
			s.config.Ledger.PrefetchViews(prefetched)
		}
		firstView := len(views)
		for id := range slices.Chunk(jobs[index].receiptIDs, receiptIDBytes) {
			start, hasEntry := len(buffer), false
			if jobs[index].prefersRegistry {
				buffer, hasEntry = s.config.Ledger.AppendEntryView(buffer, receipt.ID(id))
			}
			if !hasEntry {
				buffer = s.config.Ledger.AppendReceiptView(buffer, receipt.ID(id), showsOrderIDs[index])
			}
			views = append(views, slices.Clip(buffer[start:]))
		}
		results[index].Tag, results[index].Views = jobs[index].Tag, slices.Clip(views[firstView:])
	}
	return results
}

// ReceiptsRead returns how many receipt views HandleRead has served.
func (s *Service) ReceiptsRead() uint64 { return s.receiptsRead }

// checkHeight returns an error unless the replica has committed height.
func (s *Service) checkHeight(height uint64) error {
	committedHeight := s.config.Engine.CommittedHeight()
	if committedHeight < height {
		return newError(api.ErrorCode_UNAVAILABLE, "committed height is %d, expected at least %d", committedHeight, height)
	}
	return nil
}
