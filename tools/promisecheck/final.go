package main

import (
	"log"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// finalPhaseTimeout, plus twice the duration of the load, bounds the calls after the last fault.
	finalPhaseTimeout = 5 * time.Minute
	finalCallTimeout  = 30 * time.Second
	finalConcurrency  = 64
)

// recordFinalState runs after the workers. It asks for every outcome again, and
// reads every receipt at every ledger and by a search, its history and every listing.
func (r *recorder) recordFinalState() {
	time.Sleep(maxLifetime)
	log.Printf("submitting %d orders again", len(r.orders))
	var group errgroup.Group
	group.SetLimit(finalConcurrency)
	for _, signed := range r.orders {
		group.Go(func() error { r.submitOrder(signed, finalCallTimeout); return nil })
	}
	_ = group.Wait() // The errors are in the record.
	isKnown := map[receipt.ID]bool{}
	for _, recorded := range r.calls {
		for _, view := range recorded.Views {
			isKnown[view.State.ID] = true
		}
	}
	ids, ledgers := slices.Collect(maps.Keys(isKnown)), label.NewRangeSet(r.ledgerCount)
	deadline := time.Now().Add(finalCallTimeout)
	for ledger := range ledgers.All() {
		for slices.ContainsFunc(r.readClaims(callTimeout, ledger, ids...), isUnresolved) && time.Now().Before(deadline) {
			time.Sleep(time.Second)
		}
	}
	r.isFinalPhase = true
	log.Printf("reading %d outcomes by ID, and %d receipts", len(r.orders), len(ids))
	for _, signed := range r.orders {
		group.Go(func() error {
			r.requestStatus(drawWeightedInterface(), signed.withoutFast(), finalCallTimeout)
			return nil
		})
	}
	for ledger := range ledgers.All() {
		for _, view := range r.readClaims(finalCallTimeout, ledger, ids...) {
			if view.Status.IsLive() {
				terms := call{Interface: drawWeightedInterface(), Ledger: ledger, ReceiptID: view.State.ID}
				group.Go(func() error { r.readHistory(terms, finalPhaseTimeout); return nil })
				group.Go(func() error {
					r.findReceipt(call{Interface: terms.Interface}, finalCallTimeout, view.State.ID)
					return nil
				})
			}
		}
	}
	_ = group.Wait()
	log.Print("reading the feeds and listings")
	for feedIndex := range r.feeds {
		group.Go(func() error { r.readFeedToEnd(feedIndex); return nil })
	}
	_ = group.Wait()
	r.recordFinalListings()
}

func (r *recorder) readFeedToEnd(feedIndex int) {
	timeout := finalCallTimeout
	if feedIndex >= ownerCount {
		timeout = finalPhaseTimeout // It covers the whole run.
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && r.ctx.Err() == nil; time.Sleep(retryDelay) {
		page := r.readFeedPage(feedIndex)
		if page.IsPruned || page.isComplete() {
			return
		}
	}
}

func (r *recorder) recordFinalListings() {
	for ownerIndex := range ownerCount {
		for _, via := range allInterfaces {
			r.listHoldings(via, finalCallTimeout, ownerIndex)
		}
	}
	for _, kind := range []callKind{callEvidence, callExposure, callReconcile} {
		r.auditNetwork(kind, viaCLI, finalCallTimeout)
		r.auditNetwork(kind, viaGateway, finalCallTimeout)
	}
}

func isUnresolved(view message.ReceiptView) bool {
	return view.Status == message.StatusOutgoing || view.Status == message.StatusActive && (!view.Confirmed || !view.Label.DisputedBy.IsEmpty())
}
