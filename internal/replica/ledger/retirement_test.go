package ledger_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The scripts retired_* and recovered cover the orders that a retirement leaves open.

// The ledgers of a retirementCase. Ledgers A and B issue, and F is retired.
const (
	ledgerA label.LedgerID = iota
	ledgerB
	ledgerF
	ledgerC
)

// retirementCase starts with alice's receipt of issuer A and bob's of issuer B.
type retirementCase struct {
	*network
	ofAlice, ofBob receipt.State
}

func newRetirementCase(t *testing.T, rulesVersion uint8) *retirementCase {
	n := newNetwork(t, make([]proof.Policies, 4), label.Set{}, 0)
	for _, member := range n.nodes {
		member.rulesVersion = rulesVersion
	}
	c := &retirementCase{network: n, ofAlice: n.issueStates(ledgerA, 1)[0], ofBob: n.issueStates(ledgerB, 1)[0]}
	c.transferReceipt(&c.ofBob, ledgerB, bob)
	return c
}

// transferReceipt delivers what it can, and replaces state by the order's output.
func (c *retirementCase) transferReceipt(state *receipt.State, destination label.LedgerID, owner receipt.PublicKey) {
	*state = c.runOrder(c.buildOrder(destination, []receipt.State{*state}, receipt.NewTransfer(state, owner)))[0]
}

func (c *retirementCase) moveBothToF() {
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.transferReceipt(&c.ofBob, ledgerF, bob)
}

func (c *retirementCase) swapAtF() []receipt.State {
	return c.runOrder(c.buildOrder(ledgerF, []receipt.State{c.ofAlice, c.ofBob}, receipt.NewTransfer(&c.ofAlice, bob), receipt.NewTransfer(&c.ofBob, alice)))
}

