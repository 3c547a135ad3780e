package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// exportBuffers holds this source's inputs of the order in hand.
type exportBuffers struct {
	records []record
	states  []receipt.State
	labels  []label.Label
	// ownStatement shares the slices above, so nothing is decoded into it.
	ownStatement preparedMessage
}

// handleOrder exports all of this source's inputs of an order, or none.
func (l *Ledger) handleOrder(orderID receipt.OrderID, request *message.Request) {
	order := &request.Order
	if order.InputCount() > 1 {
		l.prefetchInputs(order)
	}
	destination := order.Header.Destination
	if reason := l.loadOrderInputs(orderID, order); reason != message.ReasonNone {
		l.rejectOrder(orderID, order, reason)
		return
	}
	states, labels := l.export.states[:0], l.export.labels[:0]
	l.versions = l.versions[:0]
	for index := range l.export.records {
		input := &l.export.records[index]
		l.storeRecord(input)
		states, labels = append(states, input.state), append(labels, input.label)
		l.versions = append(l.versions, message.ReceiptVersion{ID: input.state.ID, Version: input.state.Version})
	}
	l.export.states, l.export.labels = states, labels
	l.openExport(orderID, destination, l.export.records)
	l.decideRequest(&orderID, DecisionExported, message.ReasonNone)
	l.scheduleTick(destination, orderID.Deadline())
	l.emitEvent(&message.Event{Kind: message.EventExported, ID: orderID, Ledger: destination, Versions: l.versions})

	export := message.Message{
		Kind: message.KindExport, OrderID: orderID, Order: receipt.PartialOrder{Order: *order},
		States: states, Labels: labels, Signatures: request.Signatures,
	}
	l.sendMessage(destination, &export, true)
	export.Labels = nil
	issuers := collectIssuers(states)
	issuers.Remove(destination)
	if issuers.Contains(l.id) {
		// A message to itself would be encoded, decoded and hashed again.
		own := &l.export.ownStatement
		own.Author, own.Message = l.id, export
		own.ComputeSteps()
		l.registerStatement(own)
		issuers.Remove(l.id)
	}
	l.sendToIssuers(&export, issuers, l.needsConfirmation(&order.Header, l.id))
}

// loadOrderInputs fills l.export.records with this source's inputs as they
// would be after the export, or returns why the order is rejected.
func (l *Ledger) loadOrderInputs(orderID receipt.OrderID, order *receipt.Order) message.Reason {
	destination := order.Header.Destination
	if l.faulty.Contains(destination) {
		return message.ReasonDestinationFaulty
	}
	if l.block.Unresponsive.Contains(destination) {
		return message.ReasonDestinationUnresponsive
	}
	l.export.records = l.export.records[:0]
	for position, input := range order.Inputs {
		if input.Source != l.id {
			continue
		}
		l.export.records = extend(l.export.records)
		loaded := &l.export.records[len(l.export.records)-1]
		if reason := l.loadActiveInput(input, loaded); reason != message.ReasonNone {
			return reason
		}
		loaded.label.AddEdge(l.id, destination)
		if reason := l.checkLabel(&order.Header, loaded.label.Ledgers(), loaded.label.DisputedBy); reason != message.ReasonNone {
			return reason
		}
		loaded.isOutgoing = true
		loaded.outgoing = outgoingInput{
			orderID: orderID, destination: destination, itemType: order.Items[position.Item].Type, position: position,
		}
	}
	return message.ReasonNone
}

func (l *Ledger) loadActiveInput(input *receipt.Input, destination *record) message.Reason {
	if !l.loadRecord(input.ID, destination) || destination.isOutgoing {
		return message.ReasonInputNotActive
	}
	if !input.Matches(&destination.state) {
		return message.ReasonInputMismatch
	}
	return message.ReasonNone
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
	case !disputedBy.IsEmpty():
		return message.ReasonDisputed
	}
	return message.ReasonNone
}

func (l *Ledger) rejectOrder(orderID receipt.OrderID, order *receipt.Order, reason message.Reason) {
	hasOtherSources := order.Sources().Len() > 1
	if hasOtherSources {
		decline := message.Message{Kind: message.KindDecline, Order: receipt.PartialOrder{Order: *order}, Reason: reason}
		l.sendMessage(order.Header.Destination, &decline, true)
	}
	if hasOtherSources && order.Header.Destination == l.id {
		// The refusal that follows the Decline is this ledger's one outcome event.
		l.decideRequest(&orderID, DecisionRejected, reason)
		return
	}
	l.rejectRequest(orderID, reason)
}

