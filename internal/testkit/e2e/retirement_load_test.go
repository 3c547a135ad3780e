package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/devnet"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/internal/testkit/tradecheck"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestRetirementUnderLoadNeedsNoArchiveAndNoProof(t *testing.T) {
	t.Parallel()
	const destroyed, tradeRate, tradeCount, linkDelay = 3, 100, 3000, time.Second
	// An order whose only source is destroyed has no outcome before its deadline.
	const lifetime = 15 * time.Second
	authority := newProfile(t)
	options := devnet.Options{LedgerCount: destroyed + 1, Policies: proof.DefaultPolicies(), RetentionSize: 1 << 20}
	cluster, err := chaos.StartCluster(t.Context(), authority.directory, options)
	requireNoError(t, err)
	stopDevnetAfterTest(authority, devnet.LoopbackHost)
	operator := authority.newOwner()
	trades, err := tradecheck.PrepareTrades(newContext(t), operator.getDriver(), destroyed, tradeCount, 1)
	requireNoError(t, err)
	submission := trades.StartTrades(t.Context(), tradeRate, lifetime)
	time.Sleep(2 * time.Second)
	requireNoError(t, submission.Finish(waitTimeout))
	operator.pruneArchives(label.NewRangeSet(destroyed))

	// The delay keeps the last settlements from issuer 0, and leaves other orders undecided.
	delay := chaos.Fault{Kind: chaos.Delay, Target: chaos.Selector(fmt.Sprint(destroyed)), Peers: "0"}
	delay.Delay.Duration = linkDelay
	_, err = cluster.InjectFault(t.Context(), delay)
	requireNoError(t, err)
	submission = trades.StartTrades(t.Context(), tradeRate, lifetime)
	time.Sleep(6 * linkDelay)
	_, err = cluster.InjectFault(t.Context(), chaos.Fault{Kind: chaos.Kill, Target: delay.Target})
	requireNoError(t, err)
	time.Sleep(2 * linkDelay)
	retirementTime := time.Now()
	authority.runCommand("ledger", "retire", fmt.Sprint(destroyed), "--reason", "destroyed", "--yes")
	requireNoError(t, submission.Finish(waitTimeout))

	var counts tradecheck.Counts
	waitUntil(t, func() error { // The inputs of a refused order take a moment to return.
		counts, err = trades.CheckHoldings(newContext(t))
		return err
	})
	t.Log(counts)
	for _, shape := range []string{"sale", "swap", "merge", "split"} {
		if counts[shape+" SAVED"] == 0 || counts[shape+" REFUSED"] == 0 || counts[shape+" PENDING"] > 0 {
			t.Errorf("counts are %v, expected a SAVED, a REFUSED and no PENDING %s", counts, shape)
		}
	}
	if trades.CountSavedAfter(retirementTime) == 0 {
		t.Error("no trade was SAVED by the retirement, expected one whose settlement had reached only some issuers")
	}
	authority.runCommand("reconcile")
}

// pruneArchives issues receipts until each of ledgers has pruned all blocks from before the call.
func (o owner) pruneArchives(ledgers label.Set) {
	for ledger := range ledgers.All() {
		marker := o.issueReceipt(ledger)
		defer waitUntil(o.t, func() error {
			o.issueReceipts(ledger, 4000)
			history, err := o.sdk.GetHistory(newContext(o.t), ledger, marker.ID)
			if err == nil && (len(history.Events) > 0 || !history.Pruned.Contains(ledger)) {
				return fmt.Errorf("ledger %d still has the issuance of receipt %v", ledger, marker.ID)
			}
			return err
		})
	}
}
