package ledgersim

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Each bit of a quantity is one indivisible unit of an issuer's metal, so that a second copy of any unit shows.
const (
	receiptsPerIssuer = 3
	unitsPerReceipt   = 2
	allUnits          = 1<<(receiptsPerIssuer*unitsPerReceipt) - 1
	maxOrderLifetime  = 4 * time.Second
)

// knownOrder is an order that a client has signed or a dishonest ledger has forged.
type knownOrder struct {
	byzantine.Order
	// isForged is set if no client watches the order.
	isForged bool
	// mayBeCancelled is set once a signer or the authority has sent a Cancel.
	mayBeCancelled bool
	// events has each honest ledger's events of the order.
	events [ledgerCount][]*message.Event
}

func (o *knownOrder) getHeader() *receipt.OrderHeader { return &o.Request.Order.Header }

func (o *knownOrder) listLedgers() label.Set {
	return o.Request.Order.Sources().Union(o.getHeader().Issuers).Union(label.NewSet(o.getHeader().Destination))
}

func (w *world) issueReceipts() {
	for issuer := range label.NewRangeSet(w.issuerCount).All() {
		request := message.Request{Kind: message.RequestIssue}
		for index := range receiptsPerIssuer {
			quantity := uint64(1<<unitsPerReceipt-1) << (index * unitsPerReceipt)
			request.Warrants = append(request.Warrants, message.Warrant{Number: fmt.Sprint(index), Kind: sim.SelectKind(w.hasKinds, issuer), Quantity: quantity, Owner: sim.Owner(0), IsIndivisible: w.hasTerms && index == 0})
		}
		requestID := w.completeRequest(issuer, &request)
		w.genuineness.RecordIssue(request.ComputeIssuedStates(requestID))
		w.runRequestBlock(issuer, &request)
		if w.hasKinds && issuer >= sim.CashIssuerCount {
			w.submitRequest(issuer, message.Request{Kind: message.RequestIssue, Warrants: []message.Warrant{{Number: "cash", Kind: sim.CashKind, Quantity: allUnits + 1, Owner: sim.Owner(0)}}})
		}
	}
}

func (w *world) drawOwner() receipt.PublicKey {
	if w.hasAccounts && w.ownerCount > 1 && w.drawPercent(70) {
		return sim.AccountKey(w.random.IntN(4))
	}
	return sim.Owner(w.random.IntN(w.ownerCount))
}

func (w *world) newTermsGenerator() sim.TermsGenerator {
	return sim.TermsGenerator{Random: w.random, Manifest: w.manifest, HasAccounts: w.hasAccounts}
}

func signOrForge(key receipt.PublicKey, id receipt.OrderID, isSigned bool) message.OwnerSignature {
	if isSigned {
		return sim.SignAs(key, id)
	}
	return sim.ForgeSignature(key, id)
}

func (w *world) drawRecentOrder() *knownOrder { return w.orders[w.drawRecentIndex(len(w.orders))] }

// drawActiveState includes the forgeries that ledgers have saved.
func (w *world) drawActiveState(ledgers label.Set) (receipt.State, bool) {
	for range 4 {
		if views := w.views[w.drawMember(ledgers)]; len(views) > 0 {
			if view := drawElement(w, views...); view.Status == message.StatusActive {
				return view.State, true
			}
		}
	}
	return receipt.State{}, false
}

// buildRandomOrder adds up to three ACTIVE states to first, of its ledger or of any.
func (w *world) buildRandomOrder(first receipt.State) (receipt.Order, []receipt.State) {
	order, inputs := w.buildOwnersOrder(first)
	if w.hasTerms {
		w.newTermsGenerator().AddTerms(&order, inputs, w.nodes[first.Controller].clock)
	}
	return order, inputs
}

func (w *world) buildOwnersOrder(first receipt.State) (receipt.Order, []receipt.State) {
	inputs, sources := []receipt.State{first}, drawElement(w, allLedgers, allLedgers, label.NewSet(first.Controller))
	for range 3 {
		input, found := w.drawActiveState(sources)
		if found && w.drawPercent(w.basketPercent) && !slices.ContainsFunc(inputs, func(other receipt.State) bool { return other.ID == input.ID }) {
			inputs = append(inputs, input)
		}
	}
	if len(inputs) == 1 && len(first.Backing) > 1 && w.drawPercent(50) {
		return buildSplitByIssuer(first), inputs
	}
	order := receipt.Order{Header: receipt.OrderHeader{Destination: w.drawMember(allLedgers), AllowTainted: w.drawPercent(70)}}
	for remaining := inputs; len(remaining) > 0; {
		item := w.drawItem(remaining)
		order.Items, remaining = append(order.Items, item), remaining[len(item.Inputs):]
	}
	if w.drawPercent(5) {
		order.Header.Trusted = allLedgers.Subtract(label.NewSet(w.drawMember(allLedgers)))
	}
	order.SetIssuers(inputs)
	if order.AllowsFastMode() && w.drawPercent(45) {
		order.Header.Mode = receipt.ModeFast
	}
	return order, inputs
}

