package byzantine

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxStaleEntries limits each table of staleReads. A full table is cleared.
const maxStaleEntries = 1 << 16

type readKey struct {
	client session.ClientID
	tag    uint64
}

// staleReads holds the first answer for each receipt.
type staleReads struct {
	views   map[receipt.ID][]byte
	pending map[readKey][]receipt.ID
}

func putBounded[K comparable, V any](table *map[K]V, key K, value V) {
	if *table == nil || len(*table) >= maxStaleEntries {
		*table = map[K]V{}
	}
	(*table)[key] = value
}

// HandleClientRequests answers some entries falsely and passes on the rest.
func (r *Replica) HandleClientRequests(now clock.Reading, client session.Client, batch *api.RequestBatch) {
	if r.behavior.has(Silent) {
		return
	}
	r.now = now
	passed := &api.RequestBatch{Submits: batch.Submits, Queries: batch.Queries}
	lies := &api.ResponseBatch{View: uint64(r.config.ID.Index)}
	if r.behavior.has(Censor|Pad|Crawl) && len(batch.Submits) > 0 {
		passed.Submits, r.lastEmptyBlock = nil, now.Monotonic.Add(emptyBlockDuration)
	}
	for _, watch := range batch.Watches {
		if r.drawLie(FalseOutcomes, 2) {
			lies.NotFound = append(lies.NotFound, &api.NotFound{Tag: watch.Tag, Covered: true})
		} else {
			passed.Watches = append(passed.Watches, watch)
		}
	}
	for _, read := range batch.Reads {
		if views := r.findStaleViews(client.ID, read); views != nil {
			lies.Reads = append(lies.Reads, &api.ReadResult{Tag: read.Tag, Views: views})
		} else {
			passed.Reads = append(passed.Reads, read)
		}
	}
	if len(lies.NotFound)+len(lies.Reads) > 0 {
		r.host.Respond(client.ID, lies)
	}
	r.Replica.HandleClientRequests(now, client, passed)
}

// findStaleViews returns earlier answers for all receipts of read. Otherwise it
// returns nil, and the true answer is recorded.
func (r *Replica) findStaleViews(client session.ClientID, read *api.Read) [][]byte {
	const idSize = len(receipt.ID{})
	if !r.behavior.has(StaleReads) || len(read.ReceiptIds)%idSize != 0 {
		return nil
	}
	var ids []receipt.ID
	var views [][]byte
	for id := range slices.Chunk(read.ReceiptIds, idSize) {
		ids = append(ids, receipt.ID(id))
		if view, found := r.reads.views[receipt.ID(id)]; found {
			views = append(views, view)
		}
	}
	if len(views) < len(ids) {
		putBounded(&r.reads.pending, readKey{client, read.Tag}, ids)
		return nil
	}
	return views
}

func (h lyingHost) Respond(client session.ClientID, batch *api.ResponseBatch) {
	r := h.liar
	for _, result := range batch.Reads {
		key := readKey{client, result.Tag}
		for index, id := range r.reads.pending[key] {
			if _, found := r.reads.views[id]; !found {
				putBounded(&r.reads.views, id, bytes.Clone(result.Views[index]))
			}
		}
		delete(r.reads.pending, key)
	}
	for _, outcome := range batch.Outcomes {
		if r.drawLie(FalseOutcomes, 2) {
			outcome.Event = r.flipBit(outcome.Event)
		}
	}
	h.Host.Respond(client, batch)
}
