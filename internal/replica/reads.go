package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/receipt"
)

// readTimeout is how long a read waits for the commit of the replica's last vote.
const readTimeout = 5 * time.Second

const receiptIDBytes = len(receipt.ID{})

// deferredRead is a read or query that waits for a commit.
type deferredRead struct {
	replyAddress
	// height is that of the last vote that the replica had cast on arrival.
	height    uint64
	arrivedAt receipt.Timestamp
	size      int
	serve     func()
}

func (r *Replica) handleRead(to replyAddress, ids []byte) {
	if len(ids)%receiptIDBytes != 0 || len(ids)/receiptIDBytes > api.MaxReadReceipts {
		r.respondWithError(to, api.ErrorCode_INVALID, fmt.Errorf(
			"receipt_ids has %d bytes, expected at most %d IDs of %d bytes", len(ids), api.MaxReadReceipts, receiptIDBytes))
		return
	}
	r.readCommittedState(to, len(ids), func() { r.serveRead(to, ids) })
}

// readCommittedState calls serve once the tables hold exactly the committed
// state, including every block that the replica has voted for so far. A quorum
// of such answers includes one from an honest voter of each certified block.
func (r *Replica) readCommittedState(to replyAddress, size int, serve func()) {
	read := deferredRead{replyAddress: to, height: r.core.LastVotedHeight(), arrivedAt: r.now, size: size + entryOverheadBytes, serve: serve}
	switch {
	case !r.core.CanServeReads():
		r.respondWithError(to, api.ErrorCode_UNAVAILABLE, cmp.Or(r.core.CheckReady(), consensus.ErrNotReady))
	case r.canServe(&read):
		serve()
	case r.reserveMemory(to, read.size):
		r.reads = append(r.reads, read)
	}
}

func (r *Replica) canServe(read *deferredRead) bool {
	return r.executed == nil && r.committed.Header.Height >= read.height && r.core.CanServeReads()
}

func (r *Replica) serveDeferredReads() {
	r.reads = slices.DeleteFunc(r.reads, func(read deferredRead) bool {
		if !r.canServe(&read) {
			return false
		}
		r.sessions.chargeMemory(read.session, -read.size)
		read.serve()
		return true
	})
}

func (r *Replica) sweepReads() {
	r.reads = slices.DeleteFunc(r.reads, func(read deferredRead) bool {
		if r.now.Sub(read.arrivedAt).Abs() < readTimeout {
			return false
		}
		r.sessions.chargeMemory(read.session, -read.size)
		r.respondWithError(read.replyAddress, api.ErrorCode_UNAVAILABLE,
			fmt.Errorf("height %d did not commit within %s", r.committed.Header.Height+1, readTimeout))
		return true
	})
}

func (r *Replica) serveRead(to replyAddress, ids []byte) {
	const typicalViewBytes = 128
	views := make([][]byte, 0, len(ids)/receiptIDBytes)
	buffer := make([]byte, 0, cap(views)*typicalViewBytes)
	r.ledger.PrefetchViews(ids)
	for id := range slices.Chunk(ids, receiptIDBytes) {
		start := len(buffer)
		buffer = r.ledger.AppendReceiptView(buffer, receipt.ID(id))
		views = append(views, slices.Clip(buffer[start:]))
	}
	r.counters.ReceiptsRead += uint64(len(views))
	batch := r.getResponse(to.session, len(buffer))
	batch.Reads = append(batch.Reads, &api.ReadResult{Tag: to.tag, Views: views})
}
