package mempool

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/idmap"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Arrivals are verified in the background, without waiting for the next
// proposal, once they reach backgroundBatchSize or backgroundBatchBytes.
const (
	backgroundBatchSize  = execution.ParallelChunkSize
	backgroundBatchBytes = 256 << 10
)

const (
	// maxBatchBytesPerSender bounds how long one sender's signatures delay the requests of the others.
	maxBatchBytesPerSender = 512 << 10
	// Past these amounts of invalid requests, a certificate's requests are shed unverified.
	invalidBytesPerSecond = 64 << 10
	invalidBurstBytes     = 1 << 20
)

// prefetchDistance is how many lookups overlap their cache misses.
const prefetchDistance = 64

var errTooManyInvalid = errors.New("this certificate has sent too many invalid requests")

// HandleSubmit records an encoded request. The response is its outcome or an error.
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
		p.appendArrival(entry)
	}
}

// appendArrival copies the request, which would otherwise retain a batch that nobody is charged for.
func (p *Pool) appendArrival(entry arrival) {
	entry.encoded, entry.arrivedAt = bytes.Clone(entry.encoded), p.loop.Now()
	p.arrivals = append(p.arrivals, entry)
}

// NextAdmissionTime returns when AdmitArrivals is due. The leader normally
// calls it earlier, as it proposes, so that it verifies signatures in one batch.
func (p *Pool) NextAdmissionTime() clock.Instant {
	switch {
	case len(p.arrivals) == 0 || len(p.verifying) > 0:
		return clock.Never
	case p.hasBackgroundBatch() || !p.config.Consensus.IsLeader():
		return p.loop.Now()
	default:
		return p.arrivals[0].arrivedAt.Add(p.config.MaxAdmissionDelay)
	}
}

func (p *Pool) hasBackgroundBatch() bool {
	if len(p.arrivals) >= backgroundBatchSize {
		return true
	}
	byteCount := 0
	for index := range p.arrivals {
		byteCount += len(p.arrivals[index].encoded)
	}
	return byteCount >= backgroundBatchBytes
}

// IsVerifyingArrivalBefore reports whether a request that arrived before limit is being verified in the background.
func (p *Pool) IsVerifyingArrivalBefore(limit clock.Instant) bool {
	return len(p.verifying) > 0 && p.verifying[0].arrivedAt < limit
}

// AdmitArrivals verifies the arrivals and moves the new ones to the queue: a small batch at once, and a large
// one in a later event. It does nothing while a batch is in the background, so that requests keep their order.
func (p *Pool) AdmitArrivals() {
	p.startVerification()
	if len(p.arrivals) > 0 && len(p.verifying) == 0 {
		batch := p.takeBatch()
		p.batchedCount += len(batch)
		p.checkBatch(p.verifyBatch(batch))
	}
}

// startVerification is AdmitArrivals for a large batch only.
func (p *Pool) startVerification() {
	if len(p.verifying) > 0 || !p.hasBackgroundBatch() {
		return
	}
	batch := p.takeBatch()
	if len(batch) == 0 {
		return
	}
	p.verifying, p.batchedCount = batch, p.batchedCount+len(batch)
	var verified *verifiedBatch
	p.loop.RunWithoutTables(func() { verified = p.verifyBatch(batch) }, func() {
		p.verifying = nil
		p.startVerification()
		p.checkBatch(verified)
	})
}

// verifiedBatch has one element of each slice per arrival.
type verifiedBatch struct {
	arrivals []arrival
	requests []pooledRequest
	results  []checkResult
}

// checkResult is what the tables say about a request.
type checkResult struct {
	err error
	// decidedHeight is set with ledger.ErrAlreadyDecided.
	decidedHeight uint64
	// isUndecided spares the watch its own lookup.
	isUndecided bool
}

// verifyBatch is safe on any thread.
func (p *Pool) verifyBatch(batch []arrival) *verifiedBatch {
	encoded := make([][]byte, len(batch))
	for index := range batch {
		encoded[index] = batch[index].encoded
	}
	verified := &verifiedBatch{arrivals: batch, requests: make([]pooledRequest, len(batch)), results: make([]checkResult, len(batch))}
	for index, request := range p.config.Engine.PrepareRequests(encoded, true) {
		entry := &batch[index]
		verified.requests[index] = pooledRequest{PreparedRequest: request, pendingSince: entry.arrivedAt, timerStart: clock.Never, session: entry.Session}
	}
	return verified
}

// checkBatch checks the requests against the tables, between two blocks, and then admits them.
func (p *Pool) checkBatch(batch *verifiedBatch) {
	blockTime, readHeight := p.config.Engine.NextBlockTime(), uint64(0)
	p.loop.ReadTables(func() {
		point := p.config.Engine.GetReadPoint()
		readHeight = point.Height
		for start := 0; start < len(batch.requests); start += prefetchDistance {
			p.checkRequests(batch.requests[start:min(start+prefetchDistance, len(batch.requests))], batch.results[start:], blockTime, point.Time)
		}
	}, func() {
		switch {
		case p.loop.Err() != nil:
		case p.config.Engine.CommittedHeight() > readHeight:
			p.checkBatch(batch) // A snapshot has been installed.
		default:
			p.admitBatch(batch)
		}
	})
}

