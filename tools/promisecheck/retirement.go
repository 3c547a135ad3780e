package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
)

const (
	// The lots trade for lotPhaseDuration without a fault, and as long again while messages are lost.
	lotPhaseDuration = time.Second
	// interruptionTimeout outlasts the command's wait for the replicas of a destroyed ledger.
	interruptionTimeout = 7 * time.Second
	// pruningIDCount consumed IDs are added to a ledger between two checks of its archive.
	pruningIDCount = 50_000
)

// recordRetirement follows the final state. It retires the dishonest ledgers, then destroys and
// retires the first ledgers while the lots trade, and asks for the outcomes, holdings and balances.
func (r *recorder) recordRetirement(cluster *chaos.Cluster, dishonest []label.LedgerID, o options) error {
	honestCount, destroyed, start := o.background.LedgerCount, label.NewRangeSet(o.destroyedLedgerCount), time.Now()
	if !o.keepsAllHistory() {
		if err := r.pruneArchives(label.NewRangeSet(honestCount).Subtract(destroyed)); err != nil {
			return err
		}
	}
	for _, ledger := range dishonest {
		r.retireLedger(ledger)
	}
	r.isFinalPhase = false
	lots, err := r.issueLots(o.lotCount, honestCount, o.background.Seed)
	if err != nil {
		return err
	}
	var loops loopGroup
	for _, trading := range lots {
		loops.startLoop(maxStepDelay, trading.submitNextOrder)
	}
	err = errors.Join(r.destroyAndRetire(cluster, o), loops.stopLoops())
	if err != nil {
		return err
	}
	r.isFinalPhase = true
	err = r.recordLotOutcomes(lots)
	r.waitForLots(destroyed)
	for _, via := range []clientInterface{viaCLI, viaGateway} {
		for ownerIndex := range ownerCount {
			r.listHoldings(via, finalCallTimeout, ownerIndex)
		}
		r.auditNetwork(callReconcile, via, finalCallTimeout)
	}
	return errors.Join(err, r.recordRetirementStatements(start))
}

// destroyAndRetire first drops the messages to one remaining ledger, so that the last settlements reach only some of their issuers.
func (r *recorder) destroyAndRetire(cluster *chaos.Cluster, o options) error {
	remaining := chaos.Selector(fmt.Sprint(o.background.LedgerCount - 1))
	for _, fault := range []chaos.Fault{{Kind: chaos.Partition, Peers: remaining, OneWay: true}, {Kind: chaos.Kill}} {
		if o.lotCount > 0 {
			time.Sleep(lotPhaseDuration)
		}
		for ledger := range o.destroyedLedgerCount {
			fault.Target = chaos.Selector(fmt.Sprint(ledger))
			if _, err := cluster.InjectFault(r.ctx, fault); err != nil {
				return err
			}
		}
	}
	// The last run finishes the work of the earlier ones, which wait for the ledgers that are not retired yet.
	for ledger := o.destroyedLedgerCount - 1; ledger > 0; ledger-- {
		if err := r.interruptRetirement(label.LedgerID(ledger)); err != nil {
			return err
		}
	}
	if o.interruptsRetirement {
		endFault, err := cluster.InjectFault(r.ctx, chaos.Fault{Kind: chaos.Kill, Target: remaining})
		if err != nil {
			return err
		}
		if err := errors.Join(r.interruptRetirement(0), endFault()); err != nil {
			return err
		}
	}
	r.retireLedger(0)
	return nil
}

func listRetireArguments(ledger label.LedgerID) []string {
	return []string{"ledger", "retire", fmt.Sprint(ledger), "--reason", "promisecheck", "--yes"}
}

func (r *recorder) retireLedger(ledger label.LedgerID) {
	log.Printf("retiring ledger %d", ledger)
	r.recordQuery(call{Kind: callRetire, Interface: viaCLI, Ledger: ledger}, finalPhaseTimeout, query{arguments: listRetireArguments(ledger)})
}

// interruptRetirement runs the command while a remaining ledger is down.
func (r *recorder) interruptRetirement(ledger label.LedgerID) error {
	log.Printf("retiring ledger %d while another is down", ledger)
	terms := call{Kind: callRetire, Interface: viaCLI, Ledger: ledger, MustFail: true}
	r.recordQuery(terms, interruptionTimeout, query{arguments: listRetireArguments(ledger)})
	return r.ctx.Err()
}

// pruneArchives ages ledgers until each has pruned the recorded orders.
func (r *recorder) pruneArchives(ledgers label.Set) error {
	log.Printf("pruning the archives of ledgers %v", ledgers)
	var group errgroup.Group
	for ledger := range ledgers.All() {
		group.Go(func() error {
			signed := r.signIssuance(ledger, "tin/MARKER", "MARKER", r.owners[0].PublicKey(), finalCallTimeout)
			signed.terms.IsLotTrade = true
			marker, err := r.saveOrder(signed)
			for err == nil {
				history, historyError := r.reader.GetHistory(r.ctx, ledger, marker.ID)
				if historyError == nil && len(history.Events) == 0 && history.Pruned.Contains(ledger) {
					break
				}
				err = r.consumeIDs(ledger, pruningIDCount)
			}
			return err
		})
	}
	return group.Wait()
}

// waitForLots returns once the holdings agree with the outcomes, or after finalCallTimeout. The inputs of a refused order take a moment to return.
func (r *recorder) waitForLots(destroyed label.Set) {
	ctx, cancel := context.WithTimeout(r.ctx, finalCallTimeout)
	defer cancel()
	for firstIndex := len(r.calls); ; time.Sleep(time.Second) {
		r.calls = r.calls[:firstIndex]
		for ownerIndex := range ownerCount {
			r.listHoldings(viaSDK, finalCallTimeout, ownerIndex)
		}
		c := checker{networkFacts: networkFacts{destroyed: destroyed}, retired: listRetiredLedgers(r.calls)}
		c.checkLotHoldings(groupLotOrders(r.calls), r.calls[firstIndex:])
		if len(c.violations) == 0 || ctx.Err() != nil {
			return
		}
	}
}

func listRetiredLedgers(calls []call) (retired label.Set) {
	for _, recorded := range calls {
		if recorded.Kind == callRetire {
			retired.Add(recorded.Ledger)
		}
	}
	return retired
}
