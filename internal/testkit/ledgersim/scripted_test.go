package ledgersim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// These schedules are too rare for the default number of seeds.

const (
	firstHolder label.LedgerID = iota
	issuer
	secondHolder
	thirdHolder
	bystander
)

// runScript gives body two receipts at issuer, in a network with fast policies and the smallest budget. It ends with all checks.
func runScript(t *testing.T, body func(w *world, issued []receipt.State)) {
	var trace io.Writer
	if *printsTrace {
		trace = os.Stdout
	}
	_, err := runWorld(0, trace, func(w *world) {
		w.issuerCount, w.ownerCount = int(issuer)+1, 1
		w.createNodes(make([]proof.Policies, ledgerCount), 0, minWorkBytes)
		w.issueReceipts()
		body(w, []receipt.State{w.views[issuer][0].State, w.views[issuer][1].State})
		w.stalled = [ledgerCount]label.Set{}
		w.expireOrders(0, maxOrderLifetime, time.Hour, time.Minute, time.Minute)
		w.checkConservation()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (w *world) moveFast(state receipt.State, destination label.LedgerID) receipt.State {
	return w.runProbe(buildOrder(state, destination, receipt.ModeFast, receipt.NewTransfer(&state, sim.Owner(0))), state)[0]
}

// deliverPastBudget applies the channel from sender in a block whose budget the replies to Probes have used up.
func (w *world) deliverPastBudget(sender, receiver label.LedgerID) {
	probe := message.Message{Kind: message.KindProbe, Height: 1}
	batches := []ledger.PreparedBatch{{Sender: bystander, SendTime: startTime, Encoded: slices.Repeat([][]byte{probe.AppendTo(nil)}, minWorkBytes)}}
	w.stalled[sender].Remove(receiver)
	for w.canDeliver(sender, receiver) {
		batches = append(batches, w.takeBatches(receiver, label.NewSet(sender))...)
	}
	w.runBlock(receiver, nil, batches)
	w.requireDeferredWork(receiver)
}

func (w *world) requireDeferredWork(id label.LedgerID) {
	if !w.nodes[id].isTimerDue() {
		w.requireNoError(fmt.Errorf("ledger %d has deferred no work", id))
	}
}

func (w *world) submitSwap(destination label.LedgerID, inputs ...receipt.State) {
	unsigned := receipt.Order{Header: receipt.OrderHeader{Destination: destination}}
	for index := range inputs {
		unsigned.Items = append(unsigned.Items, receipt.NewTransfer(&inputs[index], sim.Owner(1)))
	}
	unsigned.SetIssuers(inputs)
	order := w.addOrder(unsigned, inputs, true)
	for _, input := range inputs {
		w.submitOrder(input.Controller, order)
	}
}

// parkChain moves state twice while the issuer lacks its first Export, and returns the second Export.
func (w *world) parkChain(state receipt.State) sentStatement {
	state = w.moveFast(state, firstHolder)
	w.stalled[firstHolder].Add(issuer)
	w.moveFast(w.moveFast(state, secondHolder), thirdHolder)
	return w.statements[slices.IndexFunc(w.statements, func(sent sentStatement) bool {
		return sent.author == secondHolder && message.Kind(sent.encoded[0]) == message.KindExport
	})]
}

func TestDeferredReturnOfAnotherSourceHidesNoReturn(t *testing.T) {
	runScript(t, func(w *world, issued []receipt.State) {
		moved := w.moveFast(issued[0], firstHolder)
		w.stalled[firstHolder].Add(issuer)
		w.stalled[secondHolder].Add(issuer)
		w.submitSwap(secondHolder, moved, issued[1])
		w.expireOrders(0, 2*maxOrderLifetime)
		w.deliverPastBudget(secondHolder, issuer)
	})
}

func TestRelayOfADeferredExportLeavesNoRecord(t *testing.T) {
	runScript(t, func(w *world, issued []receipt.State) {
		export := w.parkChain(issued[0])
		w.deliverPastBudget(firstHolder, issuer)
		w.submitRelay(issuer, export)
	})
}

func TestRetirementWaitsForDeferredExports(t *testing.T) {
	runScript(t, func(w *world, issued []receipt.State) {
		w.parkChain(issued[0])
		w.expireOrders(slices.Repeat([]time.Duration{4 * time.Second}, 30)...) // The issuer disputes the chain.
		w.crashed.Add(thirdHolder)
		w.submitRequest(issuer, message.Request{Kind: message.RequestRetire, Payload: w.signRetirement(thirdHolder).AppendTo(nil)})
		w.drainBlocks()
		w.deliverPastBudget(firstHolder, issuer)
		w.retireLedgers(w.retired)
	})
}

func TestSealedFollowsDeferredRecoveries(t *testing.T) {
	runScript(t, func(w *world, _ []receipt.State) {
		const otherIssuer = firstHolder
		var units [2][]receipt.State
		for id := range label.LedgerID(len(units)) {
			for _, view := range slices.Clone(w.views[id]) {
				parts, err := view.State.Backing.Divide([]uint64{view.State.Backing.Total() / 3})
				w.requireNoError(err)
				split := receipt.NewSplit(&view.State, []receipt.Output{{Owner: sim.Owner(0), Backing: parts[0]}, {Owner: sim.Owner(0), Backing: parts[1]}})
				units[id] = append(units[id], w.runProbe(buildOrder(view.State, id, receipt.ModeConfirmed, split), view.State)...)
			}
		}
		w.stalled[secondHolder].Add(otherIssuer)
		for index := range units[0] {
			w.submitSwap(secondHolder, units[0][index], units[1][index])
			w.drainBlocks()
		}
		w.crashed.Add(secondHolder)
		w.submitRequest(issuer, message.Request{Kind: message.RequestRetire, Payload: w.signRetirement(secondHolder).AppendTo(nil)})
		w.requireDeferredWork(issuer)
		for w.canDeliver(issuer, otherIssuer) {
			w.runBlock(otherIssuer, nil, w.takeBatches(otherIssuer, label.NewSet(issuer)))
		}
		w.retireLedgers(w.retired)
		w.requireNoError(w.outcomes.CheckSettlementsAreRegistered(w.retired))
	})
}

func TestSettleDoesNotOverrideADecline(t *testing.T) {
	runScript(t, func(w *world, issued []receipt.State) {
		const liar = secondHolder
		w.dishonest.Add(liar)
		w.stalled[liar].Add(issuer)
		first := w.addOrder(buildOrder(issued[0], liar, receipt.ModeConfirmed, receipt.NewTransfer(&issued[0], sim.Owner(0))), issued[:1], true)
		w.submitOrder(issuer, first)
		w.drainBlocks()
		held := w.views[liar][0].State
		second := w.addOrder(buildOrder(held, liar, receipt.ModeConfirmed, receipt.NewTransfer(&held, sim.Owner(1))), []receipt.State{held}, true)
		// The second order overtakes the settlement of the first, so the issuer declines it before it can apply.
		var overtaking []queuedBatch
		for _, kind := range []message.Kind{message.KindExport, message.KindSettle} {
			overtaking = append(overtaking, queuedBatch{startTime, [][]byte{byzantine.ForgeStatement(kind, second.Request, second.Inputs, label.Set{}).Encoded}})
		}
		pending := w.channels[liar][issuer]
		w.stalled[liar].Remove(issuer)
		for _, batches := range [][]queuedBatch{overtaking, pending} {
			w.channels[liar][issuer] = batches
			w.drainBlocks()
		}
		w.retireLedgers(w.dishonest)
		w.crashed = w.dishonest
		if w.coverage["message.Decline"] != 1 {
			w.requireNoError(fmt.Errorf("the issuer has sent %d Declines, expected 1", w.coverage["message.Decline"]))
		}
	})
}
