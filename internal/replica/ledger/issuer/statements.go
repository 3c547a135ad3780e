package issuer

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// prepareSteps returns the statement's steps, and how many of them give one step of this issuer.
func prepareSteps(statement *block.Message) (steps []transition.Step, groupSize int) {
	statement.EnsureSteps()
	switch {
	case !statement.Order.Header.NamesIssuers() || statement.Kind == message.KindRestore:
		statement.EnsureDigests()
	case statement.Kind == message.KindSettle:
		return statement.Steps, len(statement.Steps)
	}
	return statement.Steps, 1
}

// HandleStatement applies or parks each step of a statement from its author's channel.
func (r *Rules) HandleStatement(statement *block.Message) {
	r.IndexStatement(statement)
	if len(statement.States) > 1 {
		for index := range statement.States {
			r.entries.PrefetchRecord(statement.States[index].ID[:])
		}
		r.Store.FinishPrefetches()
	}
	if statement.Kind == message.KindSettle || statement.Kind == message.KindReturn {
		r.discardPreparedSettle(&statement.OrderID)
	}
	cause := block.Refusal{Issuer: r.ID}
	if r.mustDeclineDeadline(statement) {
		cause.Reason = message.ReasonIssuerDeclined
	}
	for sources := range slices.Chunk(prepareSteps(statement)) {
		switch {
		case !r.selectStep(statement, sources):
			// An invalid step of other issuers' metal is theirs to decline. This one may confirm its own.
			if sources[0].Err != nil && sources[0].States[0].Backing.Contains(r.ID) {
				cause.Reason = message.ReasonIssuerDeclined
			}
		case r.applyStep(&r.step):
			if r.step.hasInvalidItem && !cause.IsSet() {
				cause.Reason = message.ReasonInvalidItem
			} else if r.step.isDeclined && !r.step.hasInvalidItem {
				cause.Reason = message.ReasonIssuerDeclined
			}
		default:
			statement.EnsureDigests()
			r.selectStep(statement, sources)
			if key := r.step.makeKey(); !r.relayedSteps.Delete(key[:]) {
				cause.Reason = message.ReasonIssuerDeclined
				r.step.isDeclined = r.step.isDeclined || r.step.outline.mode != receipt.ModeFast
				r.parkStep(&r.step) // A declined Export parks too, so that the resolver finds a second spend.
			}
		}
	}
	// Nothing would acknowledge the outbox of an invented destination.
	header := &statement.Order.Header
	if cause.IsSet() && statement.Kind == message.KindExport && header.Mode != receipt.ModeFast && header.NamesIssuers() && r.Known.Contains(header.Destination) {
		statement.EnsureDigests()
		r.SendDecline(&statement.OrderID, &statement.Order, cause)
	}
	r.retryReadySteps()
}

// mustDeclineDeadline is true for a default order's Export if this issuer's clock is so far behind that no later query would find its Registered.
func (r *Rules) mustDeclineDeadline(statement *block.Message) bool {
	return statement.Kind == message.KindExport && statement.Order.Header.Mode != receipt.ModeFast && r.IsBeyondHorizon(statement.OrderID.Deadline())
}

// HandleRelayedStatement applies those steps of a proven statement that can apply, as their author's.
func (r *Rules) HandleRelayedStatement(statement *block.Message) {
	// This ledger's own statements have applied already. A retired one's are final, and so is a prepared Settle until its author speaks.
	isFromDestination := statement.Kind == message.KindSettle || statement.Kind == message.KindReturn
	if statement.Author == r.ID || r.Retired.Contains(statement.Author) || !statement.Issuers.Contains(r.ID) ||
		isFromDestination && state.HasKey(r.preparedSettles, statement.OrderID[:]) {
		return
	}
	statement.EnsureDigests()
	for sources := range slices.Chunk(prepareSteps(statement)) {
		// A step that is parked, but ready, only waits for the budget. It may have been declined.
		if r.selectStep(statement, sources) && !state.HasKey(r.parkedSteps, new(r.step.makeKey())[:]) && r.applyStep(&r.step) {
			// This keeps the author's own copy of the step from parking.
			r.relayedSteps.Put(new(r.step.makeKey())[:], []byte{byte(statement.Author)})
		}
	}
	r.retryReadySteps()
	r.IndexStatement(statement)
}

