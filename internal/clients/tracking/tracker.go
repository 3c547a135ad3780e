package tracking

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Operation is one wait for the outcome of a request. It has one tracker for each role of
// each ledger involved. Their Machines may run concurrently.
type Operation struct {
	isCompleted atomic.Bool
	// isShed is set if a replica of the only source has shed the request, and none has accepted it.
	isShed atomic.Bool
	// isSourcePruned is set once the only source has answered that its archive no longer covers the request.
	isSourcePruned atomic.Bool
	commit         commitState

	ID receipt.OrderID
	// Destination is the ledger that decides the request.
	Destination label.LedgerID
	// DependsOn has the ledgers in the labels of a fast order's outputs. The host sets it when it stores the Settled event.
	DependsOn label.Set
	// CancelsOnOutage ends a settled order with Canceled if one of its issuers is down.
	CancelsOnOutage bool
	// Issuers are those of the order's header. If it is empty, the destination's decision is final.
	Issuers label.Set
	// SettledHeight is 0 unless the order's header names no issuers. It is then the destination's block that has settled
	// it, Issuers are those of its outputs, and the operation waits only until they have applied that block's messages.
	SettledHeight uint64
	// Encoded is the request, or nil if the operation only watches.
	Encoded []byte
	// Abbreviations replace Encoded at some sources.
	Abbreviations map[label.LedgerID][]byte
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

// Result is why an operation ended.
type Result uint8

// The results.
const (
	// Canceled means that the context ended. The request may still take effect.
	Canceled Result = iota
	// Failed means that a retry cannot change the error.
	Failed
	// Pruned means that the archive of the decider, or of an issuer that is needed, no longer covers the request.
	Pruned
	// Expired means that a quorum has passed the deadline without a decision.
	Expired
	// Shed is Expired at the only source, which did not admit the request, so it has had no effect. An overload
	// error alone ends no operation: a lying replica can send one and still submit the request.
	Shed
	// Saved means that the host has stored all the certificates that the request needs.
	Saved
	// Refused means that the last event that the host has stored is a final refusal.
	Refused
	// Abandoned means that the destination is retired, and that no issuer has registered the order or ever will.
	Abandoned
	// HalfApplied is Abandoned for only some of the issuers, so one of them lies.
	HalfApplied
	// Retired means that the destination is retired, and that no issuer is left to ask.
	Retired
)

// tracker follows one operation at one ledger.
type tracker struct {
	*Operation
	tag uint64
	// idleUntil is the time before which no timeout is due.
	idleUntil      time.Duration
	isDecider      bool // this ledger's outcome is the operation's
	isRegistration bool // the tracker waits for this issuer's Registered event
	isWatch        bool // the request is not submitted to this ledger
	isOnlySource   bool // a rejection or an expiry at this ledger is final, as at the decider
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
	overdueWatcher              ReplicaSet
	errorCount                  int32
	lastError                   error
	addedAt, startedAt, retryAt time.Duration
}

// needsEvent is false at a source, whose acceptance needs no proof.
func (t *tracker) needsEvent() bool { return t.isDecider || t.isRegistration }

// prefetch loads the operation into the CPU's cache. In a loop of its own, the misses overlap.
func (t *tracker) prefetch() { t.isCompleted.Load() }

// endTracker ends the operation of t, unless another tracker has done that.
func (m *Machine) endTracker(t *tracker, result Result) {
	if t.isRegistration && (result == Expired || result == Pruned) {
		m.recordMissingRegistration(t, result == Pruned)
		return
	}
	operation, cause := t.Operation, t.lastError
	wasCompleted := operation.isCompleted.Swap(true)
	m.discardTracker(t)
	if !wasCompleted {
		m.host.EndOperation(operation, result, cause)
	}
}

// discardTracker deletes t, which has no answer. That of a registration stays until a scan can cancel its watches.
func (m *Machine) discardTracker(t *tracker) {
	if isCanceled := m.maybeCancelWatch(t); isCanceled || !t.isRegistration {
		m.trackers.deleteTracker(t)
	}
}
