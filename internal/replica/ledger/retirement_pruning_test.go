package ledger_test

import (
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func (c *retirementCase) pruneArchives(ledgers ...label.LedgerID) {
	c.prunedHeights = map[label.LedgerID]uint64{}
	for _, id := range ledgers {
		c.prunedHeights[id] = c.nodes[id].height
	}
}

func TestRetirementReturnsOutgoingReceiptsThatEveryArchiveHasPruned(t *testing.T) {
	for _, source := range []label.LedgerID{ledgerA, ledgerC} {
		t.Run(fmt.Sprint("source ", source), func(t *testing.T) {
			c := newRetirementCase(t)
			c.transferReceipt(&c.ofAlice, source, alice)
			c.blockRoutesFromF(ledgerA, ledgerB, ledgerC)
			c.swapAtF()
			c.transferReceipt(&c.issueStates(ledgerC, 1)[0], ledgerF, bob)
			c.pruneArchives(ledgerA, ledgerB, ledgerC)
			estimate, err := retirement.EstimateReclaims(t.Context(), c.newConfig(nil), ledgerF)
			if err != nil || estimate.ReclaimedCount != 3 {
				t.Errorf("the dry run has report %+v and error %v, expected 3 receipts", estimate, err)
			}
			c.retireF()
			c.requireOwner(ledgerA, alice)
			c.requireOwner(ledgerB, bob)
		})
	}
}

func TestRetirementReturnsAPrunedReceiptThatEarlierRulesExported(t *testing.T) {
	c := newCaseOnRulesVersion2(t, ledgerA)
	c.pruneArchives(ledgerA)
	c.blockRoutesFromF(ledgerA)
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	exportHeight := c.nodes[ledgerA].height
	c.nodes[ledgerA].rulesVersion = ledger.LatestRulesVersion
	c.retireF()
	c.requireOwner(ledgerA, alice)
	if height := c.nodes[ledgerA].OldestNeededHeight(); height > exportHeight {
		t.Errorf("oldest needed height is %d, expected at most %d", height, exportHeight)
	}
}

// newSwapKnownToIssuerA returns a swap with the only source A, whose settlement only A has received, and has pruned.
func newSwapKnownToIssuerA(t *testing.T) (*retirementCase, retirement.ProvenTrade) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofBob, ledgerA, bob)
	c.blockRoutesFromF(ledgerB)
	swap := c.swapAtF()
	c.pruneArchives(ledgerA)
	return c, swap
}

func TestRetirementCompletesASwapThatAnIssuerHasPruned(t *testing.T) {
	t.Run("with a claim", func(t *testing.T) {
		c, swap := newSwapKnownToIssuerA(t)
		c.retireF(swap)
		c.requireOwner(ledgerA, bob)
		c.requireOwner(ledgerB, alice)
	})
	t.Run("with a claim whose output has left", func(t *testing.T) {
		c, swap := newSwapKnownToIssuerA(t)
		c.transferReceipt(new(c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State), ledgerA, bob)
		c.pruneArchives(ledgerA)
		c.retireF(swap)
		c.requireOwner(ledgerB, alice)
	})
	t.Run("with a claim in the second run", func(t *testing.T) {
		c, swap := newSwapKnownToIssuerA(t)
		c.transferReceipt(new(c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State), ledgerF, bob) // An unspent output needs no claim.
		c.pruneArchives(ledgerA)
		report, err := c.retireLedgers(label.NewSet(ledgerF))
		if err != nil || report.ReclaimedCount != 0 || len(report.HeldOrders) != 1 {
			t.Fatalf("report is %+v and error is %v, expected one held order and no reclaimed receipt", report, err)
		}
		c.retireF(swap)
		c.requireOwner(ledgerA, bob)
		c.requireOwner(ledgerB, alice)
	})
	for _, rulesVersion := range []uint8{2, ledger.LatestRulesVersion} {
		t.Run(fmt.Sprint("from the other source's archive under rules version ", rulesVersion), func(t *testing.T) {
			c := newRetirementCase(t)
			if rulesVersion == 2 {
				c = newCaseOnRulesVersion2(t, ledgerA)
				c.transferReceipt(&c.ofBob, ledgerB, bob)
			}
			c.transferReceipt(&c.ofAlice, ledgerB, alice)
			c.blockRoutesFromF(ledgerB)
			c.swapAtF()
			c.pruneArchives(ledgerA)
			c.blockRoutesFromF(ledgerA)
			c.nodes[ledgerA].rulesVersion = ledger.LatestRulesVersion
			c.retireF()
			c.requireOwner(ledgerA, bob)
			c.requireOwner(ledgerB, alice)
		})
	}
}

func TestRetirementContinuesWhileALedgerPrunes(t *testing.T) {
	const prunedBlockCount = 100
	c := newRetirementCase(t)
	for range prunedBlockCount {
		c.executeBlock(ledgerA, nil, nil)
	}
	c.transferReceipt(&c.ofAlice, ledgerA, alice)
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.pruneArchives()
	c.beforeCall = func(message.RequestKind) error {
		c.prunedHeights[ledgerA] = min(c.prunedHeights[ledgerA]+1, prunedBlockCount)
		return nil
	}
	c.retireF()
	c.requireOwner(ledgerA, bob)
}

func TestRetirementSearchDoesNotGrowWithUnrelatedHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "queries after unrelated blocks", func(t *testing.T) {
		c, queryCounts := newRetirementCase(t), [2]int{}
		c.moveBothToF()
		for index := range queryCounts {
			c.beforeCall = func(message.RequestKind) error {
				queryCounts[index]++
				return nil
			}
			_, err := retirement.EstimateReclaims(t.Context(), c.newConfig(nil), ledgerF)
			c.requireNoError(err)
			for range 2000 {
				c.executeBlock(ledgerA, nil, nil)
			}
		}
		if queryCounts[1] > 2*queryCounts[0] {
			t.Errorf("the search takes %d queries after unrelated blocks, and %d before them", queryCounts[1], queryCounts[0])
		}
	})
}
