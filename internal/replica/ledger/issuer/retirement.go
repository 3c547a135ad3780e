package issuer

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Channels are FIFO, so a ledger's Sealed follows everything that it did with the retired one.
// The orders that a retirement leaves open therefore end by rule, from the registry alone.

// ScheduleRegistryScan follows a seal or a Sealed message. Until the scan is complete, this ledger sends no Sealed.
func (r *Rules) ScheduleRegistryScan() { r.PutSetting(state.SettingRegistryScan, []byte{1}) }

// HasPendingScan reports whether a retirement may still change the registry without a further message.
func (r *Registry) HasPendingScan() bool {
	return r.shared.GetSetting(state.SettingRegistryScan) != nil
}

func (r *Rules) maybeQueueResolution(reserved *reservation) {
	isQueued := len(r.affectedOrders) > 0 && r.affectedOrders[len(r.affectedOrders)-1] == reserved.orderID
	if !r.Retired.IsEmpty() && !isQueued && reserved.namesAnyOf(r.Retired) {
		r.RequireSerialPhase()
		r.affectedOrders = append(r.affectedOrders, reserved.orderID)
	}
}

// HandleRecovered notes the orders that another of their issuers has registered. That counts only once
// this ledger has sealed their destination, so the message needs no proof of the retirement.
func (r *Rules) HandleRecovered(recovered *block.Message) {
	for orderID := range slices.Chunk(recovered.OrderIDs, state.OrderIDSize) {
		reserved := r.peekReservation((*receipt.OrderID)(orderID))
		keepers := block.SelectKeepingIssuers(reserved.issuers, reserved.destination, reserved.mode)
		if reserved.isComplete() && !reserved.isRecovered && keepers.Contains(recovered.Author) {
			r.loadReservation(&reserved.orderID)
			reserved.isRecovered, reserved.isModified = true, true
			r.maybeQueueResolution(reserved)
		}
	}
}

// NeedsResolution reports whether ResolveRetirements may have work.
func (r *Rules) NeedsResolution() bool { return len(r.affectedOrders) > 0 || r.HasPendingScan() }

// DeferResolution leaves that work to a scan in the next block, because only replicated state may outlast a block.
func (r *Rules) DeferResolution() {
	r.affectedOrders = r.affectedOrders[:0]
	r.ScheduleRegistryScan()
	r.DeferWork(state.TimerNextBlock, nil)
}

// ResolveRetirements ends the open orders that it can, within the block's budget.
func (r *Rules) ResolveRetirements() {
	if r.HasPendingScan() {
		r.PutSetting(state.SettingRegistryScan, nil)
		r.scanRegistry()
		r.retryReadySteps() // The queue must not outlast the block.
	}
	for index := 0; index < len(r.affectedOrders) && r.continuesResolution(); index++ {
		r.resolveOrder(r.affectedOrders[index])
	}
	r.affectedOrders = r.affectedOrders[:0]
	r.recovered.SendLists(r.Context, message.KindRecovered, true)
}

// continuesResolution charges one record. Past the budget it leaves the rest to another scan.
func (r *Rules) continuesResolution() bool {
	r.ChargeWork(block.RecordWorkBytes)
	if r.IsOverBudget() {
		r.ScheduleRegistryScan()
	}
	return !r.IsOverBudget()
}

// scanRegistry selects only the records that a rule changes, so that each scan makes progress.
func (r *Rules) scanRegistry() {
	if r.Retired.IsEmpty() {
		return
	}
	namesRetired := func(value []byte) bool { return r.Retired.Contains(label.LedgerID(value[0])) }
	for _, orderID := range state.SelectKeys(r.settlements, namesRetired) {
		if !r.continuesResolution() {
			return
		}
		r.forwardSettlement((*receipt.OrderID)(orderID))
	}
	for _, key := range state.SelectKeys(r.relayedSteps, namesRetired) {
		r.relayedSteps.Delete(key) // The author's own copy never arrives.
	}
	r.resolveEarlierDigests()
	r.FlushReservation()
	var candidate reservation
	for _, orderID := range state.SelectKeys(r.reservations, func(value []byte) bool {
		candidate.decode(value)
		return r.canRecover(&candidate) || slices.ContainsFunc(candidate.inputs, func(input reservedInput) bool {
			return r.isPresumedReturned(&candidate, &input) || r.isStranded(&candidate, &input)
		})
	}) {
		r.affectedOrders = append(r.affectedOrders, receipt.OrderID(orderID))
	}
}

// forwardSettlement tells the other issuers of a kept settlement, which the retired destination may not have sent them.
func (r *Rules) forwardSettlement(orderID *receipt.OrderID) {
	if value, found := r.settlements.Get(orderID[:]); found {
		r.recovered.AddOrder(r.Context, state.DecodeSet(value[1:]), orderID)
		r.settlements.Delete(orderID[:])
	}
}

