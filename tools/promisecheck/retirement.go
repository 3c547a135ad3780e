package main

import (
	"fmt"
	"log"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// recordRetirement follows the final state. It destroys ledger 0, retires it and the
// dishonest ledgers, and lists every owner's holdings and the balances again.
func (r *recorder) recordRetirement(cluster *chaos.Cluster, dishonest []label.LedgerID) error {
	for _, ledger := range append(dishonest, 0) {
		if ledger == 0 {
			_, err := cluster.InjectFault(r.ctx, chaos.Fault{Kind: chaos.Kill, Target: "0"})
			if err != nil {
				return err
			}
		}
		log.Printf("retiring ledger %d", ledger)
		arguments := []string{"ledger", "retire", fmt.Sprint(ledger), "--reason", "promisecheck", "--yes"}
		r.recordQuery(call{Kind: callRetire, Interface: viaCLI, Ledger: ledger}, finalPhaseTimeout, query{arguments: arguments})
	}
	for _, via := range []clientInterface{viaCLI, viaGateway} {
		for ownerIndex := range ownerCount {
			r.listHoldings(via, finalCallTimeout, ownerIndex)
		}
		r.auditNetwork(callReconcile, via, finalCallTimeout)
	}
	return nil
}

// checkRetirement checks the calls from the first retirement on, and returns the earlier ones. Each owner must
// hold as much of each remaining issuer's metal as in the final reads, all of it at remaining ledgers.
func (c *checker) checkRetirement(calls []call) (earlier []call) {
	firstIndex := slices.IndexFunc(calls, func(recorded call) bool { return recorded.Kind == callRetire })
	if firstIndex < 0 {
		return calls
	}
	var finalViews []message.ReceiptView
	for _, recorded := range calls[:firstIndex] {
		if recorded.IsFinal && recorded.Kind == callClaims {
			finalViews = append(finalViews, recorded.Views...)
		}
	}
	var retired label.Set
	for index := firstIndex; index < len(calls); index++ {
		recorded := &calls[index]
		c.require(recorded.Error == "" && recorded.Unavailable.IsEmpty(), ruleRetirement, recorded, "unavailable ledgers are %v, error: %s", recorded.Unavailable, recorded.Error)
		c.require(!slices.ContainsFunc(recorded.Balances, balance.hasDifference), ruleRetirement, recorded, "balances differ: %v", recorded.Balances)
		if recorded.Kind == callRetire {
			retired.Add(recorded.Ledger)
		}
		if recorded.Kind != callHoldings {
			continue
		}
		spendable := slices.DeleteFunc(slices.Clone(recorded.Views), func(view message.ReceiptView) bool {
			return isUnresolved(view) || retired.Contains(view.State.Controller)
		})
		actual, expected := sumOwnedMetal(spendable, recorded.Owner, retired), sumOwnedMetal(finalViews, recorded.Owner, retired)
		c.require(maps.Equal(actual, expected), ruleRetirement, recorded, "the owner holds %v by issuer, expected %v", actual, expected)
	}
	return calls[:firstIndex]
}

func sumOwnedMetal(views []message.ReceiptView, owner receipt.PublicKey, retired label.Set) map[label.LedgerID]uint64 {
	sums := map[label.LedgerID]uint64{}
	for _, view := range views {
		if view.Status.IsLive() && view.State.Owner == owner {
			addBacking(sums, view.State.Backing)
		}
	}
	maps.DeleteFunc(sums, func(issuer label.LedgerID, _ uint64) bool { return retired.Contains(issuer) })
	return sums
}
