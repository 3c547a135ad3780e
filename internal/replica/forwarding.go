package replica

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/internal/ledger"
)

// Forwarded requests share a connection with the follower's prepares and votes.
// Without these limits they delay those, which causes a view change and more forwards.
const (
	// forwardWindowBytes bounds the requests that are forwarded and not yet committed.
	forwardWindowBytes = 512 << 10
	// repeatBytes of them are forwarded again after repeatInterval, in case a frame was lost.
	repeatBytes    = 64 << 10
	repeatInterval = 500 * time.Millisecond
	// forwardReserveBytes holds one follower's window even if clients have used
	// up Options.MaxPendingBytes, since the follower would take a drop for censorship.
	forwardReserveBytes = forwardWindowBytes + maxBlockRequests*entryOverheadBytes
)

// selectPrefix returns the first requests whose costs fit in maxCost, and at least one if any.
func selectPrefix(requests []*pooledRequest, maxCost int, computeCost func(*pooledRequest) int) []*pooledRequest {
	for index, request := range requests {
		if maxCost -= computeCost(request); index == maxBlockRequests || (maxCost < 0 && index > 0) {
			return requests[:index]
		}
	}
	return requests
}

func (p *requestPool) selectOldest(maxBytes int) []*pooledRequest {
	return selectPrefix(p.queue, maxBytes, func(request *pooledRequest) int { return len(request.Encoded) })
}

// forwardRequests sends the leader the requests that have entered the window.
func (r *Replica) forwardRequests() {
	if r.core.IsLeader() {
		return
	}
	var added []*pooledRequest
	for _, request := range r.pool.selectOldest(forwardWindowBytes) {
		if request.forwardedAt == 0 {
			added = append(added, request)
		}
	}
	for _, request := range selectShare(r.pool.queue) {
		if !request.isTimed {
			request.isTimed, request.pendingSince = true, r.now
		}
	}
	r.sendToLeader(added)
}

// restartForwards hands the window to a new leader.
func (r *Replica) restartForwards() {
	for _, request := range r.pool.queue {
		request.forwardedAt = 0
	}
	r.forwardRequests()
}

func (r *Replica) maybeRepeatForwards() {
	r.forwardRequests()
	if queue := r.pool.queue; !r.core.IsLeader() && len(queue) > 0 && r.now.Sub(queue[0].forwardedAt).Abs() >= repeatInterval {
		r.sendToLeader(r.pool.selectOldest(repeatBytes))
	}
}

func (r *Replica) sendToLeader(requests []*pooledRequest) {
	if len(requests) == 0 {
		return
	}
	encoded := make([][]byte, len(requests))
	for index, request := range requests {
		encoded[index], request.forwardedAt = request.Encoded, r.now
	}
	r.sendToReplica(r.core.Leader(), appendList([]byte{FrameRequests}, encoded))
}

func (r *Replica) handleForwardedRequests(from uint8, body []byte) {
	reader := codec.NewReader(body)
	requests := readList(&reader, "request", maxBlockRequests)
	if reader.Finish() != nil {
		return
	}
	entry := arrival{replyAddress: replyAddress{session: &r.sessions.replicas[from]}, arrivedAt: r.now, isForwarded: true, forwarder: from}
	for _, entry.encoded = range requests {
		if entry.session.pendingBytes >= forwardReserveBytes {
			r.enqueueArrival(entry)
			continue
		}
		r.sessions.chargeMemory(entry.session, measureRequest(entry.encoded))
		r.pool.arrivals = append(r.pool.arrivals, entry)
	}
}

// recordForwards notes which of the admitted arrivals a follower is timing.
func (p *requestPool) recordForwards(arrivals []arrival, requests []ledger.PreparedRequest) {
	for index := range arrivals {
		entry := &arrivals[index]
		if !entry.isForwarded {
			continue
		}
		if request := p.byID[requests[index].ID]; request != nil && !request.forwarders.Contains(entry.forwarder) {
			request.forwarders |= 1 << entry.forwarder
			p.forwarded[entry.forwarder] = append(p.forwarded[entry.forwarder], request)
		}
	}
}
