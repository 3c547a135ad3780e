package issuer

import (
	"cmp"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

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
	// awaitsKey means that Missing is a key, which a manifest update can supply.
	awaitsKey bool
	// Height and ParkedAt identify this ledger's block that received the statement.
	Height   uint64
	ParkedAt receipt.Timestamp
}

// FindParkedStep returns the step with the given key if it is still parked.
func (r *Registry) FindParkedStep(key StepKey) (ParkedStep, bool) {
	value, found := r.parkedSteps.Get(key[:])
	if !found {
		return ParkedStep{}, false
	}
	return r.newStepDescriber()(value), true
}

// ScanParkedSteps visits the parked steps that are in memory, in the manner of state.View.ScanReceipts.
func (r *Registry) ScanParkedSteps(cursor uint64, visit func(ParkedStep) bool) (next uint64, done bool) {
	describeStep := r.newStepDescriber()
	return r.parkedSteps.Scan(cursor, func(_, value []byte) bool { return visit(describeStep(value)) })
}

// ScanSpilledSteps visits the parked steps on disk whose keys follow afterKey
// (nil at first) until visit returns false. It reports whether it reached the end.
func (r *Registry) ScanSpilledSteps(afterKey []byte, visit func(ParkedStep) bool) (done bool) {
	describeStep := r.newStepDescriber()
	return r.parkedSteps.ScanSpilled(afterKey, func(_, value []byte) bool { return visit(describeStep(value)) })
}

// newStepDescriber returns a function that reuses its buffers.
func (r *Registry) newStepDescriber() func(value []byte) ParkedStep {
	var parked step
	var reserved reservation
	var buffer entry
	return func(value []byte) ParkedStep {
		parked.decode(value)
		// A step whose retry is deferred lacks nothing.
		missing := cmp.Or(r.findMissingDigest(&parked, r.readReservation(&parked.orderID, &reserved), &buffer), &parked.consumed[0])
		return ParkedStep{
			Key: parked.makeKey(), Kind: parked.kind, Author: parked.author, OrderID: parked.orderID,
			Missing: missing.digest, Input: missing.state, Source: missing.source, Height: parked.height, ParkedAt: parked.receivedAt,
			awaitsKey: parked.awaitedKey != nil && missing.digest == receipt.Digest(*parked.awaitedKey),
		}
	}
}
