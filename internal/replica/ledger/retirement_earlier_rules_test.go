package ledger_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// networkWithoutF is a retirement.DrainNetwork in which F and the ledgers in down do not answer.
type networkWithoutF struct {
	*authorityNetwork
	down label.Set
}

func (n networkWithoutF) QueryMatching(ctx context.Context, id label.LedgerID, kind string, body []byte) ([]byte, error) {
	if n.down.Contains(id) {
		return nil, client.ErrUnavailable
	}
	return n.authorityNetwork.QueryMatching(ctx, id, kind, body)
}

func (n networkWithoutF) QueryReplicas(ctx context.Context, id label.LedgerID, kind string, body []byte) [][]byte {
	if id == ledgerF || n.down.Contains(id) {
		return nil
	}
	if kind == auditquery.QueryReceipts {
		return n.scanReceipts(id)
	}
	answer, err := n.QueryMatching(ctx, id, kind, body)
	n.requireNoError(err)
	return slices.Repeat([][]byte{answer}, proof.ReplicaCount)
}

func (networkWithoutF) NotifyRetiredLedger(context.Context, label.LedgerID, []byte) bool {
	return false
}

func (networkWithoutF) IsProvenDishonest(_ context.Context, _, _ label.LedgerID) bool { return false }

// scanReceipts answers auditquery.QueryReceipts. The first answer is a lie that omits all receipts.
func (n networkWithoutF) scanReceipts(id label.LedgerID) [][]byte {
	page := auditquery.Page{Height: n.nodes[id].height, IsLast: true}
	lie := page.Encode()
	n.nodes[id].ScanReceipts(0, func(view *message.ReceiptView) bool {
		page.Items = append(page.Items, view.AppendTo(nil))
		return true
	})
	return [][]byte{lie, page.Encode(), page.Encode()}
}

func (n networkWithoutF) Now() receipt.Timestamp { return n.now }

func newCaseOnRulesVersion2(t *testing.T, id label.LedgerID) *retirementCase {
	n := newNetwork(t, make([]proof.Policies, 4), label.Set{}, 0)
	n.archives, n.nodes[id].rulesVersion = map[label.LedgerID][]archivedBlock{}, 2
	return &retirementCase{authorityNetwork: n.newAuthority(), ofAlice: n.issueStates(ledgerA, 1)[0], ofBob: n.issueStates(ledgerB, 1)[0]}
}

// newExportOnRulesVersion2 returns a case in which issuer A has one settled export to F and one open one.
// If isPruned, its archive starts at the open export's order, which it has pinned.
func newExportOnRulesVersion2(t *testing.T, isPruned bool) *retirementCase {
	c := newCaseOnRulesVersion2(t, ledgerA)
	c.transferReceipt(&c.ofBob, ledgerA, bob)
	c.transferReceipt(&c.ofBob, ledgerF, bob)
	c.blockRoutesFromF(ledgerA)
	if isPruned {
		c.pruneArchives(ledgerA)
	}
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	return c
}

func (c *retirementCase) prepareSealOfF(directory string, isForced bool, down ...label.LedgerID) error {
	delete(c.honest, ledgerF)
	drainConfig := retirement.DrainConfig{
		Network: networkWithoutF{c.authorityNetwork, label.NewSet(down...)}, IsForced: isForced, SaveExports: (&retirement.ClaimFiles{Directory: directory}).SaveExports,
	}
	return retirement.PrepareSeal(c.t.Context(), c.newConfig(nil), drainConfig, proof.NewRetirement(authority, networkID, ledgerF, "test"))
}

func TestRetirementReturnsAReceiptThatEarlierRulesPruneAfterTheSeal(t *testing.T) {
	t.Run("drained", func(t *testing.T) { checkPruningAfterTheSeal(t, false, false) })
	t.Run("forced", func(t *testing.T) { checkPruningAfterTheSeal(t, true, false) })
	t.Run("forced after pruning", func(t *testing.T) { checkPruningAfterTheSeal(t, true, true) })
}

func checkPruningAfterTheSeal(t *testing.T, isForced, isPruned bool) {
	files := retirement.ClaimFiles{Directory: t.TempDir()}
	c := newExportOnRulesVersion2(t, isPruned)
	c.requireNoError(c.prepareSealOfF(files.Directory, isForced))
	c.submitRetirementOfF(ledgerA)
	c.pruneArchives(ledgerA)
	files.Config = new(c.newConfig(nil))
	c.requireNoError(files.LoadExports())
	if count := len(files.Config.SavedExports); count != 1 {
		t.Errorf("the profile has %d exports, expected only the open one", count)
	}
	_, err := retirement.RetireLedger(t.Context(), *files.Config, proof.NewRetirement(authority, networkID, ledgerF, "test"))
	c.requireNoError(err)
	c.requireOwner(ledgerA, alice)
}

