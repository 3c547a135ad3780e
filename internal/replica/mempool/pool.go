// Package mempool holds the requests that a replica has received and not seen committed.
// It admits them, forwards them to the leader, and selects those of the next block.
package mempool

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/idmap"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Consensus tells the Pool who leads.
type Consensus interface {
	IsLeader() bool
	Leader() uint8
	// CongestionWindow returns how many bytes the link to the leader takes per block.
	CongestionWindow() int
}

// Engine does the stateless work on requests.
type Engine interface {
	PrepareRequests(encoded [][]byte, verify bool) []ledger.PreparedRequest
	CommittedHeight() uint64
	ExecutedHeight() uint64
	NextBlockTime() receipt.Timestamp
	// GetReadPoint needs the tables.
	GetReadPoint() *eventloop.ReadPoint
}

// Ledger checks requests against the state, which may include uncommitted blocks. Its methods need the tables.
type Ledger interface {
	PrefetchDecision(id *receipt.OrderID)
	CheckRequest(request *ledger.PreparedRequest, now receipt.Timestamp) error
	FindDecision(id receipt.OrderID) (height uint64, decided state.DecisionState)
	FindRequestHeight(id receipt.OrderID) uint64
	ListAwaitedLedgers(encoded []byte) label.Set
	// HasUnconfirmedInput reports whether an encoded order has an ACTIVE input here that an issuer has yet to confirm.
	HasUnconfirmedInput(encoded []byte) bool
}

// Watches answers the clients of admitted requests.
type Watches interface {
	PrefetchWatch(id *receipt.OrderID)
	// AddWatch answers to with the decision on id, and then refunds session.EntryOverheadBytes.
	// isUndecided means that no block that has committed so far has a decision on id.
	AddWatch(to session.Reply, id receipt.OrderID, isUndecided bool)
}

// Config is what New needs.
type Config struct {
	Consensus Consensus
	Engine    Engine
	Ledger    Ledger
	Watches   Watches
	// Sessions bounds the memory of the pool.
	Sessions *session.Registry
	// FindCongestedPeers returns the ledgers that have a backlog of this ledger's messages.
	FindCongestedPeers func() label.Set
	// FindFullPeers returns the ledgers for which a further large order would queue in the channel.
	FindFullPeers func() label.Set
	// CheckStorage returns why the ledger cannot store new orders.
	CheckStorage func() (api.ErrorCode, error)
	// CheckMemory returns why a ledger cannot hold the receipts that an unverified request would add.
	CheckMemory func(encoded []byte) error
	// CheckAdmission returns why a client may not submit a request of kind now.
	CheckAdmission func(client session.Client, kind message.RequestKind) (api.ErrorCode, error)
	// FrameKind is the first byte of a frame of forwarded requests.
	FrameKind byte
	// MaxAdmissionDelay is how long the leader may leave an arrival unverified.
	MaxAdmissionDelay time.Duration
}

// arrival is a request whose signatures are not yet checked.
type arrival struct {
	session.Reply
	encoded   []byte
	arrivedAt clock.Instant
	// isForwarded is set if the follower at index forwarder sent the request and is timing it.
	isForwarded bool
	forwarder   uint8
	// isReverified marks a request that was in the queue before. Its client has a watch already.
	isReverified bool
}

func (a *arrival) needsResponse() bool { return a.Session.IsOpen() && !a.isReverified }

// SendError is that of the Reply, which a reverified request lacks the tag of.
func (a *arrival) SendError(code api.ErrorCode, cause error) {
	if !a.isReverified {
		a.Reply.SendError(code, cause)
	}
}

// pooledRequest is a verified request that waits for a block.
type pooledRequest struct {
	ledger.PreparedRequest
	// pendingSince is when the request arrived.
	pendingSince clock.Instant
	// timerStart begins a follower's censorship timeout, and is clock.Never unless isOwn. It is
	// final once the request is in the quota that the leader must put into a block, which sets isTimed.
	timerStart clock.Instant
	// forwardedAt is when the request last went to the current leader, or 0.
	forwardedAt clock.Instant
	// session is charged for the request.
	session *session.Session
	// proposedHeight is that of this leader's uncommitted block with the request, or 0.
	proposedHeight uint64
	// awaitedPeers are the other ledgers that a large order needs. It is nil for a small request.
	awaitedPeers *label.Set
	// forwarders are the replicas in whose Pool.forwarded list it is.
	forwarders                       proof.SignerSet
	isTimed, isSelected, isCommitted bool
}

// GetOrderID implements idmap.Value.
func (request *pooledRequest) GetOrderID() *receipt.OrderID { return &request.ID }

func (request *pooledRequest) isProposed() bool { return request.proposedHeight > 0 }

// isOwn reports whether the request is from a client or from this replica. A follower forwards and
// times no others, or a lying replica could queue its requests ahead of those that it wants censored.
func (request *pooledRequest) isOwn() bool { return request.timerStart != clock.Never }

