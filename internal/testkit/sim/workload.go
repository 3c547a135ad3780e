package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	receiptsPerLedger = 12
	ownerCount        = 3
	maxBurstSize      = 12
)

// Workload submits bursts of random orders and reads on its own receipts.
type Workload struct {
	// SavedCount counts the saved orders.
	SavedCount int

	simulation     *Simulation
	remainingCount int
	burstInterval  time.Duration
	// idle are the receipts that no open call consumes.
	idle []receipt.State
	// busyCount counts the operations whose receipts are not yet idle again.
	busyCount int
}

// StartWorkload issues receipts, and then spreads orderCount orders over about
// duration. It takes longer if no receipt is idle. Finish waits for it.
func (s *Simulation) StartWorkload(orderCount int, duration time.Duration) *Workload {
	w := &Workload{simulation: s, remainingCount: orderCount, burstInterval: duration * maxBurstSize / time.Duration(2*orderCount)}
	for ledger := range s.Ledgers().All() {
		w.trackCalls(s.submitIssue(ledger, receiptsPerLedger))
	}
	s.workloads = append(s.workloads, w)
	w.submitBurst()
	return w
}

func (w *Workload) checkFinished() error {
	if w.remainingCount > 0 || w.busyCount > 0 {
		return fmt.Errorf("%d orders are not submitted, and the inputs of %d are not ACTIVE again", w.remainingCount, w.busyCount)
	}
	return nil
}

func (w *Workload) submitBurst() {
	s := w.simulation
	for count := 1 + s.Random.IntN(maxBurstSize); count > 0 && w.remainingCount > 0 && len(w.idle) > 0; count-- {
		w.submitOperation()
	}
	if w.remainingCount > 0 {
		if len(w.idle) == 0 && w.busyCount == 0 {
			w.trackCalls(s.submitIssue(s.drawLedger(), receiptsPerLedger))
		}
		s.Schedule(s.DrawDuration(0, 2*w.burstInterval), w.submitBurst)
	}
}

// takeReceipts removes up to count idle receipts. It prefers those that moved
// last, whose confirmations are still in flight.
func (w *Workload) takeReceipts(count int) (states []receipt.State) {
	for range min(count, len(w.idle)) {
		index := drawElement(w.simulation.Random, len(w.idle)-1, w.simulation.Random.IntN(len(w.idle)))
		states = append(states, w.idle[index])
		w.idle = slices.Delete(w.idle, index, index+1)
	}
	return states
}

func (w *Workload) submitOperation() {
	s := w.simulation
	states := w.takeReceipts(drawElement(s.Random, 1, 1, 1, 1, 2, 3))
	var calls []*Call
	if state := &states[0]; len(states) == 1 && s.drawOneIn(20) {
		calls = append(calls, s.Client.Submit(message.Request{Kind: message.RequestRedeem, Ledger: state.Controller, Input: state.AsInput()}, states))
	} else {
		calls = append(calls, w.submitOrder(states))
	}
	if s.drawOneIn(10) {
		s.Coverage["client.DoubleSpends"]++
		calls = append(calls, w.submitOrder(states))
	}
	w.trackCalls(calls...)
}

func (w *Workload) drawItems(states []receipt.State) (items []receipt.Item) {
	s := w.simulation
	drawOwner := func() receipt.PublicKey {
		if s.options.HasAccounts && s.drawOneIn(2) {
			return AccountKey(s.Random.IntN(len(accounts)))
		}
		return Owner(s.Random.IntN(ownerCount))
	}
	if len(states) > 1 && s.drawOneIn(2) {
		return []receipt.Item{receipt.NewMerge(states, drawOwner())}
	}
	for _, state := range states {
		item := receipt.NewTransfer(&state, drawOwner())
		if parts, err := state.Backing.Divide([]uint64{state.Backing.Total() / 2}); err == nil && len(parts) == 2 && s.drawOneIn(5) {
			item = receipt.NewSplit(&state, []receipt.Output{{Owner: drawOwner(), Backing: parts[0]}, {Owner: drawOwner(), Backing: parts[1]}})
		}
		items = append(items, item)
	}
	return items
}

func (w *Workload) submitOrder(states []receipt.State) *Call {
	s := w.simulation
	w.remainingCount--
	lifetime := s.DrawDuration(0, drawElement(s.Random, 200*time.Millisecond, 5*time.Second, 15*time.Second, 15*time.Second))
	request := s.NewOrder(s.drawLedger(), lifetime, states, w.drawItems(states)...)
	request.Order.Header.Mode = s.drawMode(&request.Order)
	s.maybeAddTerms(&request.Order, states)
	if s.drawOneIn(15) {
		request.Order.Header.Trusted = s.Ledgers().Subtract(label.NewSet(s.drawLedger()))
		request.Order.Header.Trusted.Add(request.Order.Header.Destination)
	}
	if s.drawOneIn(3) {
		ledger := drawElement(s.Random, states[0].Controller, request.Order.Header.Destination)
		s.Schedule(s.DrawDuration(0, 100*time.Millisecond), func() { w.readReceipt(ledger, states[0].ID) })
	}
	s.maybeScheduleCancel(&request.Order)
	return s.Client.Submit(request, states)
}

func (s *Simulation) drawMode(order *receipt.Order) receipt.Mode {
	if order.AllowsFastMode() && s.drawOneIn(2) {
		return receipt.ModeFast
	}
	return receipt.ModeConfirmed
}

// maybeScheduleCancel lets a Cancel of a signer race with order.
func (s *Simulation) maybeScheduleCancel(order *receipt.Order) {
	if s.drawOneIn(15) {
		signer := drawElement(s.Random, order.AppendSigners(nil)...)
		s.Schedule(s.DrawDuration(0, drawElement(s.Random, 30*time.Millisecond, 3*time.Second)), func() { s.SubmitCancel(order, signer) })
	}
}

// readReceipt only adds a read to the history.
func (w *Workload) readReceipt(ledger label.LedgerID, id receipt.ID) {
	w.simulation.Client.Read(ledger, []receipt.ID{id}, func([]message.ReceiptView) {})
}

// trackCalls makes receipts idle again after calls, which have the same inputs.
func (w *Workload) trackCalls(calls ...*Call) {
	w.busyCount++
	for _, call := range calls {
		call.OnDone = func() {
			if outputs := call.Outputs(); len(outputs) > 0 && call.Request.Kind != message.RequestRedeem {
				w.SavedCount++
				w.idle = append(w.idle, outputs...)
				w.readReceipt(call.decider, outputs[0].ID)
			}
			if slices.ContainsFunc(calls, func(other *Call) bool { return !other.IsDone() }) {
				return
			}
			w.busyCount--
			if !slices.ContainsFunc(calls, (*Call).IsSaved) {
				for _, input := range call.Inputs {
					w.busyCount++
					w.awaitRestoration(input, 100*time.Millisecond)
				}
			}
		}
	}
}

// awaitRestoration reads the input of a refused order until it is ACTIVE.
func (w *Workload) awaitRestoration(input receipt.State, delay time.Duration) {
	w.simulation.Client.Read(input.Controller, []receipt.ID{input.ID}, func(views []message.ReceiptView) {
		if views[0].Status != message.StatusActive {
			w.simulation.Schedule(delay, func() { w.awaitRestoration(input, min(2*delay, maxRetryDelay)) })
			return
		}
		w.busyCount--
		w.idle = append(w.idle, views[0].State)
	})
}
