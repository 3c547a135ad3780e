package retirement

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// UndecidedPolicy says what becomes of a sale to a retired ledger whose decision no archive or claim shows.
type UndecidedPolicy string

// The policies. Metal that is held stays in its issuer's registry, so a later run can still apply a claim.
const (
	// UndecidedAuto returns the metal to the seller, unless an issuer or a source may have settled the order and pruned the record.
	UndecidedAuto   UndecidedPolicy = ""
	UndecidedHold   UndecidedPolicy = "hold"
	UndecidedReturn UndecidedPolicy = "return"
)

// undecidedOrder is an order to a retired ledger with transit digests that no known statement consumes.
type undecidedOrder struct {
	preimages []*reclaim.Preimage
	// issuers holds, for each input, the issuers that have its transit digest.
	issuers map[receipt.Position]label.Set
	// items holds the known items by index.
	items map[int]*receipt.Item
	// inputCount is that of a sealed export, or 0.
	inputCount int
	// hasReturn and hasSettle mean that an archive has such a record, which did not apply or was not proven.
	hasReturn, hasSettle bool
	// hasRestore means that a source has received a Return.
	hasRestore bool
	// exporters holds the sources whose Export an issuer has archived or registered. Channels are FIFO, so it would also have their Restore.
	exporters label.Set
}

func (p *planner) collectUndecidedOrders() map[receipt.OrderID]*undecidedOrder {
	orders := map[receipt.OrderID]*undecidedOrder{}
	for issuer := range p.remaining.All() {
		for _, preimage := range p.scans[issuer].registry {
			if preimage.Form != reclaim.FormTransit || !p.retired.Contains(preimage.Order.Header.Destination) {
				continue
			}
			orderID := preimage.Order.ComputeID(p.Keyring.Network())
			if orders[orderID] == nil {
				orders[orderID] = &undecidedOrder{issuers: map[receipt.Position]label.Set{}, items: map[int]*receipt.Item{}}
			}
			order := orders[orderID]
			order.preimages, order.issuers[preimage.Position] = append(order.preimages, preimage), order.issuers[preimage.Position].Union(label.NewSet(issuer))
		}
	}
	for _, export := range p.sealedExports {
		if order := orders[export.OrderID]; order != nil && export.Order != nil {
			order.inputCount = max(order.inputCount, export.Order.InputCount)
		}
	}
	for _, found := range p.known {
		if order := orders[found.OrderID]; order != nil {
			order.hasReturn, order.hasSettle = order.hasReturn || found.Kind == message.KindReturn, order.hasSettle || found.isSettlement()
			order.hasRestore = order.hasRestore || found.Kind == message.KindRestore
			if found.Kind == message.KindExport && (found.isFromChannel() || found.isFromRegistration) {
				order.exporters.Add(found.Author)
			}
			for index := range found.Order.Items {
				order.items[found.Order.ItemIndex(index)] = &found.Order.Items[index]
			}
		}
	}
	return orders
}

func (o *undecidedOrder) mayChangeOwner() bool {
	return slices.ContainsFunc(o.preimages, func(preimage *reclaim.Preimage) bool {
		item := o.items[preimage.Position.Item]
		return item == nil || changesOwner(item, preimage.State.Owner)
	})
}

// maySellOtherInputs reports whether a later claim of order can change the owner of an input that has no transit digest.
func (p *planner) maySellOtherInputs(order *undecidedOrder) bool {
	if !p.mayNeedOtherDigests(order) {
		return false
	}
	for _, item := range order.items {
		for _, input := range item.Inputs {
			if state, isKnown := p.states[input.Digest]; !isKnown || changesOwner(item, state.Owner) {
				return true
			}
		}
	}
	return len(order.items) < order.preimages[0].Order.ItemCount
}

func changesOwner(item *receipt.Item, owner receipt.PublicKey) bool {
	return item.Type != receipt.Split && item.Owner != owner ||
		slices.ContainsFunc(item.Outputs, func(output receipt.Output) bool { return output.Owner != owner })
}

// isWhollyInTransit reports whether each of the order's inputs has its transit digest at all its issuers among remaining.
func (o *undecidedOrder) isWhollyInTransit(remaining label.Set) bool {
	inputCount := o.inputCount
	if len(o.items) == o.preimages[0].Order.ItemCount {
		inputCount = 0
		for _, item := range o.items {
			inputCount += len(item.Inputs)
		}
	}
	return len(o.issuers) == inputCount && !slices.ContainsFunc(o.preimages, func(preimage *reclaim.Preimage) bool {
		return o.issuers[preimage.Position] != preimage.State.Backing.Issuers().Intersect(remaining)
	})
}

// mayHavePrunedDecision reports whether the archive starts after the earliest time at which the order can have been decided.
func (s *archiveScan) mayHavePrunedDecision(orderID receipt.OrderID) bool {
	return s.isPruned() && s.firstTime > orderID.Deadline().Add(-transition.DecisionHorizon)
}

// selectUnexplainedSources returns the remaining sources whose export of order is not known to be open
// or refused, and that may have pruned the settlement.
func (r *run) selectUnexplainedSources(orderID receipt.OrderID, order *undecidedOrder) (sources label.Set) {
	if order.hasReturn || order.hasRestore {
		return sources
	}
	for _, preimage := range order.preimages {
		source := preimage.State.Controller
		if r.remaining.Contains(source) && !r.openSources[orderID].Contains(source) && r.scans[source].mayHavePrunedDecision(orderID) {
			sources.Add(source)
		}
	}
	return sources
}

