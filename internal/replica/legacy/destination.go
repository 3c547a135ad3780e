package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// waitingOrder is an undecided order for which this destination holds an Export.
type waitingOrder struct {
	sources, exported label.Set
	// firstHeight is the block that received the first Export, or its ancestors. It is pinned until the decision.
	firstHeight uint64
	// The remaining fields are set once all sources have exported. The order
	// is evaluated again when missingConfirmCount reaches 0.
	missingConfirmCount uint32
	missingIssuers      label.Set
	// lastMissing is stored from rulesVersion3 on. No other confirmation can make the order ready before it.
	lastMissing missingConfirmation
	// confirmedBy is not stored. It holds the issuers whose ConfirmExport is known without earlyConfirms.
	confirmedBy label.Set
}

func (w *waitingOrder) addMissingIssuers(issuers label.Set) {
	w.missingConfirmCount += uint32(issuers.Len())
	w.missingIssuers = w.missingIssuers.Union(issuers)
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
// Export or Decline from source. The channel's clock never goes back, so an order
// whose decision was pruned cannot be reopened.
func (l *Ledger) isAdmissible(source label.LedgerID, orderID *receipt.OrderID) bool {
	clock, deadline := l.channelStates[source].clock, orderID.Deadline()
	return clock <= deadline && deadline.Add(-message.MaxLifetime) <= clock
}

func (l *Ledger) handleDecodedExport(export heldExport) {
	if export.isForDestination {
		var summary exportSummary
		summary.summarizeExport(export.preparedMessage)
		l.handleExport(&summary, export)
	}
}

// handleExport decides an order, or holds the Export until it can.
func (l *Ledger) handleExport(export *exportSummary, statement heldExport) {
	orderID := export.orderID
	if !l.isAdmissible(export.author, &orderID) {
		return
	}
	waiting, isWaiting := l.loadWaitingOrder(orderID)
	if waiting.exported.Contains(export.author) {
		return
	}
	if decided := l.orderDecisions.getDecision(&orderID); decided.state != decisionNone {
		if decided.state == decisionRefused && isWaiting {
			waiting.exported.Add(export.author)
			l.putWaitingOrder(orderID, &waiting)
			l.returnLateExport(statement, decided.reason)
		}
		return
	}
	if firstHeight := l.getFirstCopyHeight(export.author); !isWaiting {
		waiting.sources, waiting.firstHeight = export.sources, firstHeight
	} else if firstHeight < waiting.firstHeight {
		l.unpinHeight(waiting.firstHeight)
		l.pinHeight(firstHeight)
		waiting.firstHeight = firstHeight
	}
	reason := l.checkExport(export)
	// A later request of the block may spend the output of a same-ledger order.
	isEvaluatedNow := export.sources.Len() == 1 && (export.author == l.id || !l.isOverBudget())
	if reason == message.ReasonNone && isEvaluatedNow {
		// Most orders become pending or settle here, without a round trip through the tables of waiting orders.
		plan := l.planSettlement([]heldExport{statement})
		l.chargePlan(plan)
		waiting.confirmedBy = l.peekConfirmExports(&orderID, plan.groups)
		isPending := waiting.confirmedBy.IsEmpty() && l.maybeAddPendingOrder(export, plan)
		if isPending {
			return
		}
		var isSettled bool
		isSettled, reason = l.maybeSettleOrder(&orderID, plan, &waiting)
		if isSettled {
			return
		}
	}
	if !isWaiting {
		l.pinHeight(waiting.firstHeight)
	}
	waiting.exported.Add(export.author)
	l.holdExport(statement)
	if cause := l.findRefusal(reason, &waiting); cause.reason != message.ReasonNone {
		l.refuseOrder(orderID, &waiting, cause)
		return
	}
	l.putWaitingOrder(orderID, &waiting)
	if !isWaiting {
		l.deadlines.addTimer(orderID.Deadline(), timerWaitingOrder, orderID[:])
	}
	if waiting.exported == waiting.sources && !isEvaluatedNow {
		l.readyOrders = append(l.readyOrders, orderID)
	}
}

func (l *Ledger) handleDecline(decline *preparedMessage) {
	if l.rulesVersion < rulesVersion2 && decline.Reason != decline.Reason.MapToVersion1() {
		// A binary with those rules cannot decode this reason and drops the message, so this one must
		// too, or the replicas would diverge.
		return
	}
	if decline.isForDestination && l.isAdmissible(decline.Author, &decline.OrderID) && !l.orderDecisions.hasDecision(&decline.OrderID) {
		waiting, _ := l.loadWaitingOrder(decline.OrderID)
		waiting.sources = decline.sources
		l.refuseOrder(decline.OrderID, &waiting, refusal{decline.Reason, decline.Issuer})
	}
}

// evaluateWaitingOrder decides the order if it is still waiting and can be decided.
func (l *Ledger) evaluateWaitingOrder(orderID receipt.OrderID) {
	waiting, isWaiting := l.loadWaitingOrder(orderID)
	if !isWaiting || l.orderDecisions.hasDecision(&orderID) {
		return
	}
	if l.block.Time > orderID.Deadline() {
		l.refuseOrder(orderID, &waiting, refusal{reason: message.ReasonExpired})
		return
	}
	if waiting.exported != waiting.sources {
		return
	}
	if l.isOverBudget() {
		waiting.missingConfirmCount = 0 // Further confirmations need not queue it again.
		l.putWaitingOrder(orderID, &waiting)
		l.deferWork(timerWaitingOrder, orderID[:])
		return
	}
	exports := l.loadHeldExports(orderID, waiting.exported)
	defer releaseHeldExports(exports)
	if l.store.Err() != nil {
		return // a spilled Export may be missing, and the block cannot commit
	}
	for _, export := range exports {
		var summary exportSummary
		summary.summarizeExport(export.preparedMessage)
		if reason := l.checkExport(&summary); reason != message.ReasonNone {
			l.refuseOrder(orderID, &waiting, refusal{reason: reason})
			return
		}
	}
	plan := l.planSettlement(exports)
	l.chargePlan(plan)
	isSettled, reason := l.maybeSettleOrder(&orderID, plan, &waiting)
	switch cause := l.findRefusal(reason, &waiting); {
	case isSettled:
		l.deleteHeldExports(orderID, &waiting)
		l.waitingOrders.Delete(orderID[:])
	case cause.reason != message.ReasonNone:
		l.refuseOrder(orderID, &waiting, cause)
	default:
		l.putWaitingOrder(orderID, &waiting)
	}
}

// refuseOrder returns every held Export. The waitingOrder record stays while
// other sources may still export, so that each of them gets one Return.
func (l *Ledger) refuseOrder(orderID receipt.OrderID, waiting *waitingOrder, cause refusal) {
	l.decideOrder(&orderID, decisionRefused, cause.reason, waiting.exported)
	l.emitEvent(cause.makeEvent(message.EventRefused, orderID))
	l.returnHeldExports(orderID, waiting, cause.reason)
	if waiting.exported == waiting.sources {
		l.waitingOrders.Delete(orderID[:])
	} else {
		l.putWaitingOrder(orderID, waiting)
	}
}

func (l *Ledger) holdExport(export heldExport) {
	l.putHeldExport(&export.OrderID, export.Author, export.sourceHeight, export.encoded)
	l.indexStatement(export.preparedMessage)
}

func (l *Ledger) putHeldExport(orderID *receipt.OrderID, source label.LedgerID, sourceHeight uint64, encoded []byte) {
	l.valueBuffer = append(binary.BigEndian.AppendUint64(l.valueBuffer[:0], sourceHeight), encoded...)
	l.heldExports.Put(makeHeldExportKey(orderID, source)[:], l.valueBuffer)
}

func (l *Ledger) loadHeldExports(orderID receipt.OrderID, sources label.Set) []heldExport {
	exports := make([]heldExport, 0, sources.Len())
	for source := range sources.All() {
		if value, found := l.heldExports.Get(makeHeldExportKey(&orderID, source)[:]); found {
			l.chargeWork(len(value))
			exports = append(exports, heldExport{l.parseHeldExport(source, orderID, value[8:]), binary.BigEndian.Uint64(value)})
		}
	}
	return exports
}

// parseHeldExport is parseOwnMessage without hashing and validating the order again, which each source's Export repeats.
func (l *Ledger) parseHeldExport(source label.LedgerID, orderID receipt.OrderID, encoded []byte) *preparedMessage {
	export := messagePool.Get().(*preparedMessage)
	checkStoredValue("held Export", export.Decode(encoded))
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

// loadWaitingOrder first demotes the order if it is pending.
func (l *Ledger) loadWaitingOrder(orderID receipt.OrderID) (waitingOrder, bool) {
	l.maybeDemotePendingOrder(orderID)
	value, found := l.waitingOrders.Get(orderID[:])
	if !found {
		return waitingOrder{}, false
	}
	return decodeWaitingOrder(value), true
}

func decodeWaitingOrder(value []byte) waitingOrder {
	reader := codec.NewReader(value)
	waiting := waitingOrder{missingConfirmCount: reader.ReadUint32(), firstHeight: reader.ReadUvarint()}
	reader.Advance(waiting.sources.DecodeAt(reader.Position()))
	reader.Advance(waiting.exported.DecodeAt(reader.Position()))
	reader.Advance(waiting.missingIssuers.DecodeAt(reader.Position()))
	if missing := &waiting.lastMissing; reader.Len() > 0 {
		reader.ReadInto(missing.transit[:])
		missing.group = inputGroup{label.LedgerID(reader.ReadUint8()), label.LedgerID(reader.ReadUint8()), uint16(reader.ReadUvarint())}
	}
	checkStoredValue("waiting order", reader.Finish())
	return waiting
}

func (l *Ledger) putWaitingOrder(orderID receipt.OrderID, waiting *waitingOrder) {
	buffer := binary.AppendUvarint(binary.BigEndian.AppendUint32(l.valueBuffer[:0], waiting.missingConfirmCount), waiting.firstHeight)
	l.valueBuffer = waiting.missingIssuers.AppendTo(waiting.exported.AppendTo(waiting.sources.AppendTo(buffer)))
	if missing := &waiting.lastMissing; l.rulesVersion >= rulesVersion3 && missing.group.inputCount > 0 {
		buffer = append(append(l.valueBuffer, missing.transit[:]...), byte(missing.group.source), byte(missing.group.issuer))
		l.valueBuffer = codec.AppendCount(buffer, int(missing.group.inputCount))
	}
	l.waitingOrders.Put(orderID[:], l.valueBuffer)
}