// drawItem consumes a prefix of states.
func (w *world) drawItem(states []receipt.State) receipt.Item {
	if len(states) > 1 && (w.drawPercent(20) || w.hasKinds && w.drawPercent(30)) {
		merged := states[:2+w.random.IntN(len(states)-1)]
		if slices.ContainsFunc(merged, func(state receipt.State) bool { return state.Kind != merged[0].Kind }) {
			w.coverage["order.merge_of_kinds"]++
		} else if merged[0].Kind == sim.CashKind && merged[0].Backing.Issuers() != merged[1].Backing.Issuers() {
			w.coverage["order.merge_of_cash_issuers"]++
		}
		return receipt.NewMerge(merged, w.drawOwner())
	}
	first := states[0].Backing[0]
	if bits.OnesCount64(first.Quantity) == 1 || !w.drawPercent(15) {
		return receipt.NewTransfer(&states[0], w.drawOwner())
	}
	unit, remainder := receipt.Share{Issuer: first.Issuer, Quantity: first.Quantity & -first.Quantity}, slices.Clone(states[0].Backing)
	remainder[0].Quantity -= unit.Quantity
	return receipt.NewSplit(&states[0], []receipt.Output{{Owner: w.drawOwner(), Backing: receipt.Backing{unit}}, {Owner: w.drawOwner(), Backing: remainder}})
}

func buildSplitByIssuer(state receipt.State) receipt.Order {
	var outputs []receipt.Output
	for _, share := range state.Backing {
		outputs = append(outputs, receipt.Output{Owner: state.Owner, Backing: receipt.Backing{share}})
	}
	return buildOrder(state, state.Controller, receipt.ModeFast, receipt.NewSplit(&state, outputs))
}

func buildOrder(input receipt.State, destination label.LedgerID, mode receipt.Mode, item receipt.Item) receipt.Order {
	order := receipt.Order{Header: receipt.OrderHeader{Destination: destination, Mode: mode, AllowTainted: true}, Items: []receipt.Item{item}}
	order.SetIssuers([]receipt.State{input})
	return order
}

// addOrder gives order a deadline and a reference. Unless isSigned, its signatures do not verify.
func (w *world) addOrder(order receipt.Order, inputs []receipt.State, isSigned bool) *knownOrder {
	w.requestCount++
	order.Header.Reference, order.Header.Deadline = fmt.Sprint(w.requestCount), w.nodes[inputs[0].Controller].clock.Add(w.drawDuration(maxOrderLifetime))
	sim.SetFreezeTimes(&order)
	request := &message.Request{Kind: message.RequestOrder, Order: order}
	added := &knownOrder{Order: byzantine.Order{ID: order.ComputeID(prooftest.Network), Request: request, Inputs: inputs}}
	for _, owner := range order.AppendSigners(nil) {
		request.Signatures = append(request.Signatures, signOrForge(owner, added.ID, isSigned))
	}
	w.orders, w.ordersByID[added.ID] = append(w.orders, added), added
	w.outcomes.RecordOrder(added.ID, &request.Order, inputs, isSigned)
	if isSigned {
		w.genuineness.RecordSignedOrder(added.ID, &request.Order, inputs)
	}
	w.traceOrder(added, isSigned)
	return added
}

// submitRandomOrder sometimes omits a source.
func (w *world) submitRandomOrder() {
	first, found := w.drawActiveState(allLedgers)
	if !found {
		return
	}
	unsigned, inputs := w.buildRandomOrder(first)
	if w.hasAccounts && w.drawPercent(15) {
		w.coverage["order.unsigned"]++
		w.submitOrder(first.Controller, w.addForgedOrder(unsigned, inputs, false))
		return
	}
	if !w.drawPercent(95) {
		w.submitInvalidOrder(unsigned, inputs)
		return
	}
	order := w.addOrder(unsigned, inputs, true)
	w.watchOrder(order, w.drawPercent(80))
	if w.minParallelBytes > 0 && w.drawPercent(20) {
		w.submitWithRival(order, first)
	}
	for source := range unsigned.Sources().All() {
		if w.drawPercent(93) {
			w.submitOrder(source, order)
		}
	}
}

