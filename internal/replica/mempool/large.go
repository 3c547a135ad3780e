package mempool

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
)

// Blocks and channels are FIFO, so small requests can overtake large ones only here. The leader
// puts few large ones in a block, and holds back those for ledgers that have enough of them in flight.
const (
	// maxSmallRequestBytes holds an order of about 40 receipts.
	maxSmallRequestBytes = 4 << 10
	// Within contentionTime of a small request, a block takes large ones up to contendedLargeWeight,
	// about one order of the maximum size, or up to half the weight of its small ones if that is more.
	contentionTime       = time.Second
	contendedLargeWeight = 64 << 10
	// Otherwise only the orders for other ledgers are limited, to about what fills a channel.
	outgoingLargeWeight = 256 << 10
	// maxHoldTime bounds the time without any large request, in case small ones keep a channel full.
	maxHoldTime = 250 * time.Millisecond
)

type sizeClass uint8

const (
	smallClass sizeClass = iota
	largeClass
	sizeClassCount
)

func classifyRequest(encoded []byte) sizeClass {
	if len(encoded) > maxSmallRequestBytes && isSheddable(encoded) {
		return largeClass
	}
	return smallClass
}

// largeRequestLimit decides which large requests wait for a later block.
type largeRequestLimit struct {
	// selectedAt is when a block last got a request of each class.
	selectedAt [sizeClassCount]clock.Instant
	// fullPeers and heldCount, the requests that wait for them, are those of the last selection.
	fullPeers label.Set
	heldCount int
}

func (p *Pool) beginLargeSelection() {
	p.large.fullPeers, p.large.heldCount = label.Set{}, 0
	if p.loop.Now().Sub(p.large.selectedAt[largeClass]) < maxHoldTime {
		p.large.fullPeers = p.config.FindFullPeers()
	}
}

// isHeld reports whether request is a large order that would queue in a channel.
func (p *Pool) isHeld(request *pooledRequest) bool {
	return classifyRequest(request.Encoded) == largeClass && !p.large.fullPeers.IsEmpty() && p.large.fullPeers.Intersects(*request.awaitedPeers)
}

// exceedsLargeWeight reports whether request is large, and the block has enough of those.
func (p *Pool) exceedsLargeWeight(selected *selection, request *pooledRequest, smallBytes int) bool {
	switch {
	case classifyRequest(request.Encoded) == smallClass:
		return false
	case p.loop.Now().Sub(p.large.selectedAt[smallClass]) < contentionTime:
		return selected.largeWeight >= max(contendedLargeWeight, smallBytes/2)
	default:
		return selected.largeWeight >= outgoingLargeWeight && !request.awaitedPeers.IsEmpty()
	}
}

// selectInArrivalOrder fills the rest of the block.
func (p *Pool) selectInArrivalOrder(selected *selection) {
	smallBytes := 0
	for _, request := range p.candidates[:min(len(p.candidates), blockdata.MaxRequests)] {
		if classifyRequest(request.Encoded) == smallClass {
			smallBytes += request.getSize()
			p.large.selectedAt[smallClass] = p.loop.Now()
		}
	}
	for _, request := range p.candidates {
		switch {
		case request.isSelected:
		case p.isHeld(request):
			p.large.heldCount++
		case p.exceedsLargeWeight(selected, request, smallBytes):
		default:
			isAdded := selected.addRequest(request)
			if !isAdded && classifyRequest(request.Encoded) == smallClass {
				return
			}
		}
	}
}

// SelectableCount returns the number of verified requests that wait only for room in a block.
func (p *Pool) SelectableCount() int { return p.QueuedCount() - p.large.heldCount }
