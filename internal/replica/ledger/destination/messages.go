package destination

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxExportBytes lets the evidence of any two Exports that other ledgers have saved fit in a request.
const maxExportBytes = faults.MaxProvableStatementBytes / 2

// IsCompleteExport reports whether export has all that its order's destination needs from its author. Only the source of the first input
// must send every item. The others include the first, which names that source; the settlement checks that they omit none of their own.
func IsCompleteExport(export *message.Message, author label.LedgerID) bool {
	order := &export.Order
	hasItems := order.IsComplete() || order.Header.NamesIssuers() && order.Indexes[0] == 0 && order.Items[0].Inputs[0].Source != author
	return hasItems && order.IsWholeFor(author) && len(export.Labels) == len(export.States) && len(export.States) == block.CountInputs(&order.Order, author)
}

// HandleExport decides an order, or holds the Export until it can.
func (r *Rules) HandleExport(export *block.Message) {
	// The channel's clock never goes back, so an order whose decision was pruned cannot be reopened.
	clock, deadline := r.Channels[export.Author].Clock, export.OrderID.Deadline()
	isAdmissible := clock <= deadline && deadline.Add(-message.MaxLifetime) <= clock
	if export.Order.Header.Destination != r.ID || !isAdmissible || !IsCompleteExport(&export.Message, export.Author) {
		return
	}
	if decided := r.OrderDecisions.GetDecision(&export.OrderID); decided.State != state.DecisionNone {
		if decided.State == state.DecisionRefused {
			r.holdExport(export)
			r.returnHeldExport(heldReturn{orderID: export.OrderID, source: export.Author, reason: decided.Reason})
		}
		return
	}
	var order waitingOrder
	r.loadOrder(&export.OrderID, &order)
	if order.exportedBy.Contains(export.Author) {
		return
	}
	if !order.hasExport() {
		order.firstInput, order.firstSource, order.firstHeight = export.States[0].ID, export.Author, r.Block.Height
		order.isFast, order.requiredIssuers = export.Order.Header.Mode == receipt.ModeFast, r.SelectAwaitedIssuers(&export.Order.Order)
	}
	order.sources = order.sources.Union(export.Order.Sources())
	order.exportedBy.Add(export.Author)
	if export.PrecedesConfirmation { // It may as well precede the Export, which then need not be held.
		order.reservedBy.Add(export.Author)
	}
	r.evaluateOrder(&order, export)
}

func (r *Rules) holdExport(export *block.Message) {
	r.held.HoldStatement(export, export.SenderHeight)
	r.IndexStatement(export)
}

// checkExport returns the reason for refusal that one source's Export gives by itself.
func (r *Rules) checkExport(export *block.Message) message.Reason {
	header := &export.Order.Header
	// A dishonest source could omit itself or an issuer from the labels to pass the trust check, so they are added here.
	ledgers := header.Issuers.Union(label.NewSet(export.Author, r.ID))
	var removed, disputedBy label.Set
	var highestVersion uint64
	for index := range export.States {
		sent := &export.Labels[index]
		highestVersion = max(highestVersion, export.States[index].Version)
		ledgers, removed, disputedBy = ledgers.Union(sent.Ledgers()), removed.Union(sent.Removed), disputedBy.Union(sent.DisputedBy)
	}
	switch {
	case r.Block.Time > header.Deadline:
		return message.ReasonExpired
	case r.IsBeyondHorizon(header.Deadline):
		return message.ReasonClockSkew
	case !header.NamesIssuers():
		return message.ReasonEarlierRelease
	case r.Faulty.Contains(export.Author):
		return message.ReasonSourceFaulty
	case highestVersion > receipt.MaxInputVersion:
		return message.ReasonVersionLimit
	case !ledgers.Union(removed).IsSubsetOf(r.Known):
		return message.ReasonUnknownLedger
	case len(export.Encoded) > maxExportBytes && export.Author != r.ID:
		return message.ReasonLabelsTooLarge
	}
	return r.CheckLabel(header, ledgers, disputedBy)
}

// isUndecided is false past the deadline, when the record of a settlement may be gone.
func (r *Rules) isUndecided(orderID *receipt.OrderID) bool {
	return r.Block.Time <= orderID.Deadline() && !r.IsBeyondHorizon(orderID.Deadline()) && !r.OrderDecisions.HasDecision(orderID)
}

// HandleConfirmExport records that issuer has reserved all its inputs. It can precede every Export.
func (r *Rules) HandleConfirmExport(issuer label.LedgerID, orderID *receipt.OrderID) {
	var order waitingOrder
	r.loadOrder(orderID, &order)
	if order.reservedBy.Contains(issuer) || !order.isStored && !r.isUndecided(orderID) {
		return
	}
	isAwaited := order.listMissingIssuers().Contains(issuer)
	order.reservedBy.Add(issuer)
	if isAwaited {
		r.evaluateOrder(&order, nil)
	} else {
		r.storeOrder(&order)
	}
}

// HandleDecline refuses the order of a source's or an issuer's Decline. An issuer cannot decline a fast order.
func (r *Rules) HandleDecline(decline *block.Message) {
	header, cause := &decline.Order.Header, block.Refusal{Reason: decline.Reason, Issuer: decline.Issuer}
	isFromSource := decline.Order.Sources().Contains(decline.Author)
	if header.Destination != r.ID || header.Mode == receipt.ModeFast && !isFromSource {
		return
	}
	if cause.Reason == message.ReasonIssuerDeclined || !isFromSource && cause.Reason != message.ReasonInvalidItem {
		cause = block.Refusal{Reason: message.ReasonIssuerDeclined, Issuer: decline.Author}
	}
	r.maybeRefuseOrder(&decline.OrderID, cause)
}

// HandleCancel takes an authorized request id to cancel orderID.
func (r *Rules) HandleCancel(id receipt.OrderID, orderID *receipt.OrderID) {
	if r.IsBeyondHorizon(orderID.Deadline()) {
		r.RejectRequest(id, message.ReasonClockSkew)
		return
	}
	r.maybeRefuseOrder(orderID, block.Refusal{Reason: message.ReasonCancelled})
	r.AcknowledgeRequest(id)
}

func (r *Rules) maybeRefuseOrder(orderID *receipt.OrderID, cause block.Refusal) {
	if r.isUndecided(orderID) {
		var order waitingOrder
		r.loadOrder(orderID, &order)
		r.refuseOrder(&order, cause)
	}
}