// applyStep reports whether the registry has what s consumes. Otherwise it changes nothing.
func (r *Rules) applyStep(s *step) bool {
	if !s.hasOutline {
		return r.applyEarlierStep(s)
	}
	reserved := r.loadReservation(&s.orderID)
	switch s.kind {
	case message.KindExport:
		return r.applyExport(s, reserved)
	case message.KindSettle:
		return r.applySettle(s, reserved)
	case message.KindReturn:
		input := reserved.findInput(s.positions[0], inputReserved, inputDeclined)
		if input != nil {
			r.returnInput(reserved, input)
			r.maybeQueueResolution(reserved)
		}
		return input != nil
	default:
		return r.applyRestore(s, reserved)
	}
}

func (r *Rules) applyExport(s *step, reserved *reservation) bool {
	input := &s.consumed[0].state
	if _, isTaken := reserved.searchInput(s.positions[0]); isTaken || len(reserved.inputs) == receipt.MaxInputs || r.lacksAwaitedKey(s) {
		return false
	}
	if head, found := r.entries.Heads.Get(input.ID[:]); found {
		if entryPhase(state.GetFlags(head)) != entryResting || !r.matchesEntry(head, s.exported) {
			return false
		}
		r.entries.ReplaceFlags(input.ID[:], head, byte(entryExported))
	} else {
		hadDigest := r.maybeDeleteDigestOf(s.exported)
		if !hadDigest && s.author != r.ID {
			return false
		}
		r.putEntry(entryExported, s.exported)
	}
	phase := inputReserved
	if s.isDeclined {
		phase = inputDeclined
	}
	reserved.orderOutline = s.outline
	r.addInput(reserved, reservedInput{input.ID, s.positions[0], s.author, phase, s.isMerged, s.outputs})
	if keepsID := bytes.HasPrefix(s.outputs, input.ID[:]); !keepsID || s.holder == r.ID {
		r.recordExport(input)
	}
	switch {
	case !reserved.isComplete():
	case s.holder == r.ID:
		r.confirmLocally(&s.orderID)
	default:
		r.SendMessage(s.holder, &message.Message{Kind: message.KindConfirmExport, OrderID: s.orderID}, true)
	}
	if !r.stepWaiters.IsEmpty() {
		r.wakeSteps(receipt.TransitDigest(preimage.HashEncodedState(s.exported), s.orderID, s.positions[0]))
	}
	r.maybeQueueResolution(reserved)
	return true
}

// computeTransit leaves the entry of input in r.entry.
func (r *Rules) computeTransit(reserved *reservation, input *reservedInput) receipt.Digest {
	r.loadEntry(&input.id, &r.entry)
	return receipt.TransitDigest(r.entry.computeDigest(), reserved.orderID, input.position)
}

func (r *Rules) returnInput(reserved *reservation, input *reservedInput) {
	r.releaseOutputs(input)
	input.phase, reserved.isModified = inputReturning, true
	if !r.stepWaiters.IsEmpty() {
		r.wakeSteps(receipt.ReturnedDigest(r.computeTransit(reserved, input)))
	}
}

func (r *Rules) applyRestore(s *step, reserved *reservation) bool {
	index, found := reserved.searchInput(s.positions[0])
	if !found || reserved.inputs[index].phase != inputReturning {
		return false
	}
	returned := &s.consumed[0].digest
	r.loadEntry(&reserved.inputs[index].id, &r.entry)
	r.registerState(new(receipt.RestoreState(&r.entry.state, *returned)))
	reserved.inputs, reserved.isModified = slices.Delete(reserved.inputs, index, index+1), true
	r.notifyHolder(s.author, message.KindConfirm, &s.orderID, &s.receiptIDs[0], returned, true) // The next default order waits for it.
	return true
}

func (r *Rules) notifyHolder(holder label.LedgerID, kind message.Kind, orderID *receipt.OrderID, id *receipt.ID, transit *receipt.Digest, urgent bool) {
	r.SendMessage(holder, &message.Message{Kind: kind, OrderID: *orderID, ReceiptID: *id, Transit: *transit}, urgent)
}
