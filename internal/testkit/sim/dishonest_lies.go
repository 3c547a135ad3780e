package sim

import (
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

func (order *knownOrder) convertForLie() byzantine.Order {
	return byzantine.Order{ID: order.id, Request: &order.request, Inputs: order.states}
}

func (d *dishonestNetwork) drawMember(ledgers label.Set) label.LedgerID {
	return drawElement(d.Random, ledgers.Members()...)
}

// submitRandomLie draws from the catalog, and from the scripts that also need an operator or the authority.
func (d *dishonestNetwork) submitRandomLie() {
	liar, victim := d.drawMember(d.Dishonest), d.drawMember(d.honest)
	scripts := []func(liar, victim label.LedgerID){d.lieAfterKeyChange, d.declareBeforeManifest}
	if index := d.Random.IntN(len(scripts) + len(byzantine.Catalog)); index < len(scripts) {
		scripts[index](liar, victim)
	} else {
		d.submitLieOfKind(byzantine.Catalog[index-len(scripts)], liar, victim)
	}
}

// submitLieOfKind lies about one of the latest suitable orders, if there is one.
func (d *dishonestNetwork) submitLieOfKind(kind byzantine.LieKind, liar, victim label.LedgerID) {
	var earlier *knownOrder
	for _, order := range d.orders {
		if converted := order.convertForLie(); converted.HasRole(liar, kind.Role) && (earlier == nil || d.drawOneIn(2)) {
			earlier = order
		}
	}
	if earlier != nil {
		d.submitLieAboutOrder(kind, earlier, liar, victim)
	}
}

func (d *dishonestNetwork) submitLieAboutOrder(kind byzantine.LieKind, earlier *knownOrder, liar, victim label.LedgerID) {
	d.Tracef("lie %s by ledger %d to ledger %d", kind.Name, liar, victim)
	d.Coverage["lie."+kind.Name]++
	parameters := &byzantine.LieContext{
		Liar: liar, Colluder: d.Dishonest.Members()[d.Dishonest.Len()-1] - liar, Victim: victim,
		Earlier: earlier.convertForLie(), BuildOrder: d.drawForgedOrder, Owner: Owner(0),
		Ledgers: d.Ledgers(), Honest: d.honest, Random: d.Random, SignOrder: d.signForgedOrder, Retirements: d.retirements,
	}
	parameters.State = parameters.Earlier.SelectState(liar, kind.Role)
	d.submitLie(liar, kind.Build(parameters))
}

func (d *dishonestNetwork) drawForgedOrder(destination label.LedgerID, state receipt.State, isAuthorized bool) byzantine.Order {
	order := d.drawOrder(destination, state)
	if isAuthorized {
		d.signOrder(order)
	} else if order.id[len(order.id)-1]%4 > 0 {
		// An Export without signatures is malformed, so only these reach the checks that the replicas divide.
		d.hasInvalidSignatures = true
		for _, owner := range order.request.Order.AppendSigners(nil) {
			order.request.Signatures = append(order.request.Signatures, SignAs(owner, receipt.OrderID{}))
		}
	}
	return order.convertForLie()
}

func (d *dishonestNetwork) signForgedOrder(forged receipt.Order, states []receipt.State) byzantine.Order {
	order := d.createOrder(forged.Header.Destination, states, forged.Items...)
	forged.Header.Deadline, forged.Header.Reference = order.request.Order.Header.Deadline, order.request.Order.Header.Reference
	order.request.Order = forged
	return d.signOrder(order).convertForLie()
}

func (d *dishonestNetwork) submitLie(liar label.LedgerID, lie byzantine.Lie) *Call {
	request, err := lie.BuildRequest(liar)
	if err != nil {
		d.Failf("build a lie: %v", err)
	}
	call := d.Client.Submit(request, nil)
	if lie.Next != nil {
		call.OnDone = func() { d.submitLie(liar, *lie.Next) }
	}
	return call
}

func (d *dishonestNetwork) computeOutput(order *knownOrder) receipt.State {
	outputs, err := receipt.ApplyOrder(order.id, &order.request.Order, order.states)
	if err != nil {
		d.Failf("apply order %v: %v", order.id, err)
		return order.states[0]
	}
	return outputs[0]
}
