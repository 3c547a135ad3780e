package destination

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReturnRetries keeps a Return for about two hours for an issuer that the manifest lacks. An
// issuer that is admitted later gets it from the source, by relay.
const maxReturnRetries = 15

// heldReturn is the argument of a state.TimerHeldReturn: a refused Export that stays held until its Returns are sent.
type heldReturn struct {
	orderID    receipt.OrderID
	source     label.LedgerID
	reason     message.Reason
	retryCount byte
	// receivers have not been sent the Return. The set is empty until the Export is first loaded.
	receivers label.Set
}

func (h *heldReturn) encode() []byte {
	return h.receivers.AppendTo(append([]byte{byte(h.source), byte(h.reason), h.retryCount}, h.orderID[:]...))
}

func decodeHeldReturn(argument []byte) heldReturn {
	return heldReturn{
		source: label.LedgerID(argument[0]), reason: message.Reason(argument[1]), retryCount: argument[2],
		orderID: receipt.OrderID(argument[3:]), receivers: state.DecodeSet(argument[3+state.OrderIDSize:]),
	}
}

// HandleHeldReturn handles a state.TimerHeldReturn.
func (r *Rules) HandleHeldReturn(argument []byte) { r.returnHeldExport(decodeHeldReturn(argument)) }

// returnHeldExport sends the Returns that the block's budget and the manifest allow, and sets a timer for the others.
// Nothing would acknowledge the outbox of an invented issuer.
func (r *Rules) returnHeldExport(held heldReturn) {
	if r.IsOverBudget() {
		r.DeferStatement(held.source, state.TimerHeldReturn, held.encode())
		return
	}
	key := block.MakeHeldKey(&held.orderID, held.source)
	if value, found := r.unsentReturns.Get(key[:]); found { // After RetryHeldReturns, another timer may have sent some.
		held.receivers = decodeHeldReturn(value).receivers
	}
	if held.receivers.IsEmpty() || held.receivers.Contains(held.source) || held.receivers.Intersects(r.Known) {
		held.receivers = r.sendHeldReturns(&held)
	}
	switch {
	case held.receivers.Intersects(r.Known):
		r.unsentReturns.Put(key[:], held.encode())
		r.DeferStatement(held.source, state.TimerHeldReturn, held.encode())
	case held.receivers.IsEmpty() || held.retryCount == maxReturnRetries || r.Faulty.Contains(held.source):
		r.held.DeleteStatement(&held.orderID, held.source)
		r.unsentReturns.Delete(key[:])
	default:
		due := r.Block.Time.Add(state.DeadlineResolution << held.retryCount)
		held.retryCount++
		r.unsentReturns.Put(key[:], held.encode())
		r.Deadlines.AddTimer(due, state.TimerHeldReturn, held.encode())
	}
}

// RetryHeldReturns queues the Returns that wait for the admitted issuers, so that no Sealed overtakes them.
func (r *Rules) RetryHeldReturns(admitted label.Set) {
	for _, key := range state.SelectKeys(r.unsentReturns, func(value []byte) bool { return decodeHeldReturn(value).receivers.Intersects(admitted) }) {
		if value, found := r.unsentReturns.Get(key); found {
			held := decodeHeldReturn(value)
			r.DeferStatement(held.source, state.TimerHeldReturn, held.encode())
		}
	}
}

// sendHeldReturns returns the remaining receivers. The source is the last, so that no issuer disputes its Restore.
func (r *Rules) sendHeldReturns(held *heldReturn) (remaining label.Set) {
	export := r.held.LoadStatement(r.Context, &held.orderID, held.source)
	if export == nil {
		return remaining
	}
	defer export.Release()
	source := label.NewSet(held.source)
	remaining = held.receivers
	if remaining.IsEmpty() {
		remaining = export.Issuers.Union(source)
	}
	returned := message.Message{Kind: message.KindReturn, OrderID: export.OrderID, Order: export.Order, States: export.States, Reason: held.reason}
	if !export.Order.Header.NamesIssuers() {
		returned.Reason = held.reason.MapToVersion1()
	}
	issuers, previousBudget := remaining.Intersect(r.Known).Subtract(source).Members(), r.GetRemainingBudget()
	receivers := label.NewSet(issuers[:min(len(issuers), max(1, previousBudget/len(export.EncodedOrder())))]...)
	r.SendToIssuers(receivers, &returned, export.EncodedOrder(), nil)
	if receivers.Len() == len(issuers) && remaining.Contains(held.source) {
		receivers.Add(held.source)
		r.SendStatement(held.source, &returned, export.EncodedOrder(), true)
	}
	r.MaybeChargeFaultyBytes(held.source, previousBudget-r.GetRemainingBudget())
	return remaining.Subtract(receivers)
}
