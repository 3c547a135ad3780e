package legacy

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxExportLabelEntries keeps an Export within proof.MaxDeliveryBytes. Only a
// network of over 64 ledgers can reach it.
const maxExportLabelEntries = 64 * receipt.MaxInputs

// exportBuffers holds this source's inputs of the current order.
type exportBuffers struct {
	records      []record
	states       []receipt.State
	labels       []label.Label
	encodedOrder []byte
	// ownStatement shares the slices above, so nothing is decoded into it.
	ownStatement preparedMessage
}

// handleOrder exports all of this source's inputs of an order, or none.
func (l *Ledger) handleOrder(prepared *preparedRequest) {
	l.order = prepared.body.Request
	ownerKeyCount := len(l.ownerKeys)
	l.ownerKeys = indexkey.AppendRequestOwnerKeys(l.ownerKeys, &l.order)
	orderID, order := prepared.ID, &l.order.Order
	destination := order.Header.Destination
	if reason := l.loadOrderInputs(orderID, order); reason != message.ReasonNone {
		l.rejectOrder(orderID, order, refusal{reason: reason})
		return
	}
	awaitedIssuers := l.collectAwaitedIssuers(order, l.export.records)
	cause := l.checkAwaitedIssuers(awaitedIssuers)
	if cause.reason == message.ReasonNone {
		laggingIssuers := l.sendAncestors(&orderID, &order.Header, l.export.records)
		cause = l.checkAwaitedIssuers(laggingIssuers)
		if cause.reason == message.ReasonNone && !laggingIssuers.IsEmpty() {
			// The order stays undecided, and its client sends it again.
			l.ownerKeys = l.ownerKeys[:ownerKeyCount]
			return
		}
	}
	if cause.reason != message.ReasonNone {
		l.rejectOrder(orderID, order, cause)
		return
	}
	states, labels := l.export.states[:0], l.export.labels[:0]
	for index := range l.export.records {
		input := &l.export.records[index]
		states, labels = append(states, input.state), append(labels, input.label)
	}
	issuers := collectIssuers(states)
	issuers.Remove(destination)
	l.export.states, l.export.labels = states, labels
	l.recordExport(&orderID, destination, order.Items, l.export.records)

	export := &message.Message{
		Kind: message.KindExport, OrderID: orderID, Order: receipt.PartialOrder{Order: *order},
		States: states, Labels: labels, Signatures: l.selectSignatures(l.order.Signatures, states),
	}
	l.export.encodedOrder = export.Order.AppendWithStates(l.export.encodedOrder[:0], states)
	l.sendStatement(destination, export, l.export.encodedOrder, true)
	export.Labels = nil
	l.maybeKeepLocalExport(export, l.export.records, issuers)
	if issuers.Contains(l.id) {
		l.registerOwnExport(export)
		issuers.Remove(l.id)
	}
	isAwaited := l.needsConfirmation(order.Header.Mode, l.id, destination) || !awaitedIssuers.IsEmpty() ||
		destination == l.id && l.mayAwaitLocalSale(l.id, len(states) < order.InputCount())
	l.sendToIssuers(export, l.export.encodedOrder, issuers, isAwaited)
}

// selectSignatures removes the signatures that no step of an Export of states needs. Otherwise each
// source of a swap would repeat those of all the others.
func (l *Ledger) selectSignatures(signatures []message.OwnerSignature, states []receipt.State) []message.OwnerSignature {
	if l.rulesVersion < rulesVersion2 || len(signatures) == 1 {
		return signatures
	}
	return slices.DeleteFunc(signatures, func(signature message.OwnerSignature) bool {
		return !slices.ContainsFunc(states, func(state receipt.State) bool { return state.Owner == signature.Owner })
	})
}

// recordExport opens and decides the order of inputs.
func (l *Ledger) recordExport(orderID *receipt.OrderID, destination label.LedgerID, items []receipt.Item, inputs []record) {
	l.keepInputPins(inputs)
	l.openExport(orderID, destination, items, inputs)
	l.decideRequest(orderID, decisionExported, message.ReasonNone)
	l.scheduleTick(destination, orderID.Deadline())
	l.versions = codec.Resize(l.versions, len(inputs))
	for index := range inputs {
		l.versions[index].ID, l.versions[index].Version = inputs[index].state.ID, inputs[index].state.Version
	}
	l.emitEvent(&message.Event{Kind: message.EventExported, ID: *orderID, Ledger: destination, Versions: l.versions})
}

