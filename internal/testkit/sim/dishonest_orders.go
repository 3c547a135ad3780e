package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const dishonestOrderLifetime = 10 * time.Second

// knownOrder is an order that a client submitted or a dishonest ledger forged.
type knownOrder struct {
	id       receipt.OrderID
	request  message.Request
	states   []receipt.State
	isSigned bool
}

func (d *dishonestNetwork) issueReceipts(issuer label.LedgerID, count int) []receipt.State {
	states := d.Issue(issuer, count)
	d.checker.RecordIssue(states)
	return states
}

// createOrder returns an unsigned order.
func (d *dishonestNetwork) createOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) *knownOrder {
	order := &knownOrder{request: d.NewOrder(destination, dishonestOrderLifetime, states, items...), states: states}
	order.request.Order.Header.Reference = fmt.Sprint(len(d.orders))
	order.id = order.request.ComputeID(d.Manifest.Network)
	d.orders = append(d.orders, order)
	return order
}

func (d *dishonestNetwork) signOrder(order *knownOrder) *knownOrder {
	order.id = order.request.ComputeID(d.Manifest.Network)
	for _, owner := range order.request.Order.AppendSigners(nil) {
		order.request.Signatures = append(order.request.Signatures, SignAs(owner, order.id))
	}
	order.isSigned = true
	d.outcomes.RecordOrder(order.id, &order.request.Order, order.states, true)
	d.checker.RecordSignedOrder(order.id, &order.request.Order, order.states)
	return order
}

// recordReclaim records the signed orders again, because some may already spend the new receipts.
func (d *dishonestNetwork) recordReclaim(event *message.Event) {
	d.checker.RecordReclaim(event)
	for _, order := range d.orders {
		if order.isSigned {
			d.checker.RecordSignedOrder(order.id, &order.request.Order, order.states)
		}
	}
}

func (d *dishonestNetwork) drawOrder(destination label.LedgerID, states ...receipt.State) *knownOrder {
	order := d.createOrder(destination, states, (&Workload{simulation: d.Simulation}).drawItems(states)...)
	header := &order.request.Order.Header
	header.AllowTainted = d.drawOneIn(2)
	header.Mode = d.drawMode(&order.request.Order)
	if d.drawOneIn(8) {
		header.Deadline = d.Now().Add(d.DrawDuration(0, 50*time.Millisecond))
	}
	d.maybeAddTerms(&order.request.Order, states)
	order.id = order.request.ComputeID(d.Manifest.Network)
	return order
}

// drawActiveStates returns up to count ACTIVE states, forgeries included, with distinct IDs.
func (d *dishonestNetwork) drawActiveStates(count int) (states []receipt.State) {
	for range count {
		holder := d.findCurrentLedger(d.drawLedger())
		if holder == nil {
			continue
		}
		var candidates []receipt.State
		holder.ScanReceipts(0, func(view *message.ReceiptView) bool {
			isDrawn := slices.ContainsFunc(states, func(state receipt.State) bool { return state.ID == view.State.ID })
			if view.Status == message.StatusActive && !isDrawn {
				candidates = append(candidates, view.State.Clone())
			}
			return true
		})
		if len(candidates) > 0 {
			states = append(states, drawElement(d.Random, candidates...))
		}
	}
	return states
}

func (d *dishonestNetwork) submitRandomOrder() {
	if states := d.drawActiveStates(drawElement(d.Random, 1, 1, 1, 2, 2, 3)); len(states) > 0 {
		order := d.signOrder(d.drawOrder(d.drawLedger(), states...))
		d.maybeScheduleCancel(&order.request.Order)
		d.Client.Submit(order.request, states)
	}
}
