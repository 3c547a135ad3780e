package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The outages need three honest ledgers.
const (
	killedLedger label.LedgerID = iota
	sourceLedger
	destinationLedger
	minHonestLedgerCount = iota
)

const (
	outageCallTimeout = 20 * time.Second
	// reportLifetime is how long the SDK documents that it relies on another ledger's report.
	reportLifetime = 2 * time.Second
)

// recordOutages kills one ledger, and then pauses all but one. Unlike the scheduled
// faults, these are known to the record, so the rules can require an answer or a warning.
func (r *recorder) recordOutages(cluster *chaos.Cluster) error {
	routes := [][]label.LedgerID{{sourceLedger}, {destinationLedger, killedLedger, sourceLedger}}
	destination := r.readPolicy(destinationLedger)
	if destination.Error == "" && !destination.Policy.RequireConfirmed {
		routes = append(routes, []label.LedgerID{killedLedger, sourceLedger}) // A fast transfer needs no issuer.
	}
	states := make([]receipt.State, len(routes))
	for index, route := range routes {
		var err error
		states[index], err = r.createReceiptAlong(route)
		if err != nil {
			return err
		}
	}
	blocked, err := r.createReceiptAlong([]label.LedgerID{killedLedger, sourceLedger})
	if err != nil {
		return err
	}
	err = r.runDuringOutage(cluster, chaos.Kill, label.NewSet(killedLedger), func(group *errgroup.Group) {
		group.Go(func() error {
			for _, via := range allInterfaces { // The home of its ID is killed.
				r.findReceipt(call{Interface: via, MustSucceed: true}, outageCallTimeout, blocked.ID)
			}
			return r.cancelBlockedTransfer(blocked)
		})
		for _, state := range states {
			group.Go(func() error { return r.findAndMoveReceipt(state) })
		}
	})
	if err != nil {
		return err
	}
	unmoved, err := r.createReceiptAlong([]label.LedgerID{sourceLedger})
	if err != nil {
		return err
	}
	return r.runDuringOutage(cluster, chaos.Pause, label.NewRangeSet(r.ledgerCount).Subtract(label.NewSet(sourceLedger)), func(group *errgroup.Group) {
		group.Go(func() error { r.proveReceipt(outageCallTimeout, sourceLedger, unmoved.ID); return nil })
		for _, via := range allInterfaces {
			terms := call{Interface: via, Ledger: sourceLedger}
			group.Go(func() error { r.readReceipt(terms, outageCallTimeout, unmoved.ID); return nil })
			group.Go(func() error { r.findReceipt(terms, outageCallTimeout, unmoved.ID); return nil })
			group.Go(func() error { r.listHoldings(via, outageCallTimeout, 0); return nil })
		}
	})
}

// runDuringOutage ends the fault once the calls that startCalls adds to the group have ended.
func (r *recorder) runDuringOutage(cluster *chaos.Cluster, kind chaos.Kind, ledgers label.Set, startCalls func(*errgroup.Group)) (err error) {
	log.Printf("outage: %s of ledgers %v", kind, ledgers)
	defer func() {
		ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
		defer cancel()
		err = errors.Join(err, cluster.WaitUntilReady(ctx))
	}()
	for ledger := range ledgers.All() {
		endFault, injectError := cluster.InjectFault(r.ctx, chaos.Fault{Kind: kind, Target: chaos.Selector(fmt.Sprint(ledger))})
		if injectError != nil {
			return injectError
		}
		defer func() { err = errors.Join(err, endFault()) }()
	}
	time.Sleep(reportLifetime)
	r.stoppedLedgers.Store(&ledgers)
	defer r.stoppedLedgers.Store(nil)
	var group errgroup.Group
	startCalls(&group)
	return group.Wait()
}

// createReceiptAlong issues a receipt at the first ledger of route, and moves it through the others.
func (r *recorder) createReceiptAlong(route []label.LedgerID) (receipt.State, error) {
	state, err := r.saveOrder(r.signIssuance(route[0], recordedKind, rand.Text(), r.owners[0].PublicKey(), outageCallTimeout))
	for index := 1; index < len(route) && err == nil; index++ {
		state, err = r.moveReceipt(state, route[index], state.Owner)
	}
	return state, err
}

func (r *recorder) moveReceipt(input receipt.State, destination label.LedgerID, owner receipt.PublicKey) (receipt.State, error) {
	signed, err := r.signTransfer(input, destination, owner, client.Options{Lifetime: outageCallTimeout})
	if err != nil {
		return receipt.State{}, err
	}
	return r.saveOrder(signed)
}

// saveOrder returns the only output of signed.
func (r *recorder) saveOrder(signed order) (receipt.State, error) {
	result := r.submitUntilFinal(signed, outageCallTimeout)
	if len(result.outputStates) != 1 {
		return receipt.State{}, fmt.Errorf("order %v is %v %s without a fault, expected SAVED", result.OrderID, result.Status, result.Reason)
	}
	return result.outputStates[0], nil
}

// cancelBlockedTransfer submits an order that waits for the killed issuer. Its cancellation must not.
func (r *recorder) cancelBlockedTransfer(state receipt.State) error {
	signed, err := r.signTransfer(state, destinationLedger, state.Owner, client.Options{Lifetime: outageCallTimeout})
	if err != nil {
		return err
	}
	r.submitOrder(signed, maxRacingLifetime)
	attempt := signed
	attempt.terms.MustSucceed = true
	r.cancelOrder(attempt, false, outageCallTimeout)
	r.submitUntilFinal(signed, callTimeout)
	return nil
}

// findAndMoveReceipt makes calls that the killed ledger must not block.
func (r *recorder) findAndMoveReceipt(state receipt.State) error {
	for _, via := range allInterfaces {
		r.findReceipt(call{Interface: via, MustSucceed: true}, outageCallTimeout, state.ID)
	}
	signed, err := r.signTransfer(state, destinationLedger, state.Owner, client.Options{Lifetime: outageCallTimeout, Fast: state.Backing.Contains(killedLedger)})
	if err != nil {
		return err
	}
	attempt := signed
	attempt.terms.MustSucceed = true
	r.submitOrder(attempt, outageCallTimeout)
	r.submitUntilFinal(signed, callTimeout)
	r.findReceipt(call{MustSucceed: true}, outageCallTimeout, state.ID)
	return nil
}