// registerOwnExport replaces a message to this ledger, which would be encoded, decoded and hashed again.
func (l *Ledger) registerOwnExport(export *message.Message) {
	own, header := &l.export.ownStatement, &export.Order.Header
	own.Author, own.Message, own.outputs = l.id, *export, nil
	own.ComputeSteps()
	if canPrepareSettle(export, l.id, l.id) && l.needsConfirmation(header.Mode, l.id, header.Destination) {
		own.outputs = prepareOutputs(export, own.Steps, l.id)
	}
	l.registerStatement(own)
}

// loadOrderInputs fills l.export.records with this source's inputs as they
// would be after the export, or returns why the order is rejected.
func (l *Ledger) loadOrderInputs(orderID receipt.OrderID, order *receipt.Order) message.Reason {
	if reason := l.checkDestination(order.Header.Destination); reason != message.ReasonNone {
		return reason
	}
	l.export.records = l.export.records[:0]
	entryCount := 0
	for position, input := range order.Inputs {
		if input.Source != l.id {
			continue
		}
		l.export.records = extendSlice(l.export.records)
		loaded := &l.export.records[len(l.export.records)-1]
		if reason := l.loadActiveInput(input, loaded); reason != message.ReasonNone {
			return reason
		}
		if reason := l.markOutgoing(loaded, &orderID, &order.Header, position); reason != message.ReasonNone {
			return reason
		}
		// Only a destination that has both settled and returned an order leaves an issuer a copy that its own registry lacks.
		if l.rulesVersion >= rulesVersion3 && loaded.pendingIssuers.Contains(l.id) {
			return message.ReasonNotConfirmed
		}
		entryCount += loaded.label.Size()
		if entryCount > maxExportLabelEntries {
			return message.ReasonLabelsTooLarge
		}
	}
	return message.ReasonNone
}

func (l *Ledger) checkDestination(destination label.LedgerID) message.Reason {
	switch {
	case l.faulty.Contains(destination):
		return message.ReasonDestinationFaulty
	case l.block.Unresponsive.Contains(destination):
		return message.ReasonDestinationUnresponsive
	}
	return message.ReasonNone
}

// markOutgoing makes input the order's OUTGOING input at position, and checks its label.
func (l *Ledger) markOutgoing(input *record, orderID *receipt.OrderID, header *receipt.OrderHeader, position receipt.Position) message.Reason {
	input.label.AddEdge(l.id, header.Destination)
	input.isOutgoing = true
	input.outgoing = outgoingInput{orderID: *orderID, destination: header.Destination, position: position}
	return l.checkLabel(header, input.label.Ledgers(), input.label.DisputedBy)
}

func (l *Ledger) loadActiveInput(input *receipt.Input, destination *record) message.Reason {
	reason := message.ReasonInputNotActive
	isFound := l.findRecord(input.ID, destination, func(candidate *record) bool {
		if candidate.isOutgoing {
			return false
		}
		reason = message.ReasonInputMismatch
		return input.Matches(&candidate.state)
	})
	if isFound {
		return message.ReasonNone
	}
	return reason
}

// checkLabel applies an order's trust terms to the ledgers of an input's label.
func (l *Ledger) checkLabel(header *receipt.OrderHeader, ledgers, disputedBy label.Set) message.Reason {
	switch {
	case !header.Trusts(ledgers):
		return message.ReasonUntrusted
	case header.AllowTainted:
		return message.ReasonNone
	case ledgers.Intersects(l.faulty):
		return message.ReasonTainted
	case !disputedBy.IsEmpty() || ledgers.Intersects(l.disputed):
		return message.ReasonDisputed
	}
	return message.ReasonNone
}