// isSettledAtSource reports whether a source has closed its export without a Restore, which only a settlement does.
// A source has no proof of that. So it counts only for an order that would apply wholly, as a claim does.
func (p *planner) isSettledAtSource(orderID receipt.OrderID, order *undecidedOrder) bool {
	destination := order.preimages[0].Order.Header.Destination
	listsOpenExports := func(source label.LedgerID) bool { return p.listsOpenExports(source, destination) }
	sources := p.selectUnexplainedSources(orderID, order).Intersect(order.exporters)
	if order.isWhollyInTransit(p.remaining) {
		return slices.ContainsFunc(sources.Members(), listsOpenExports)
	}
	// Every issuer had the transit digests of such an order, so the missing ones are settled, and a return would
	// half-apply it. Each source vouches only for its own inputs.
	return p.Undecided == UndecidedReturn && !p.mayNeedOtherDigests(order) && !slices.ContainsFunc(order.preimages, func(preimage *reclaim.Preimage) bool {
		return !sources.Contains(preimage.State.Controller) || !listsOpenExports(preimage.State.Controller)
	})
}

// shouldHold applies r.Undecided to one order.
func (r *run) shouldHold(orderID receipt.OrderID, order *undecidedOrder) bool {
	if r.Undecided != UndecidedAuto {
		return r.Undecided == UndecidedHold
	}
	mayBePruned := !r.selectScans(func(scan *archiveScan) bool { return scan.mayHavePrunedDecision(orderID) }).IsEmpty()
	// With a sealed export, also one from the profile, some source lacked the settlement, so no client has relied on the sources.
	return mayBePruned && (order.hasSettle || !order.isWhollyInTransit(r.remaining) ||
		order.inputCount == 0 && !r.selectUnexplainedSources(orderID, order).IsEmpty())
}

// decideUndecidedOrders decides each sale once for all its issuers. It sets r.heldPreimages and the report's orders.
func (p *planner) decideUndecidedOrders() {
	p.heldPreimages, p.report.HeldOrders, p.report.AwaitingClaims, p.report.HoldsAll = map[*reclaim.Preimage]bool{}, nil, label.Set{}, false
	var otherOrders, deferredOrders []receipt.OrderID
	for orderID, order := range p.collectUndecidedOrders() {
		destination := order.preimages[0].Order.Header.Destination
		if !order.mayChangeOwner() && !p.maySellOtherInputs(order) || order.hasReturn && !order.hasSettle {
			continue
		}
		if p.Deferred.Contains(destination) {
			if p.mayNeedOtherDigests(order) {
				deferredOrders = append(deferredOrders, orderID)
			}
			continue
		}
		if !p.shouldHold(orderID, order) {
			otherOrders = append(otherOrders, orderID)
			continue
		}
		p.report.HeldOrders = append(p.report.HeldOrders, orderID)
		p.report.AwaitingClaims.Add(destination)
		for _, preimage := range order.preimages {
			p.heldPreimages[preimage] = true
		}
		p.report.HoldsAll = p.report.HoldsAll || p.mayNeedOtherDigests(order)
	}
	for _, found := range p.unverifiable {
		// Any later sale can depend on such a statement.
		if p.Undecided != UndecidedReturn && p.canApply(found) {
			p.report.HeldOrders, p.report.HoldsAll = append(p.report.HeldOrders, found.OrderID), true
		}
	}
	if !p.report.HoldsAll && len(deferredOrders) == 0 {
		p.report.ReturnedOrders = append(p.report.ReturnedOrders, otherOrders...)
		return
	}
	heldLedgers := p.holdAllDigests()
	// deferredOrders alone defer no further ledger. Otherwise the runs for two ledgers could defer each other forever.
	if p.report.HoldsAll {
		p.report.AwaitingClaims = p.report.AwaitingClaims.Union(heldLedgers)
	}
	p.report.HeldOrders, p.report.HoldsAll = slices.Concat(p.report.HeldOrders, otherOrders, deferredOrders), true
}

// mayNeedOtherDigests reports whether a later claim of order can depend on more than its transit digests. An issuer
// that lacks an input's Export can also lack any sales, splits and merges before it, so any digest can be its origin.
func (p *planner) mayNeedOtherDigests(order *undecidedOrder) bool {
	if order.isWhollyInTransit(p.remaining) {
		return false
	}
	// A confirmed order settles only once the issuers have the Exports of other ledgers. With
	// the states of all its inputs, the run has also looked for each output that would prove it.
	for _, item := range order.items {
		for _, input := range item.Inputs {
			if _, isKnown := p.states[input.Digest]; !isKnown || p.retired.Contains(input.Source) {
				return true
			}
		}
	}
	summary := order.preimages[0].Order
	return summary.Header.Mode != receipt.ModeConfirmed || len(order.items) < summary.ItemCount
}

// holdAllDigests returns the retired ledgers of those digests.
func (p *planner) holdAllDigests() (ledgers label.Set) {
	for issuer := range p.remaining.All() {
		for _, preimage := range p.scans[issuer].registry {
			p.heldPreimages[preimage] = true
			ledgers = ledgers.Union(label.NewSet(preimage.GetLedgers()))
		}
	}
	return ledgers.Intersect(p.retired)
}
