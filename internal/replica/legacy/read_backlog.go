package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// OpenExport is an order whose inputs are OUTGOING at this source. It waits for its destination.
type OpenExport struct {
	OrderID     receipt.OrderID `json:"order_id"`
	Destination label.LedgerID  `json:"destination"`
	InputCount  int             `json:"input_count"`
}

// ScanOpenExports visits this source's open orders, in the manner of ScanReceipts.
func (l *Ledger) ScanOpenExports(cursor uint64, visit func(OpenExport) bool) (next uint64, done bool) {
	return l.openExports.Scan(cursor, func(key, value []byte) bool {
		export := openExportRecord(value)
		return visit(OpenExport{OrderID: receipt.OrderID(key), Destination: export.getDestination(), InputCount: len(export.getInputs()) / openInputSize})
	})
}

// WaitingOrder is an order that this destination has not decided. If both sets
// are empty, it waits for another order under which one of its IDs is OUTGOING.
type WaitingOrder struct {
	OrderID receipt.OrderID `json:"order_id"`
	// MissingSources have not exported.
	MissingSources label.Set `json:"missing_sources"`
	// MissingIssuers had not confirmed when the order was last evaluated.
	MissingIssuers label.Set `json:"missing_issuers"`
}

// waitingCursorFlag marks a cursor of ScanWaitingOrders that is past the pending orders.
const waitingCursorFlag = 1 << 48

// ScanWaitingOrders visits this destination's undecided orders that are in memory, in the manner of ScanReceipts.
// An order that is demoted during a resumed scan can be visited twice.
func (l *Ledger) ScanWaitingOrders(cursor uint64, visit func(WaitingOrder) bool) (next uint64, done bool) {
	if cursor < waitingCursorFlag {
		cursor, done = l.pendingOrders.Scan(cursor, func(key, value []byte) bool {
			orderID, pending := receipt.OrderID(key), &l.pending
			pending.decode(value)
			return visit(WaitingOrder{OrderID: orderID, MissingIssuers: pending.awaited.Subtract(l.getPendingConfirms(&orderID, pending))})
		})
		if !done {
			return cursor, false
		}
	}
	next, done = l.waitingOrders.Scan(cursor&^waitingCursorFlag, func(key, value []byte) bool {
		waiting := decodeWaitingOrder(value)
		return l.orderDecisions.hasDecision((*receipt.OrderID)(key)) || visit(WaitingOrder{
			OrderID: receipt.OrderID(key), MissingSources: waiting.sources.Subtract(waiting.exported), MissingIssuers: waiting.missingIssuers,
		})
	})
	if !done {
		next |= waitingCursorFlag
	}
	return next, done
}

// ParkedStep is a step that waits in this issuer's registry for a digest.
type ParkedStep struct {
	Key     StepKey
	Kind    message.Kind
	Author  label.LedgerID
	OrderID receipt.OrderID
	// Missing is a consumed digest that the registry lacks. It belongs to the
	// order's input Input, and a statement of Source produces it.
	Missing receipt.Digest
	Input   message.ReceiptVersion
	Source  label.LedgerID
	// Height and ParkedAt identify this ledger's block that received the statement.
	Height   uint64
	ParkedAt receipt.Timestamp
}

// FindParkedStep returns the step with the given key if it is still parked.
func (l *Ledger) FindParkedStep(key StepKey) (ParkedStep, bool) {
	value, found := l.parkedSteps.Get(key[:])
	if !found {
		return ParkedStep{}, false
	}
	return l.describeParkedStep(value), true
}

// ID returns the ID of this ledger.
func (l *Ledger) ID() label.LedgerID { return l.id }

// HasParkedStep reports whether a step of kind whose first transit digest is transit is parked.
func (l *Ledger) HasParkedStep(kind message.Kind, transit *receipt.Digest) bool {
	key := makeStepKey(kind, transit)
	return hasKey(l.parkedSteps, key[:])
}

// ScanParkedSteps visits the parked steps that are in memory, in the manner of ScanReceipts.
func (l *Ledger) ScanParkedSteps(cursor uint64, visit func(ParkedStep) bool) (next uint64, done bool) {
	return l.parkedSteps.Scan(cursor, func(_, value []byte) bool { return visit(l.describeParkedStep(value)) })
}

// ScanSpilledSteps visits the parked steps on disk whose keys follow afterKey
// (nil at first) until visit returns false. It reports whether it reached the end.
func (l *Ledger) ScanSpilledSteps(afterKey []byte, visit func(ParkedStep) bool) (done bool) {
	return l.parkedSteps.ScanSpilled(afterKey, func(_, value []byte) bool { return visit(l.describeParkedStep(value)) })
}

func (l *Ledger) describeParkedStep(value []byte) ParkedStep {
	step := &l.step
	step.decode(value)
	missing := l.findAwaitedDigest(step)
	return ParkedStep{
		Key: step.makeKey(), Kind: step.kind, Author: step.author, OrderID: step.orderID,
		Missing: missing.digest, Input: missing.state, Source: missing.source, Height: step.height, ParkedAt: step.receivedAt,
	}
}
