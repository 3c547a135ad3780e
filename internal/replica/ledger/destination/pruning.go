package destination

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// decideOrder records the decision on an order that the sources in exportedBy have exported.
func (r *Rules) decideOrder(orderID *receipt.OrderID, decided state.Decision, exportedBy label.Set) {
	decided.Height = r.Block.Height
	// A group keeps one source and no reason.
	isGrouped := decided.State == state.DecisionSettled && exportedBy.Len() == 1 &&
		r.MaybeGroupDecision(&r.OrderDecisions, state.TimerOrderGroup, orderID, decided, exportedBy.First())
	if !isGrouped {
		r.putIndividualDecision(orderID, decided, exportedBy)
	}
}

func (r *Rules) putIndividualDecision(orderID *receipt.OrderID, decided state.Decision, exportedBy label.Set) {
	r.OrderDecisions.PutIndividualDecision(orderID, decided)
	r.valueBuffer = exportedBy.AppendTo(append(r.valueBuffer[:0], orderID[:]...))
	r.Retention.AddTimer(orderID.Deadline(), state.TimerOrderDecision, r.valueBuffer)
}

// canReopenOrder reports whether HandleExport may yet accept an order with deadline from source.
func (r *Rules) canReopenOrder(source label.LedgerID, deadline receipt.Timestamp) bool {
	return r.Channels[source].Clock <= deadline && !r.Retired.Contains(source)
}

// PruneDecisionGroup handles a state.TimerOrderGroup. A decision that is still needed
// gets an individual record, so that a silent source retains only its own.
func (r *Rules) PruneDecisionGroup(argument []byte) {
	r.MaybePruneDecisionGroup(&r.OrderDecisions, state.TimerOrderGroup, argument, func(id receipt.OrderID, decided state.Decision, source label.LedgerID) {
		if r.canReopenOrder(source, id.Deadline()) {
			r.putIndividualDecision(&id, decided, label.NewSet(source))
		}
	})
}

// MaybePruneDecision handles a state.TimerOrderDecision. It deletes the decision once no source that exported can reopen the order.
func (r *Rules) MaybePruneDecision(argument []byte) {
	orderID := (*receipt.OrderID)(argument)
	for source := range state.DecodeSet(argument[state.OrderIDSize:]).All() {
		if r.canReopenOrder(source, orderID.Deadline()) {
			r.retryPruning(orderID, state.TimerOrderDecision, argument)
			return
		}
	}
	r.OrderDecisions.DeleteIndividualDecision(orderID[:])
}

// retryPruning sets a timer again, with exponential backoff from the order's deadline.
func (r *Rules) retryPruning(orderID *receipt.OrderID, kind state.TimerKind, argument []byte) {
	r.Retention.AddTimer(r.Block.Time.Add(min(r.Block.Time.Sub(orderID.Deadline()), message.MaxLifetime)), kind, argument)
}

// maybeScheduleForget takes a settled order. Its issuers keep the settlement, to tell each other of it if this ledger is retired.
func (r *Rules) maybeScheduleForget(orderID *receipt.OrderID, header *receipt.OrderHeader) {
	if issuers := block.SelectKeepingIssuers(header.Issuers, r.ID, header.Mode); !issuers.IsEmpty() {
		r.valueBuffer = issuers.AppendTo(binary.BigEndian.AppendUint64(append(r.valueBuffer[:0], orderID[:]...), r.Block.Height))
		r.Retention.AddTimer(orderID.Deadline(), state.TimerForget, r.valueBuffer)
	}
}

// MaybeForgetOrder handles a state.TimerForget. The reply to a later Probe shows that an issuer has applied the Settle.
// One Probe covers all the orders that have settled until then, so it is rare under load.
func (r *Rules) MaybeForgetOrder(argument []byte) {
	orderID, settledHeight := (*receipt.OrderID)(argument), binary.BigEndian.Uint64(argument[state.OrderIDSize:])
	issuers, isAcknowledged := state.DecodeSet(argument[state.OrderIDSize+state.HeightSize:]).Subtract(r.Retired), true
	for issuer := range issuers.All() {
		if r.GetRepliedHeight(issuer) <= settledHeight {
			isAcknowledged = false
			r.MaybeSendProbe(issuer, settledHeight+1, false)
		}
	}
	if isAcknowledged {
		r.forgotten.AddOrder(r.Context, issuers, orderID)
	} else {
		r.retryPruning(orderID, state.TimerForget, argument)
	}
}

// SendForgets follows the block's timers.
func (r *Rules) SendForgets() { r.forgotten.SendLists(r.Context, message.KindForget, false) }