// Pool holds the pending requests of one replica. It is not safe for concurrent use.
type Pool struct {
	loop   *eventloop.Loop
	config Config

	arrivals []arrival
	// verifying are the earlier arrivals that a background task verifies.
	verifying []arrival
	// batchedCount counts those, and the verified ones whose admission waits for the tables.
	batchedCount int
	// queue is in order of arrival. proposedCount of its requests are in uncommitted blocks, the last at proposedHeight.
	queue          []*pooledRequest
	proposedCount  int
	proposedHeight uint64
	// candidates is reused by each selection.
	candidates []*pooledRequest
	byID       idmap.Map[*pooledRequest]
	undecided  undecidedOrders
	// forwarded has the requests of queue that each replica has forwarded, in that order.
	forwarded       [proof.ReplicaCount][]*pooledRequest
	replicaSessions [proof.ReplicaCount]*session.Session
	firstFollower   int
	// congestedPeers have a backlog as of the last commit.
	congestedPeers label.Set
	backlogLimits  [sizeClassCount]backlogLimit
	committedAt    clock.Instant
	large          largeRequestLimit
	invalidCount   uint64
	// isLightClientNext gives a light client the next free space of the forward window.
	isLightClientNext bool
	// oldestTimerStart is the least timerStart of queue, on a follower.
	oldestTimerStart clock.Instant
	// committedQuotaCount is CountCommittedQuotas of the last block.
	committedQuotaCount float64
	// invalidBudget limits the requests that fail verification, and reserveBudget those that use up the disk reserve.
	invalidBudget, reserveBudget byteBudget
	// usedReserveBytes is what each certificate has been charged in this shortage of storage.
	usedReserveBytes map[receipt.PublicKey]int
}

// New returns an empty Pool.
func New(loop *eventloop.Loop, config Config) *Pool {
	p := &Pool{loop: loop, config: config, congestedPeers: config.FindCongestedPeers()}
	p.oldestTimerStart, p.undecided.ids = clock.Never, map[receipt.OrderID]bool{}
	p.invalidBudget = newByteBudget(invalidBytesPerSecond, invalidBurstBytes)
	p.reserveBudget = newByteBudget(reserveBytesPerSecond, reserveBurstBytes)
	p.usedReserveBytes = map[receipt.PublicKey]int{}
	for index := range p.replicaSessions {
		p.replicaSessions[index] = config.Sessions.NewReplicaSession()
	}
	return p
}

// ArrivalCount returns the number of requests that await admission.
func (p *Pool) ArrivalCount() int { return len(p.arrivals) + p.batchedCount }

// QueuedCount returns the number of verified requests that no proposal has.
func (p *Pool) QueuedCount() int { return len(p.queue) - p.proposedCount }

// Len returns the number of all pending requests.
func (p *Pool) Len() int { return p.ArrivalCount() + len(p.queue) + len(p.undecided.orders) }

// InvalidCount returns how many requests were refused as invalid.
func (p *Pool) InvalidCount() uint64 { return p.invalidCount }

// FindArrivalTime returns when the queued request id arrived, or clock.Never.
func (p *Pool) FindArrivalTime(id receipt.OrderID) clock.Instant {
	if request := p.byID.Get(&id); request != nil {
		return request.pendingSince
	}
	return clock.Never
}

func measureRequest(encoded []byte) int { return len(encoded) + session.EntryOverheadBytes }

// MarkCommitted marks the pool's requests among those of a block, for RemoveCommitted.
func (p *Pool) MarkCommitted(committed []ledger.PreparedRequest) {
	if len(p.queue) == 0 {
		return
	}
	for index := range committed {
		if later := index + idmap.PrefetchDistance; later < len(committed) {
			p.byID.Prefetch(&committed[later].ID)
		}
		if request := p.byID.Get(&committed[index].ID); request != nil {
			request.isCommitted = true
			p.byID.Delete(&request.ID) // Its slot is in the cache now.
		}
	}
}

// RemoveCommitted drops the marked requests after their block's commit. CreditProgress must follow.
func (p *Pool) RemoveCommitted(hasUndecidedOrder bool) {
	p.committedQuotaCount = p.CountCommittedQuotas()
	p.updateBacklogLimits()
	var orders []*pooledRequest
	if hasUndecidedOrder {
		orders = p.listCommittedOrders()
	}
	p.adoptState(func(request *pooledRequest) bool { return request.isCommitted })
	p.retryUndecidedOrders()
	p.keepUndecidedOrders(orders)
}

// RemoveDecided drops the requests of blocks that a snapshot has skipped.
// No leader proposes them again, so they would cause a timeout. It needs the tables.
func (p *Pool) RemoveDecided() {
	p.adoptState(func(request *pooledRequest) bool {
		return p.config.Ledger.FindRequestHeight(request.ID) > 0
	})
	p.updateTimers()
}

func (p *Pool) adoptState(isObsolete func(*pooledRequest) bool) {
	p.congestedPeers = p.config.FindCongestedPeers()
	p.removeRequests(isObsolete)
	p.forwardRequests()
}

func (p *Pool) removeRequests(isObsolete func(*pooledRequest) bool) {
	for from, requests := range p.forwarded {
		p.forwarded[from] = slices.DeleteFunc(requests, isObsolete)
	}
	committedHeight := p.config.Engine.CommittedHeight()
	p.proposedCount = 0
	p.queue = slices.DeleteFunc(p.queue, func(request *pooledRequest) bool {
		if !isObsolete(request) {
			// A block leaves some requests to a later one.
			if request.proposedHeight <= committedHeight {
				request.proposedHeight = 0
			} else {
				p.proposedCount++
			}
			return false
		}
		if !request.isCommitted {
			p.byID.Delete(&request.ID)
		}
		request.session.ChargeMemory(-measureRequest(request.Encoded))
		return true
	})
}

// ClearProposed makes the requests of this leader's uncommitted proposals selectable again, once those are discarded.
func (p *Pool) ClearProposed() {
	for _, request := range p.queue {
		request.proposedHeight = 0
	}
	p.proposedCount, p.proposedHeight = 0, 0
}

// Sweep drops expired requests, whose watches report the outcome, and repeats forwards that may have been lost.
func (p *Pool) Sweep() {
	blockTime := p.config.Engine.NextBlockTime()
	p.removeRequests(func(request *pooledRequest) bool { return request.ID.Deadline() < blockTime })
	p.retryUndecidedOrders()
	p.maybeRepeatForwards()
	p.updateTimers()
}
