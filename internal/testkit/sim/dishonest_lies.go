package sim

import (
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// lieContext is the material of one lie: an earlier order that involves the
// liar, and an honest victim.
type lieContext struct {
	*dishonestNetwork
	liar, victim label.LedgerID
	order        *knownOrder
}

type lieKind struct {
	name string
	// findRole returns the ledger that has to be the liar in the earlier order, or is nil for any order.
	findRole func(*knownOrder) label.LedgerID
	build    func(lieContext) byzantine.Lie
}

func getSource(order *knownOrder) label.LedgerID { return order.states[0].Controller }
func getIssuer(order *knownOrder) label.LedgerID { return order.states[0].Backing[0].Issuer }
func getDestination(order *knownOrder) label.LedgerID {
	return order.request.Order.Header.Destination
}

var lieKinds = []lieKind{
	{"DoubleSpend", getSource, func(c lieContext) byzantine.Lie { return c.forgeSignedExport(c.victim, c.order.states[0]) }},
	{"Fork", getSource, func(c lieContext) byzantine.Lie {
		forged := c.signOrder(c.drawOrder(c.victim, c.order.states[0]))
		return byzantine.NewFork(&forged.request, forged.states, c.drawMember(c.honest.Subtract(label.NewSet(c.victim))))
	}},
	{"Theft", getDestination, func(c lieContext) byzantine.Lie { return c.forgeExport(c.drawOrder(c.victim, c.computeOutput())) }},
	{"SpendAndKeep", getDestination, func(c lieContext) byzantine.Lie { return c.forgeSignedExport(c.victim, c.computeOutput()) }},
	{"SettleAndReturn", getDestination, func(c lieContext) byzantine.Lie {
		forgery := byzantine.ForgeStatement(message.KindReturn, &c.order.request, c.order.states[:1], c.drawReceivers(getSource(c.order)))
		return byzantine.Lie{Messages: []byzantine.Forgery{forgery}}
	}},
	{"InventedState", nil, func(c lieContext) byzantine.Lie {
		return c.forgeSignedExport(c.victim, byzantine.InventState(c.liar, c.drawLedger(), Owner(0), c.Random.Uint64()))
	}},
	{"InventedCopy", nil, func(c lieContext) byzantine.Lie {
		state := c.order.states[0]
		state.Controller, state.Version = c.liar, state.Version+1+c.Random.Uint64N(8)
		return c.forgeSignedExport(c.victim, state)
	}},
	{"VersionGap", getSource, lieContext.forgeVersionGap},
	// The colluder passes the second copy on in later random orders, possibly with erased labels.
	{"Collusion", getSource, func(c lieContext) byzantine.Lie {
		return c.forgeSignedExport(c.Dishonest.Members()[c.Dishonest.Len()-1]-c.liar, c.order.states[0])
	}},
	{"FalseConfirm", getIssuer, func(c lieContext) byzantine.Lie { return c.forgeNotice(message.KindConfirm) }},
	{"FalseDispute", getIssuer, func(c lieContext) byzantine.Lie { return c.forgeNotice(message.KindDispute) }},
	{"UnauthorizedNotice", nil, func(c lieContext) byzantine.Lie {
		return c.forgeNotice(drawElement(c.Random, message.KindConfirm, message.KindDispute, message.KindSettleNotice))
	}},
	{"WithheldStatements", nil, func(c lieContext) byzantine.Lie {
		return byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: c.drawReceivers(c.victim), EraseLabels: c.drawOneIn(2)}}
	}},
	{"EditedLabels", nil, func(lieContext) byzantine.Lie { return byzantine.Lie{Policy: &byzantine.Policy{EraseLabels: true}} }},
	{"Disclosure", nil, func(lieContext) byzantine.Lie { return byzantine.Lie{Disclose: true} }},
	{"Flood", nil, func(c lieContext) byzantine.Lie {
		return byzantine.Lie{Flood: byzantine.Flood{Issuer: c.drawMember(c.honest), Destination: c.victim, Count: 1 + c.Random.Uint32N(30)}}
	}},
}

func (d *dishonestNetwork) drawMember(ledgers label.Set) label.LedgerID {
	return drawElement(d.Random, ledgers.Members()...)
}

// submitRandomLie lies about one of the latest suitable orders, if there is one.
func (d *dishonestNetwork) submitRandomLie() {
	kind := drawElement(d.Random, lieKinds...)
	c := lieContext{dishonestNetwork: d, liar: d.drawMember(d.Dishonest), victim: d.drawMember(d.honest)}
	for _, order := range d.orders {
		if (kind.findRole == nil || kind.findRole(order) == c.liar) && (c.order == nil || d.drawOneIn(2)) {
			c.order = order
		}
	}
	if c.order != nil {
		d.Tracef("lie %s by ledger %d to ledger %d", kind.name, c.liar, c.victim)
		d.Coverage["lie."+kind.name]++
		d.submitLie(c.liar, kind.build(c))
	}
}

func (d *dishonestNetwork) submitLie(liar label.LedgerID, lie byzantine.Lie) *Call {
	request, err := lie.BuildRequest(liar)
	if err != nil {
		d.Failf("build a lie: %v", err)
	}
	return d.Client.Submit(request, nil)
}

// drawReceivers returns required and a random subset of the other ledgers.
func (c lieContext) drawReceivers(required label.LedgerID) label.Set {
	return label.Set{c.Random.Uint64()}.Intersect(c.Ledgers()).Union(label.NewSet(required))
}

func (c lieContext) computeOutput() receipt.State {
	outputs, err := receipt.ApplyOrder(c.order.id, &c.order.request.Order, c.order.states)
	if err != nil {
		c.Failf("apply order %v: %v", c.order.id, err)
		return c.order.states[0]
	}
	return outputs[0]
}

func (c lieContext) forgeSignedExport(destination label.LedgerID, state receipt.State) byzantine.Lie {
	return c.forgeExport(c.signOrder(c.drawOrder(destination, state)))
}

func (c lieContext) forgeExport(forged *knownOrder) byzantine.Lie {
	forgery := byzantine.ForgeStatement(message.KindExport, &forged.request, forged.states, c.drawReceivers(getDestination(forged)))
	return byzantine.Lie{Messages: []byzantine.Forgery{forgery}}
}

// forgeVersionGap exports a spent receipt again at a higher version, and confirms that, in case the liar is its issuer.
func (c lieContext) forgeVersionGap() byzantine.Lie {
	state := c.order.states[0]
	state.Version += 1 << drawElement(c.Random, 0, 1, 2, 40)
	forged := c.signOrder(c.drawOrder(c.victim, state))
	lie := c.forgeExport(forged)
	lie.Messages = append(lie.Messages, byzantine.ForgeNotice(message.KindConfirm, forged.id, &state, label.NewSet(c.victim)))
	return lie
}

func (c lieContext) forgeNotice(kind message.Kind) byzantine.Lie {
	return byzantine.Lie{Messages: []byzantine.Forgery{byzantine.ForgeNotice(kind, c.order.id, &c.order.states[0], c.honest)}}
}