func (r *Rules) resolveOrder(orderID receipt.OrderID) {
	reserved := r.loadReservation(&orderID)
	if r.canRecover(reserved) {
		reserved.isRecovered, reserved.isModified = false, true
		if r.settleReservation(reserved) {
			// The issuer that has sent the settlement may be retired before the others have it.
			r.forwardSettlement(&orderID)
		}
	}
	for index := range reserved.inputs {
		if input := &reserved.inputs[index]; r.isPresumedReturned(reserved, input) {
			r.returnInput(reserved, input)
		}
	}
	r.retryReadySteps() // A Restore that has overtaken its Return applies now.
	reserved = r.loadReservation(&orderID)
	reserved.inputs = slices.DeleteFunc(reserved.inputs, func(input reservedInput) bool {
		isStranded := r.isStranded(reserved, &input)
		if isStranded && r.loadEntry(&input.id, &r.entry) {
			r.setEntryPhase(&r.entry, entryStranded)
			reserved.isModified = true
		}
		return isStranded
	})
}

func (r *Rules) canRecover(reserved *reservation) bool {
	return reserved.isRecovered && r.Retired.Contains(reserved.destination)
}

func (r *Rules) isPresumedReturned(reserved *reservation, input *reservedInput) bool {
	return input.phase != inputReturning && r.canPresumeReturn(input.source, reserved.destination, reserved.issuers)
}

func (r *Rules) isStranded(reserved *reservation, input *reservedInput) bool {
	return input.phase == inputReturning && r.isRestoreImpossible(input.source, reserved.destination)
}

// canPresumeReturn reports whether no settlement of an input from source can arrive any more.
func (r *Registry) canPresumeReturn(source, destination label.LedgerID, issuers label.Set) bool {
	if !r.shared.Retired.Contains(destination) {
		return r.shared.HasSealed(destination, source)
	}
	// An issuer forwards what it has from a retired one before it seals that one.
	remaining := issuers.Subtract(r.shared.Retired).Subtract(label.NewSet(r.shared.ID))
	for retired := range issuers.Intersect(r.shared.Retired).Union(label.NewSet(destination)).All() {
		if !remaining.IsSubsetOf(r.shared.GetSealSenders(retired)) {
			return false
		}
	}
	return true
}

// isRestoreImpossible reports whether source is retired, or has dropped the inputs that it had exported to destination.
func (r *Registry) isRestoreImpossible(source, destination label.LedgerID) bool {
	return r.shared.Retired.Contains(source) || r.shared.HasSealed(source, destination)
}

func (e *entry) isStranded(retired label.Set) bool {
	return e.phase == entryStranded || e.phase == entryResting && retired.Contains(e.state.Controller)
}

// HandleReclaim replaces this issuer's share of each stranded one of ids by a confirmed receipt here, and skips the others.
func (r *Rules) HandleReclaim(id receipt.OrderID, ids []receipt.ID, signature *receipt.Signature) {
	for index := range ids {
		r.entries.PrefetchRecord(ids[index][:])
	}
	r.Store.FinishPrefetches()
	created := state.Record{Label: label.New(r.ID), HasOwnSlot: true}
	// An entry does not name the receipt's earlier controllers.
	created.Label.Removed = r.Known.Subtract(label.NewSet(r.ID))
	event := message.Event{Kind: message.EventReclaimed, ID: id, Ledgers: created.Label.Removed}
	r.views = r.views[:0]
	var shared []message.ReceiptView
	for index := range ids {
		if !r.loadEntry(&ids[index], &r.entry) || !r.entry.isStranded(r.Retired) {
			continue
		}
		stranded := &r.entry.state
		replacement := reclaim.DeriveState(stranded, r.entry.computeDigest(), r.ID, signature)
		if r.HasAnyRecord(replacement.ID) {
			continue
		}
		if len(stranded.Backing) > 1 {
			shared = append(shared, message.ReceiptView{Status: message.StatusActive, State: stranded.Clone(), Label: label.New(stranded.Controller)})
		}
		r.entries.DeleteRecord(stranded.ID[:])
		r.createReceipt(&created, &replacement)
		input := message.NewSettledInput(stranded)
		input.FirstOutput, input.OutputCount = len(event.Inputs), 1
		event.Inputs = append(event.Inputs, input)
	}
	if len(shared) > 0 { // Their owners cannot tell from the replacements what they have not got back.
		r.EmitEvent(&message.Event{Kind: message.EventStranded, Receipts: shared})
	}
	event.Receipts = r.views
	r.CompleteRequest(&event)
}