// openExportPrefixSize covers the destination and the pinned height.
const openExportPrefixSize = 9

func (l *Ledger) openExport(orderID receipt.OrderID, destination label.LedgerID, inputs []record) {
	value, pinnedHeight := append(l.valueBuffer[:0], make([]byte, openExportPrefixSize)...), l.block.Height
	for index := range inputs {
		if value = append(value, inputs[index].state.ID[:]...); !inputs[index].isConfirmed() {
			pinnedHeight = min(pinnedHeight, inputs[index].pinnedHeight)
			l.unpinHeight(inputs[index].pinnedHeight)
		}
	}
	value[0], l.valueBuffer = byte(destination), value
	binary.BigEndian.PutUint64(value[1:], pinnedHeight)
	l.openExports.Put(orderID[:], value)
	l.pinHeight(pinnedHeight)
}

// findOpenExport returns the packed IDs of the OUTGOING inputs of an order, or
// nil unless destination is that order's.
func (l *Ledger) findOpenExport(orderID receipt.OrderID, destination label.LedgerID) []byte {
	value, found := l.openExports.Get(orderID[:])
	if !found || label.LedgerID(value[0]) != destination {
		return nil
	}
	return value[openExportPrefixSize:]
}

func (l *Ledger) closeExport(orderID receipt.OrderID) {
	value, _ := l.openExports.Get(orderID[:])
	l.unpinHeight(binary.BigEndian.Uint64(value[1:]))
	l.openExports.Delete(orderID[:])
	l.valueBuffer = l.blockedOrders.takeValues(l.valueBuffer[:0], orderID)
	for blocked := range slices.Chunk(l.valueBuffer, orderIDSize) {
		l.readyOrders = append(l.readyOrders, receipt.OrderID(blocked))
	}
}

// handleSettle replaces the order's OUTGOING inputs by tombstones.
func (l *Ledger) handleSettle(settle *preparedMessage) {
	inputIDs := l.findOpenExport(settle.OrderID, settle.Author)
	if inputIDs == nil {
		return
	}
	for id := range slices.Chunk(inputIDs, idSize) {
		// The destination role has already replaced the inputs of a same-ledger order.
		if input := &l.record; l.loadRecord(receipt.ID(id), input) && input.isOutgoingUnder(&settle.OrderID) {
			retired := tombstone{status: message.StatusConsumed, movedTo: settle.Author, version: input.state.Version}
			if input.outgoing.itemType == receipt.Transfer {
				retired.status = message.StatusMoved
			}
			l.retireReceipt(input.state.ID, retired)
		}
	}
	l.closeExport(settle.OrderID)
}

// handleReturn makes the order's OUTGOING inputs ACTIVE again, as new states.
func (l *Ledger) handleReturn(returned *preparedMessage) {
	// An abbreviated Return could not be relayed to every issuer, so it ends nothing.
	if len(l.findOpenExport(returned.OrderID, returned.Author)) != len(returned.Steps)*idSize || !returned.Order.IsComplete() {
		return
	}
	l.export.records = l.export.records[:0]
	for index := range returned.Steps {
		l.export.records = extend(l.export.records)
		if input := &l.export.records[index]; !l.loadRecord(returned.States[index].ID, input) || !input.isOutgoingUnder(&returned.OrderID) {
			return
		}
	}
	for index := range l.export.records {
		input := &l.export.records[index]
		input.isOutgoing, input.transit = false, returned.Steps[index].Produced[0]
		input.state = receipt.RestoreState(&input.state, input.transit)
		input.label.AddEdge(returned.Author, l.id)
		input.setPendingIssuers(input.state.Backing.Issuers().Subtract(input.outgoing.returnConfirmedBy))
	}
	l.activateRecords(l.export.records, l.block.Height, &message.Event{
		Kind: message.EventRestored, ID: returned.OrderID, Reason: returned.Reason, Ledger: returned.Author,
	})
	restore := message.Message{Kind: message.KindRestore, Order: returned.Order, States: returned.States}
	l.sendToIssuers(&restore, returned.issuers, false)
	l.closeExport(returned.OrderID)
}
