package issuer

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A fast order can settle before this issuer has its Export, and its output can be sold on. If a retired ledger's statement
// is missing at the start of such a chain, all its steps stay parked, and the retirement has undone all its orders.

// visitProducerDigests visits the keys of parked in Registry.fastStepProducers. An Export stands in for the Return of its input, which a retirement can presume.
func visitProducerDigests(parked *step, visit func(receipt.Digest)) {
	if !parked.hasOutline || parked.outline.mode != receipt.ModeFast || parked.kind == message.KindReturn {
		return
	}
	for _, digest := range parked.produced {
		if parked.kind == message.KindExport {
			digest = receipt.ReturnedDigest(digest)
		}
		visit(digest)
	}
}

// NewUndoneOrderFinder returns a function that reports whether an order has a parked Settle that a retirement keeps from
// ever applying. It reads each parked step once over all calls, and is valid until the state changes.
func (r *Registry) NewUndoneOrderFinder() func(receipt.OrderID) bool {
	r.shared.RefreshCache()
	canConclude := !r.shared.Retired.IsEmpty() && !r.IsResolvingRetirements()
	results, describeStep := map[StepKey]bool{}, r.newStepDescriber()
	return func(id receipt.OrderID) (isUndone bool) {
		key := makeStepKey(message.KindSettle, id)
		if !canConclude || !state.HasKey(r.parkedSteps, key[:]) {
			return false
		}
		var chain []StepKey
		for hasProducer := true; hasProducer; {
			if result, isKnown := results[key]; isKnown {
				isUndone = result
				break
			}
			value, _ := r.parkedSteps.Get(key[:])
			parked := describeStep(value)
			chain = append(chain, key)
			key, hasProducer = r.findParkedProducer(&parked)
			isUndone = !hasProducer && r.isPermanentlyMissing(&parked)
		}
		for _, key := range chain {
			results[key] = isUndone
		}
		return isUndone
	}
}

func (r *Registry) findParkedProducer(parked *ParkedStep) (key StepKey, found bool) {
	if parked.Kind == message.KindSettle {
		key = makeStepKey(message.KindExport, parked.Missing)
	} else if value, found := r.fastStepProducers.Get(parked.Missing[:]); found {
		key = StepKey(value)
	}
	return key, state.HasKey(r.parkedSteps, key[:])
}

// isPermanentlyMissing takes a step whose missing digest no parked step of a fast order produces.
func (r *Registry) isPermanentlyMissing(parked *ParkedStep) bool {
	if !r.shared.Retired.Contains(parked.Source) || parked.Kind == message.KindRestore || parked.awaitsKey || r.isPending(parked.Missing) {
		return false
	}
	// The input of a retired ledger's Export can still be the output of an order that another issuer has registered.
	return parked.Kind == message.KindSettle || r.canPresumeReturn(parked.Source, parked.Source, r.shared.Known)
}
