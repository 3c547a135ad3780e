package source

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxExportLabelEntries keeps an Export within proof.MaxDeliveryBytes. Only a
// network of over 64 ledgers can reach it.
const maxExportLabelEntries = 64 * receipt.MaxInputs

// HandleOrder exports all of this source's inputs of an encoded order request, or none. selector has the hashes of a basket's items.
func (r *Rules) HandleOrder(orderID *receipt.OrderID, encoded []byte, selector *receipt.ItemSelector) {
	state.CheckStoredValue("order", r.request.Parse(encoded))
	order := &r.request.Order
	cause, isUndecided := r.checkOrder(orderID, order)
	if isUndecided {
		r.HasUndecidedOrder = true // The replica that has its client proposes it again.
		return
	}
	r.OwnerKeys = indexkey.AppendRequestOwnerKeys(r.OwnerKeys, &r.request)
	if cause.IsSet() {
		r.rejectOrder(orderID, order, cause)
		return
	}
	destination := order.Header.Destination
	r.openExport(orderID, order, r.inputs)
	r.DecideRequest(orderID, state.DecisionExported, message.ReasonNone)
	r.scheduleTick(destination, orderID.Deadline())
	r.labels, r.versions = r.labels[:0], r.versions[:0]
	for index := range r.inputs {
		input := &r.inputs[index]
		r.labels, r.versions = append(r.labels, input.Label), append(r.versions, message.ReceiptVersion{ID: input.State.ID, Version: input.State.Version})
	}
	r.EmitEvent(&message.Event{Kind: message.EventExported, ID: *orderID, Ledger: destination, Versions: r.versions})

	if order.Header.Issuers.Contains(r.ID) && !order.IsSingleTransfer() {
		r.IndexNewIDs(orderID, order)
	}

	export := &message.Message{
		Kind: message.KindExport, OrderID: *orderID, Order: receipt.PartialOrder{Order: *order},
		States: r.states, Labels: r.labels, Signatures: r.selectSignatures(order, r.request.Signatures),
	}
	if len(order.Items) > 1 && order.Items[0].Inputs[0].Source != r.ID {
		r.sendOwnItems(*export, *selector)
	} else {
		r.encodedOrder = export.Order.AppendWithStates(r.encodedOrder[:0], r.states)
		r.SendStatement(destination, export, r.encodedOrder, true)
	}
	export.Labels = nil
	r.SendToIssuers(block.CollectIssuers(r.states).Subtract(label.NewSet(destination)), export, r.encodedOrder, selector)
}

// sendOwnItems sends the destination export with only the first item and those of this source. The first item's source sends all.
func (r *Rules) sendOwnItems(export message.Message, selector receipt.ItemSelector) {
	indexes := make([]int, 1, 1+len(r.inputs))
	for index := range r.inputs {
		if item := r.inputs[index].Outgoing.Position.Item; item != indexes[len(indexes)-1] {
			indexes = append(indexes, item)
		}
	}
	selector.Order = &r.request.Order
	export.Order = selector.SelectItems(indexes)
	r.SendMessage(export.Order.Header.Destination, &export, true)
}

// checkOrder fills r.inputs and r.states with this source's inputs as they would be after the export.
func (r *Rules) checkOrder(orderID *receipt.OrderID, order *receipt.Order) (cause block.Refusal, isUndecided bool) {
	header := &order.Header
	switch {
	case !header.NamesIssuers():
		cause.Reason = message.ReasonEarlierRelease
	case r.Faulty.Contains(header.Destination):
		cause.Reason = message.ReasonDestinationFaulty
	case r.Block.Unresponsive.Contains(header.Destination):
		cause.Reason = message.ReasonDestinationUnresponsive
	default:
		cause.Reason = r.loadInputs(orderID, order)
	}
	if cause.IsSet() {
		return cause, false
	}
	// An issuer's registry has every confirmed input, so it declines no honest Export. A fast order of one input can
	// do without that, because it is registered or undone as a whole.
	var confirmingIssuers label.Set
	for index := 0; (header.Mode != receipt.ModeFast || len(r.inputs) > 1) && index < len(r.inputs); index++ {
		confirmingIssuers = confirmingIssuers.Union(r.inputs[index].PendingIssuers)
	}
	cause = r.CheckAwaitedIssuers(r.SelectAwaitedIssuers(order).Union(confirmingIssuers))
	return cause, !cause.IsSet() && !confirmingIssuers.IsEmpty()
}