// submitWithRival puts order in one block with another order that spends contested, probably in another partition.
func (w *world) submitWithRival(order *knownOrder, contested receipt.State) {
	unsigned, inputs := w.buildRandomOrder(contested)
	rival := w.addOrder(unsigned, inputs, true)
	w.watchOrder(rival, true)
	w.runBlock(contested.Controller, [][]byte{order.Request.AppendTo(nil), rival.Request.AppendTo(nil)}, nil)
}

// submitInvalidOrder gives a signed order terms that no rule allows, or a header with wrong issuers, wrong counts or none. A dishonest
// destination can apply some of the latter in part, so every output goes to the owner of its input.
func (w *world) submitInvalidOrder(unsigned receipt.Order, inputs []receipt.State) {
	unsigned.Header.Mode, unsigned.Items = receipt.ModeConfirmed, nil
	if len(inputs) > 1 && w.ownerCount == 1 && w.drawPercent(50) {
		unsigned.Items = append(unsigned.Items, receipt.NewMerge(inputs, inputs[0].Owner))
	}
	for index := unsigned.InputCount(); index < len(inputs); index++ {
		unsigned.Items = append(unsigned.Items, receipt.NewTransfer(&inputs[index], inputs[index].Owner))
	}
	other := byzantine.InventState(0, w.drawMember(allLedgers), sim.Owner(0), 0)
	headerStates := drawElement(w, inputs[1:], inputs[:len(inputs)-1], append(slices.Clone(inputs), other), append(slices.Clone(inputs[1:]), other))
	if unsigned.Items[0].Type == receipt.Transfer && w.drawPercent(20) {
		unsigned.Items[0].Terms, headerStates = &receipt.Terms{Warrant: "W-1"}, inputs
	}
	unsigned.SetIssuers(headerStates)
	w.coverage["order.invalid"]++
	order := w.addForgedOrder(unsigned, inputs, true)
	for source := range unsigned.Sources().All() {
		w.submitOrder(source, order)
	}
}

func (w *world) submitOrder(source label.LedgerID, order *knownOrder) {
	w.runRequestBlock(source, order.Request)
}

// cancelOrder sends a Cancel of an input's owner or of the authority, or a forged one.
func (w *world) cancelOrder(order *knownOrder) {
	owner, stranger := symbolic.Signer(drawElement(w, order.Inputs...).Owner), symbolic.NewSigner("stranger")
	named := drawElement(w, owner, owner, prooftest.Authority, stranger)
	signer := drawElement(w, named, named, named, stranger)
	request := message.Request{Kind: message.RequestCancel, CancelledOrder: order.Request.Order, Signer: named.PublicKey()}
	requestID := w.completeRequest(order.getHeader().Destination, &request)
	sim.SetSignature(&request, &request.OwnerSignature, signOrForge(request.Signer, requestID, signer == named))
	order.mayBeCancelled = order.mayBeCancelled || signer == prooftest.Authority || signer != stranger && order.Request.Order.HasSigner(signer.PublicKey())
	w.runRequestBlock(request.Ledger, &request)
}

// runOperatorStep sends one of the requests of an operator or the authority.
func (w *world) runOperatorStep(id label.LedgerID) {
	switch draw := w.random.IntN(10); {
	case draw < 4:
		w.reclaimReceipts(id)
	case draw < 5 && !w.dishonest.IsEmpty():
		w.declareFaulty(id, w.drawMember(w.dishonest))
	case draw < 6:
		w.submitRequest(id, message.Request{Kind: message.RequestSetPolicy, Policy: message.Policy{
			Version: w.nodes[id].Policy().Version + 1, RequireConfirmed: w.drawPercent(40), ManualEndorsement: w.drawPercent(30),
		}})
	case draw < 7 && len(w.views[id]) > 0:
		w.redeemReceipt(id, drawElement(w, w.views[id]...).State)
	case draw < 9 && w.hasTerms:
		w.runAuthorityStep(id)
	case len(w.views[id]) > 0:
		request := message.Request{Kind: message.RequestEndorse}
		for _, view := range w.views[id] {
			if !slices.Contains(request.ReceiptIDs, view.State.ID) {
				request.ReceiptIDs = append(request.ReceiptIDs, view.State.ID)
			}
		}
		w.submitRequest(id, request)
	}
}

// checkCancellation takes a refusal of an honest destination.
func (w *world) checkCancellation(order *knownOrder, refusal *message.Event) {
	if refusal.Reason == message.ReasonCancelled && !order.mayBeCancelled && order.listLedgers().Intersect(w.dishonest).IsEmpty() {
		w.requireNoError(soundness.ConditionsEnforced.Errorf("order %x is cancelled without a valid Cancel", order.ID[8:12]))
	}
}
