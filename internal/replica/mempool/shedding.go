package mempool

import (
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// targetQueueDelay is how long a request waits in a pool that sheds. Shedding starts at half of it.
	// It exceeds the delay at which an SDK sheds its own orders, which is cheaper.
	targetQueueDelay = 750 * time.Millisecond
	// exemptPendingBytes is how much a certificate may have pending and never be shed for a backlog.
	exemptPendingBytes = 8 << 10
	// These bound what one participant's requests write during a shortage of storage. Each is charged
	// blockOverheadBytes, and reserveExpansion times its size for its events.
	reserveBytesPerSecond = 1 << 10
	reserveBurstBytes     = 1 << 20
	reserveTotalBytes     = 32 << 20
	blockOverheadBytes    = 4 << 10
	reserveExpansion      = 16
)

var (
	errBacklog   = errors.New("the ledger has a backlog of requests")
	errCongested = errors.New("the destination or an issuer has a backlog of this ledger's messages")
)

// backlogLimit limits the arrivals of one size class while its queue is too long.
type backlogLimit struct {
	isActive bool
	// allowance is how many more requests may arrive before the next commit.
	allowance int
}

// checkLoad returns why a client's request is shed. It runs before the request is verified.
func (p *Pool) checkLoad(sender *session.Session, encoded []byte) (api.ErrorCode, error) {
	if sender.IsReplica() || len(encoded) == 0 {
		return 0, nil
	}
	code, err := p.config.CheckStorage()
	if err == nil {
		clear(p.usedReserveBytes)
	} else if !p.tryUseReserve(sender.Client(), encoded) {
		return code, err
	}
	if !isSheddable(encoded) {
		return 0, nil
	}
	if message.RequestKind(encoded[0]) != message.RequestRead {
		err = p.config.CheckMemory(encoded)
		if err != nil {
			return api.ErrorCode_OVERLOADED, err
		}
	}
	limit, pendingBytes := &p.backlogLimits[classifyRequest(encoded)], sender.PendingBytes()
	switch {
	case pendingBytes <= exemptPendingBytes:
	case limit.isActive && limit.allowance <= 0 && len(p.queue) > 0 && 2*pendingBytes >= p.config.Sessions.MeanPendingBytes():
		return api.ErrorCode_OVERLOADED, errBacklog
	case p.ReadsTablesOnSubmit() && p.congestedPeers.Intersects(p.config.Ledger.ListAwaitedLedgers(encoded)):
		return api.ErrorCode_OVERLOADED, errCongested
	}
	limit.allowance--
	return 0, nil
}

// ReadsTablesOnSubmit reports whether HandleSubmit may call the Ledger.
func (p *Pool) ReadsTablesOnSubmit() bool { return !p.congestedPeers.IsEmpty() }

// tryUseReserve reports whether a request may be logged despite a shortage of storage, and charges a participant for it.
func (p *Pool) tryUseReserve(client session.Client, encoded []byte) bool {
	switch kind := message.RequestKind(encoded[0]); {
	case kind == message.RequestOrder || kind == message.RequestIssue:
		return false
	case kind != message.RequestRead && client.CanSeeLedger(p.loop.ID().Ledger):
		return true
	}
	// A rate alone would fill the reserve in a long shortage.
	if p.usedReserveBytes[client.Key] >= reserveTotalBytes || !p.tryChargeReserve(sender{certificate: client.Key}, encoded) {
		return false
	}
	p.usedReserveBytes[client.Key] += estimateDiskBytes(encoded)
	return true
}

func estimateDiskBytes(encoded []byte) int { return blockOverheadBytes + reserveExpansion*len(encoded) }

func (p *Pool) tryChargeReserve(key sender, encoded []byte) bool {
	if p.reserveBudget.isExhausted(key, p.loop.Now()) {
		return false
	}
	p.reserveBudget.chargeBytes(key, p.loop.Now(), estimateDiskBytes(encoded))
	return true
}

// isSheddable is false for the requests that report faults and administer the ledger.
func isSheddable(encoded []byte) bool {
	if len(encoded) == 0 {
		return false
	}
	kind := message.RequestKind(encoded[0])
	return kind == message.RequestOrder || kind == message.RequestIssue || kind == message.RequestRead
}

// updateBacklogLimits runs at a commit, before its requests are removed. It admits more
// requests than the block has taken while the delay is below its target, and fewer above.
func (p *Pool) updateBacklogLimits() {
	// A proposed block that waits for the execute stage is still part of the queue.
	isLeader, executingHeight := p.config.Consensus.IsLeader(), p.config.Engine.ExecutedHeight()+1
	var committedCounts [sizeClassCount]int
	oldest := [sizeClassCount]clock.Instant{clock.Never, clock.Never}
	for _, request := range p.queue {
		class := classifyRequest(request.Encoded)
		if request.isCommitted {
			committedCounts[class]++
		} else if isWaiting := !request.isProposed() || request.proposedHeight > executingHeight; isWaiting && (request.isOwn() || isLeader) {
			oldest[class] = min(oldest[class], request.pendingSince)
		}
	}
	for class, since := range oldest {
		// Only the wait before this block could start counts, so a slow disk or link is no backlog.
		delay := p.committedAt.Sub(min(since, p.committedAt))
		// Clients send in batches, which can be several blocks apart.
		unused := max(p.backlogLimits[class].allowance, 0) * 3 / 4
		p.backlogLimits[class] = backlogLimit{}
		if delay > targetQueueDelay/2 {
			p.backlogLimits[class] = backlogLimit{isActive: true, allowance: unused + int(time.Duration(committedCounts[class])*targetQueueDelay/delay)}
		}
	}
	p.committedAt = p.loop.Now()
}
