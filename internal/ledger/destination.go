package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// waitingOrder is an undecided order for which this destination holds an Export.
type waitingOrder struct {
	sources, exported label.Set
	// firstHeight is the block that received the first Export. It is pinned until the decision.
	firstHeight uint64
	// The remaining fields are set once all sources have exported. The order
	// is evaluated again when missingConfirmCount reaches 0.
	missingConfirmCount uint32
	missingIssuers      label.Set
}

// heldExport is one source's Export with the height of the block that certified it.
type heldExport struct {
	*preparedMessage
	sourceHeight uint64
}

func makeHeldExportKey(orderID *receipt.OrderID, source label.LedgerID) *[orderIDSize + 1]byte {
	key := &[orderIDSize + 1]byte{orderIDSize: byte(source)}
	copy(key[:], orderID[:])
	return key
}

// isAdmissible reports whether this ledger, as the destination, considers an
// Export or Decline. The channel's clock never goes back, so an order whose
// decision was pruned cannot be reopened.
func (l *Ledger) isAdmissible(received *preparedMessage) bool {
	return received.isForDestination && l.isWithinChannelClock(received.Author, &received.OrderID)
}

func (l *Ledger) isWithinChannelClock(source label.LedgerID, orderID *receipt.OrderID) bool {
	clock, deadline := l.channelStates[source].clock, orderID.Deadline()
	return clock <= deadline && deadline.Add(-message.MaxLifetime) <= clock
}

func (l *Ledger) handleExport(export *preparedMessage, sourceHeight uint64) {
	if !l.isAdmissible(export) {
		return
	}
	orderID := export.OrderID
	waiting, isWaiting := l.getWaitingOrder(orderID)
	if decided := getDecision(l.orderDecisions, &orderID); decided.state != DecisionNone {
		if decided.state == DecisionRefused && isWaiting && !waiting.exported.Contains(export.Author) {
			waiting.exported.Add(export.Author)
			l.putWaitingOrder(orderID, &waiting)
			l.indexStatement(export)
			l.sendReturn(export, decided.reason)
		}
		return
	}
	if waiting.exported.Contains(export.Author) {
		return
	}
	if !isWaiting {
		waiting.sources, waiting.firstHeight = export.sources, l.block.Height
	}
	reason := l.checkExport(export)
	if reason == message.ReasonNone && export.sources.Len() == 1 {
		// Most orders settle here, without a round trip through the tables of waiting orders.
		var isSettled bool
		if isSettled, reason = l.maybeSettleOrder([]heldExport{{export, sourceHeight}}, &waiting); isSettled {
			return
		}
	}
	if !isWaiting {
		l.pinHeight(waiting.firstHeight)
	}
	waiting.exported.Add(export.Author)
	l.valueBuffer = append(binary.BigEndian.AppendUint64(l.valueBuffer[:0], sourceHeight), export.encoded...)
	l.heldExports.Put(makeHeldExportKey(&orderID, export.Author)[:], l.valueBuffer)
	l.indexStatement(export)
	if reason != message.ReasonNone {
		l.refuseOrder(orderID, &waiting, reason)
		return
	}
	l.putWaitingOrder(orderID, &waiting)
	if !isWaiting {
		l.deadlines.addTimer(orderID.Deadline(), timerWaitingOrder, orderID[:])
	}
	if waiting.exported == waiting.sources && export.sources.Len() > 1 {
		l.readyOrders = append(l.readyOrders, orderID)
	}
}

func (l *Ledger) handleDecline(decline *preparedMessage) {
	if l.isAdmissible(decline) && !hasKey(l.orderDecisions, decline.OrderID[:]) {
		waiting, _ := l.getWaitingOrder(decline.OrderID)
		waiting.sources = decline.sources
		l.refuseOrder(decline.OrderID, &waiting, decline.Reason)
	}
}

// evaluateWaitingOrder decides the order if it is still waiting and can be decided.
func (l *Ledger) evaluateWaitingOrder(orderID receipt.OrderID) {
	waiting, isWaiting := l.getWaitingOrder(orderID)
	if !isWaiting || hasKey(l.orderDecisions, orderID[:]) {
		return
	}
	if l.block.Time > orderID.Deadline() {
		l.refuseOrder(orderID, &waiting, message.ReasonExpired)
		return
	}
	if waiting.exported != waiting.sources {
		return
	}
	exports := l.loadHeldExports(orderID, waiting.exported)
	defer releaseHeldExports(exports)
	if l.store.Err() != nil {
		return // a spilled Export may be missing, and the block cannot commit
	}
	for _, export := range exports {
		if reason := l.checkExport(export.preparedMessage); reason != message.ReasonNone {
			l.refuseOrder(orderID, &waiting, reason)
			return
		}
	}
	switch isSettled, reason := l.maybeSettleOrder(exports, &waiting); {
	case isSettled:
		l.deleteHeldExports(orderID, &waiting)
		l.waitingOrders.Delete(orderID[:])
	case reason != message.ReasonNone:
		l.refuseOrder(orderID, &waiting, reason)
	default:
		l.putWaitingOrder(orderID, &waiting)
	}
}

// checkArrival returns why this block refuses every Export of an order from source.
func (l *Ledger) checkArrival(source label.LedgerID, orderID *receipt.OrderID) message.Reason {
	switch deadline := orderID.Deadline(); {
	case l.block.Time > deadline:
		return message.ReasonExpired
	case l.block.Time.Add(2*message.MaxLifetime) < deadline:
		// This bounds the part of the archive that must lack a settlement for the order to have expired.
		return message.ReasonClockSkew
	case l.faulty.Contains(source):
		return message.ReasonSourceFaulty
	}
	return message.ReasonNone
}

