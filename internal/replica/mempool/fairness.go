package mempool

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
)

// BacklogQuotaCount quotas of pending input are a backlog. A quota is the part of a block
// that the leader owes to one follower's requests.
const BacklogQuotaCount = 2

const (
	// lightClientBytes is the most that a certificate may have pending for its
	// requests to overtake a backlog.
	lightClientBytes = 256 << 10
	// followerQuotaCost is the part of every block that the leader gives to the
	// oldest requests that one follower has forwarded.
	followerQuotaCost = forwardWindowBytes / BacklogQuotaCount
	// quotasPerBlock leaves one quota besides those of the followers.
	quotasPerBlock = proof.ReplicaCount
)

// computeQuotaCost returns the size of the request, or more if a block's limit on
// the count or the weight would otherwise hold fewer than quotasPerBlock quotas.
func (request *pooledRequest) computeQuotaCost() int {
	const blockCost = quotasPerBlock * followerQuotaCost
	return max(len(request.Encoded), blockCost/blockdata.MaxRequests, blockdata.WeighRequest(&request.PreparedRequest)*blockCost/blockdata.MaxRequestWeight)
}

// selectQuota returns the first requests that fit in one follower's quota.
func selectQuota(requests []*pooledRequest) []*pooledRequest {
	return selectPrefix(requests, followerQuotaCost, (*pooledRequest).computeQuotaCost)
}

// selection marks the requests of one block.
type selection struct{ count, weight, largeWeight, bytes, maxBytes int }

// addRequest reports false if request does not fit.
func (s *selection) addRequest(request *pooledRequest) bool {
	if request.isSelected {
		return true
	}
	weight, bytes := s.weight+blockdata.WeighRequest(&request.PreparedRequest), s.bytes+request.getSize()
	if s.count > 0 && (s.count >= blockdata.MaxRequests || weight > blockdata.MaxRequestWeight || bytes > s.maxBytes) {
		return false
	}
	if classifyRequest(request.Encoded) == largeClass {
		s.largeWeight += weight - s.weight
	}
	request.isSelected, s.count, s.weight, s.bytes = true, s.count+1, weight, bytes
	return true
}

// SelectRequests returns the requests for the block after this leader's last one, in order of arrival.
// They stay in the pool until a block with them commits. With a backlog, the
// followers' quotas come first, so that no honest leader looks like a censor, and
// then light clients, so that a client over the sustainable rate delays only itself.
func (p *Pool) SelectRequests(maxBytes int) (requests []ledger.PreparedRequest, byteCount int) {
	p.beginLargeSelection()
	p.proposedHeight = max(p.proposedHeight, p.config.Engine.CommittedHeight()) + 1
	p.candidates = appendUnproposed(p.candidates[:0], p.queue)
	defer clear(p.candidates)
	if len(p.candidates) == 0 {
		return nil, 0
	}
	selected := selection{maxBytes: maxBytes}
	if !p.isHeld(p.candidates[0]) {
		selected.addRequest(p.candidates[0])
	}
	// One request can exceed a quota, so the followers take turns to be first.
	p.firstFollower = (p.firstFollower + 1) % proof.ReplicaCount
	for offset := range p.forwarded {
		for _, request := range selectQuota(appendUnproposed(nil, p.forwarded[(p.firstFollower+offset)%proof.ReplicaCount])) {
			selected.addRequest(request)
		}
	}
	if len(p.candidates) > blockdata.MaxRequests {
		p.selectLightRequests(&selected)
	}
	p.selectInArrivalOrder(&selected)
	if selected.largeWeight > 0 {
		p.large.selectedAt[largeClass] = p.loop.Now()
	}
	requests = make([]ledger.PreparedRequest, 0, selected.count)
	for index := 0; len(requests) < selected.count; index++ {
		if request := p.candidates[index]; request.isSelected {
			requests, request.isSelected, request.proposedHeight = append(requests, request.PreparedRequest), false, p.proposedHeight
		}
	}
	p.proposedCount += len(requests)
	return requests, selected.bytes
}

func appendUnproposed(unproposed, requests []*pooledRequest) []*pooledRequest {
	for _, request := range requests {
		if !request.isProposed() {
			unproposed = append(unproposed, request)
		}
	}
	return unproposed
}

// selectLightRequests gives light clients up to half of the block.
func (p *Pool) selectLightRequests(selected *selection) {
	maxCount, maxWeight := selected.count+blockdata.MaxRequests/2, selected.weight+blockdata.MaxRequestWeight/2
	for _, request := range p.candidates {
		if selected.count >= maxCount || selected.weight >= maxWeight {
			return
		}
		if request.isOfLightClient() {
			selected.addRequest(request)
		}
	}
}

func (request *pooledRequest) isOfLightClient() bool {
	return !request.session.IsReplica() && request.session.PendingBytes() <= lightClientBytes
}

// HasBacklog reports whether a follower holds more requests than it may forward.
func (p *Pool) HasBacklog() bool {
	return !p.config.Consensus.IsLeader() && slices.ContainsFunc(p.queue, p.needsForward)
}

// CountCommittedQuotas returns how many quotas of this replica's forwarded requests MarkCommitted has marked.
func (p *Pool) CountCommittedQuotas() float64 {
	cost := 0
	for _, request := range p.getForwardWindow() {
		if request.isCommitted {
			cost += request.computeQuotaCost()
		}
	}
	return float64(cost) / followerQuotaCost
}
