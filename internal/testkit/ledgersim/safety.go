package ledgersim

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// observations is the state of the checks. No rule reads it.
type observations struct {
	outcomes    *soundness.OrderChecker
	genuineness *soundness.Checker
	ordersByID  map[receipt.OrderID]*knownOrder
	// views has each ledger's live receipts after its last block.
	views [ledgerCount][]liveReceipt
	// controllers has, for each state that an honest ledger has stored, the ledgers that it has passed since the last dishonest one.
	controllers map[receipt.Digest]label.Set
	// confirmedVersions has the highest version that each ledger has shown as confirmed by an honest issuer.
	confirmedVersions map[receiptSlot]uint64
	// unconfirmedCopies has the label's ledgers for each slot whose last state has arrived unconfirmed.
	unconfirmedCopies map[receiptSlot]label.Set
	redeemedUnits     [ledgerCount]uint64
	declaredFaulty    label.Set
}

type liveReceipt struct {
	message.ReceiptView
	digest receipt.Digest
}

type receiptSlot struct {
	controller label.LedgerID
	id         receipt.ID
	issuers    label.Set
}

func makeObservations() observations {
	return observations{
		outcomes: soundness.NewOrderChecker(prooftest.Network), genuineness: soundness.NewChecker(), ordersByID: map[receipt.OrderID]*knownOrder{},
		controllers: map[receipt.Digest]label.Set{}, confirmedVersions: map[receiptSlot]uint64{}, unconfirmedCopies: map[receiptSlot]label.Set{},
	}
}

// observeBlock passes the effects of a block to the checkers and the clients.
func (w *world) observeBlock(id label.LedgerID, events []message.Event, output *blockOutput) {
	if w.dishonest.Contains(id) {
		return
	}
	for _, encoded := range slices.Concat(output.messages[:]...) {
		w.coverage["message."+wire.PeekKind(encoded).String()]++
		w.requireNoError(w.outcomes.ObserveMessage(id, encoded))
	}
	for index := range events {
		event := &events[index]
		w.coverage["event."+event.Kind.String()]++
		w.requireNoError(w.outcomes.ObserveEvent(id, w.nodes[id].blockTime, event))
		order := w.ordersByID[event.ID]
		switch event.Kind {
		case message.EventSettled:
			w.genuineness.RecordSettlement(event.ID)
			w.countTerms(order)
			for index, input := range event.Inputs {
				w.observeCopy(id, &order.Inputs[index], &event.Receipts[input.FirstOutput])
			}
		case message.EventRedeemed:
			w.redeemedUnits[id] |= event.Receipts[0].State.Backing.Total()
		case message.EventRestored:
			for index := range event.Receipts {
				w.observeCopy(id, &event.Receipts[index].State, &event.Receipts[index])
			}
		case message.EventReclaimed:
			w.genuineness.RecordReclaim(event)
		case message.EventRefused:
			w.coverage["refusal."+event.Reason.String()]++
			w.checkCancellation(order, event)
		default:
		}
		w.observeStoredStates(id, order, event)
		if order != nil {
			order.events[id] = append(order.events[id], event)
		}
	}
}

// observeCopy notes whether ledger id has saved or restored input without its issuers' confirmation.
func (w *world) observeCopy(id label.LedgerID, input *receipt.State, output *message.ReceiptView) {
	slot := receiptSlot{id, input.ID, input.Backing.Issuers()}
	delete(w.unconfirmedCopies, slot)
	if !output.Confirmed {
		w.unconfirmedCopies[slot] = output.Label.Ledgers()
	}
}

// observeStoredStates checks that no read can show a state twice, or a confirmed state and then an earlier one.
func (w *world) observeStoredStates(id label.LedgerID, order *knownOrder, event *message.Event) {
	if !slices.Contains([]message.EventKind{message.EventIssued, message.EventSettled, message.EventRestored, message.EventReclaimed}, event.Kind) {
		return
	}
	for index := range event.Receipts {
		state := &event.Receipts[index].State
		w.requireNoError(w.genuineness.CheckKind(state))
		digest := state.Digest()
		if _, found := w.controllers[digest]; found {
			w.requireNoError(soundness.CausalReads.Errorf("ledger %d has stored version %d of receipt %v again", id, state.Version, state.ID))
		}
		if version, found := w.confirmedVersions[receiptSlot{id, state.ID, state.Backing.Issuers()}]; found && state.Version <= version && w.isGenuine(state) {
			w.requireNoError(soundness.CausalReads.Errorf("ledger %d has stored version %d of receipt %v after the confirmed version %d", id, state.Version, state.ID, version))
		}
		w.controllers[digest] = label.NewSet(id)
		if order != nil {
			w.controllers[digest] = w.controllers[digest].Union(w.listEarlierControllers(order, state))
		}
	}
}

// isGenuine reports whether state could be real: it has only units that its issuers have issued.
func (w *world) isGenuine(state *receipt.State) bool {
	return !slices.ContainsFunc(state.Backing, func(share receipt.Share) bool { return share.Quantity > allUnits })
}

// listEarlierControllers returns those of the inputs that have produced output. A dishonest source can erase the earlier ones.
func (w *world) listEarlierControllers(order *knownOrder, output *receipt.State) (controllers label.Set) {
	for itemIndex, item := range order.Request.Order.Items {
		for _, input := range item.Inputs {
			isProducer := input.ID == output.ID
			for outputIndex := 0; item.Type != receipt.Transfer && outputIndex < item.OutputCount(); outputIndex++ {
				isProducer = isProducer || item.DeriveOutputID(order.ID, &order.Request.Order.Header, receipt.Position{Item: itemIndex, Index: outputIndex}) == output.ID
			}
			if isProducer {
				controllers = controllers.Union(w.controllers[input.Digest]).Union(label.NewSet(input.Source))
			}
		}
	}
	return controllers
}

