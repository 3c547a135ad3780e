package replica

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// claimCacheBlocks bounds the claimCache, which is filled for claimCacheLifetime after a query.
	claimCacheBlocks   = 128
	claimCacheLifetime = 5 * time.Second
)

// claimCache holds the claims of the blocks up to lastHeight. Execution has
// decoded their statements anyway, so an auditor that keeps up causes no
// archive reads and no hashing.
type claimCache struct {
	blocks     [][]byte
	lastHeight uint64
	queriedAt  receipt.Timestamp
	writer     auditquery.ClaimWriter
}

func init() {
	registerQuery(auditquery.QueryClaims, (*Replica).handleClaimsQuery)
	registerQuery(auditquery.QueryEvents, (*Replica).handleAuditEventsQuery)
}

func (r *Replica) cacheClaims(height uint64, inputs *blockInputs) {
	cache := &r.detection.claims
	isUnused := r.now.Sub(cache.queriedAt).Abs() > claimCacheLifetime
	if isUnused || height != cache.lastHeight+1 {
		cache.blocks = nil
	}
	if cache.lastHeight = height; isUnused {
		return
	}
	block := encodeClaims(&cache.writer, inputs.deliveries, inputs.batches)
	cache.blocks = append(cache.blocks[max(0, len(cache.blocks)+1-claimCacheBlocks):], slices.Clone(block))
}

// encodeClaims reuses the memory of writer. batches holds every batch of deliveries, in order.
func encodeClaims(writer *auditquery.ClaimWriter, deliveries []*proof.Delivery, batches []ledger.PreparedBatch) []byte {
	writer.Block = writer.Block[:0]
	for _, delivery := range deliveries {
		for sequence := delivery.FirstSequence; sequence < delivery.EndSequence(); sequence, batches = sequence+1, batches[1:] {
			batches[0].VisitClaims(writer.AddClaim)
			writer.FinishBatch(delivery.Sender(), sequence)
		}
	}
	return writer.Block
}

// readClaims is safe on any thread.
func (r *Replica) readClaims(height uint64) ([]byte, error) {
	deliveries, err := readDeliveries(r.store, height)
	var batches []ledger.PreparedBatch
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			batches = append(batches, ledger.PreparedBatch{Sender: delivery.Sender(), SendTime: batch.Time, Encoded: batch.Messages})
		}
	}
	r.ledger.PrepareBatches(batches)
	return encodeClaims(new(auditquery.ClaimWriter), deliveries, batches), err
}

// parseHeightRange returns the committed part of the range in q, within one page.
func (r *Replica) parseHeightRange(q query) (heights auditquery.HeightRange, ok bool) {
	ok = r.requireLedgerAccess(q) && r.parseQuery(q, &heights)
	heights.After = min(heights.After, r.committed.Header.Height)
	heights.Through = max(heights.After, min(heights.Through, r.committed.Header.Height, heights.After+auditquery.MaxPageBlocks))
	return heights, ok
}

func fillPage(page *auditquery.Page, heights auditquery.HeightRange, readItem func(height uint64) ([]byte, error)) error {
	for height, size := heights.After+1, 0; height <= heights.Through && size < auditquery.PageBytes; height++ {
		item, err := readItem(height)
		if err != nil {
			return err
		}
		page.Items, size = append(page.Items, item), size+len(item)
	}
	return nil
}

func (r *Replica) answerFromArchive(q query, page auditquery.Page, heights auditquery.HeightRange, readItem func(height uint64) ([]byte, error)) {
	r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
		err := fillPage(&page, heights, readItem)
		return page.Encode(), classifyArchiveError(err), err
	})
}

func (r *Replica) handleClaimsQuery(q query) {
	heights, ok := r.parseHeightRange(q)
	if !ok {
		return
	}
	cache := &r.detection.claims
	cache.queriedAt = r.now
	page := auditquery.Page{Height: r.committed.Header.Height}
	beforeCache := cache.lastHeight - uint64(len(cache.blocks))
	if heights.After < heights.Through && (heights.After < beforeCache || heights.Through > cache.lastHeight) {
		r.answerFromArchive(q, page, heights, r.readClaims)
		return
	}
	_ = fillPage(&page, heights, func(height uint64) ([]byte, error) { return cache.blocks[height-beforeCache-1], nil })
	r.respondToQuery(q, page.Encode())
}

func (r *Replica) handleAuditEventsQuery(q query) {
	if heights, ok := r.parseHeightRange(q); ok {
		r.answerFromArchive(q, auditquery.Page{Height: heights.Through}, heights, func(height uint64) ([]byte, error) {
			_, events, err := r.store.ReadCommit(height)
			if heights.EventKind != 0 {
				events = auditquery.SelectEvents(events, heights.EventKind)
			}
			return events, err
		})
	}
}
