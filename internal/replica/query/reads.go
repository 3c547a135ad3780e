package query

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

const receiptIDBytes = len(receipt.ID{})

// maxSmallReadReceipts is the size above which a read is bulk work.
const maxSmallReadReceipts = 1024

// HandleRead responds with the committed views of the receipts whose IDs are concatenated in ids.
func (s *Service) HandleRead(to session.Reply, ids []byte) {
	if len(ids)%receiptIDBytes != 0 || len(ids)/receiptIDBytes > api.MaxReadReceipts {
		to.SendError(api.ErrorCode_INVALID, fmt.Errorf(
			"receipt_ids has %d bytes, expected at most %d IDs of %d bytes", len(ids), api.MaxReadReceipts, receiptIDBytes))
		return
	}
	idCount, class := len(ids)/receiptIDBytes, costState
	if idCount > maxSmallReadReceipts {
		class |= costScan
	}
	ids = bytes.Clone(ids) // A waiting job must not retain the batch around ids.
	s.submitJob(job{Reply: to, class: class, size: len(ids), serve: func() time.Duration {
		s.serveRead(to, ids)
		return readCost + time.Duration(idCount)*receiptCost
	}})
}

func (s *Service) serveRead(to session.Reply, ids []byte) {
	const typicalViewBytes = 128
	views := make([][]byte, 0, len(ids)/receiptIDBytes)
	buffer := make([]byte, 0, cap(views)*typicalViewBytes)
	showsOrderIDs := to.Session.Client().CanSeeLedger(s.loop.ID().Ledger)
	s.config.Ledger.PrefetchViews(ids)
	for id := range slices.Chunk(ids, receiptIDBytes) {
		start := len(buffer)
		buffer = s.config.Ledger.AppendReceiptView(buffer, receipt.ID(id), showsOrderIDs)
		views = append(views, slices.Clip(buffer[start:]))
	}
	s.receiptsRead += uint64(len(views))
	batch := to.Session.GetResponse(len(buffer))
	batch.Reads = append(batch.Reads, &api.ReadResult{Tag: to.Tag, Views: views})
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
