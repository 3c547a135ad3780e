package ledgersim

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxDrainBlockCount bounds the blocks that may follow each other without a clock advancing.
const maxDrainBlockCount = 5000

// checkTermination heals the channels, checks progress while the failed ledgers are silent, and then retires them.
func (w *world) checkTermination() {
	w.tracef("the healed phase starts")
	w.stalled = [ledgerCount]label.Set{}
	for _, target := range w.nodes {
		target.unresponsive = label.Set{}
	}
	for id := range allLedgers.All() {
		w.maybeUpdateManifest(id)
	}
	failed := allLedgers.Subtract(w.getHealthyLedgers())
	// Half of the seeds retire with orders open.
	if w.drawPercent(50) {
		w.drainBlocks()
		w.dropPercent = 100
		w.expireOrders(2*maxOrderLifetime, 2*maxOrderLifetime)
		w.checkProgress()
	}
	w.retireLedgers(failed)
	w.crashed = failed
	w.expireOrders(2*maxOrderLifetime, 2*maxOrderLifetime, time.Minute, 3*time.Hour, time.Minute, time.Minute, time.Minute)
	w.requireNoError(w.outcomes.CheckOutcomes(w.dishonest, w.retired))
	w.checkConservation()
	w.checkWatchesEnd()
	w.requireNoError(w.outcomes.CheckOutcomes(w.dishonest, w.retired))
	w.checkProgress()
}

// runPendingBlock runs a block with deliveries or due timers, and returns false if there are none.
func (w *world) runPendingBlock() bool {
	if w.drawPercent(80) && w.deliverMessages() {
		return true
	}
	for id := range allLedgers.Subtract(w.crashed).All() {
		if w.nodes[id].isTimerDue() {
			w.runBlock(id, nil, nil)
			return true
		}
	}
	return w.deliverMessages()
}

func (w *world) drainBlocks() {
	for count := 0; w.runPendingBlock(); count++ {
		if count == maxDrainBlockCount {
			w.requireNoError(soundness.OrdersFinish.Errorf("the ledgers have work after %d blocks at one time", count))
		}
	}
}

// advanceAllClocks runs no block, so only the ledgers' own timers can finish their work.
func (w *world) advanceAllClocks(step time.Duration) {
	latest := startTime
	for _, target := range w.nodes {
		latest = max(latest, target.clock)
	}
	for _, target := range w.nodes {
		target.clock = latest.Add(step)
	}
}

func (w *world) expireOrders(steps ...time.Duration) {
	for _, step := range steps {
		w.advanceAllClocks(step)
		w.drainBlocks()
	}
}

// checkProgress requires that no order between healthy ledgers is open, and moves all metal that a healthy issuer has registered at a healthy ledger.
func (w *world) checkProgress() {
	healthy := w.getHealthyLedgers()
	for id := range healthy.All() {
		for _, view := range w.views[id] {
			if view.Status == message.StatusOutgoing && healthy.Contains(view.MovedTo) {
				w.requireNoError(soundness.IndependentReceiptsMove.Errorf("receipt %v is still OUTGOING from ledger %d to %d", view.State.ID, id, view.MovedTo))
			}
		}
	}
	for _, view := range w.listHealthyReceipts() {
		if view.Status != message.StatusActive || !w.isRegistered(&view.State, view.State.Backing.Issuers().Intersect(healthy)) {
			continue
		}
		parts := []receipt.State{view.State}
		if len(view.State.Backing) > 1 {
			parts = w.runSeparationProbe(view.State)
		}
		for _, part := range parts {
			if part.Backing.Issuers().IsSubsetOf(healthy) {
				w.runSaleProbe(part)
			}
		}
	}
}

// drawProbeDestination avoids a ledger that has saved an unconfirmed copy of state from a failed ledger, because that refuses the real one.
func (w *world) drawProbeDestination(state *receipt.State) label.LedgerID {
	destination := w.drawMember(w.getHealthyLedgers())
	if !w.unconfirmedCopies[receiptSlot{destination, state.ID, state.Backing.Issuers()}].IsSubsetOf(w.getHealthyLedgers()) {
		w.coverage["probe.blocked_by_unconfirmed_copy"]++
		return state.Controller
	}
	return destination
}

func (w *world) runProbe(order receipt.Order, input receipt.State) []receipt.State {
	probe := w.addOrder(order, []receipt.State{input}, true)
	w.runBlock(input.Controller, [][]byte{probe.Request.AppendTo(nil)}, nil)
	w.drainBlocks()
	if !w.outcomes.IsPersisted(probe.ID) {
		w.requireNoError(soundness.IndependentReceiptsMove.Errorf("order %x of receipt %v between healthy ledgers has not settled", probe.ID[8:12], input.ID))
	}
	outputs, err := receipt.ApplyOrder(probe.ID, &probe.Request.Order, probe.Inputs)
	w.requireNoError(err)
	return outputs
}

func (w *world) listHealthyReceipts() (views []liveReceipt) {
	for id := range w.getHealthyLedgers().All() {
		views = append(views, w.views[id]...)
	}
	return views
}

func (w *world) collectHealthyLedgers() soundness.Ledgers {
	healthy := soundness.Ledgers{}
	for id := range w.getHealthyLedgers().All() {
		healthy[id] = w.nodes[id].Ledger
	}
	return healthy
}

// isRegistered is false without issuers.
func (w *world) isRegistered(state *receipt.State, issuers label.Set) bool {
	return !issuers.IsEmpty() && !slices.ContainsFunc(issuers.Members(), func(issuer label.LedgerID) bool { return !w.nodes[issuer].IsRegistered(state) })
}

// checkConservation expects each remaining issuer's metal to be ACTIVE once, for its last registered owner, and no other record.
func (w *world) checkConservation() {
	healthy, remaining := w.getHealthyLedgers(), w.collectHealthyLedgers()
	for _, view := range w.listHealthyReceipts() {
		if view.Status != message.StatusActive {
			w.requireNoError(soundness.NoMetalLost.Errorf("receipt %v is still OUTGOING at ledger %d", view.State.ID, view.State.Controller))
		}
		if view.Label.Ledgers().IsSubsetOf(healthy) && (!view.Confirmed || !w.isRegistered(&view.State, view.State.Backing.Issuers())) {
			w.requireNoError(soundness.CleanLabelIsGenuine.Errorf("receipt %v at ledger %d has label %v and confirmed=%t, but is not registered",
				view.State.ID, view.State.Controller, view.Label, view.Confirmed))
		}
	}
	w.requireNoError(w.outcomes.CheckOwners(remaining))
	w.requireNoError(soundness.CheckMetalIsLive(remaining))
	w.requireNoError(w.genuineness.CheckSafety(remaining))
	w.requireNoError(soundness.CheckRecordsAreReleased(remaining, !w.retired.IsEmpty()))
}