// checkRequests needs the tables, and nothing else of p.
func (p *Pool) checkRequests(requests []pooledRequest, results []checkResult, blockTime, readTime receipt.Timestamp) {
	state := p.config.Ledger
	for index := range requests {
		state.PrefetchDecision(&requests[index].ID)
	}
	for index := range requests {
		request, result := &requests[index], &results[index]
		*result = checkResult{err: state.CheckRequest(&request.PreparedRequest, blockTime)}
		if errors.Is(result.err, ledger.ErrAlreadyDecided) {
			result.decidedHeight = state.FindRequestHeight(request.ID)
		} else if result.err == nil && readTime <= request.ID.Deadline() {
			height, _ := state.FindDecision(request.ID)
			result.isUndecided = height == 0
		}
		if classifyRequest(request.Encoded) == largeClass {
			request.awaitedPeers = new(state.ListAwaitedLedgers(request.Encoded))
			request.awaitedPeers.Remove(p.loop.ID().Ledger)
		}
	}
}

// takeBatch removes the arrivals of the next batch. Each sender's keep their order.
func (p *Pool) takeBatch() []arrival {
	var deferred []arrival
	type senderState struct {
		batchBytes  int
		isExhausted bool
	}
	senders := map[sender]*senderState{}
	var lastKey sender
	var state *senderState
	batch := slices.DeleteFunc(p.arrivals, func(entry arrival) bool {
		if key := entry.getSender(); state == nil || key != lastKey {
			if senders[key] == nil {
				senders[key] = &senderState{isExhausted: p.invalidBudget.isExhausted(key, p.loop.Now())}
			}
			lastKey, state = key, senders[key]
		}
		switch {
		case state.isExhausted && !entry.Session.IsReplica() && !entry.isReverified:
			entry.Session.ChargeMemory(-measureRequest(entry.encoded))
			entry.SendError(api.ErrorCode_OVERLOADED, errTooManyInvalid)
		case state.batchBytes >= maxBatchBytesPerSender:
			deferred = append(deferred, entry)
		default:
			state.batchBytes += len(entry.encoded)
			return false
		}
		return true
	})
	p.arrivals = append(make([]arrival, 0, max(len(batch), len(deferred))), deferred...)
	return batch
}

// ReverifyProofs returns the requests that have a proof to the arrivals, for a new view. A key change, a revocation or
// an expiry can invalidate a verified proof, and followers would reject every block that has it until its deadline.
func (p *Pool) ReverifyProofs() {
	hasProof := func(request *pooledRequest) bool { return request.Request().Kind.HasPayload() }
	for _, request := range p.queue {
		if !hasProof(request) {
			continue
		}
		// The request keeps its sender, or a liar's would get the priority of this replica's own.
		entry := arrival{Reply: session.Reply{Session: request.session}, encoded: request.Encoded, arrivedAt: p.loop.Now(), isReverified: true}
		if index := slices.Index(p.replicaSessions[:], request.session); index >= 0 && !request.isOwn() {
			entry.isForwarded, entry.forwarder = true, uint8(index)
		}
		entry.Session.ChargeMemory(measureRequest(request.Encoded))
		p.arrivals = append(p.arrivals, entry)
	}
	p.removeRequests(hasProof)
}

// admitBatch queues the requests that need a block.
func (p *Pool) admitBatch(batch *verifiedBatch) {
	p.batchedCount -= len(batch.arrivals)
	for index := range batch.arrivals {
		if later := index + idmap.PrefetchDistance; later < len(batch.requests) {
			table.PrefetchValue(&batch.requests[min(later+idmap.PrefetchDistance, len(batch.requests)-1)])
			p.byID.Prefetch(&batch.requests[later].ID)
			p.config.Watches.PrefetchWatch(&batch.requests[later].ID)
		}
		entry, request := &batch.arrivals[index], &batch.requests[index]
		needsBlock := p.admitRequest(entry, &request.PreparedRequest, batch.results[index])
		queued := p.byID.Get(&request.ID)
		if queued == nil && needsBlock {
			p.byID.Add(request)
			queued, p.queue = request, append(p.queue, request)
		} else {
			entry.Session.ChargeMemory(-measureRequest(entry.encoded))
		}
		if queued != nil {
			p.recordSender(entry, queued)
		}
	}
	p.forwardRequests()
	p.updateTimers()
}

// admitRequest arranges the response to entry, and reports whether request needs a block.
func (p *Pool) admitRequest(entry *arrival, request *ledger.PreparedRequest, result checkResult) bool {
	if request.Err != nil {
		p.refuseInvalid(entry, request.Err)
		return false
	}
	needsBlock := false
	switch err := result.err; {
	case err == nil:
		code, err := p.checkSender(entry, request.Request().Kind)
		if err != nil {
			entry.SendError(code, err)
			return false
		}
		needsBlock = true
	case errors.Is(err, ledger.ErrAlreadyDecided):
		// The decision of an uncommitted block can still be reverted.
		needsBlock = result.decidedHeight > p.config.Engine.CommittedHeight()
	case entry.isForwarded:
		// The follower's clock may differ. A block that drops the request stops its timer.
		needsBlock = p.config.Consensus.IsLeader()
	case !errors.Is(err, ledger.ErrDeadlinePassed):
		p.refuseInvalid(entry, err)
		return false
	}
	if entry.needsResponse() {
		entry.Session.ChargeMemory(session.EntryOverheadBytes)
		p.config.Watches.AddWatch(entry.Reply, request.ID, result.isUndecided)
	}
	return needsBlock
}

func (p *Pool) refuseInvalid(entry *arrival, cause error) {
	p.invalidCount++
	p.invalidBudget.chargeBytes(entry.getSender(), p.loop.Now(), len(entry.encoded))
	entry.SendError(api.ErrorCode_INVALID, cause)
}

func (p *Pool) checkSender(entry *arrival, kind message.RequestKind) (api.ErrorCode, error) {
	if !entry.needsResponse() {
		// A follower that has forwarded a request suspects the leader unless it gets a block.
		return 0, nil
	}
	return p.config.CheckAdmission(entry.Session.Client(), kind)
}
