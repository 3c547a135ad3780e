package replica

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/ledger"
	"github.com/tevora-clearing/tessera/receipt"
)

// arrival is a request whose signatures are not yet checked.
type arrival struct {
	replyAddress
	encoded   []byte
	arrivedAt receipt.Timestamp
	// isForwarded is set if a follower sent the request and is timing it.
	isForwarded bool
}

// pooledRequest is a verified request that waits for a block.
type pooledRequest struct {
	ledger.PreparedRequest
	// pendingSince is when the request arrived or, on a follower, was first forwarded.
	pendingSince receipt.Timestamp
	// forwardedAt is when the request last went to the current leader, or 0.
	forwardedAt receipt.Timestamp
	// session is charged for the request.
	session     *session
	isCommitted bool
}

// requestPool holds the requests that this replica has received and not seen
// committed. Options.MaxPendingBytes bounds it.
type requestPool struct {
	arrivals []arrival
	// queue is in order of arrival.
	queue []*pooledRequest
	byID  map[receipt.OrderID]*pooledRequest
}

func measureRequest(encoded []byte) int { return len(encoded) + entryOverheadBytes }

// selectRequests returns the oldest requests that fit in one block. They stay
// in the pool until a block with them commits.
func (p *requestPool) selectRequests() []ledger.PreparedRequest {
	candidates := p.listCandidates()
	requests, weight := make([]ledger.PreparedRequest, 0, len(candidates)), 0
	for _, request := range candidates {
		if weight += weighRequest(&request.PreparedRequest); weight > maxBlockRequestWeight && len(requests) > 0 {
			break
		}
		requests = append(requests, request.PreparedRequest)
	}
	return requests
}

func (r *Replica) removeCommittedRequests(committed []ledger.PreparedRequest) {
	if len(r.pool.queue) == 0 {
		return
	}
	for index := range committed {
		if request := r.pool.byID[committed[index].ID]; request != nil {
			request.isCommitted = true
		}
	}
	r.removeRequests(func(request *pooledRequest) bool { return request.isCommitted })
	r.forwardRequests()
}

func (r *Replica) removeRequests(isObsolete func(*pooledRequest) bool) {
	r.pool.queue = slices.DeleteFunc(r.pool.queue, func(request *pooledRequest) bool {
		if !isObsolete(request) {
			return false
		}
		delete(r.pool.byID, request.ID)
		r.sessions.chargeMemory(request.session, -measureRequest(request.Encoded))
		return true
	})
}

// sweepPool drops expired requests, whose watches report the outcome.
func (r *Replica) sweepPool() {
	now := r.getLedgerTime()
	r.removeRequests(func(request *pooledRequest) bool { return request.ID.Deadline() < now })
	r.maybeRepeatForwards()
}