// checkSafety follows every block of ledger id. A retired ledger counts as dishonest in a label.
func (w *world) checkSafety(id label.LedgerID, events []message.Event) {
	previous := w.views[id]
	w.views[id] = nil
	w.nodes[id].ScanReceipts(0, func(scanned *message.ReceiptView) bool {
		view := liveReceipt{*scanned, scanned.State.Digest()}
		view.State, view.Label = scanned.State.Clone(), scanned.Label.Clone()
		w.views[id] = append(w.views[id], view)
		return true
	})
	slices.SortFunc(w.views[id], func(a, b liveReceipt) int { return slices.Compare(a.digest[:], b.digest[:]) })
	if !w.dishonest.Contains(id) {
		w.checkLabels(id)
		w.checkRemovals(id, previous, events)
		w.checkAccusations(id)
		w.checkOneController()
	}
	w.answerWatches(id)
}

func (w *world) checkLabels(id label.LedgerID) {
	for _, view := range w.views[id] {
		graph := view.Label.Ledgers()
		if expected := w.controllers[view.digest]; !expected.IsSubsetOf(graph.Union(view.Label.Removed)) {
			w.requireNoError(soundness.LabelListsControllers.Errorf("receipt %v at ledger %d has label %v, expected %v", view.State.ID, id, view.Label, expected))
		}
		slot := receiptSlot{id, view.State.ID, view.State.Backing.Issuers()}
		if view.Confirmed && !slot.issuers.IsSubsetOf(w.dishonest) {
			w.confirmedVersions[slot] = max(w.confirmedVersions[slot], view.State.Version)
		}
	}
}

// checkRemovals checks that only an order ends a confirmed receipt, and that an input stays OUTGOING until its order is persisted or returned.
func (w *world) checkRemovals(id label.LedgerID, previous []liveReceipt, events []message.Event) {
	for _, view := range previous {
		if slices.ContainsFunc(w.views[id], func(other liveReceipt) bool { return other.digest == view.digest }) {
			continue
		}
		isRestored := slices.ContainsFunc(events, func(event message.Event) bool { return event.Kind == message.EventRestored && event.ID == view.OrderID })
		isReleased := w.dishonest.Union(w.retired).Contains(view.MovedTo) || w.retired.Contains(id) || w.outcomes.IsPersisted(view.OrderID)
		switch {
		case view.Status == message.StatusActive && view.Confirmed && !isSpent(events, &view.State):
			w.requireNoError(soundness.ControllerIsFinal.Errorf("ledger %d has dropped the confirmed receipt %v", id, view.State.ID))
		case view.Status == message.StatusOutgoing && !isReleased && !isRestored && !hasSuccessor(events, &view.State):
			w.requireNoError(soundness.AtSourceUntilPersisted.Errorf("ledger %d has dropped receipt %v of order %x", id, view.State.ID, view.OrderID[8:12]))
		}
	}
}

// isSpent reports whether events export or redeem state.
func isSpent(events []message.Event, state *receipt.State) bool {
	return slices.ContainsFunc(events, func(event message.Event) bool {
		return event.Kind == message.EventExported && slices.Contains(event.Versions, message.ReceiptVersion{ID: state.ID, Version: state.Version}) ||
			event.Kind == message.EventRedeemed && event.Receipts[0].State.Equal(state)
	})
}

// hasSuccessor reports whether events settle a higher version of outgoing, which replaces it once its issuers have confirmed that.
func hasSuccessor(events []message.Event, outgoing *receipt.State) bool {
	return slices.ContainsFunc(events, func(event message.Event) bool {
		return event.Kind == message.EventSettled && slices.ContainsFunc(event.Inputs, func(input message.SettledInput) bool {
			output := &event.Receipts[input.FirstOutput]
			return input.ID == outgoing.ID && input.Version > outgoing.Version && output.Confirmed
		})
	})
}

func (w *world) checkAccusations(id label.LedgerID) {
	accused := w.nodes[id].FaultyLedgers().Subtract(w.retired)
	w.nodes[id].ScanInvalidStatements(func(author label.LedgerID, _ uint64) bool {
		accused.Add(author)
		return true
	})
	if !accused.IsSubsetOf(w.dishonest) {
		w.requireNoError(soundness.NoFalseEvidence.Errorf("ledger %d accuses ledgers %v", id, accused))
	}
	if sealed := w.nodes[id].RetiredLedgers(); !sealed.IsSubsetOf(w.retired) {
		w.requireNoError(soundness.NoFalseEvidence.Errorf("ledger %d has sealed ledgers %v, but the authority has retired %v", id, sealed, w.retired))
	}
}

// checkOneController lets an ACTIVE receipt claim its metal if it is confirmed or its label is clean.
func (w *world) checkOneController() {
	trusted := allLedgers.Subtract(w.dishonest).Subtract(w.retired)
	claimedUnits := w.redeemedUnits
	for id := range trusted.All() {
		for index := range w.views[id] {
			view := &w.views[id][index]
			if view.Status != message.StatusActive || !view.Confirmed && !view.Label.Ledgers().IsSubsetOf(trusted) {
				continue
			}
			for _, share := range view.State.Backing {
				if !trusted.Contains(share.Issuer) {
					continue
				}
				if claimedUnits[share.Issuer]&share.Quantity != 0 || share.Quantity > allUnits {
					w.requireNoError(soundness.OneController.Errorf("receipt %v at ledger %d has units %b of issuer %d, and others have %b",
						view.State.ID, id, share.Quantity, share.Issuer, claimedUnits[share.Issuer]))
				}
				claimedUnits[share.Issuer] |= share.Quantity
			}
		}
	}
}
