package replica

import "time"

// Forwarded requests share a connection with the follower's prepares and votes.
// Without these limits they delay those, which causes a view change and more forwards.
const (
	// forwardWindowBytes bounds the requests that are forwarded and not yet committed.
	forwardWindowBytes = 512 << 10
	// repeatBytes of them are forwarded again after repeatInterval, in case a frame was lost.
	repeatBytes    = 64 << 10
	repeatInterval = 500 * time.Millisecond
)

// selectOldest returns the oldest requests that fit in maxBytes, and at least one if any.
func (p *requestPool) selectOldest(maxBytes int) []*pooledRequest {
	for index, request := range p.queue {
		if maxBytes -= len(request.Encoded); index == maxBlockRequests || (maxBytes < 0 && index > 0) {
			return p.queue[:index]
		}
	}
	return p.queue
}

// forwardRequests sends the leader the requests that have entered the window.
func (r *Replica) forwardRequests() {
	if r.core.IsLeader() {
		return
	}
	var added []*pooledRequest
	for _, request := range r.pool.selectOldest(forwardWindowBytes) {
		if request.forwardedAt == 0 {
			request.pendingSince, added = r.now, append(added, request)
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