func (l *Ledger) rejectOrder(orderID receipt.OrderID, order *receipt.Order, cause refusal) {
	destination, hasOtherSources := order.Header.Destination, order.Sources().Len() > 1
	if hasOtherSources {
		decline := message.Message{Kind: message.KindDecline, Order: receipt.PartialOrder{Order: *order}, Reason: cause.reason, Issuer: cause.issuer}
		l.sendMessage(destination, &decline, true)
		decline.Reason = cause.reason.MapToVersion1()
		if decline.Reason != cause.reason && !l.hasAnnouncedRules(destination, rulesVersion2) {
			// The destination may drop the first Decline as malformed. Otherwise it ignores this one.
			l.sendMessage(destination, &decline, true)
		}
	}
	l.decideRequest(&orderID, decisionRejected, cause.reason)
	// A ledger emits one outcome event per order. If it has sent a Decline to itself, its
	// destination role emits the refusal, so the source role emits nothing.
	if !hasOtherSources || destination != l.id {
		l.emitEvent(cause.makeEvent(message.EventRejected, orderID))
	}
}

// handleSettle replaces the order's OUTGOING inputs by tombstones.
func (l *Ledger) handleSettle(destination label.LedgerID, orderID receipt.OrderID) {
	export := l.findOpenExport(&orderID, destination)
	if export == nil {
		return
	}
	// A same-ledger order needs no tombstones here: the destination role has already replaced its
	// inputs, and a tombstone would hide an output with the same ID.
	for inputs := export.getInputs(); destination != l.id && len(inputs) > 0; inputs = inputs[openInputSize:] {
		if !l.isSuperseded(receipt.ID(inputs), &orderID) {
			l.storeTombstone(inputs[:idSize], inputs[idSize:openInputSize])
		}
	}
	l.closeExport(orderID, export)
}

func (l *Ledger) handleReturn(returned *preparedMessage) {
	if l.isOverBudget() && returned.Author != l.id && l.findOpenExport(&returned.OrderID, returned.Author) != nil {
		l.deferReturn(returned)
	} else {
		l.restoreInputs(returned, l.block.Height)
	}
}

// restoreInputs makes the order's OUTGOING inputs ACTIVE again, as new states.
func (l *Ledger) restoreInputs(returned *preparedMessage, receivedHeight uint64) {
	export := l.findOpenExport(&returned.OrderID, returned.Author)
	// An abbreviated Return could not be relayed to every issuer, so it ends nothing.
	if len(export.getInputs()) != len(returned.Steps)*openInputSize || !returned.Order.IsComplete() {
		return
	}
	l.export.records = l.export.records[:0]
	for index := range returned.Steps {
		l.export.records = extendSlice(l.export.records)
		input := &l.export.records[len(l.export.records)-1]
		if !l.findOutgoingRecord(returned.States[index].ID, &returned.OrderID, input) {
			if l.rulesVersion < rulesVersion3 || returned.States[index].Controller != l.id {
				return
			}
			// A successor has replaced this input, so its issuers or the destination have lied. That must not strand the others.
			l.export.records = l.export.records[:len(l.export.records)-1]
			continue
		}
		input.isOutgoing, input.transit = false, returned.Steps[index].Produced[0]
		input.hasOwnSlot = l.computeTombstoneVariant(input) != 0
		input.setState(new(receipt.RestoreState(&input.state, input.transit)))
		input.label.AddEdge(returned.Author, l.id)
		input.setPendingIssuers(input.state.Backing.Issuers().Subtract(input.outgoing.returnConfirmedBy))
		l.maybeKeepRefusal(input, returned.OrderID, returned.States[index].Origin)
	}
	if len(l.export.records) < len(returned.Steps) {
		l.indexStatement(returned) // It can be evidence.
	}
	if len(l.export.records) > 0 {
		l.activateRecords(l.export.records, receivedHeight, &message.Event{
			Kind: message.EventRestored, ID: returned.OrderID, Reason: returned.Reason, Ledger: returned.Author,
		})
	}
	restore := message.Message{Kind: message.KindRestore, Order: returned.Order, States: returned.States}
	l.sendToIssuers(&restore, nil, returned.issuers, false)
	l.countReturn(returned.Author)
	l.closeExport(returned.OrderID, export)
}
