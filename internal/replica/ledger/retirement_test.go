package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The ledgers of a retirementCase. Ledgers A and B issue, and F is retired.
const (
	ledgerA label.LedgerID = iota
	ledgerB
	ledgerF
	ledgerC
)

var (
	alice, bob     = receipt.PublicKey{1}, receipt.PublicKey{2}
	errInterrupted = errors.New("interrupted")
)

// retirementCase starts with alice's receipt of issuer A and bob's of issuer B.
type retirementCase struct {
	*authorityNetwork
	ofAlice, ofBob receipt.State
}

func newRetirementCase(t *testing.T) *retirementCase {
	n := newNetwork(t, make([]proof.Policies, 4), label.Set{}, 0)
	n.archives = map[label.LedgerID][]archivedBlock{}
	c := &retirementCase{authorityNetwork: n.newAuthority(), ofAlice: n.issueStates(ledgerA, 1)[0], ofBob: n.issueStates(ledgerB, 1)[0]}
	c.transferReceipt(&c.ofBob, ledgerB, bob)
	return c
}

// submitOrder delivers what it can, and returns the order as a trade, and its outputs.
func (c *retirementCase) submitOrder(destination label.LedgerID, states []receipt.State, items ...receipt.Item) (retirement.ProvenTrade, []receipt.State) {
	c.now = c.now.Add(time.Millisecond)
	orderID, request := c.buildOrder(destination, states, items...)
	for source := range request.Order.Sources().All() {
		c.requireNoError(c.submitRequest(source, request, true))
	}
	c.deliverMessages()
	outputs, err := receipt.ApplyOrder(orderID, &request.Order, states)
	c.requireNoError(err)
	return retirement.ProvenTrade{Name: orderID.String(), Request: request, InputStates: states, Time: c.now}, outputs
}

func (c *retirementCase) transferReceipt(state *receipt.State, destination label.LedgerID, owner receipt.PublicKey) retirement.ProvenTrade {
	trade, outputs := c.submitOrder(destination, []receipt.State{*state}, receipt.NewTransfer(state, owner))
	*state = outputs[0]
	return trade
}

func (c *retirementCase) moveBothToF() {
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.transferReceipt(&c.ofBob, ledgerF, bob)
}

func (c *retirementCase) swapAtF() retirement.ProvenTrade {
	trade, _ := c.submitOrder(ledgerF, []receipt.State{c.ofAlice, c.ofBob}, receipt.NewTransfer(&c.ofAlice, bob), receipt.NewTransfer(&c.ofBob, alice))
	return trade
}

func (c *retirementCase) blockRoutesFromF(receivers ...label.LedgerID) {
	for _, receiver := range receivers {
		c.blocked[route{ledgerF, receiver}] = true
	}
}

func (a *authorityNetwork) submitRetirementOfF(receiver label.LedgerID) {
	delete(a.honest, ledgerF)
	_, err := a.SubmitRequest(a.t.Context(), receiver, message.RequestRetire, proof.NewRetirement(authority, networkID, ledgerF, "test").AppendTo(nil))
	a.requireNoError(err)
}

// retireF retires F twice, since a repetition must change nothing.
func (c *retirementCase) retireF(trades ...retirement.ProvenTrade) {
	c.t.Helper()
	_, err := c.retireLedgers(label.NewSet(ledgerF), trades...)
	c.requireNoError(err)
	clear(c.blocked)
	c.deliverMessages()
	repeated, err := c.retireLedgers(label.NewSet(ledgerF), trades...)
	if err != nil || repeated.ReclaimedCount+repeated.RelayedCount > 0 {
		c.t.Errorf("the second run has report %+v and error %v, expected no effect", repeated, err)
	}
	c.advanceTime(10*time.Minute, label.Set{}, c.deliverMessages)
	c.requireNoError(soundness.CheckMetalIsLive(c.honest))
	c.checkNothingWaits()
}

