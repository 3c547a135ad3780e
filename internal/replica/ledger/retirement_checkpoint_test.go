package ledger_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// queriesPerRun lets a run pass a checkpoint in A's archive, but not read all of it.
const queriesPerRun = 400

// newLongArchiveCase strands three receipts of A. Their issuances and exports are far apart, and precede more statements than a scan keeps.
func newLongArchiveCase(t *testing.T) *retirementCase {
	policies := make([]proof.Policies, 4)
	policies[ledgerF].RequireConfirmed = true // A then gets only a SettleNotice, and needs the order and its input's state.
	n := newNetwork(t, policies, label.Set{}, 0)
	n.archives = map[label.LedgerID][]archivedBlock{}
	c := &retirementCase{authorityNetwork: n.newAuthority()}
	c.checkpointDirectory = t.TempDir()
	addBlocks := func() {
		for range 8000 {
			c.executeBlock(ledgerA, nil, nil)
		}
	}
	states := c.issueStates(ledgerA, 3)
	c.transferReceipt(&states[0], ledgerF, bob)
	addBlocks()
	c.transferReceipt(&states[1], ledgerF, bob)
	c.transferReceipt(&c.issueStates(ledgerA, 1)[0], ledgerF, bob)
	addBlocks()
	for range 1100 {
		c.transferReceipt(&states[2], ledgerF, alice)
		c.transferReceipt(&states[2], ledgerA, alice)
	}
	return c
}

// runUntilInterrupted reports whether the command has ended within queriesPerRun calls.
func (c *retirementCase) runUntilInterrupted() bool {
	callCount := 0
	c.beforeCall = func(message.RequestKind) error {
		callCount++
		if callCount > queriesPerRun {
			return errInterrupted
		}
		return nil
	}
	_, err := c.retireLedgers(label.NewSet(ledgerF))
	c.beforeCall = func(message.RequestKind) error { return nil }
	if !errors.Is(err, errInterrupted) {
		c.requireNoError(err)
	}
	return err == nil
}

func TestRetirementContinuesAnInterruptedSearch(t *testing.T) {
	const maxRunCount = 20
	c, runCount := newLongArchiveCase(t), 1
	for ; !c.runUntilInterrupted(); runCount++ {
		if runCount == maxRunCount {
			t.Fatalf("the search has not ended after %d runs", runCount)
		}
	}
	c.requireNoError(soundness.CheckMetalIsLive(c.honest))
	if entries, err := os.ReadDir(c.checkpointDirectory); runCount < 3 || len(entries) > 0 || err != nil {
		t.Errorf("%d runs have left %v with error %v, expected at least 3 runs and no checkpoint", runCount, entries, err)
	}
}

func TestRetirementIgnoresADamagedCheckpoint(t *testing.T) {
	c := newLongArchiveCase(t)
	c.runUntilInterrupted()
	path := filepath.Join(c.checkpointDirectory, "ledger-0")
	contents, err := os.ReadFile(path)
	c.requireNoError(err)
	c.requireNoError(os.WriteFile(path, append(contents[:len(contents)-1], `,"UnreadHeight":0}`...), 0o600))
	c.retireF()
}
