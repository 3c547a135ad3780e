package ledger_test

import (
	"maps"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkPreimages expects that, in a quiescent network, issuer lists exactly its metal at the other ledgers.
func (n *network) checkPreimages(issuer label.LedgerID) {
	n.t.Helper()
	all, expected, listed := label.NewRangeSet(len(n.nodes)), map[receipt.Digest]bool{}, map[receipt.Digest]bool{}
	for holder := range all.Subtract(label.NewSet(issuer)).All() {
		n.nodes[holder].ScanReceipts(0, func(view *message.ReceiptView) bool {
			if view.State.Backing.Contains(issuer) {
				expected[view.State.Digest()] = true
			}
			return true
		})
	}
	query := reclaim.RegistrationsQuery{Retired: all}
	for previousCount := -1; previousCount < len(listed); {
		previousCount = len(listed)
		for _, registration := range n.nodes[issuer].ListRegistrations(query, 1<<20) {
			preimage, err := reclaim.ParsePreimage(registration.Preimage)
			n.requireNoError(err)
			digest, _ := preimage.ComputeDigest(networkID)
			listed[digest], query.After = true, digest[:]
		}
	}
	if !maps.Equal(listed, expected) {
		n.t.Errorf("issuer %d lists %d preimages, expected those of its %d receipts at other ledgers", issuer, len(listed), len(expected))
	}
}

func TestIssuerListsEachPreimageOfManyPages(t *testing.T) {
	n := newBudgetedNetwork(t, 2)
	n.submitLargeSplits(1, n.issueStates(0, 20))
	n.deliverMessages()
	n.checkPreimages(0)
}

func TestRetirementReturnsAPrunedSaleWithoutAClaim(t *testing.T) {
	for name, sell := range map[string]func(*retirementCase){
		"fast": func(c *retirementCase) { c.transferReceipt(&c.ofAlice, ledgerF, bob) },
		"confirmed": func(c *retirementCase) {
			clear(c.honest) // The checker does not know the orders of signItems.
			_, request := c.signItems(ledgerF, receipt.NewTransfer(&c.ofAlice, bob))
			c.requireNoError(c.submitRequest(ledgerA, request, true))
		},
		"parked": func(c *retirementCase) {
			c.transferReceipt(&c.ofAlice, ledgerC, alice)
			c.blocked[route{ledgerC, ledgerA}] = true
			c.transferReceipt(&c.ofAlice, ledgerF, bob)
			clear(c.blocked)
		},
		"settled only at its source": func(c *retirementCase) {
			c.transferReceipt(&c.ofAlice, ledgerC, alice)
			c.blockRoutesFromF(ledgerA)
			c.transferReceipt(&c.ofAlice, ledgerF, bob)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			sell(c)
			c.deliverMessages()
			c.pruneArchives(ledgerA, ledgerB, ledgerC)
			c.requireEstimate(bob)
			c.retireF()
			c.requireOwner(ledgerA, bob)
		})
	}
}

func TestRetirementCompletesARefusalThatEveryArchiveHasPruned(t *testing.T) {
	c := newRefusedSaleToF(t)
	c.ofAlice = c.nodes[ledgerC].ReadReceipt(c.ofAlice.ID).State
	c.pruneArchives(ledgerA, ledgerB, ledgerC)
	c.retireF()
	c.requireReceiptAtC()
}

func TestIssuerLearnsEarlierPreimagesAfterAnUpgrade(t *testing.T) {
	for _, upgradeOrder := range [][]label.LedgerID{{ledgerA, ledgerF}, {ledgerF, ledgerA}} {
		c := newCaseOnRulesVersion2(t, ledgerA)
		clear(c.honest) // The checker does not know the orders of signItems.
		c.nodes[ledgerF].rulesVersion = 2
		// The first range of slots has no receipt of A.
		for _, state := range []receipt.State{c.ofBob, c.ofAlice, c.issueStates(ledgerA, 1)[0]} {
			c.submitLargeSplits(ledgerF, []receipt.State{state})
			c.deliverMessages()
		}
		for _, id := range upgradeOrder {
			c.nodes[id].rulesVersion = ledger.LatestRulesVersion
			c.executeBlock(id, nil, nil)
			c.deliverMessages()
		}
		c.checkPreimages(ledgerA)
	}
}