func (c *retirementCase) retireF() {
	c.t.Helper()
	c.retireAndCheck(label.NewSet(ledgerF))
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

func TestRetirementCompletesASwapWhoseOutputHasMovedOn(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.blocked[route{ledgerF, ledgerB}] = true
	c.transferReceipt(&c.swapAtF()[0], ledgerA, bob)
	c.advanceTime(time.Hour, label.Set{}, c.deliverMessages)
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementDoesNotHalfApplyASwapOfOneIssuersMetal(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.ofBob = c.issueStates(ledgerA, 1)[0]
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.transferReceipt(&c.ofBob, ledgerC, bob)
	c.blocked[route{ledgerF, ledgerA}] = true
	c.swapAtF()
	c.retireF()
	owners := map[receipt.PublicKey]int{}
	c.nodes[ledgerA].ScanReceipts(0, func(view *message.ReceiptView) bool {
		owners[view.State.Owner]++
		return true
	})
	if owners[alice] != 1 || owners[bob] != 1 {
		t.Errorf("alice has %d receipts and bob %d, expected 1 each", owners[alice], owners[bob])
	}
}

func TestDryRunCountsRestingAndReservedReceipts(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.moveBothToF()
	c.blocked[route{ledgerF, ledgerA}] = true
	for _, state := range c.issueStates(ledgerA, 5) {
		c.transferReceipt(&state, ledgerF, bob)
	}
	height := c.nodes[ledgerA].height
	estimate, err := retirement.EstimateReclaims(t.Context(), c.newAuthority().newConfig(), ledgerF)
	if err != nil || estimate.ReclaimedCount != 7 || c.nodes[ledgerA].height != height {
		t.Errorf("the dry run has report %+v and error %v, expected 7 receipts and no new block", estimate, err)
	}
}

func TestRetirementRequestsNeedTheAuthority(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.moveBothToF()
	c.blocked[route{ledgerF, ledgerA}] = true
	sold := c.ofAlice
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	export, ids := c.queues[route{ledgerF, ledgerA}][0].encoded, reclaim.EncodeIDs([]receipt.ID{sold.ID})
	_, err := c.newAuthority().SubmitRequest(t.Context(), ledgerA, message.RequestReclaim, ids) // F is not yet retired.
	c.requireNoError(err)
	forged := proof.NewRetirement(newOperator(ledgerA), networkID, ledgerB, "forged")
	forged.Declaration.Sign(authority)
	c.enqueueForgery(ledgerC, ledgerA, &message.Message{Kind: message.KindSealed, Accused: ledgerB, Payload: forged.AppendTo(nil)})
	c.deliverMessages()

	c.sealLedger(ledgerF, ledgerA)
	for _, request := range []*message.Request{
		{Kind: message.RequestRetire, Payload: forged.AppendTo(nil)}, {Kind: message.RequestReclaim, Payload: ids}, {Kind: message.RequestAuthorityRelay, Payload: export},
	} {
		c.addressRequest(ledgerA, request)
		err = c.submitRequest(ledgerA, request, true)
		if !errors.Is(err, ledger.ErrInvalidSignature) && !errors.Is(err, ledger.ErrInvalidProof) {
			t.Errorf("the operator's %v request has error %v, expected an invalid signature or proof", request.Kind, err)
		}
	}
	relay := buildRelay(ledgerF, export)
	c.addressRequest(ledgerA, relay)
	c.requireNoError(c.submitRequest(ledgerA, relay, false))
	if !c.nodes[ledgerA].IsRegistered(&sold) {
		t.Error("a request has consumed the entry")
	}
}

func TestReclaimSkipsAnInputWhoseDestinationMaySettle(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.moveBothToF()
	c.blocked[route{ledgerC, ledgerA}] = true
	c.transferReceipt(&c.ofAlice, ledgerC, bob)
	c.sealLedger(ledgerF, ledgerA)
	event, err := c.newAuthority().SubmitRequest(t.Context(), ledgerA, message.RequestReclaim, reclaim.EncodeIDs([]receipt.ID{c.ofAlice.ID}))
	if err != nil || len(event.Receipts) > 0 {
		t.Errorf("the Reclaim has %d receipts and error %v, expected neither", len(event.Receipts), err)
	}
	clear(c.blocked)
	c.retireF()
	c.requireConfirmed(&c.ofAlice)
}

func TestRetirementIDCannotBeOccupied(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.moveBothToF()
	delete(c.honest, ledgerF)
	planted := byzantine.InventState(ledgerF, ledgerF, bob, 0)
	planted.ID = reclaim.DeriveState(&c.ofAlice, c.ofAlice.Digest(), ledgerA, new(receipt.Signature)).ID
	c.enqueueForgery(ledgerF, ledgerA, c.buildFastOrder(ledgerA, []receipt.State{planted}).buildExport(planted))
	c.deliverMessages()
	if !c.nodes[ledgerA].ReadReceipt(planted.ID).Status.IsLive() {
		t.Fatal("the forgery has not settled")
	}
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

func TestRetirementLabelNamesEarlierControllers(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	c.moveBothToF()
	c.retireF()
	actual := c.requireOwner(ledgerA, alice).Label
	if actual.Ledgers() != label.NewSet(ledgerA) || actual.Removed != label.NewSet(ledgerB, ledgerC, ledgerF) {
		t.Errorf("label is %v, expected the issuer, with all other ledgers removed", actual)
	}
}

func TestReclaimedLabelRemovesOnlyEarlierControllers(t *testing.T) {
	knownbug.ExpectFailure(t, "removed is .*, expected only the retired ledger", func(t *testing.T) {
		c := newRetirementCase(t, ledger.LatestRulesVersion)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		c.retireF()
		if removed := c.requireOwner(ledgerA, alice).Label.Removed; removed != label.NewSet(ledgerF) {
			t.Errorf("removed is %v, expected only the retired ledger", removed)
		}
	})
}

// retireF checks that no ledger waits for F's own copy of the relayed step.
func TestRetirementLeavesNothingWaiting(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.moveBothToF()
	ofF := c.issueStates(ledgerF, 1)[0]
	c.blocked[route{ledgerF, ledgerA}] = true
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	relay := buildRelay(ledgerF, c.queues[route{ledgerF, ledgerA}][0].encoded)
	c.addressRequest(ledgerA, relay)
	c.requireNoError(c.submitRequest(ledgerA, relay, false))
	c.blocked[route{ledgerC, ledgerF}] = true
	c.runOrder(c.buildFastOrder(ledgerC, []receipt.State{ofF}))
	if count := c.nodes[ledgerA].CountRecords().RelayedSteps; count != 1 || c.nodes[ledgerC].OldestNeededHeight() == math.MaxUint64 {
		t.Fatalf("A has %d relayed steps, expected 1, and a pin at C for the unconfirmed receipt", count)
	}
	c.retireF()
	if height := c.nodes[ledgerC].OldestNeededHeight(); height != math.MaxUint64 {
		t.Errorf("C pins block %d for a receipt that only F could confirm", height)
	}
}

func TestRetirementStopsAnHonestLedgersOrders(t *testing.T) {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.moveBothToF()
	c.sealLedger(ledgerF, ledgerF)
	counts := c.countEvents()
	c.swapAtF()
	c.runOrder(c.buildOrderWithHeader(receipt.OrderHeader{Destination: ledgerF, Deadline: c.now.Add(orderLifetime), AllowTainted: true}, c.issueStates(ledgerC, 1)))
	c.retireF()
	if counts[message.EventSettled] > 0 {
		t.Errorf("event counts are %v, expected no settlement", counts)
	}
	c.requireOwner(ledgerA, alice)
}

func TestRetirementReachesAnAdmittedLedger(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(ledgerF), 0)
	n.sealLedger(ledgerF, ledgerA)
	n.deliverMessages()
	manifest := newManifest(make([]proof.Policies, 4))
	n.addLedger(manifest, true, 0)
	n.updateManifests(manifest, ledgerA, ledgerB)
	n.deliverMessages()
	for id, remaining := range n.honest {
		if senders := remaining.Seals()[ledgerF]; senders != label.NewSet(ledgerA, ledgerB, ledgerC) {
			t.Errorf("ledger %d has the seals of %v, expected those of all remaining ledgers", id, senders)
		}
	}
}

func (n *network) updateManifests(manifest *proof.Manifest, receivers ...label.LedgerID) {
	for _, id := range receivers {
		_, err := n.newAuthority().SubmitRequest(n.t.Context(), id, message.RequestUpdateManifest, manifest.Encode())
		n.requireNoError(err)
	}
}

// Rules version 2 keeps only digests, so the issuer needs F's report of more than one range of slots.
func TestRetirementReclaimsReceiptsFromBeforeTheUpgrade(t *testing.T) {
	for _, rulesVersion := range []uint8{2, 3} {
		c := newRetirementCase(t, rulesVersion)
		c.submitLargeSplits(ledgerF, []receipt.State{c.ofBob, c.ofAlice})
		c.deliverMessages()
		c.upgradeLedgers()
		c.deliverMessages()
		c.retireF()
		c.requireOwner(ledgerA, alice)
	}
}

func TestRetirementReclaimsAReceiptThatItsLedgerNeverReported(t *testing.T) {
	knownbug.ExpectFailure(t, "live receipts hold 0 of issuer 0", func(t *testing.T) {
		c := newRetirementCase(t, 2)
		c.transferReceipt(&c.ofAlice, ledgerF, bob)
		c.blocked[route{ledgerF, ledgerA}] = true
		c.upgradeLedgers()
		c.retireF()
	})
}
