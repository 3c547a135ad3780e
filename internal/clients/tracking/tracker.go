package tracking

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/receipt"
)

// Operation is one wait for the outcome of a request. It has one tracker at each ledger
// involved, and the first final answer completes it. Their Machines may run concurrently.
type Operation struct {
	isCompleted atomic.Bool
	// isShed is set if a replica of the only source has shed the request, and none has accepted it.
	isShed atomic.Bool
	// isSourcePruned is set once the only source has answered that its archive no longer covers the request.
	isSourcePruned atomic.Bool

	ID receipt.OrderID
	// Encoded is the request, or nil if the operation only watches.
	Encoded []byte
	// Caller is for the host.
	Caller any
	// Context is only polled.
	Context context.Context
	// ExpiresAt is the request's deadline as a time of the Machine. No result depends on it.
	ExpiresAt time.Duration
	// Blocks up to these heights, of the decider and of the only source, were
	// certified before the request existed. Zero means unknown.
	PriorDeciderHeight, PriorSourceHeight uint64
}

// Result is why an operation ended without a certified event.
type Result uint8

// The results.
const (
	// Canceled means that the context ended. The request may still take effect.
	Canceled Result = iota
	// Failed means that a retry cannot change the error.
	Failed
	// Pruned means that the decider's archive no longer covers the request.
	Pruned
	// Expired means that a quorum has passed the deadline without a decision.
	Expired
	// Shed is Expired at the only source, which did not admit the request, so it has had no effect. An overload
	// error alone ends no operation: a lying replica can send one and still submit the request.
	Shed
)

// tracker follows one operation at one ledger.
type tracker struct {
	*Operation
	tag uint64
	// idleUntil is the time before which no timeout is due.
	idleUntil    time.Duration
	isDecider    bool // this ledger's outcome is the operation's
	isWatch      bool // the request is not submitted to this ledger
	isOnlySource bool // a rejection or an expiry at this ledger is final, as at the decider
	// awaitsSource is set if the operation started after its deadline, so that the only source must search its archive for a rejection.
	awaitsSource bool

	sent      ReplicaSet // have the entry, or have given a final answer
	submitted ReplicaSet // were ever sent the request
	accepted  ReplicaSet // claim that this source has decided
	expired   ReplicaSet // claim that the order expired without a record
	pruned    ReplicaSet // claim that their archive no longer covers the order
	uncovered ReplicaSet // claim that at the only source
	invalid   ReplicaSet // claim a permanent error
	skipped   ReplicaSet // have failed or timed out, and are asked last

	isBroadcast bool
	// overdueWatcher is replaced if another replica then has the outcome first.
	overdueWatcher     ReplicaSet
	errorCount         int32
	lastError          error
	startedAt, retryAt time.Duration
}

// prefetch loads the operation into the CPU's cache. In a loop of its own, the misses overlap.
func (t *tracker) prefetch() { t.isCompleted.Load() }

// completeTracker deletes t. It returns its operation, or nil if another tracker has completed that.
func (m *Machine) completeTracker(t *tracker) *Operation {
	operation := t.Operation
	m.trackers.deleteTracker(t)
	wasCompleted := operation.isCompleted.Swap(true)
	if wasCompleted {
		return nil
	}
	return operation
}

func (m *Machine) endTracker(t *tracker, result Result) {
	cause := t.lastError
	operation := m.completeTracker(t)
	if operation != nil {
		m.host.EndOperation(operation, result, cause)
	}
}
