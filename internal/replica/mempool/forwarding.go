package mempool

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/session"
)

// Forwarded requests share a connection with the follower's prepares and votes.
// Without these limits they delay those, which causes a view change and more forwards.
const (
	// forwardWindowBytes bounds the quota cost of the requests that are forwarded and not yet committed.
	forwardWindowBytes = 512 << 10
	// repeatBytes of them are forwarded again after repeatInterval, in case a frame was lost.
	repeatBytes    = 64 << 10
	repeatInterval = 500 * time.Millisecond
	// repeatsPerWindow scales repeatBytes down with a smaller congestion window.
	repeatsPerWindow = forwardWindowBytes / repeatBytes
	// forwardReserveBytes lets a leader hold one follower's window even if clients have used
	// up the sessions' memory, since the follower would take a drop for censorship.
	forwardReserveBytes = forwardWindowBytes + blockdata.MaxRequests*session.EntryOverheadBytes
)

// selectPrefix returns the first requests whose costs fit in maxCost, and at least one if any.
func selectPrefix(requests []*pooledRequest, maxCost int, computeCost func(*pooledRequest) int) []*pooledRequest {
	for index, request := range requests {
		maxCost -= computeCost(request)
		if index == blockdata.MaxRequests || (maxCost < 0 && index > 0) {
			return requests[:index]
		}
	}
	return requests
}

func (request *pooledRequest) getSize() int { return len(request.Encoded) }

// getForwardWindow returns the pending requests that this replica has forwarded, in that order.
func (p *Pool) getForwardWindow() []*pooledRequest { return p.forwarded[p.loop.ID().Index] }

// getSendWindow returns the part of the forward window that the link to the leader takes.
func (p *Pool) getSendWindow() []*pooledRequest {
	return selectPrefix(p.getForwardWindow(), p.config.Consensus.CongestionWindow(), (*pooledRequest).getSize)
}

func (p *Pool) addForwarded(forwarder uint8, request *pooledRequest) {
	request.forwarders |= 1 << forwarder
	p.forwarded[forwarder] = append(p.forwarded[forwarder], request)
}

func (p *Pool) needsForward(request *pooledRequest) bool {
	return request.isOwn() && !request.forwarders.Contains(p.loop.ID().Index)
}

// fillWindow adds the oldest requests to the window of forwarder, after the replica's own, such as evidence.
// Light clients get up to half of the free space, or a flood at the followers would help a censor.
func (p *Pool) fillWindow(forwarder uint8) {
	freeBytes := forwardWindowBytes
	for _, request := range p.forwarded[forwarder] {
		freeBytes -= request.computeQuotaCost()
	}
	tryAdd := func(request *pooledRequest, reservedBytes int) bool {
		if p.needsForward(request) {
			if len(p.forwarded[forwarder]) > 0 && request.computeQuotaCost() > freeBytes-reservedBytes {
				return false
			}
			freeBytes -= request.computeQuotaCost()
			p.addForwarded(forwarder, request)
		}
		return true
	}
	first := slices.IndexFunc(p.queue, p.needsForward)
	if first < 0 {
		return
	}
	for _, request := range p.queue[first:] {
		if request.session == p.replicaSessions[forwarder] && !tryAdd(request, 0) {
			return
		}
	}
	// The oldest request and that of a light client alternate, so that neither starves if the other fills the window.
	if p.isLightClientNext {
		index := slices.IndexFunc(p.queue, func(request *pooledRequest) bool { return p.needsForward(request) && request.isOfLightClient() })
		if index >= 0 && !tryAdd(p.queue[index], 0) {
			return
		}
		p.isLightClientNext = index < 0
	}
	if !tryAdd(p.queue[first], 0) {
		return
	}
	p.isLightClientNext = true
	reservedBytes := freeBytes / 2
	for _, request := range p.queue[first:] {
		if request.isOfLightClient() && !tryAdd(request, reservedBytes) {
			break
		}
	}
	for _, request := range p.queue[first:] {
		if !tryAdd(request, 0) {
			break
		}
	}
}

// forwardRequests sends the leader the requests that have entered the window.
func (p *Pool) forwardRequests() {
	if p.config.Consensus.IsLeader() {
		return
	}
	p.fillWindow(p.loop.ID().Index)
	window := p.getSendWindow()
	if first := slices.IndexFunc(window, func(request *pooledRequest) bool { return request.forwardedAt == 0 }); first >= 0 {
		p.sendToLeader(window[first:])
	}
}

// RestartForwards hands the window to a new leader.
func (p *Pool) RestartForwards() {
	for _, request := range p.getForwardWindow() {
		request.forwardedAt = 0
	}
	p.forwardRequests()
	p.updateTimers()
}

func (p *Pool) maybeRepeatForwards() {
	p.forwardRequests()
	window := p.getForwardWindow()
	if p.config.Consensus.IsLeader() || len(window) == 0 {
		return
	}
	maxBytes := min(repeatBytes, p.config.Consensus.CongestionWindow()/repeatsPerWindow)
	// A request above maxBytes is repeated less often.
	if interval := repeatInterval * time.Duration(max(window[0].getSize()/maxBytes, 1)); p.loop.Now().Sub(window[0].forwardedAt) >= interval {
		p.sendToLeader(selectPrefix(window, maxBytes, (*pooledRequest).getSize))
	}
}

func (p *Pool) sendToLeader(requests []*pooledRequest) {
	if len(requests) == 0 {
		return
	}
	encoded := make([][]byte, len(requests))
	for index, request := range requests {
		encoded[index], request.forwardedAt = request.Encoded, p.loop.Now()
	}
	p.loop.SendToPeer(p.config.Consensus.Leader(), blockdata.AppendList([]byte{p.config.FrameKind}, encoded))
}

// HandleForwardedRequests records the requests that the follower at index from has sent.
func (p *Pool) HandleForwardedRequests(from uint8, body []byte) {
	reader := codec.NewReader(body)
	requests := blockdata.ReadList(&reader, "request", blockdata.MaxRequests)
	if reader.Finish() != nil {
		return
	}
	entry := arrival{Reply: session.Reply{Session: p.replicaSessions[from]}, isForwarded: true, forwarder: from}
	storageCode, _ := p.config.CheckStorage()
	for _, entry.encoded = range requests {
		// An honest follower sheds too. What it still holds is repeated, or causes a view change.
		if storageCode == api.ErrorCode_OVERLOADED && !p.tryChargeReserve(entry.getSender(), entry.encoded) {
			continue
		}
		if !p.config.Consensus.IsLeader() || entry.Session.PendingBytes() >= forwardReserveBytes {
			p.enqueueArrival(entry)
			continue
		}
		entry.Session.ChargeMemory(measureRequest(entry.encoded))
		p.appendArrival(entry)
	}
}

// recordSender notes whether this replica or another follower is timing request, of which entry is a copy.
func (p *Pool) recordSender(entry *arrival, request *pooledRequest) {
	switch {
	case entry.isForwarded:
		if !request.forwarders.Contains(entry.forwarder) {
			p.addForwarded(entry.forwarder, request)
		}
	case !request.isOwn():
		// Another replica's copy may have come first, and must not decide the request's priority.
		entry.Session.ChargeMemory(measureRequest(request.Encoded))
		request.session.ChargeMemory(-measureRequest(request.Encoded))
		request.session, request.timerStart = entry.Session, p.loop.Now()
	}
}