// repeatRetirementOfF runs the whole command with the profile in directory.
func (c *retirementCase) repeatRetirementOfF(directory string, ignoresLostExports bool) (retirement.Report, error) {
	c.requireNoError(c.prepareSealOfF(directory, true))
	files, signed := retirement.ClaimFiles{Directory: directory, Config: new(c.newConfig(nil))}, proof.NewRetirement(authority, networkID, ledgerF, "test")
	c.requireNoError(files.Config.Keyring.AddRetirement(signed.AppendTo(nil)))
	c.requireNoError(files.LoadExports())
	if ignoresLostExports {
		c.requireNoError(files.IgnoreLostExports())
	}
	return retirement.RetireLedger(c.t.Context(), *files.Config, signed)
}

func TestRetirementReclaimsNothingWithoutTheCopyOfOpenExports(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"on rules version 2": false, "upgraded after the seal": true} {
		t.Run(name, func(t *testing.T) {
			c, firstDirectory, otherDirectory := newExportOnRulesVersion2(t, false), t.TempDir(), t.TempDir()
			c.requireNoError(c.prepareSealOfF(firstDirectory, false))
			c.submitRetirementOfF(ledgerA)
			if isUpgraded {
				c.nodes[ledgerA].rulesVersion = ledger.LatestRulesVersion
			}
			c.pruneArchives(ledgerA)
			for index, run := range []struct {
				directory          string
				ignoresLostExports bool
				expectedErr        error
				expectedCount      int
			}{
				{directory: otherDirectory, expectedErr: retirement.ErrExportCopyMissing},
				{directory: otherDirectory, ignoresLostExports: true, expectedCount: 1},
				{directory: otherDirectory},
				{directory: firstDirectory, expectedCount: 1},
			} {
				report, err := c.repeatRetirementOfF(run.directory, run.ignoresLostExports)
				if !errors.Is(err, run.expectedErr) || report.ReclaimedCount != run.expectedCount {
					t.Fatalf("run %d reclaimed %d receipts with error %v, expected %d and %v", index, report.ReclaimedCount, err, run.expectedCount, run.expectedErr)
				}
			}
			c.requireOwner(ledgerA, alice)
		})
	}
}

func TestRetirementAcceptsAPrunedSourceThatHadNoOpenExport(t *testing.T) {
	c := newCaseOnRulesVersion2(t, ledgerA)
	c.transferReceipt(&c.ofBob, ledgerF, bob)
	c.pruneArchives(ledgerA)
	_, err := c.repeatRetirementOfF(t.TempDir(), false)
	c.requireNoError(err)
	c.requireOwner(ledgerB, bob)
}

func TestRetirementSealsNothingIfEarlierRulesHavePruned(t *testing.T) {
	if err := newExportOnRulesVersion2(t, true).prepareSealOfF(t.TempDir(), false); !errors.Is(err, retirement.ErrUnsafeSeal) {
		t.Errorf("error is %v, expected %v", err, retirement.ErrUnsafeSeal)
	}
}

func TestForcedRetirementSealsNothingIfAnOpenOrderIsPruned(t *testing.T) {
	c := newExportOnRulesVersion2(t, false)
	c.pruneArchives(ledgerA)
	if err := c.prepareSealOfF(t.TempDir(), true); !errors.Is(err, retirement.ErrExportsNotCopied) {
		t.Fatalf("error is %v, expected %v", err, retirement.ErrExportsNotCopied)
	}
}

func TestRetirementSealsNothingWhileASourceIsDown(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		if err := newExportOnRulesVersion2(t, false).prepareSealOfF(t.TempDir(), isForced, ledgerA); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("with isForced %t, error is %v, expected %v", isForced, err, client.ErrUnavailable)
		}
	}
}

func TestSourceOpensNoExportAfterTheCopy(t *testing.T) {
	c := newExportOnRulesVersion2(t, false)
	state := c.issueStates(ledgerA, 1)[0]
	c.requireNoError(c.prepareSealOfF(t.TempDir(), true))
	c.transferReceipt(&state, ledgerF, bob)
	if view := c.nodes[ledgerA].ReadReceipt(state.ID); view.Status != message.StatusActive {
		t.Errorf("the input has status %v, expected ACTIVE", view.Status)
	}
}
