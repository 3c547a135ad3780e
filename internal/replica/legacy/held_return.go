package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReturnRetries keeps a Return for about two hours for an issuer that the manifest lacks. An
// issuer that is admitted later gets it from the source, by relay.
const maxReturnRetries = 15

// heldReturn is the argument of a timerHeldReturn: a refused Export that stays in heldExports until its Returns are sent.
type heldReturn struct {
	orderID    receipt.OrderID
	source     label.LedgerID
	reason     message.Reason
	retryCount byte
	// receivers have not been sent the Return. The set is empty until the Export is first loaded.
	receivers label.Set
}

func (r *heldReturn) encode() []byte {
	return r.receivers.AppendTo(append([]byte{byte(r.source), byte(r.reason), r.retryCount}, r.orderID[:]...))
}

func decodeHeldReturn(argument []byte) heldReturn {
	return heldReturn{
		source: label.LedgerID(argument[0]), reason: message.Reason(argument[1]), retryCount: argument[2],
		orderID: receipt.OrderID(argument[3:]), receivers: decodeSet(argument[3+orderIDSize:]),
	}
}

// returnHeldExport sends the Returns that the block's budget and the manifest allow, and sets a timer for the others.
// Nothing would acknowledge the outbox of an invented issuer.
func (l *Ledger) returnHeldExport(held heldReturn) {
	if l.isOverBudget() {
		l.deferStatement(held.source, timerHeldReturn, held.encode())
		return
	}
	key := makeHeldExportKey(&held.orderID, held.source)
	if value, found := l.unsentReturns.Get(key[:]); found { // After retryHeldReturns, another timer may have sent some.
		held.receivers = decodeHeldReturn(value).receivers
	}
	if held.receivers.IsEmpty() || held.receivers.Contains(held.source) || held.receivers.Intersects(l.knownLedgers) {
		held.receivers = l.sendHeldReturns(&held)
	}
	switch {
	case held.receivers.Intersects(l.knownLedgers):
		l.unsentReturns.Put(key[:], held.encode())
		l.deferStatement(held.source, timerHeldReturn, held.encode())
	case held.receivers.IsEmpty() || held.retryCount == maxReturnRetries || l.faulty.Contains(held.source):
		l.heldExports.Delete(key[:])
		l.unsentReturns.Delete(key[:])
	default:
		due := l.block.Time.Add(deadlineResolution << held.retryCount)
		held.retryCount++
		l.unsentReturns.Put(key[:], held.encode())
		l.deadlines.addTimer(due, timerHeldReturn, held.encode())
	}
}

// retryHeldReturns queues the Returns that wait for the admitted issuers, so that no Sealed overtakes them.
func (l *Ledger) retryHeldReturns(admitted label.Set) {
	for _, key := range selectKeys(l.unsentReturns, func(value []byte) bool { return decodeHeldReturn(value).receivers.Intersects(admitted) }) {
		if value, found := l.unsentReturns.Get(key); found {
			held := decodeHeldReturn(value)
			l.deferStatement(held.source, timerHeldReturn, held.encode())
		}
	}
}

// sendHeldReturns returns the remaining receivers. The source is the last, so that no issuer disputes its Restore.
func (l *Ledger) sendHeldReturns(held *heldReturn) (remaining label.Set) {
	source := label.NewSet(held.source)
	exports := l.loadHeldExports(held.orderID, source)
	defer releaseHeldExports(exports)
	if len(exports) == 0 {
		return remaining
	}
	export := exports[0].preparedMessage
	remaining = held.receivers
	if remaining.IsEmpty() {
		remaining = export.issuers.Union(source)
	}
	issuers := remaining.Intersect(l.knownLedgers).Subtract(source).Members()
	receivers := label.NewSet(issuers[:min(len(issuers), max(1, (maxPhaseWorkBytes-l.workBytes)/len(export.EncodedOrder())))]...)
	if receivers.Len() == len(issuers) {
		receivers = receivers.Union(remaining.Intersect(source))
	}
	previousWorkBytes := l.workBytes
	l.sendReturn(export, held.reason, receivers)
	l.maybeChargeFaultyBytes(held.source, l.workBytes-previousWorkBytes)
	return remaining.Subtract(receivers)
}

// sendReturn takes the source or issuers of export as receivers.
func (l *Ledger) sendReturn(export *preparedMessage, reason message.Reason, receivers label.Set) {
	returned := message.Message{Kind: message.KindReturn, Order: export.Order, States: export.States, Reason: reason.MapToVersion1()}
	if receivers.Contains(export.Author) {
		l.sendMessage(export.Author, &returned, true)
	}
	l.sendToIssuers(&returned, nil, receivers.Subtract(label.NewSet(export.Author)), false)
}

// returnLateExport answers an Export of an order that is already refused.
func (l *Ledger) returnLateExport(export heldExport, reason message.Reason) {
	if l.rulesVersion < rulesVersion3 {
		l.indexStatement(export.preparedMessage)
		l.sendReturn(export.preparedMessage, reason, export.issuers.Union(label.NewSet(export.Author)))
		return
	}
	l.holdExport(export)
	l.returnHeldExport(heldReturn{orderID: export.OrderID, source: export.Author, reason: reason})
}

// returnHeldExports answers and deletes the held Exports of a refused order.
func (l *Ledger) returnHeldExports(orderID receipt.OrderID, waiting *waitingOrder, reason message.Reason) {
	if l.rulesVersion < rulesVersion3 {
		exports := l.loadHeldExports(orderID, waiting.exported)
		for _, export := range exports {
			l.sendReturn(export.preparedMessage, reason, export.issuers.Union(label.NewSet(export.Author)))
		}
		releaseHeldExports(exports)
		l.deleteHeldExports(orderID, waiting)
		return
	}
	if !waiting.exported.IsEmpty() {
		l.unpinHeight(waiting.firstHeight)
	}
	for source := range waiting.exported.All() {
		l.returnHeldExport(heldReturn{orderID: orderID, source: source, reason: reason})
	}
}