func (r *Rules) loadInputs(orderID *receipt.OrderID, order *receipt.Order) message.Reason {
	header, inputCount, entryCount := &order.Header, order.InputCount(), 0
	if inputCount > 1 {
		r.prefetchInputs(order)
	}
	r.inputs, r.states = r.inputs[:0], r.states[:0]
	for position, input := range order.Inputs {
		if input.Source != r.ID {
			continue
		}
		r.inputs = state.ExtendSlice(r.inputs)
		loaded, item := &r.inputs[len(r.inputs)-1], &order.Items[position.Item]
		if reason := r.LoadActiveInput(input, loaded); reason != message.ReasonNone {
			return reason
		}
		if reason := r.Manifest.CheckTerms(header, item, position.Index, &loaded.State, r.Block.Time); reason != message.ReasonNone {
			return reason
		}
		if r.IsSuspended(&input.Owner, r.Block.Time) && input.HasSigner(input.Owner) {
			return message.ReasonFrozen
		}
		loaded.Label.AddEdge(r.ID, header.Destination)
		loaded.IsOutgoing, loaded.Outgoing = true, state.OutgoingInput{OrderID: *orderID, Destination: header.Destination, Position: position}
		r.states, entryCount = append(r.states, loaded.State), entryCount+loaded.Label.Size()
		switch reason := r.CheckLabel(header, loaded.Label.Ledgers(), loaded.Label.DisputedBy); {
		case reason != message.ReasonNone:
			return reason
		case loaded.PendingIssuers.Contains(r.ID):
			// Only a destination that has both settled and returned an order leaves an issuer a copy that its own registry lacks.
			return message.ReasonNotConfirmed
		case entryCount > maxExportLabelEntries:
			return message.ReasonLabelsTooLarge
		}
	}
	if !block.CollectIssuers(r.states).IsSubsetOf(header.Issuers) || len(r.states) == inputCount && !header.HasIssuersOf(r.states) {
		return message.ReasonInvalidItem
	}
	return message.ReasonNone
}

func (r *Rules) prefetchInputs(order *receipt.Order) {
	for _, input := range order.Inputs {
		if input.Source == r.ID {
			r.Receipts.PrefetchRecord(input.ID[:])
		}
	}
	r.Store.FinishPrefetches()
}

// selectSignatures removes the signatures that this source's inputs do not need. Otherwise each
// source of a swap would repeat those of all the others.
func (r *Rules) selectSignatures(order *receipt.Order, signatures []message.OwnerSignature) []message.OwnerSignature {
	if len(signatures) == 1 {
		return signatures
	}
	isNeeded := map[receipt.PublicKey]bool{}
	for _, input := range order.Inputs {
		for key := range input.Signers {
			isNeeded[*key] = isNeeded[*key] || input.Source == r.ID
		}
	}
	return slices.DeleteFunc(signatures, func(signature message.OwnerSignature) bool { return !isNeeded[signature.Owner] })
}

func (r *Rules) rejectOrder(orderID *receipt.OrderID, order *receipt.Order, cause block.Refusal) {
	hasOtherSources := order.Sources().Len() > 1
	if hasOtherSources {
		r.SendDecline(orderID, &receipt.PartialOrder{Order: *order}, cause)
	}
	r.DecideRequest(orderID, state.DecisionRejected, cause.Reason)
	// A ledger emits one outcome event per order. If it has sent a Decline to itself, its
	// destination role emits the refusal, so the source role emits nothing.
	if !hasOtherSources || order.Header.Destination != r.ID {
		r.EmitEvent(cause.MakeEvent(message.EventRejected, orderID))
	}
}

// scheduleTick makes the destination's channel clock pass deadline, so that it
// can prune its decision. The clock of the channel to oneself is the block time.
func (r *Rules) scheduleTick(destination label.LedgerID, deadline receipt.Timestamp) {
	previous := r.Channels[destination].TickAfter
	if destination == r.ID || deadline <= previous {
		return
	}
	if previous == 0 {
		r.RequireSerialPhase() // Each partition would set a timer.
		r.Retention.AddTimer(deadline, state.TimerTick, []byte{byte(destination)})
	}
	r.ModifyChannel(destination).TickAfter = deadline
}

// MaybeSendTick handles a state.TimerTick.
func (r *Rules) MaybeSendTick(destination label.LedgerID) {
	if tickAfter := r.Channels[destination].TickAfter; r.Block.Time <= tickAfter {
		r.Retention.AddTimer(tickAfter, state.TimerTick, []byte{byte(destination)})
		return
	}
	r.ModifyChannel(destination).TickAfter = 0
	r.SendMessage(destination, &message.Message{Kind: message.KindTick}, false)
}
