package replica

import (
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/receipt"
)

// HandleClientRequests records the entries of batch.
func (r *Replica) HandleClientRequests(now clock.Reading, client session.Client, batch *api.RequestBatch) {
	r.loop.SetTime(now)
	if r.loop.Err() != nil {
		return
	}
	from := r.sessions.OpenSession(client)
	if r.repair != nil {
		refuseOutcomeRequests(from, batch, r.repair.CheckReady())
	}
	if err := r.upgrader.CheckReady(); err != nil {
		refuseOutcomeRequests(from, batch, err)
		refuseStateRequests(from, batch, err)
	}
	if submits := batch.Submits; r.pool.ReadsTablesOnSubmit() || r.memoryGuard.ReadsTablesOnAdmission() {
		// The submits retain all memory of the batch.
		r.loop.RunWithTables(batch.SizeVT(), func() { r.handleSubmits(from, submits) })
	} else {
		r.handleSubmits(from, submits)
	}
	r.handleOtherEntries(from, batch)
}

func (r *Replica) handleSubmits(from *session.Session, entries []*api.Submit) {
	for _, entry := range entries {
		r.pool.HandleSubmit(session.Reply{Session: from, Tag: entry.Tag}, entry.Request)
	}
}

func (r *Replica) handleOtherEntries(from *session.Session, batch *api.RequestBatch) {
	r.watches.HandleWatches(from, batch.Watches)
	for _, entry := range batch.Reads {
		r.queries.HandleRead(session.Reply{Session: from, Tag: entry.Tag}, entry)
	}
	for _, entry := range batch.Queries {
		switch to := (session.Reply{Session: from, Tag: entry.Tag}); {
		case entry.Kind != api.QueryCancel:
			r.queries.HandleQuery(to, entry.Kind, entry.Body)
		case len(entry.Body) == len(receipt.OrderID{}):
			r.watches.CancelWatch(to, receipt.OrderID(entry.Body))
		default:
			r.queries.CancelQuery(to)
		}
	}
}

// HandleClientClose forgets a client stream. Its submitted requests stay pending.
func (r *Replica) HandleClientClose(client session.ClientID) {
	r.sessions.CloseSession(client)
	r.queries.EndSubscription(client)
}

// refuseOutcomeRequests responds to the submits and watches of batch and removes them.
// A replay resolves no watch, which would then report a decided order as unknown.
func refuseOutcomeRequests(from *session.Session, batch *api.RequestBatch, cause error) {
	for _, entry := range batch.Submits {
		session.Reply{Session: from, Tag: entry.Tag}.SendError(api.ErrorCode_UNAVAILABLE, cause)
	}
	for _, entry := range batch.Watches {
		session.Reply{Session: from, Tag: entry.Tag}.SendError(api.ErrorCode_UNAVAILABLE, cause)
	}
	batch.Submits, batch.Watches = nil, nil
}

// refuseStateRequests responds to the reads and queries of batch and removes them, except for those of the replica's status and keys.
func refuseStateRequests(from *session.Session, batch *api.RequestBatch, cause error) {
	for _, entry := range batch.Reads {
		session.Reply{Session: from, Tag: entry.Tag}.SendError(api.ErrorCode_UNAVAILABLE, cause)
	}
	batch.Reads = nil
	batch.Queries = slices.DeleteFunc(batch.Queries, func(entry *api.Query) bool {
		isRefused := entry.Kind != api.QueryStatus && entry.Kind != api.QueryKeys && entry.Kind != api.QueryCancel
		if isRefused {
			session.Reply{Session: from, Tag: entry.Tag}.SendError(api.ErrorCode_UNAVAILABLE, cause)
		}
		return isRefused
	})
}

func (r *Replica) flushResponses() {
	r.sessions.AnnounceFaults(r.detector.FaultyLedgers())
	r.sessions.FlushResponses()
}

func (r *Replica) sendResponse(client session.ClientID, batch *api.ResponseBatch) {
	if r.loop.Err() == nil {
		batch.View = r.core.View()
		r.host.Respond(client, batch)
	}
}
