package replica

import (
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// arrival is a request whose signatures are not yet checked.
type arrival struct {
	replyAddress
	encoded   []byte
	arrivedAt receipt.Timestamp
	// isForwarded is set if the follower at index forwarder sent the request and is timing it.
	isForwarded bool
	forwarder   uint8
}

// pooledRequest is a verified request that waits for a block.
type pooledRequest struct {
	ledger.PreparedRequest
	// pendingSince is when the request arrived or, on a follower, entered
	// the share that the leader must put into a block, which sets isTimed.
	pendingSince receipt.Timestamp
	// forwardedAt is when the request last went to the current leader, or 0.
	forwardedAt receipt.Timestamp
	// session is charged for the request.
	session *session
	// forwarders are the replicas in whose requestPool.forwarded list it is.
	forwarders                       proof.SignerSet
	isTimed, isSelected, isCommitted bool
}

// requestPool holds the requests that this replica has received and not seen
// committed. Options.MaxPendingBytes bounds it.
type requestPool struct {
	arrivals []arrival
	// queue is in order of arrival.
	queue []*pooledRequest
	byID  map[receipt.OrderID]*pooledRequest
	// forwarded has the requests of queue that each replica has forwarded, in that order.
	forwarded     [proof.ReplicaCount][]*pooledRequest
	firstFollower int
}

func measureRequest(encoded []byte) int { return len(encoded) + entryOverheadBytes }

// markCommitted marks the pool's requests among those of a block.
func (p *requestPool) markCommitted(committed []ledger.PreparedRequest) {
	if len(p.queue) == 0 {
		return
	}
	for index := range committed {
		if request := p.byID[committed[index].ID]; request != nil {
			request.isCommitted = true
		}
	}
}

func (r *Replica) removeCommittedRequests() {
	r.removeRequests(func(request *pooledRequest) bool { return request.isCommitted })
	r.forwardRequests()
}

// removeDecidedRequests drops the requests of blocks that a snapshot has skipped.
// No leader proposes them again, so they would cause a timeout.
func (r *Replica) removeDecidedRequests() {
	r.removeRequests(func(request *pooledRequest) bool {
		return errors.Is(r.ledger.CheckRequest(&request.PreparedRequest, r.getLedgerTime()), ledger.ErrAlreadyDecided)
	})
	r.forwardRequests()
}

func (r *Replica) removeRequests(isObsolete func(*pooledRequest) bool) {
	for from, requests := range r.pool.forwarded {
		r.pool.forwarded[from] = slices.DeleteFunc(requests, isObsolete)
	}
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