// requireOwner returns the confirmed receipt that issuer holds of its own metal.
func (c *retirementCase) requireOwner(issuer label.LedgerID, expected receipt.PublicKey) (found message.ReceiptView) {
	c.t.Helper()
	c.nodes[issuer].ScanReceipts(0, func(view *message.ReceiptView) bool {
		if view.Confirmed && view.State.Backing.Issuers() == label.NewSet(issuer) {
			found = c.nodes[issuer].ReadReceipt(view.State.ID)
		}
		return true
	})
	if found.State.Owner != expected || !found.TaintedBy.IsEmpty() {
		c.t.Errorf("the metal of issuer %d has owner %v and taint %v, expected %v and none", issuer, found.State.Owner, found.TaintedBy, expected)
	}
	return found
}

func TestRetirementIgnoresSettleThatArrivesAfterCollection(t *testing.T) {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerA, ledgerB)
	c.swapAtF()
	c.beforeCall = func(kind message.RequestKind) error {
		if kind == message.RequestReclaim {
			delete(c.blocked, route{ledgerF, ledgerA})
			c.deliverMessages()
		}
		return nil
	}
	c.retireF()
	c.requireOwner(ledgerA, alice)
	c.requireOwner(ledgerB, bob)
}

func TestRetirementCompletesSettleThatReachedOneIssuer(t *testing.T) {
	for name, laterOrderCount := range map[string]int{"recent": 0, "followed by many statements": 1100} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			c.blockRoutesFromF(ledgerB)
			c.swapAtF()
			moved := c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State
			for range laterOrderCount {
				c.transferReceipt(&moved, ledgerF, bob)
			}
			c.retireF()
			c.requireOwner(ledgerA, bob)
			c.requireOwner(ledgerB, alice)
		})
	}
}

func TestRetirementIgnoresSettleWithoutProof(t *testing.T) {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerA, ledgerB)
	notice := message.Message{Kind: message.KindSettleNotice, OrderID: c.swapAtF().Request.ComputeID(networkID)}
	c.enqueueMessage(ledgerF, sentMessage{to: ledgerC, encoded: notice.AppendTo(nil), sendTime: c.now})
	c.deliverMessages()
	c.forgers.Add(ledgerC)
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

