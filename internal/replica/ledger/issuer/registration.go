package issuer

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// HandleSettleNotice applies the short form of a Settle. One that finds no complete reservation has no effect,
// because an honest destination sends it only after this issuer's ConfirmExport.
func (r *Rules) HandleSettleNotice(author label.LedgerID, orderID *receipt.OrderID) {
	reserved := r.peekReservation(orderID)
	switch {
	case reserved.isEmpty():
		r.applyPreparedSettle(author, orderID)
		if r.relayedSteps.Len() > 0 {
			key := makeStepKey(message.KindSettle, *orderID)
			if value, found := r.relayedSteps.Get(key[:]); found && label.LedgerID(value[0]) == author {
				r.relayedSteps.Delete(key[:])
			}
		}
	case reserved.destination != author:
	case reserved.hasInvalidOutputs || !reserved.isComplete():
		r.Output.AddIndexKey(indexkey.ForOrder(*orderID)) // It can be evidence.
	case !r.settleReservation(r.loadReservation(orderID)):
		r.Output.AddIndexKey(indexkey.ForOrder(*orderID))
		reserved.hasInvalidOutputs, reserved.isModified = true, true // A repetition would decode the outputs again.
	}
	r.retryReadySteps()
}

func (r *Rules) applySettle(s *step, reserved *reservation) bool {
	// A Settle that has overtaken the Export of a default order is a lie. It must not overturn what the retirement has refused.
	isVoid := r.Retired.Contains(s.author) && s.outline.mode != receipt.ModeFast
	hasSameInputs := slices.EqualFunc(reserved.inputs, s.positions, func(input reservedInput, position receipt.Position) bool { return input.position == position })
	if isVoid || !hasSameInputs || !reserved.isComplete() {
		return false
	}
	r.registered.reset()
	r.registered.addStates(s.outputs)
	return r.registerOutputs(reserved)
}

// settleReservation registers the outputs that follow from the reservation alone, and reports whether it could.
func (r *Rules) settleReservation(reserved *reservation) bool {
	if !reserved.isComplete() {
		return false
	}
	r.registered.reset()
	for inputs := reserved.inputs; len(inputs) > 0; {
		count := 1
		for count < len(inputs) && inputs[count].position.Item == inputs[0].position.Item {
			count++
		}
		switch outputs := r.getOutputs(&inputs[0]); {
		case receipt.ID(outputs) == inputs[0].id:
			r.registered.addState(outputs, false)
		case !inputs[0].isMerged:
			r.registered.addStates(outputs)
		case !r.addMergedOutput(inputs[:count]):
			return false
		}
		inputs = inputs[count:]
	}
	return r.registerOutputs(reserved)
}

// addMergedOutput adds the declared output of a merge to r.registered, and reports whether this issuer's share of it is the sum of inputs.
func (r *Rules) addMergedOutput(inputs []reservedInput) bool {
	r.outputs = codec.Resize(r.outputs, 2)
	merged, share, encoded := &r.outputs[0], &r.outputs[1], r.getOutputs(&inputs[0])
	encoded = encoded[decodeOutput(share, encoded):]
	if len(encoded) == 0 {
		return false // Without the first input, a false count would allow a second output with the same ID.
	}
	decodeOutput(merged, encoded)
	r.registered.addState(encoded, true)
	remainder := merged.SelectShare(r.ID).Backing[0].Quantity
	for index := range inputs {
		if index > 0 {
			decodeOutput(share, r.getOutputs(&inputs[index]))
		}
		if share.Kind != merged.Kind || share.Backing[0].Quantity > remainder {
			return false
		}
		remainder -= share.Backing[0].Quantity
	}
	return remainder == 0
}

// registerOutputs replaces all the inputs of a complete reservation by r.registered, or reports false and changes nothing.
func (r *Rules) registerOutputs(reserved *reservation) bool {
	for encoded, hasNewID := range r.registered.iterateStates {
		// Only a hash collision between two orders of one signer gives a new ID that has an entry.
		if hasNewID && r.hasEntry((*receipt.ID)(encoded)) {
			return false
		}
	}
	for index := range reserved.inputs {
		input := &reserved.inputs[index]
		if reserved.mode == receipt.ModeFast {
			r.confirmFastOutputs(reserved, input)
		}
		if isTransferred := receipt.ID(r.getOutputs(input)) == input.id; !isTransferred {
			r.entries.DeleteRecord(input.id[:])
		}
		r.releaseOutputs(input)
	}
	for encoded := range r.registered.iterateStates {
		r.registerEncodedState(encoded, reserved.destination)
	}
	reserved.inputs, reserved.isModified = reserved.inputs[:0], true
	if reserved.destination == r.ID {
		return true // Its EventSettled is in the same block.
	}
	if r.IsBeyondHorizon(reserved.orderID.Deadline()) {
		r.earlyRegistrations.Put(reserved.orderID[:], binary.BigEndian.AppendUint64(r.valueBuffer[:0], r.Block.Height))
	} else {
		r.RecordRegistration(&reserved.orderID)
	}
	r.EmitEvent(&message.Event{
		Kind: message.EventRegistered, ID: reserved.orderID, Ledger: reserved.destination, Ledgers: reserved.issuers,
		OutputsHash: preimage.HashEncodedOutputs(r.registered.encoded),
	})
	if keepers := block.SelectKeepingIssuers(reserved.issuers, reserved.destination, reserved.mode); !keepers.IsEmpty() {
		keepers.Remove(r.ID)
		r.valueBuffer = keepers.AppendTo(append(r.valueBuffer[:0], byte(reserved.destination)))
		r.settlements.Put(reserved.orderID[:], r.valueBuffer)
	}
	return true
}

// confirmFastOutputs is needed if the destination has settled before this issuer's ConfirmExport arrived.
func (r *Rules) confirmFastOutputs(reserved *reservation, input *reservedInput) {
	if reserved.destination == r.ID {
		return
	}
	// The next default order waits for each Confirm, so they are urgent.
	transit, outputs := r.computeTransit(reserved, input), r.getOutputs(input)
	for offset := 0; offset < len(outputs); {
		offset, _ = r.entry.state.DecodeAt(outputs, offset) // This ledger has encoded it.
		r.notifyHolder(reserved.destination, message.KindConfirm, &reserved.orderID, &r.entry.state.ID, &transit, true)
	}
}

// HandleForget deletes the kept settlements that their destination lists.
func (r *Rules) HandleForget(forget *block.Message) {
	for orderID := range slices.Chunk(forget.OrderIDs, state.OrderIDSize) {
		r.settlements.Prefetch(orderID)
	}
	r.Store.FinishPrefetches()
	for orderID := range slices.Chunk(forget.OrderIDs, state.OrderIDSize) {
		if value, found := r.settlements.Get(orderID); found && label.LedgerID(value[0]) == forget.Author {
			r.settlements.Delete(orderID)
		}
	}
}
