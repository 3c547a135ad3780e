package retirement

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// An issuer parks the remaining ledgers' statements until the retired ledger's statement that they follow is relayed.
// A dry run relays nothing, so it applies their effect to its copy of the registries.

// arrival names an order whose inputs a remaining ledger has settled, as their destination, or restored, as their source.
type arrival struct {
	ledger  label.LedgerID
	orderID receipt.OrderID
	// form is that of the digest that the arrival consumes.
	form reclaim.Form
}

// applyParkedStatements follows each receipt that has left a retired ledger, until it has left for the last time or is stranded.
func (p *planner) applyParkedStatements(ctx context.Context) error {
	hasArrived := map[arrival]bool{}
	for _, trade := range p.outgoingTrades {
		hasArrived[arrival{trade.settle.Author, trade.settle.OrderID, reclaim.FormTransit}] = true
	}
	for ledger := range p.remaining.All() {
		scan := p.scans[ledger]
		for _, found := range scan.statements {
			if found.Kind == message.KindReturn && p.retired.Contains(found.Author) && found.isFromChannel() && !scan.arrivedAfterSeal(found) {
				hasArrived[arrival{ledger, found.OrderID, reclaim.FormReturned}] = true
			}
		}
	}
	for {
		err := p.querySettlements(ctx, hasArrived)
		departed := p.removeArrivedDigests(hasArrived)
		if err != nil || len(departed) == 0 {
			return err
		}
		p.applyNextExports(departed)
		err = p.planRelays(ctx)
		if err != nil {
			return err
		}
	}
}

func (p *planner) describeArrival(preimage *reclaim.Preimage) arrival {
	_, holder := preimage.GetLedgers()
	if !p.remaining.Contains(holder) || preimage.Form == reclaim.FormState {
		return arrival{}
	}
	return arrival{holder, preimage.Order.ComputeID(p.Keyring.Network()), preimage.Form}
}

// querySettlements adds to hasArrived the orders of the transit digests that remaining ledgers hold.
func (p *planner) querySettlements(ctx context.Context, hasArrived map[arrival]bool) error {
	var unknown [label.MaxLedgers][]receipt.OrderID
	for issuer := range p.remaining.All() {
		for _, preimage := range p.scans[issuer].registry {
			awaited := p.describeArrival(preimage)
			if _, isKnown := hasArrived[awaited]; !isKnown && awaited.form == reclaim.FormTransit {
				hasArrived[awaited], unknown[awaited.ledger] = false, append(unknown[awaited.ledger], awaited.orderID)
			}
		}
	}
	for destination := range p.remaining.All() {
		for orderIDs := range slices.Chunk(unknown[destination], auditquery.MaxSettlementOrders) {
			heights, err := queryLedger[[]uint64](ctx, p.Network, destination, auditquery.QuerySettlements, orderIDs)
			if err != nil {
				return fmt.Errorf("%s: %w", p.Keyring.Manifest().DescribeLedger(destination), err)
			}
			for index, orderID := range orderIDs {
				hasArrived[arrival{destination, orderID, reclaim.FormTransit}] = index < len(heights) && heights[index] > 0
			}
		}
	}
	return nil
}

// removeArrivedDigests returns the versions of the receipts whose digests it has removed.
func (p *planner) removeArrivedDigests(hasArrived map[arrival]bool) map[receipt.ID]uint64 {
	departed := map[receipt.ID]uint64{}
	for issuer := range p.remaining.All() {
		registry := p.scans[issuer].registry
		for digest, preimage := range registry {
			if hasArrived[p.describeArrival(preimage)] {
				departed[preimage.State.ID] = preimage.State.Version
				delete(registry, digest)
			}
		}
	}
	return departed
}

// applyNextExports adds the transit digest of each departed receipt's first later Export to a retired ledger.
func (p *planner) applyNextExports(departed map[receipt.ID]uint64) {
	type export struct {
		source *statement
		step   *transition.Step
	}
	next := map[receipt.ID]export{}
	for _, found := range p.known {
		if found.Kind != message.KindExport || !p.remaining.Contains(found.Author) {
			continue
		}
		for index := range found.Steps {
			step := &found.Steps[index]
			state := &step.States[0]
			version, hasDeparted := departed[state.ID]
			if earliest := next[state.ID].step; step.Err == nil && hasDeparted && state.Version > version && (earliest == nil || state.Version < earliest.States[0].Version) {
				next[state.ID] = export{found, step}
			}
		}
	}
	for _, found := range next {
		state := &found.step.States[0]
		for issuer := range state.Backing.Issuers().Intersect(p.remaining).All() {
			p.scans[issuer].registry[found.step.Produced[0]] = found.source.newPreimage(reclaim.FormTransit, state, found.step.Position)
		}
	}
}
