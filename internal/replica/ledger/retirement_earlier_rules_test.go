package ledger_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// networkWithoutF is a retirement.DrainNetwork in which F does not answer.
type networkWithoutF struct{ *authorityNetwork }

func (n networkWithoutF) QueryReplicas(ctx context.Context, id label.LedgerID, kind string, body []byte) [][]byte {
	if id == ledgerF {
		return nil
	}
	answer, err := n.QueryMatching(ctx, id, kind, body)
	n.requireNoError(err)
	return slices.Repeat([][]byte{answer}, proof.ReplicaCount)
}

func (networkWithoutF) NotifyRetiredLedger(context.Context, label.LedgerID, []byte) bool {
	return false
}

func (networkWithoutF) IsProvenDishonest(_ context.Context, _, _ label.LedgerID) bool { return false }

func (n networkWithoutF) ReadReceipts(_ context.Context, id label.LedgerID, receiptIDs []receipt.ID) (views []message.ReceiptView, _ error) {
	for _, receiptID := range receiptIDs {
		views = append(views, n.nodes[id].ReadReceipt(receiptID))
	}
	return views, nil
}

func (n networkWithoutF) Now() receipt.Timestamp { return n.now }

// prepareSealOnRulesVersion2 returns PrepareSeal's error. Issuer A has one settled export to F and one open one.
// If isPruned, its archive starts at the open export's order, which it has pinned.
func prepareSealOnRulesVersion2(t *testing.T, directory string, isForced, isPruned bool) (*retirementCase, error) {
	n := newNetwork(t, make([]proof.Policies, 4), label.Set{}, 0)
	n.archives, n.nodes[ledgerA].rulesVersion = map[label.LedgerID][]archivedBlock{}, 2
	c := &retirementCase{authorityNetwork: n.newAuthority(), ofAlice: n.issueStates(ledgerA, 1)[0], ofBob: n.issueStates(ledgerB, 1)[0]}
	c.transferReceipt(&c.ofBob, ledgerA, bob)
	c.transferReceipt(&c.ofBob, ledgerF, bob)
	c.blockRoutesFromF(ledgerA)
	if isPruned {
		c.pruneArchives(ledgerA)
	}
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	drainConfig := retirement.DrainConfig{Network: networkWithoutF{c.authorityNetwork}, IsForced: isForced, SaveExports: (&retirement.ClaimFiles{Directory: directory}).SaveExports}
	return c, retirement.PrepareSeal(t.Context(), c.newConfig(nil), drainConfig, proof.NewRetirement(authority, networkID, ledgerF, "test"))
}

func TestRetirementReturnsAReceiptThatEarlierRulesPruneAfterTheSeal(t *testing.T) {
	t.Run("drained", func(t *testing.T) { checkPruningAfterTheSeal(t, false, false) })
	t.Run("forced", func(t *testing.T) { checkPruningAfterTheSeal(t, true, false) })
	t.Run("forced after pruning", func(t *testing.T) { checkPruningAfterTheSeal(t, true, true) })
}

func checkPruningAfterTheSeal(t *testing.T, isForced, isPruned bool) {
	files := retirement.ClaimFiles{Directory: t.TempDir()}
	c, err := prepareSealOnRulesVersion2(t, files.Directory, isForced, isPruned)
	c.requireNoError(err)
	c.submitRetirementOfF(ledgerA)
	c.pruneArchives(ledgerA)
	files.Config = new(c.newConfig(nil))
	c.requireNoError(files.LoadExports())
	if count := len(files.Config.SavedExports); count != 1 {
		t.Errorf("the profile has %d exports, expected only the open one", count)
	}
	_, err = retirement.RetireLedger(t.Context(), *files.Config, proof.NewRetirement(authority, networkID, ledgerF, "test"))
	c.requireNoError(err)
	c.requireOwner(ledgerA, alice)
}

func TestRetirementSealsNothingIfEarlierRulesHavePruned(t *testing.T) {
	if _, err := prepareSealOnRulesVersion2(t, t.TempDir(), false, true); !errors.Is(err, retirement.ErrUnsafeSeal) {
		t.Errorf("error is %v, expected %v", err, retirement.ErrUnsafeSeal)
	}
}
