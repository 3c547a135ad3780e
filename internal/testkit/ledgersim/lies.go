package ledgersim

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// lieKinds are the lies that consist only of messages, and that keep each unit of metal in one bit.
var lieKinds = slices.Concat(
	slices.DeleteFunc(slices.Clone(byzantine.CommitCatalog), func(kind byzantine.LieKind) bool { return kind.Name == byzantine.WithheldKind.Name }),
	[]byzantine.LieKind{
		byzantine.FalseSettle, byzantine.FalseReturn, byzantine.FalseRecovered, byzantine.DoubleSpend, byzantine.Theft, byzantine.SpendAndKeep,
		byzantine.VersionGap, byzantine.FalseConfirm, byzantine.FalseDispute, byzantine.UnauthorizedNotice, byzantine.EarlyArrival, byzantine.ConfirmedVariant,
	},
)

// forgeMessages tells one lie. A dishonest ledger also runs the honest rules.
func (w *world) forgeMessages(liar label.LedgerID) {
	var forgeries []byzantine.Forgery
	if w.drawPercent(20) || w.hasTerms && w.drawPercent(50) {
		forgeries = w.forgeOrder(liar)
	} else {
		forgeries = w.buildLie(liar, drawElement(w, lieKinds...)).Messages
	}
	sendTime := w.nodes[liar].clock.Add(drawElement(w, 0, 0, w.drawDuration(maxOrderLifetime), -w.drawDuration(maxOrderLifetime), -time.Hour))
	for _, forgery := range forgeries {
		for receiver := range forgery.To.Intersect(allLedgers).All() {
			w.enqueueBatch(liar, receiver, sendTime, [][]byte{forgery.Encoded})
		}
	}
}

// buildLie prefers an order in which liar has the role of kind. It sometimes lies in a role that it does not have.
func (w *world) buildLie(liar label.LedgerID, kind byzantine.LieKind) byzantine.Lie {
	earlier := w.drawRecentOrder()
	for attempt := 0; attempt < 8 && !earlier.HasRole(liar, kind.Role); attempt++ {
		earlier = w.drawRecentOrder()
	}
	state := earlier.SelectState(liar, kind.Role)
	if kind.Role == byzantine.SourceRole && state.Controller != liar {
		return byzantine.Lie{}
	}
	w.coverage["lie."+kind.Name]++
	w.tracef("ledger %d tells the lie %s about order %x", liar, kind.Name, earlier.ID[8:12])
	honest := allLedgers.Subtract(w.dishonest)
	return kind.Build(&byzantine.LieContext{
		Liar: liar, Colluder: w.drawMember(w.dishonest), Victim: w.drawMember(honest), Earlier: earlier.Order, State: state, Owner: w.drawOwner(),
		Ledgers: allLedgers, Honest: honest, Random: w.random, Retirements: w.retirements,
		BuildOrder: func(destination label.LedgerID, state receipt.State, isAuthorized bool) byzantine.Order {
			order := buildOrder(state, destination, receipt.ModeConfirmed, receipt.NewTransfer(&state, w.drawOwner()))
			if order.AllowsFastMode() && w.drawPercent(50) {
				order.Header.Mode = receipt.ModeFast
			}
			return w.addForgedOrder(order, []receipt.State{state}, isAuthorized).Order
		},
		SignOrder: func(order receipt.Order, states []receipt.State) byzantine.Order {
			return w.addForgedOrder(order, states, true).Order
		},
	})
}

func (w *world) addForgedOrder(order receipt.Order, inputs []receipt.State, isSigned bool) *knownOrder {
	forged := w.addOrder(order, inputs, isSigned)
	forged.isForged = true
	return forged
}

// forgeOrder exports, confirms and settles a new order. Its first input is a spent or current state, or a forgery under a real
// ID with real metal or the liar's own. The sources of its other inputs may get the order later.
func (w *world) forgeOrder(liar label.LedgerID) (forgeries []byzantine.Forgery) {
	input := w.drawRecentOrder().Inputs[0]
	if w.hasTerms && len(w.views[liar]) > 0 && w.drawPercent(80) {
		input = drawElement(w, w.views[liar]...).State
	}
	if input.Controller != liar {
		input.Controller, input.Version = liar, input.Version+w.random.Uint64N(3)
	}
	if w.drawPercent(30) {
		input.Backing = receipt.Backing{{Issuer: liar, Quantity: allUnits}}
	}
	order, inputs := w.buildRandomOrder(input)
	forged := w.addForgedOrder(order, inputs, w.drawPercent(80))
	receivers := forged.listLedgers()
	if w.drawPercent(50) {
		receivers = receivers.Intersect(label.NewBitmapSet(w.random.Uint64()))
	}
	w.coverage["lie.forged_order"]++
	exported := slices.DeleteFunc(slices.Clone(inputs), func(state receipt.State) bool { return state.Controller != liar })
	return []byzantine.Forgery{
		byzantine.ForgeStatement(message.KindExport, forged.Request, exported, receivers),
		byzantine.ForgeNotice(message.KindConfirmExport, forged.ID, &input, receivers),
		byzantine.ForgeStatement(message.KindSettle, forged.Request, inputs, receivers),
	}
}
