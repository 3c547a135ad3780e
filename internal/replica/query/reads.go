package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

// readTimeout is how long a read waits for the commit of the replica's last vote.
const readTimeout = 5 * time.Second

const receiptIDBytes = len(receipt.ID{})

// deferredRead is a read or query that waits for a commit.
type deferredRead struct {
	session.Reply
	// height is that of the last vote that the replica had cast on arrival.
	height    uint64
	arrivedAt clock.Instant
	size      int
	serve     func()
}

// HandleRead responds with the committed views of the receipts whose IDs are concatenated in ids.
func (s *Service) HandleRead(to session.Reply, ids []byte) {
	if len(ids)%receiptIDBytes != 0 || len(ids)/receiptIDBytes > api.MaxReadReceipts {
		to.SendError(api.ErrorCode_INVALID, fmt.Errorf(
			"receipt_ids has %d bytes, expected at most %d IDs of %d bytes", len(ids), api.MaxReadReceipts, receiptIDBytes))
		return
	}
	s.readCommittedState(to, len(ids), func() { s.serveRead(to, ids) })
}

// readCommittedState calls serve once the tables hold exactly the committed
// state, including every block that the replica has voted for so far. A quorum
// of such answers includes one from an honest voter of each certified block.
func (s *Service) readCommittedState(to session.Reply, size int, serve func()) {
	read := deferredRead{Reply: to, height: s.config.Consensus.LastVotedHeight(), arrivedAt: s.loop.Now(), size: size + session.EntryOverheadBytes, serve: serve}
	switch {
	case !s.config.Consensus.CanServeReads():
		to.SendError(api.ErrorCode_UNAVAILABLE, cmp.Or(s.config.Consensus.CheckReady(), consensus.ErrNotReady))
	case s.canServe(&read):
		serve()
	default:
		isReserved := to.ReserveMemory(read.size)
		if isReserved {
			s.deferred = append(s.deferred, read)
		}
	}
}

func (s *Service) canServe(read *deferredRead) bool {
	return !s.config.Engine.HasUncommittedBlock() && s.config.Engine.CommittedHeight() >= read.height && s.config.Consensus.CanServeReads()
}

// ServeDeferred answers the reads and queries whose commit has arrived.
func (s *Service) ServeDeferred() {
	s.deferred = slices.DeleteFunc(s.deferred, func(read deferredRead) bool {
		if !s.canServe(&read) {
			return false
		}
		read.Session.ChargeMemory(-read.size)
		read.serve()
		return true
	})
}

// Sweep fails the reads and queries that have waited for readTimeout.
func (s *Service) Sweep() {
	s.deferred = slices.DeleteFunc(s.deferred, func(read deferredRead) bool {
		if s.loop.Now().Sub(read.arrivedAt) < readTimeout {
			return false
		}
		read.Session.ChargeMemory(-read.size)
		read.SendError(api.ErrorCode_UNAVAILABLE,
			fmt.Errorf("height %d did not commit within %s", s.config.Engine.CommittedHeight()+1, readTimeout))
		return true
	})
}

func (s *Service) serveRead(to session.Reply, ids []byte) {
	const typicalViewBytes = 128
	views := make([][]byte, 0, len(ids)/receiptIDBytes)
	buffer := make([]byte, 0, cap(views)*typicalViewBytes)
	s.config.Ledger.PrefetchViews(ids)
	for id := range slices.Chunk(ids, receiptIDBytes) {
		start := len(buffer)
		buffer = s.config.Ledger.AppendReceiptView(buffer, receipt.ID(id))
		views = append(views, slices.Clip(buffer[start:]))
	}
	s.receiptsRead += uint64(len(views))
	batch := to.Session.GetResponse(len(buffer))
	batch.Reads = append(batch.Reads, &api.ReadResult{Tag: to.Tag, Views: views})
}

// DeferredCount returns the number of reads and queries that wait for a commit.
func (s *Service) DeferredCount() int { return len(s.deferred) }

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
