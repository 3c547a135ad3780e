package ledger_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// orderLifetime is that of the orders of buildOrder.
const orderLifetime = time.Minute

// testOrder is a signed order with the states of all its inputs.
type testOrder struct {
	id       receipt.OrderID
	request  *message.Request
	states   []receipt.State
	selector receipt.ItemSelector
}

// signOrder adds the signatures of all owners to an order whose header is final.
func signOrder(order *receipt.Order, states []receipt.State) *testOrder {
	signed := &testOrder{id: order.ComputeID(networkID), request: &message.Request{Kind: message.RequestOrder, Order: *order}, states: states}
	signed.selector.Order = &signed.request.Order
	for key := range order.Signers {
		if message.FindSignature(signed.request.Signatures, key) < 0 {
			signed.request.Signatures = append(signed.request.Signatures, message.OwnerSignature{Owner: *key, Signature: symbolic.Signer(*key).Sign(signed.id)})
		}
	}
	return signed
}

// buildExport returns an Export of the complete order, with empty labels.
func (o *testOrder) buildExport(states ...receipt.State) *message.Message {
	return &message.Message{
		Kind: message.KindExport, Order: receipt.PartialOrder{Order: o.request.Order}, States: states,
		Labels: make([]label.Label, len(states)), Signatures: o.request.Signatures,
	}
}

// addressIssuance is addressRequest, and returns the states that issuer creates under its rules.
func (n *network) addressIssuance(issuer label.LedgerID, request *message.Request) []receipt.State {
	id := n.addressRequest(issuer, request)
	if n.nodes[issuer].runsEarlierRules() {
		return request.ComputeEarlierIssuedStates(id)
	}
	return request.ComputeIssuedStates(id)
}

func (n *network) issueStates(issuer label.LedgerID, count int) []receipt.State {
	request := &message.Request{Kind: message.RequestIssue}
	for index := range count {
		number := fmt.Sprint(n.nodes[issuer].height, "/", index)
		request.Warrants = append(request.Warrants, message.Warrant{Number: number, Kind: "copper/A", Quantity: 1 << 20, Owner: alice})
	}
	states := n.addressIssuance(issuer, request)
	n.checker.RecordIssue(states)
	n.requireNoError(n.submitRequest(issuer, request, true))
	return states
}

// buildOrder returns a default order with the given items, or else with one transfer per state.
func (n *network) buildOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) *testOrder {
	return n.buildOrderWithHeader(receipt.OrderHeader{Destination: destination, Deadline: n.now.Add(orderLifetime)}, states, items...)
}

// buildFastOrder is buildOrder with receipt.ModeFast.
func (n *network) buildFastOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) *testOrder {
	return n.buildOrderWithHeader(receipt.OrderHeader{Destination: destination, Deadline: n.now.Add(orderLifetime), Mode: receipt.ModeFast}, states, items...)
}

// buildOrderWithHeader leaves out the issuers while the destination runs earlier rules.
func (n *network) buildOrderWithHeader(header receipt.OrderHeader, states []receipt.State, items ...receipt.Item) *testOrder {
	order := receipt.Order{Header: header, Items: items}
	for index := 0; len(items) == 0 && index < len(states); index++ {
		order.Items = append(order.Items, receipt.NewTransfer(&states[index], states[index].Owner))
	}
	if !n.nodes[header.Destination].runsEarlierRules() {
		order.SetIssuers(states)
	}
	signed := signOrder(&order, slices.Clone(states))
	if len(n.honest) > 0 {
		n.checker.RecordSignedOrder(signed.id, &order, states)
	}
	return signed
}

// buildLargeSplit returns a split into outputCount outputs, of which all but the first have 1 mg of the first issuer.
func buildLargeSplit(state *receipt.State, outputCount int) receipt.Item {
	outputs := slices.Repeat([]receipt.Output{{Owner: state.Owner, Backing: receipt.Backing{{Issuer: state.Backing[0].Issuer, Quantity: 1}}}}, outputCount)
	outputs[0].Backing = slices.Clone(state.Backing)
	outputs[0].Backing[0].Quantity -= uint64(outputCount - 1)
	return receipt.NewSplit(state, outputs)
}

// submitOrder submits order to each of its sources, and delivers nothing.
func (n *network) submitOrder(order *testOrder) {
	for source := range order.request.Order.Sources().All() {
		n.requireNoError(n.submitRequest(source, order.request, true))
	}
}

// runOrder submits order, delivers what it can, and returns the outputs that a settlement has.
func (n *network) runOrder(order *testOrder) []receipt.State {
	n.submitOrder(order)
	n.deliverMessages()
	outputs, err := receipt.ApplyOrder(order.id, &order.request.Order, order.states)
	n.requireNoError(err)
	return outputs
}

// settleOrder runs the result of buildOrder and checks that its outputs are confirmed at the destination.
func (n *network) settleOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) []receipt.State {
	outputs := n.runOrder(n.buildOrder(destination, states, items...))
	for index := range outputs {
		n.requireConfirmed(&outputs[index])
	}
	return outputs
}

func (n *network) requireConfirmed(expected *receipt.State) {
	if view := n.nodes[expected.Controller].ReadReceipt(expected.ID); view.Status != message.StatusActive || !view.Confirmed || !view.State.Equal(expected) {
		n.t.Helper()
		n.t.Fatalf("receipt is %+v, expected the ACTIVE, confirmed state %+v", view, *expected)
	}
}

func (n *network) enqueueForgery(from, to label.LedgerID, forged *message.Message) {
	n.enqueueMessage(from, sentMessage{to: to, encoded: forged.AppendTo(nil), sendTime: n.now})
}

// forgeExport delivers the Export of a fast order of states from liar to destination and to the first state's issuers.
func (n *network) forgeExport(liar, destination label.LedgerID, states []receipt.State) {
	forgery := byzantine.ForgeStatement(message.KindExport, n.buildFastOrder(destination, states).request, states, states[0].Backing.Issuers().Union(label.NewSet(destination)))
	for to := range forgery.To.All() {
		n.enqueueMessage(liar, sentMessage{to: to, encoded: forgery.Encoded, sendTime: n.now})
	}
	n.deliverMessages()
}

// countEvents returns the number of each kind of event from now on.
func (n *network) countEvents() map[message.EventKind]int {
	counts := map[message.EventKind]int{}
	n.onEvent = func(_ label.LedgerID, event *message.Event) { counts[event.Kind]++ }
	return counts
}
