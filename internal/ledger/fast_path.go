package ledger

import (
	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The fast path executes the successful steps of a cross-ledger transfer of one receipt
// with one issuer. It copies encoded bytes where the general handlers decode and encode
// values. Each function has exactly their effects, or reports false without any effect.
// The tests execute every block both ways. journal/ledger-speed.md has the gain.

// loadEncodedRecord is loadRecord into l.fastRecord. It returns the encoded state, which
// starts l.recordBuffer, or nil unless the receipt is live and has one issuer.
func (l *Ledger) loadEncodedRecord(id *receipt.ID) []byte {
	head, found := l.receipts.Get(id[:])
	if !found {
		return nil
	}
	reader := codec.NewReader(l.joinRecord(id, head))
	state := readEncodedState(&reader, &l.fastRecord[0].state)
	if state != nil {
		l.fastRecord[0].decodeAfterState(&reader, head[0])
	}
	return state
}

// maybeExportTransfer is the fast path of handleOrder.
func (l *Ledger) maybeExportTransfer(request *PreparedRequest) bool {
	var header receipt.OrderHeader
	reader, orderID, input := codec.NewReader(request.Encoded), &request.ID, &l.fastRecord[0]
	terms := readTransferTerms(&reader, &header)
	destination := header.Destination
	if terms == nil || destination == l.id || l.checkDestination(destination) != message.ReasonNone {
		return false
	}
	state := l.loadEncodedRecord(&request.firstInputID)
	if state == nil || input.isOutgoing || !isStateOfInput(state, reader.ReadFixed(1+idSize+digestSize+ownerSize)) ||
		l.markOutgoing(input, orderID, &header, receipt.Position{}) != message.ReasonNone {
		return false
	}
	stateAndLabel := input.label.AppendTo(l.recordBuffer[:len(state)])
	l.storeEncodedRecord(stateAndLabel, input)
	l.recordExport(orderID, destination, transferItems, l.fastRecord[:])

	export := append(appendStatement(l.encodeBuffer[:0], message.KindExport, terms, state), reader.ReadFixed(reader.Len())...)
	l.encodeBuffer = append(append(export, 1), stateAndLabel[len(state):]...)
	l.output.SendMessage(destination, l.encodeBuffer, true)
	if issuer := input.state.Backing[0].Issuer; issuer == l.id {
		l.registerOwnTransfer(orderID, &header, &input.state, &request.firstStepDigests)
	} else if issuer != destination {
		l.output.SendMessage(issuer, append(export, 0), l.needsConfirmation(header.Mode, l.id, destination))
	}
	return true
}

var transferItems = []receipt.Item{{Type: receipt.Transfer}}

// registerOwnTransfer registers the Export step of a source that is the issuer.
func (l *Ledger) registerOwnTransfer(orderID *receipt.OrderID, header *receipt.OrderHeader, state *receipt.State, digests *[2]receipt.Digest) {
	l.registerSingleTransfer(l.id, *orderID, &messageSummary{
		kind: message.KindExport, source: l.id, destination: header.Destination, mode: header.Mode, receiptID: state.ID, version: state.Version,
	}, digests)
}

// maybeSettleTransfer is the fast path of handleExport, for a summary's single transfer.
func (l *Ledger) maybeSettleTransfer(batch *PreparedBatch, encoded []byte, orderID *receipt.OrderID, transit *receipt.Digest) bool {
	var header receipt.OrderHeader
	reader, source, output := codec.NewReader(encoded), batch.Sender, &l.fastRecord[0]
	terms := readTransferTerms(&reader, &header)
	reader.ReadUint8()
	state := readEncodedState(&reader, &output.state)
	if state == nil || !l.isNewTransfer(source, orderID, &output.state) {
		return false
	}
	issuer := output.state.Backing[0].Issuer
	skipToExportLabel(&reader)
	output.label.Decode(&reader)
	l.addInputLedgers(&output.label, &output.state)
	ledgers, adopted := output.label.Ledgers(), output.label.Removed
	isConfirmed := issuer == l.id || l.getEarlyConfirms(orderID, transit).Contains(issuer)
	if ledgers.Intersects(l.faulty) || l.checkReceivedLabel(&header, ledgers, adopted, output.label.DisputedBy) != message.ReasonNone ||
		(issuer == l.id && !hasKey(l.registry, transit[:])) || (!isConfirmed && l.needsConfirmation(header.Mode, source, l.id)) {
		return false
	}

	l.putDecision(l.orderDecisions, orderID, DecisionSettled, message.ReasonNone)
	l.scheduleDecisionPruning(*orderID, label.NewSet(source))
	l.tombstones.Delete(state[:idSize])
	output.state.Version++
	output.transit, output.isOutgoing, output.pinnedHeight = *transit, false, l.block.Height
	if isConfirmed {
		output.setPendingIssuers(label.Set{})
	} else {
		output.setPendingIssuers(label.NewSet(issuer))
		l.pinHeight(output.pinnedHeight)
	}
	dropped := l.maybeEndorseRecord(output)
	outputState := appendTransferredState(l.recordBuffer[:0], state, terms, l.id, orderID)
	var registered [1]receipt.Digest
	if issuer == l.id {
		registered[0] = receipt.HashEncodedState(outputState)
		l.registry.PrefetchAbsentNow(registered[0][:])
	}
	stateAndLabel := output.label.AppendTo(outputState)
	l.storeEncodedRecord(stateAndLabel, output)

	event := adopted.AppendTo(append(append(l.encodeBuffer[:0], byte(message.EventSettled)), orderID[:]...))
	l.encodeBuffer = appendSettledLists(event, state, batch.SenderHeight, stateAndLabel, isConfirmed)
	l.output.EmitEvent(l.encodeBuffer)
	l.indexTransfer(orderID, &output.state.ID)
	l.emitEndorsement(output, dropped)
	if issuer == l.id {
		l.registry.Delete(transit[:])
		l.registerDigests(registered[:])
		l.retryReadySteps()
	} else {
		l.encodeBuffer = appendStatement(l.encodeBuffer[:0], message.KindSettle, terms, state)
		l.output.SendMessage(issuer, l.encodeBuffer, false)
	}
	if issuer != source {
		l.output.SendMessage(source, append(append(l.encodeBuffer[:0], byte(message.KindSettleNotice)), orderID[:]...), false)
	}
	return true
}

// isNewTransfer reports whether an Export of input is timely, and no record of its order or receipt prevents its settlement.
func (l *Ledger) isNewTransfer(source label.LedgerID, orderID *receipt.OrderID, input *receipt.State) bool {
	return l.isWithinChannelClock(source, orderID) && l.checkArrival(source, orderID) == message.ReasonNone &&
		input.Version <= receipt.MaxInputVersion && !l.isSpentHere(input) &&
		!hasKey(l.waitingOrders, orderID[:]) && !hasKey(l.orderDecisions, orderID[:]) && !hasKey(l.receipts, input.ID[:])
}

// maybeConfirmTransfer is the fast path of handleConfirm.
func (l *Ledger) maybeConfirmTransfer(confirm *preparedMessage) bool {
	state, holder := l.loadEncodedRecord(&confirm.ReceiptID), &l.fastRecord[0]
	if state == nil || !confirm.isAwaitedBy(holder) {
		return false
	}
	l.confirmRecord(holder, confirm.Author)
	l.storeEncodedRecord(holder.label.AppendTo(l.recordBuffer[:len(state)]), holder)
	return true
}
