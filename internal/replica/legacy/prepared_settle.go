package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The outputs of a transfer or split follow from its Export. So an issuer can prepare the
// Settle when it applies the Export, and needs only the order ID to apply it.
//
// A prepared Settle is the order's destination, a flag, and its preparedOutputs. Until the flag
// is set, the record stands for its transit digests, which are then not in the registry.
const (
	preparedPrefixSize = 2
	expandedFlagOffset = 1
)

// maybePrepareSettle applies all the steps of an Export at once, if its destination waits for
// them and none would park. step is any one of them. Otherwise it changes nothing.
func (l *Ledger) maybePrepareSettle(step *registryStep, consumed []consumedDigest, outputs preparedOutputs) bool {
	if len(outputs) == 0 || !step.isAwaited || !l.hasAnnouncedRules(step.holder, rulesVersion2) {
		return false
	}
	for output := range outputs.iterateOutputs {
		if l.stepWaiters.hasValues(*output.getTransit()) {
			return false // The destination's statement is already parked.
		}
	}
	// The record exists if another source of the order has exported.
	value, found := l.preparedSettles.Get(step.orderID[:])
	if !found {
		value = []byte{byte(step.holder), 0}
	}
	if value[expandedFlagOffset] != 0 || len(value)+len(outputs) > l.getMaxPreparedSettleSize() {
		return false
	}
	missing := l.consumeDigests(consumed)
	if missing != nil {
		return false
	}
	l.valueBuffer = append(append(l.valueBuffer[:0], value...), outputs...)
	l.preparedSettles.Put(step.orderID[:], l.valueBuffer)
	group := inputGroup{source: step.author, issuer: l.id, inputCount: uint16(len(consumed))}
	l.sendEncoded(step.holder, group.encodeConfirmExport(&step.orderID), true)
	return true
}

// getMaxPreparedSettleSize bounds a record, because the partial Exports of an invalid order can each be valid.
func (l *Ledger) getMaxPreparedSettleSize() int {
	if l.rulesVersion < rulesVersion3 {
		return table.MaxValueSize // No block with a larger record has committed.
	}
	return preparedPrefixSize + receipt.MaxOutputs*len(preparedOutput{})
}

// maybePrepareStatement is maybePrepareSettle for a decoded statement.
func (l *Ledger) maybePrepareStatement(export *preparedMessage) bool {
	if len(export.outputs) == 0 || export.hasInvalidStep() {
		return false
	}
	l.exportedDigests = l.exportedDigests[:0]
	for index := range export.Steps {
		isSelected := l.selectStep(export, &export.Steps[index])
		if isSelected {
			l.exportedDigests = append(l.exportedDigests, l.step.consumed[0])
		}
	}
	return l.maybePrepareSettle(&l.step, l.exportedDigests, export.outputs)
}

// applyPreparedSettle is the issuer's handler of a SettleNotice.
func (l *Ledger) applyPreparedSettle(author label.LedgerID, orderID *receipt.OrderID) {
	value, found := l.preparedSettles.Get(orderID[:])
	if !found || label.LedgerID(value[0]) != author {
		return
	}
	l.output.AddIndexKey(indexkey.ForOrder(*orderID))
	var transit receipt.Digest
	isUnconsumed := true
	for output := range preparedOutputs(value[preparedPrefixSize:]).iterateOutputs {
		// The outputs of a split are adjacent.
		if value[expandedFlagOffset] != 0 && transit != *output.getTransit() {
			transit = *output.getTransit()
			isUnconsumed = l.unregisterDigest(transit[:])
			l.deleteRelayedStep(makeStepKey(message.KindSettle, &transit))
		}
		if isUnconsumed {
			l.preimages.Delete(output.getTransit()[:])
			l.registerDigest(output.getDigest())
		} else {
			l.maybeDeletePreimage(output.getDigest())
		}
	}
	l.preparedSettles.Delete(orderID[:])
	l.retryReadySteps()
}

// expandPreparedSettle must precede anything but a SettleNotice that consumes a transit digest of
// the order. It registers those digests. It also confirms each output, because a destination
// that settled without waiting has ignored the ConfirmExport.
func (l *Ledger) expandPreparedSettle(orderID *receipt.OrderID) {
	value, found := l.preparedSettles.Get(orderID[:])
	if !found || value[expandedFlagOffset] != 0 {
		return
	}
	value = slices.Clone(value)
	value[expandedFlagOffset] = 1
	l.preparedSettles.Put(orderID[:], value)
	for output := range preparedOutputs(value[preparedPrefixSize:]).iterateOutputs {
		l.registry.Put(output.getTransit()[:], nil)
		confirm := message.Message{Kind: message.KindConfirm, OrderID: *orderID, ReceiptID: output.getID(), Transit: *output.getTransit()}
		l.sendMessage(label.LedgerID(value[0]), &confirm, false)
	}
}

// discardPreparedSettle is expandPreparedSettle if no SettleNotice can follow: after a Settle
// or Return on the destination's channel, or after a retirement.
func (l *Ledger) discardPreparedSettle(orderID *receipt.OrderID) {
	if value, found := l.preparedSettles.Get(orderID[:]); found {
		for output := range preparedOutputs(value[preparedPrefixSize:]).iterateOutputs {
			l.maybeDeletePreimage(output.getDigest())
		}
		l.expandPreparedSettle(orderID)
		l.preparedSettles.Delete(orderID[:])
	}
}

// consumesTransit reports whether a statement of kind is a destination's decision.
func consumesTransit(kind message.Kind) bool {
	return kind == message.KindSettle || kind == message.KindReturn
}