// checkExport returns the reason for refusal that one source's Export gives by itself.
func (l *Ledger) checkExport(export *preparedMessage) message.Reason {
	if reason := l.checkArrival(export.Author, &export.OrderID); reason != message.ReasonNone {
		return reason
	}
	// The source and the issuers count whether or not the sender put them in a label.
	ledgers := export.issuers.Union(label.NewSet(export.Author, l.id))
	var removed, disputedBy label.Set
	for index := range export.States {
		if export.States[index].Version > receipt.MaxInputVersion {
			return message.ReasonVersionLimit
		}
		sent := &export.Labels[index]
		ledgers, removed, disputedBy = ledgers.Union(sent.Ledgers()), removed.Union(sent.Removed), disputedBy.Union(sent.DisputedBy)
	}
	return l.checkReceivedLabel(&export.Order.Header, ledgers, removed, disputedBy)
}

func (l *Ledger) checkReceivedLabel(header *receipt.OrderHeader, ledgers, removed, disputedBy label.Set) message.Reason {
	if !ledgers.Union(removed).IsSubsetOf(l.knownLedgers) {
		return message.ReasonUnknownLedger
	}
	return l.checkLabel(header, ledgers, disputedBy)
}

// refuseOrder returns every held Export. The waitingOrder record stays while
// other sources may still export, so that each of them gets one Return.
func (l *Ledger) refuseOrder(orderID receipt.OrderID, waiting *waitingOrder, reason message.Reason) {
	l.putDecision(l.orderDecisions, &orderID, DecisionRefused, reason)
	l.scheduleDecisionPruning(orderID, waiting.exported)
	l.emitEvent(&message.Event{Kind: message.EventRefused, ID: orderID, Reason: reason})
	exports := l.loadHeldExports(orderID, waiting.exported)
	for _, export := range exports {
		l.sendReturn(export.preparedMessage, reason)
	}
	releaseHeldExports(exports)
	l.deleteHeldExports(orderID, waiting)
	if waiting.exported == waiting.sources {
		l.waitingOrders.Delete(orderID[:])
	} else {
		l.putWaitingOrder(orderID, waiting)
	}
}

func (l *Ledger) sendReturn(export *preparedMessage, reason message.Reason) {
	returned := message.Message{Kind: message.KindReturn, Order: export.Order, States: export.States, Reason: reason}
	l.sendMessage(export.Author, &returned, true)
	l.sendToIssuers(&returned, export.issuers.Subtract(label.NewSet(export.Author)), false)
}

func (l *Ledger) loadHeldExports(orderID receipt.OrderID, sources label.Set) []heldExport {
	exports := make([]heldExport, 0, sources.Len())
	for source := range sources.All() {
		l.heldExports.Prefetch(makeHeldExportKey(&orderID, source)[:])
	}
	l.store.FinishPrefetches()
	for source := range sources.All() {
		if value, found := l.heldExports.Get(makeHeldExportKey(&orderID, source)[:]); found {
			exports = append(exports, heldExport{l.parseHeldExport(source, orderID, value[8:]), binary.BigEndian.Uint64(value)})
		}
	}
	return exports
}

// parseHeldExport is parseOwnMessage without hashing and validating the order again, which each source's Export repeats.
func (l *Ledger) parseHeldExport(source label.LedgerID, orderID receipt.OrderID, encoded []byte) *preparedMessage {
	export, reader := messagePool.Get().(*preparedMessage), codec.NewReader(encoded)
	export.Decode(&reader)
	checkStoredValue("held Export", reader.Finish())
	export.Author, export.OrderID = source, orderID
	export.ComputeSteps()
	l.assignRoles(export, nil)
	return export
}

func releaseHeldExports(exports []heldExport) {
	for _, export := range exports {
		export.release()
	}
}

func (l *Ledger) deleteHeldExports(orderID receipt.OrderID, waiting *waitingOrder) {
	if !waiting.exported.IsEmpty() {
		l.unpinHeight(waiting.firstHeight)
	}
	for source := range waiting.exported.All() {
		l.heldExports.Delete(makeHeldExportKey(&orderID, source)[:])
	}
}

func (l *Ledger) getWaitingOrder(orderID receipt.OrderID) (waitingOrder, bool) {
	value, found := l.waitingOrders.Get(orderID[:])
	if !found {
		return waitingOrder{}, false
	}
	return decodeWaitingOrder(value), true
}

func decodeWaitingOrder(value []byte) waitingOrder {
	reader := codec.NewReader(value)
	waiting := waitingOrder{missingConfirmCount: reader.ReadUint32(), firstHeight: reader.ReadUvarint()}
	waiting.sources.Decode(&reader)
	waiting.exported.Decode(&reader)
	waiting.missingIssuers.Decode(&reader)
	checkStoredValue("waiting order", reader.Finish())
	return waiting
}

func (l *Ledger) putWaitingOrder(orderID receipt.OrderID, waiting *waitingOrder) {
	buffer := binary.AppendUvarint(binary.BigEndian.AppendUint32(l.valueBuffer[:0], waiting.missingConfirmCount), waiting.firstHeight)
	l.valueBuffer = waiting.missingIssuers.AppendTo(waiting.exported.AppendTo(waiting.sources.AppendTo(buffer)))
	l.waitingOrders.Put(orderID[:], l.valueBuffer)
}
