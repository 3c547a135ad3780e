package tracking

import (
	"fmt"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// minOutageWait is how long a registration is awaited before Operation.CancelsOnOutage applies.
const minOutageWait = 200 * time.Millisecond

// commitState combines the answers of an order's destination and issuers.
type commitState struct {
	mutex                           sync.Mutex
	isSettled, isDestinationRetired bool
	// isDependencyRetired means that a ledger in Operation.DependsOn is retired.
	isDependencyRetired bool
	// skipped has the ledgers that are faulty or retired.
	skipped, registered label.Set
	// A quorum of each of these issuers has no Registered event: in abandoned for good, and in pruned with an incomplete archive.
	abandoned, pruned label.Set
}

// ListAwaitedIssuers returns the ledgers whose Machines need AddRegistration.
func (o *Operation) ListAwaitedIssuers() label.Set {
	issuers := o.Issuers
	issuers.Remove(o.Destination) // Its Settled stands for its Registered.
	return issuers
}

// Progress is what an Operation has of the certificates that it needs.
type Progress struct {
	IsSettled, IsDestinationRetired bool
	// Registered and Missing divide the awaited issuers that are neither faulty nor retired.
	Registered, Missing label.Set
}

// GetProgress is safe for concurrent use. The result does not change after the operation has ended with Saved.
func (o *Operation) GetProgress() Progress {
	o.commit.mutex.Lock()
	defer o.commit.mutex.Unlock()
	return o.computeProgress()
}

func (o *Operation) computeProgress() Progress {
	state := &o.commit
	required := o.ListAwaitedIssuers().Subtract(state.skipped)
	return Progress{
		IsSettled: state.isSettled || o.SettledHeight > 0, IsDestinationRetired: state.isDestinationRetired,
		Registered: required.Intersect(state.registered), Missing: required.Subtract(state.registered),
	}
}

// findResult is the rule for an order's outcome. It needs the lock.
func (o *Operation) findResult() (result Result, isFinal bool) {
	state, progress := &o.commit, o.computeProgress()
	switch missing := progress.Missing; {
	case !state.isDestinationRetired && !progress.IsSettled:
		return 0, false
	case state.isDestinationRetired && (o.SettledHeight > 0 || missing.Union(progress.Registered).IsEmpty()):
		return Retired, true
	case missing.IsEmpty():
		return Saved, true
	case missing.Intersects(state.pruned):
		return Pruned, true
	case !state.isDestinationRetired && !state.isDependencyRetired || !missing.IsSubsetOf(state.abandoned):
		return 0, false
	case progress.Registered.IsEmpty():
		return Abandoned, true
	default:
		return HalfApplied, true
	}
}

// updateCommit runs update with the lock of o, unless o has ended. It ends o if update or findResult has a final result.
func (m *Machine) updateCommit(o *Operation, update func(*commitState) (result Result, isFinal bool, cause error)) {
	state := &o.commit
	state.mutex.Lock()
	if o.isCompleted.Load() {
		state.mutex.Unlock()
		return
	}
	// The Machines learn of a fault at different times, so the operation keeps what any of them knew.
	state.skipped = state.skipped.Union(m.faulty).Union(m.retired)
	state.isDestinationRetired = state.isDestinationRetired || m.retired.Contains(o.Destination)
	result, isFinal, cause := update(state)
	state.isDependencyRetired = state.isDependencyRetired || m.retired.Intersects(o.DependsOn)
	if !isFinal {
		result, isFinal = o.findResult()
	}
	isFinal = isFinal && !o.isCompleted.Swap(true)
	state.mutex.Unlock()
	if isFinal {
		m.host.EndOperation(o, result, cause)
	}
}

// HandleEvent takes an outcome or Registered event of request id, whose proof the host has verified. If the
// event counts, it calls store before the operation can end with it, and never concurrently for one operation.
// An error of store ends the operation with Failed.
func (m *Machine) HandleEvent(replica uint8, tag uint64, id receipt.OrderID, kind message.EventKind, store func(*Operation) error) {
	if tag == m.sample.tag {
		m.recordSampleOutcome(replica)
	}
	t := m.trackers.findTracker(tag)
	if t == nil {
		return
	}
	if id != t.ID || t.isRegistration != (kind == message.EventRegistered) {
		m.HandleError(replica, tag, ErrorInvalidProof, fmt.Errorf("%w: event %v of request %v does not answer the watch of %v", proof.ErrInvalidProof, kind, id, t.ID))
		return
	}
	m.recordAnswerTime(t, replica)
	isRefusal := kind == message.EventRefused || kind == message.EventRejected
	isSource := !t.isDecider && !t.isRegistration
	if isSource && (!isRefusal || !t.isOnlySource) {
		t.accepted = AllReplicas
		return
	}
	operation := t.Operation
	m.trackers.deleteTracker(t)
	m.updateCommit(operation, func(state *commitState) (Result, bool, error) {
		if isSource && state.isSettled {
			return 0, false, nil // One of the two ledgers lies, and the issuers know which.
		}
		if err := store(operation); err != nil {
			return Failed, true, err
		}
		if kind == message.EventRegistered {
			state.registered.Add(m.ledger)
		} else {
			state.isSettled = !isRefusal
		}
		return Refused, isRefusal, nil
	})
}

// SetExcludedLedgers passes the ledgers that the client has verified to be faulty or retired. Both sets only grow.
func (m *Machine) SetExcludedLedgers(faulty, retired label.Set) {
	isChanged := faulty != m.faulty || retired != m.retired
	m.faulty, m.retired = faulty, retired
	if isChanged {
		m.scanTrackers(maxTime, func(t *tracker) {
			m.updateCommit(t.Operation, keepState)
			m.advanceTracker(t)
		})
	}
}

func keepState(*commitState) (Result, bool, error) { return 0, false, nil }

func (m *Machine) isExcluded(t *tracker) bool {
	return m.retired.Contains(m.ledger) || t.isRegistration && m.faulty.Contains(m.ledger)
}

// skipTracker leaves the operation of t to its other ledgers.
func (m *Machine) skipTracker(t *tracker) {
	operation := t.Operation
	m.discardTracker(t)
	m.updateCommit(operation, keepState)
}

// assumeRegistration counts the issuer of t without its certificate.
func (m *Machine) assumeRegistration(t *tracker) {
	operation := t.Operation
	m.discardTracker(t)
	m.updateCommit(operation, func(state *commitState) (Result, bool, error) {
		state.registered.Add(m.ledger)
		return 0, false, nil
	})
}

// recordMissingRegistration keeps t, whose scans notice when the client learns that the destination is retired.
func (m *Machine) recordMissingRegistration(t *tracker, isPruned bool) {
	m.updateCommit(t.Operation, func(state *commitState) (Result, bool, error) {
		if isPruned {
			state.pruned.Add(m.ledger)
		} else {
			state.abandoned.Add(m.ledger)
		}
		return 0, false, nil
	})
}

func (m *Machine) hasOutage(t *tracker) bool {
	return m.IsLedgerDown && t.isRegistration && t.CancelsOnOutage && m.now-t.addedAt >= minOutageWait && t.GetProgress().IsSettled
}