func TestRetirementAppliesProvenTradesInAnyOrder(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blockRoutesFromF(ledgerA, ledgerB)
	first := c.transferReceipt(&c.ofAlice, ledgerF, alice)
	trades := []retirement.ProvenTrade{c.swapAtF(), first}
	height := c.nodes[ledgerA].height
	estimate, err := retirement.EstimateReclaims(t.Context(), c.newConfig(trades), ledgerF)
	if err != nil || estimate.ReclaimedCount != 2 || estimate.Holdings[0].Issuer != ledgerB || c.nodes[ledgerA].height != height {
		t.Errorf("the dry run has report %+v and error %v, expected B's metal for alice and no new block", estimate, err)
	}

	// The first run ends between the two issuers, and the second one lacks the proven trades.
	relayCount := 0
	c.beforeCall = func(kind message.RequestKind) error {
		if kind == message.RequestAuthorityRelay {
			relayCount++
			if relayCount == 2 {
				return errInterrupted
			}
		}
		return nil
	}
	_, err = c.retireLedgers(label.NewSet(ledgerF), trades...)
	if !errors.Is(err, errInterrupted) {
		t.Fatalf("error is %v, expected %v", err, errInterrupted)
	}
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementRescansAfterARelayOfAnInterruptedRun(t *testing.T) {
	for queryIndex := range 20 {
		c := newRetirementCase(t)
		c.moveBothToF()
		c.blockRoutesFromF(ledgerA)
		c.transferReceipt(&c.ofAlice, ledgerF, bob)
		delayed := reclaim.EncodeStatements([]reclaim.Statement{{Author: ledgerF, Message: c.queues[route{ledgerF, ledgerA}][0].encoded}})
		c.beforeCall = func(message.RequestKind) (err error) {
			queryIndex--
			if queryIndex == 0 {
				_, err = c.newAuthority().SubmitRequest(t.Context(), ledgerA, message.RequestAuthorityRelay, delayed)
			}
			return err
		}
		c.retireF()
	}
}

func TestRetirementDoesNotHalfApplyAProvenTrade(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blockRoutesFromF(ledgerA, ledgerB)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	swap := c.swapAtF()
	c.requireUnappliedClaim(swap.Name, swap)
	c.retireF()
	c.requireOwner(ledgerA, alice)
	c.requireOwner(ledgerB, bob)
}

func TestRetirementRequestsNeedTheAuthority(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blockRoutesFromF(ledgerA)
	sold := c.ofAlice
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	export, preimages := c.queues[route{ledgerF, ledgerA}][0].encoded, reclaim.EncodePreimages([]*reclaim.Preimage{{State: sold}})
	_, err := c.SubmitRequest(t.Context(), ledgerA, message.RequestReclaim, preimages) // F is not yet retired.
	c.requireNoError(err)
	forged := proof.NewRetirement(newOperator(ledgerA), networkID, ledgerB, "forged")
	forged.Declaration.Sign(authority)
	c.enqueueMessage(ledgerC, sentMessage{to: ledgerA, encoded: (&message.Message{Kind: message.KindSealed, Accused: ledgerB, Payload: forged.AppendTo(nil)}).AppendTo(nil)})
	c.deliverMessages()

	c.submitRetirementOfF(ledgerA)
	for _, request := range []*message.Request{
		{Kind: message.RequestRetire, Payload: forged.AppendTo(nil)},
		{Kind: message.RequestReclaim, Payload: preimages},
		{Kind: message.RequestAuthorityRelay, Payload: reclaim.EncodeStatements([]reclaim.Statement{{Author: ledgerF, Message: export}})},
	} {
		c.addressRequest(ledgerA, request)
		err = c.submitRequest(ledgerA, request, true)
		if !errors.Is(err, ledger.ErrInvalidSignature) && !errors.Is(err, ledger.ErrInvalidProof) {
			t.Errorf("the operator's %v request has error %v, expected an invalid signature", request.Kind, err)
		}
	}
	relay := buildRelay(ledgerF, export)
	c.addressRequest(ledgerA, relay)
	c.requireNoError(c.submitRequest(ledgerA, relay, false))
	if !c.nodes[ledgerA].IsRegistered(sold.Digest()) {
		t.Error("a request has consumed the digest")
	}
}

func TestRetirementWaitsForTheHoldersSeal(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blocked[route{ledgerC, ledgerA}] = true
	trade := c.transferReceipt(&c.ofAlice, ledgerC, bob)
	summary, err := (&receipt.PartialOrder{Order: trade.Request.Order}).ComputeSummary()
	c.requireNoError(err)
	c.submitRetirementOfF(ledgerA)
	transit := &reclaim.Preimage{Form: reclaim.FormTransit, State: trade.InputStates[0], Order: &summary}
	event, err := c.SubmitRequest(t.Context(), ledgerA, message.RequestReclaim, reclaim.EncodePreimages([]*reclaim.Preimage{transit}))
	if err != nil || len(event.Receipts) > 0 {
		t.Errorf("the Reclaim has %d receipts and error %v, expected neither", len(event.Receipts), err)
	}
	clear(c.blocked)
	c.retireF()
}

func TestRetirementIDCannotBeOccupied(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	delete(c.honest, ledgerF)
	planted := byzantine.InventState(ledgerF, ledgerF, bob, 0)
	planted.ID = reclaim.DeriveState(&c.ofAlice, c.ofAlice.Digest(), ledgerA, new(receipt.Signature)).ID
	_, request := c.buildOrder(ledgerA, []receipt.State{planted})
	forgery := byzantine.ForgeStatement(message.KindExport, request, []receipt.State{planted}, label.Set{})
	c.enqueueMessage(ledgerF, sentMessage{to: ledgerA, encoded: forgery.Encoded, sendTime: c.now})
	c.deliverMessages()
	if !c.nodes[ledgerA].ReadReceipt(planted.ID).Status.IsLive() {
		t.Fatal("the forgery has not settled")
	}
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

func TestRetirementLabelNamesEarlierControllers(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	c.moveBothToF()
	c.retireF()
	actual := c.requireOwner(ledgerA, alice).Label
	if actual.Ledgers() != label.NewSet(ledgerA) || actual.Removed != label.NewSet(ledgerB, ledgerC, ledgerF) {
		t.Errorf("label is %v, expected the issuer, with all other ledgers removed", actual)
	}
}

func TestRetirementLeavesNothingWaiting(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blockRoutesFromF(ledgerA)
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	relay := buildRelay(ledgerF, c.queues[route{ledgerF, ledgerA}][0].encoded)
	c.addressRequest(ledgerA, relay)
	c.requireNoError(c.submitRequest(ledgerA, relay, false))
	ofF := c.issueStates(ledgerF, 1)[0]
	c.transferReceipt(&ofF, ledgerC, alice)
	c.blockRoutesFromF(ledgerB, ledgerC)
	c.submitOrder(ledgerB, []receipt.State{c.ofAlice, c.ofBob})
	c.retireF()
	if c.nodes[ledgerA].CountRecords().RelayedSteps > 0 {
		t.Error("ledger A still waits for F's copy of a relayed step")
	}

	order := receipt.Order{Items: []receipt.Item{receipt.NewTransfer(&ofF, bob)}}
	order.Header = receipt.OrderHeader{Destination: ledgerC, Deadline: c.now.Add(time.Minute), Mode: receipt.ModeFast, AllowTainted: true}
	_, request := signOrder(&order)
	c.requireNoError(c.submitRequest(ledgerC, request, true))
	if c.nodes[ledgerC].ReadReceipt(ofF.ID).State.Owner != bob || len(c.queues[route{ledgerC, ledgerF}]) > 0 {
		t.Error("F's own metal cannot be transferred, or its transfer sends F a message")
	}
}

func TestRetirementStopsAnHonestLedgersOrders(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.submitRetirementOfF(ledgerF)
	c.swapAtF()
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

func TestRetirementSplitsAMergedReceipt(t *testing.T) {
	c := newRetirementCase(t)
	states := []receipt.State{c.ofAlice, c.ofBob}
	c.blockRoutesFromF(ledgerB)
	c.submitOrder(ledgerF, states, receipt.NewMerge(states, alice))
	c.retireF()
	c.requireOwner(ledgerA, alice)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementTakesPrunedStateFromAProvenTrade(t *testing.T) {
	c := newCaseOnRulesVersion2(t, ledgerA)
	trade := c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.prunedHeights = map[label.LedgerID]uint64{ledgerA: c.nodes[ledgerA].height}
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	if err != nil || report.ReclaimedCount != 0 || report.Pruned != label.NewSet(ledgerA) {
		t.Errorf("report is %+v and error is %v, expected no receipt and a pruned ledger A", report, err)
	}
	c.retireF(trade)
	c.requireOwner(ledgerA, bob)
}

func TestRetirementReachesAdmittedAndUpgradedLedgers(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(ledgerF), 0)
	n.archives, n.nodes[ledgerB].rulesVersion = map[label.LedgerID][]archivedBlock{}, 1
	n.newAuthority().submitRetirementOfF(ledgerA)
	n.deliverMessages()
	if !n.nodes[ledgerB].FaultyLedgers().Union(n.nodes[ledgerB].RetiredLedgers()).IsEmpty() {
		t.Error("a ledger on rules version 1 has executed Sealed")
	}
	n.nodes[ledgerB].rulesVersion = ledger.LatestRulesVersion
	manifest := newManifest(make([]proof.Policies, 4))
	n.addLedger(manifest, true, 0)
	for _, id := range []label.LedgerID{ledgerA, ledgerB} {
		_, err := n.newAuthority().SubmitRequest(t.Context(), id, message.RequestUpdateManifest, manifest.Encode())
		n.requireNoError(err)
	}
	n.deliverMessages()
	for id, remaining := range n.honest {
		senders := remaining.GetRetirementProgress(label.Set{}).Seals[ledgerF]
		if senders != label.NewSet(ledgerA, ledgerB, ledgerC) {
			t.Errorf("ledger %d has the seals of %v, expected those of all remaining ledgers", id, senders)
		}
	}
}
