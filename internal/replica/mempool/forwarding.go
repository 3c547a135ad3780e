package mempool

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
)

// Forwarded requests share a connection with the follower's prepares and votes.
// Without these limits they delay those, which causes a view change and more forwards.
const (
	// forwardWindowBytes bounds the requests that are forwarded and not yet committed.
	forwardWindowBytes = 512 << 10
	// repeatBytes of them are forwarded again after repeatInterval, in case a frame was lost.
	repeatBytes    = 64 << 10
	repeatInterval = 500 * time.Millisecond
	// repeatsPerWindow scales repeatBytes down with a smaller congestion window.
	repeatsPerWindow = forwardWindowBytes / repeatBytes
	// forwardReserveBytes holds one follower's window even if clients have used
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

func (p *Pool) addForwarded(forwarder uint8, request *pooledRequest) {
	request.forwarders |= 1 << forwarder
	p.forwarded[forwarder] = append(p.forwarded[forwarder], request)
}

// fillWindow adds the oldest requests to the window of forwarder. Light clients get
// up to half of the free space, or a flood at the followers would help a censor.
func (p *Pool) fillWindow(forwarder uint8) {
	freeBytes := forwardWindowBytes
	for _, request := range p.forwarded[forwarder] {
		freeBytes -= request.getSize()
	}
	tryAdd := func(request *pooledRequest, reservedBytes int) bool {
		if count := len(p.forwarded[forwarder]); !request.forwarders.Contains(forwarder) {
			if count == blockdata.MaxRequests || count > 0 && request.getSize() > freeBytes-reservedBytes {
				return false
			}
			freeBytes -= request.getSize()
			p.addForwarded(forwarder, request)
		}
		return true
	}
	// The oldest request comes first, so that smaller ones cannot starve it.
	first := slices.IndexFunc(p.queue, func(request *pooledRequest) bool { return !request.forwarders.Contains(forwarder) })
	if first < 0 || !tryAdd(p.queue[first], 0) {
		return
	}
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
	window := selectPrefix(p.getForwardWindow(), p.config.Consensus.CongestionWindow(), (*pooledRequest).getSize)
	for _, request := range selectQuota(window) {
		if !request.isTimed {
			request.isTimed, request.pendingSince = true, p.loop.Now()
		}
	}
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

// HandleForwardedRequests records the requests that the follower at index from has sent, and keeps body.
func (p *Pool) HandleForwardedRequests(from uint8, body []byte) {
	reader := codec.NewReader(body)
	requests := blockdata.ReadList(&reader, "request", blockdata.MaxRequests)
	if reader.Finish() != nil {
		return
	}
	entry := arrival{Reply: session.Reply{Session: p.replicaSessions[from]}, arrivedAt: p.loop.Now(), isForwarded: true, forwarder: from}
	for _, entry.encoded = range requests {
		if entry.Session.PendingBytes() >= forwardReserveBytes {
			p.enqueueArrival(entry)
			continue
		}
		entry.Session.ChargeMemory(measureRequest(entry.encoded))
		p.arrivals = append(p.arrivals, entry)
	}
}

// recordForwards notes which of the admitted arrivals a follower is timing.
func (p *Pool) recordForwards(arrivals []arrival, requests []ledger.PreparedRequest) {
	for index := range arrivals {
		entry := &arrivals[index]
		if !entry.isForwarded {
			continue
		}
		if request := p.byID[requests[index].ID]; request != nil && !request.forwarders.Contains(entry.forwarder) {
			p.addForwarded(entry.forwarder, request)
		}
	}
}
