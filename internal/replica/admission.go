package replica

import (
	"errors"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// admissionBatchSize is the number of arrivals that the leader verifies without
// waiting for its next proposal.
const admissionBatchSize = 4 * parallelChunkSize

// congestedWindowBytes is how much a client may have pending and still add an
// order for a congested destination, so that only heavy clients are held back.
const congestedWindowBytes = 8 << 10

var errCongested = errors.New("the destination has a backlog of this ledger's messages")

func (r *Replica) handleSubmit(to replyAddress, encoded []byte) {
	if account := to.session.account; !r.congestedPeers.IsEmpty() && account != nil && account.pendingBytes > congestedWindowBytes {
		if destination, isOrder := message.PeekDestination(encoded); isOrder && r.congestedPeers.Contains(destination) {
			r.counters.EntriesOverloaded++
			r.respondWithError(to, api.ErrorCode_OVERLOADED, errCongested)
			return
		}
	}
	r.enqueueArrival(arrival{replyAddress: to, encoded: encoded})
}

// submitLocalRequest submits an encoded request of this replica itself. It is
// dropped without notice if it is invalid or the pool is full.
func (r *Replica) submitLocalRequest(encoded []byte) {
	r.handleSubmit(replyAddress{session: &r.sessions.replicas[r.config.ID.Index]}, encoded)
}

func (r *Replica) enqueueArrival(entry arrival) {
	if r.reserveMemory(entry.replyAddress, measureRequest(entry.encoded)) {
		entry.arrivedAt = r.now
		r.pool.arrivals = append(r.pool.arrivals, entry)
	}
}

// getAdmissionTime returns when the arrivals must be verified. The leader
// normally does that as it proposes, so that signatures share a batch.
func (r *Replica) getAdmissionTime() receipt.Timestamp {
	switch arrivals := r.pool.arrivals; {
	case len(arrivals) == 0:
		return receipt.Never
	case len(arrivals) >= admissionBatchSize || !r.core.IsLeader():
		return r.now
	default:
		return arrivals[0].arrivedAt.Add(r.config.Options.MaxBlockInterval)
	}
}

func (r *Replica) maybeAdmitArrivals() {
	// A leader that waits for its followers verifies the next block's inputs meanwhile.
	if r.core.IsLeader() && r.inputs != nil && r.now >= r.pacer.nextProposalAt && len(r.pool.arrivals) >= parallelChunkSize {
		r.admitArrivals()
		r.endpoint.SelectDeliveries(maxBlockDeliveryBytes)
	} else if r.now >= r.getAdmissionTime() {
		r.admitArrivals()
	}
}

// admitArrivals verifies the arrivals and moves the new ones to the queue.
func (r *Replica) admitArrivals() {
	arrivals := r.pool.arrivals
	if len(arrivals) == 0 {
		return
	}
	encoded := make([][]byte, len(arrivals))
	for index := range arrivals {
		encoded[index] = arrivals[index].encoded
	}
	requests, pooled := r.prepareRequests(encoded, true), make([]pooledRequest, len(arrivals))
	for index := range requests {
		r.ledger.PrefetchDecision(&requests[index].ID)
	}
	for index := range arrivals {
		entry := &arrivals[index]
		if !r.admitRequest(entry, &requests[index]) {
			r.sessions.chargeMemory(entry.session, -measureRequest(entry.encoded))
			continue
		}
		pooled[index] = pooledRequest{PreparedRequest: requests[index], pendingSince: entry.arrivedAt, session: entry.session}
		r.pool.queue = append(r.pool.queue, &pooled[index])
		r.pool.byID[requests[index].ID] = &pooled[index]
	}
	r.pool.recordForwards(arrivals, requests)
	clear(arrivals)
	r.pool.arrivals = arrivals[:0]
	r.forwardRequests()
}

// admitRequest arranges the response to entry, and reports whether request needs a block.
func (r *Replica) admitRequest(entry *arrival, request *ledger.PreparedRequest) bool {
	if request.Err != nil {
		r.counters.RequestsInvalid++
		r.respondWithError(entry.replyAddress, api.ErrorCode_INVALID, request.Err)
		return false
	}
	needsBlock := false
	switch err := r.ledger.CheckRequest(request, r.getLedgerTime()); {
	case err == nil:
		if code, err := r.checkWarrantAdmission(entry.session, request.Request().Kind); err != nil {
			r.respondWithError(entry.replyAddress, code, err)
			return false
		}
		needsBlock = true
	case errors.Is(err, ledger.ErrAlreadyDecided):
		// The decision of an uncommitted block can still be reverted.
		needsBlock = r.ledger.FindRequestHeight(request.ID) > r.committed.Header.Height
	case entry.isForwarded:
		// The follower's clock may differ. A block that drops the request stops its timer.
		needsBlock = r.core.IsLeader()
	case !errors.Is(err, ledger.ErrDeadlinePassed):
		r.counters.RequestsInvalid++
		r.respondWithError(entry.replyAddress, api.ErrorCode_INVALID, err)
		return false
	}
	if entry.session.isOpen {
		r.sessions.chargeMemory(entry.session, entryOverheadBytes)
		r.addWatch(entry.replyAddress, request.ID)
	}
	return needsBlock && r.pool.byID[request.ID] == nil
}
