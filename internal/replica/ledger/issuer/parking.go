package issuer

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// findMissingDigest returns the first digest that s consumes and that the registry lacks, or nil. reserved is that of its order.
// An awaited key counts as a digest.
func (r *Registry) findMissingDigest(s *step, reserved *reservation, buffer *entry) *consumedDigest {
	for index := range s.consumed {
		consumed := &s.consumed[index]
		var isPresent bool
		switch {
		case !s.hasOutline || s.kind == message.KindExport:
			isPresent = r.hasDigest(&consumed.state.ID, &consumed.digest, buffer)
		case s.kind == message.KindRestore:
			isPresent = reserved.findInput(s.positions[index], inputReturning) != nil
		default:
			isPresent = reserved.findInput(s.positions[index], inputReserved, inputDeclined) != nil
		}
		if !isPresent {
			return consumed
		}
	}
	if r.lacksAwaitedKey(s) {
		return &consumedDigest{receipt.Digest(*s.awaitedKey), s.consumed[0].state, s.author}
	}
	return nil
}

func (r *Registry) lacksAwaitedKey(s *step) bool {
	return s.awaitedKey != nil && !r.shared.Manifest.IsAuthorityKey(*s.awaitedKey)
}

// RetryStepsOfKeys follows a manifest update. It applies the Exports that were parked on one of keys.
func (r *Rules) RetryStepsOfKeys(keys []receipt.PublicKey) {
	for _, key := range keys {
		r.wakeSteps(receipt.Digest(key))
	}
	r.retryReadySteps()
}

func (r *Rules) findMissingDigest(s *step) *consumedDigest {
	return r.Registry.findMissingDigest(s, r.loadReservation(&s.orderID), &r.entry)
}

// parkStep keeps a step that could not apply until its missing digest is registered. If none is
// missing, the step can never apply, as the Settle of a declined order cannot.
func (r *Rules) parkStep(parked *step) {
	key, missing := parked.makeKey(), r.findMissingDigest(parked)
	if missing == nil || state.HasKey(r.parkedSteps, key[:]) {
		return
	}
	r.valueBuffer = parked.appendTo(r.valueBuffer[:0])
	r.parkedSteps.Put(key[:], r.valueBuffer)
	r.stepWaiters.AppendValue(missing.digest, key[:])
	r.maybeSelectSecondSpend(key, &missing.state)
	for _, digest := range parked.produced {
		r.pendingDigests.Put(digest[:], nil)
	}
	visitProducerDigests(parked, func(digest receipt.Digest) { r.fastStepProducers.Put(digest[:], key[:]) })
	r.maybeStartStepChecks(parked, missing)
}

func (r *Rules) deleteParkedStep(key StepKey, parked *step) {
	r.parkedSteps.Delete(key[:])
	visitProducerDigests(parked, func(digest receipt.Digest) { r.fastStepProducers.Delete(digest[:]) })
}

// wakeSteps queues the steps that are parked on digest.
func (r *Rules) wakeSteps(digest receipt.Digest) {
	r.readySteps = r.stepWaiters.TakeValues(r.readySteps, digest)
}

// HandleReadyStep handles a state.TimerReadyStep.
func (r *Rules) HandleReadyStep(key []byte) {
	r.readySteps = append(r.readySteps, key...)
	r.retryReadySteps()
}

// retryReadySteps applies the queued parked steps, and those that they enable. It overwrites r.step.
func (r *Rules) retryReadySteps() {
	for offset := 0; offset < len(r.readySteps); offset += len(StepKey{}) {
		key, parked := StepKey(r.readySteps[offset:]), &r.step
		if !r.loadParkedStep(key) {
			continue
		}
		// Every chain of steps passes through Exports. A retired ledger's must apply before a Reclaim takes its input.
		if r.IsOverBudget() && parked.kind == message.KindExport && !r.Retired.Contains(parked.author) {
			r.DeferStatement(parked.author, state.TimerReadyStep, key[:])
			continue
		}
		if r.applyStep(parked) {
			r.deleteParkedStep(key, parked)
			r.clearPendingDigests(parked)
		} else if missing := r.findMissingDigest(parked); missing != nil {
			r.stepWaiters.AppendValue(missing.digest, key[:])
			r.maybeStartStepChecks(parked, missing)
		} else {
			r.deleteParkedStep(key, parked)
			r.disputeStep(parked) // The steps that depend on it are tried again, and get their own checks.
		}
	}
	r.readySteps = r.readySteps[:0]
}

func (r *Rules) loadParkedStep(key StepKey) bool {
	value, found := r.parkedSteps.Get(key[:])
	if found {
		r.ChargeWork(len(value))
		r.step.decode(value)
	}
	return found
}

// isPending reports whether a parked step that is not disputed produces digest.
func (r *Registry) isPending(digest receipt.Digest) bool {
	return state.HasKey(r.pendingDigests, digest[:])
}

// clearPendingDigests reports whether the digests that parked produces were pending.
func (r *Rules) clearPendingDigests(parked *step) (werePending bool) {
	for _, digest := range parked.produced {
		werePending = r.pendingDigests.Delete(digest[:]) || werePending
	}
	return werePending
}
