package mempool

import (
	"errors"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/message"
)

// admissionBatchSize is the number of arrivals that the leader verifies without
// waiting for its next proposal.
const admissionBatchSize = 4 * execution.ParallelChunkSize

// HandleSubmit records an encoded request, and keeps it. The response is its outcome or an error.
func (p *Pool) HandleSubmit(to session.Reply, encoded []byte) {
	code, err := p.checkLoad(to.Session, encoded)
	if err != nil {
		to.SendError(code, err)
		return
	}
	p.enqueueArrival(arrival{Reply: to, encoded: encoded})
}

func (p *Pool) enqueueArrival(entry arrival) {
	isReserved := entry.ReserveMemory(measureRequest(entry.encoded))
	if isReserved {
		entry.arrivedAt = p.loop.Now()
		p.arrivals = append(p.arrivals, entry)
	}
}

// NextAdmissionTime returns when AdmitArrivals is due. The leader normally
// calls it earlier, as it proposes, so that it verifies signatures in one batch.
func (p *Pool) NextAdmissionTime() clock.Instant {
	switch {
	case len(p.arrivals) == 0:
		return clock.Never
	case len(p.arrivals) >= admissionBatchSize || !p.config.Consensus.IsLeader():
		return p.loop.Now()
	default:
		return p.arrivals[0].arrivedAt.Add(p.config.MaxAdmissionDelay)
	}
}

// AdmitArrivals verifies the arrivals and moves the new ones to the queue.
func (p *Pool) AdmitArrivals() {
	arrivals := p.arrivals
	if len(arrivals) == 0 {
		return
	}
	encoded := make([][]byte, len(arrivals))
	for index := range arrivals {
		encoded[index] = arrivals[index].encoded
	}
	requests, pooled := p.config.Engine.PrepareRequests(encoded, true), make([]pooledRequest, len(arrivals))
	for index := range requests {
		p.config.Ledger.PrefetchDecision(&requests[index].ID)
	}
	for index := range arrivals {
		entry := &arrivals[index]
		needsBlock := p.admitRequest(entry, &requests[index])
		if !needsBlock {
			entry.Session.ChargeMemory(-measureRequest(entry.encoded))
			continue
		}
		pooled[index] = pooledRequest{PreparedRequest: requests[index], pendingSince: entry.arrivedAt, session: entry.Session}
		p.queue = append(p.queue, &pooled[index])
		p.byID[requests[index].ID] = &pooled[index]
	}
	p.recordForwards(arrivals, requests)
	clear(arrivals)
	p.arrivals = arrivals[:0]
	p.forwardRequests()
}

// admitRequest arranges the response to entry, and reports whether request needs a block.
func (p *Pool) admitRequest(entry *arrival, request *ledger.PreparedRequest) bool {
	if request.Err != nil {
		p.invalidCount++
		entry.SendError(api.ErrorCode_INVALID, request.Err)
		return false
	}
	needsBlock := false
	err := p.checkRequest(request)
	switch {
	case err == nil:
		code, err := p.checkSender(entry.Session, request.Request().Kind)
		if err != nil {
			entry.SendError(code, err)
			return false
		}
		needsBlock = true
	case errors.Is(err, ledger.ErrAlreadyDecided):
		// The decision of an uncommitted block can still be reverted.
		needsBlock = p.config.Ledger.FindRequestHeight(request.ID) > p.config.Engine.CommittedHeight()
	case entry.isForwarded:
		// The follower's clock may differ. A block that drops the request stops its timer.
		needsBlock = p.config.Consensus.IsLeader()
	case !errors.Is(err, ledger.ErrDeadlinePassed):
		p.invalidCount++
		entry.SendError(api.ErrorCode_INVALID, err)
		return false
	}
	if entry.Session.IsOpen() {
		entry.Session.ChargeMemory(session.EntryOverheadBytes)
		p.config.AddWatch(entry.Reply, request.ID)
	}
	return needsBlock && p.byID[request.ID] == nil
}

func (p *Pool) checkRequest(request *ledger.PreparedRequest) error {
	return p.config.Ledger.CheckRequest(request, p.config.Engine.NextBlockTime())
}

func (p *Pool) checkSender(sender *session.Session, kind message.RequestKind) (api.ErrorCode, error) {
	if !sender.IsOpen() {
		// A follower that has forwarded a request suspects the leader unless it gets a block.
		return 0, nil
	}
	return p.config.CheckAdmission(sender.Client(), kind)
}
