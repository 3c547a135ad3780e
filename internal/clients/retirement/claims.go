package retirement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ProvenTrade is an order whose signatures and settlement the caller has verified.
type ProvenTrade struct {
	// Name identifies the claim in an UnappliedClaimsError.
	Name        string
	Request     *message.Request
	InputStates []receipt.State
	// Time is that of the block that settled the order.
	Time receipt.Timestamp
}

// HeldState is a state that its controller has certified.
type HeldState struct {
	// Name identifies the claim in an UnappliedClaimsError.
	Name  string
	State receipt.State
}

// SuppliedOrder is an order from an order file. It proves no outcome, but has the preimages for each.
type SuppliedOrder struct {
	Request     *message.Request
	InputStates []receipt.State
}

// UnappliedClaimsError ends a run before its first Reclaim, which would make the loss of those claims final.
type UnappliedClaimsError struct{ Names []string }

func (e *UnappliedClaimsError) Error() string {
	return fmt.Sprintf("%d claims neither apply nor have been applied: %s", len(e.Names), strings.Join(e.Names, ", "))
}

// claimedTrade is a ProvenTrade with its statements.
type claimedTrade struct {
	*ProvenTrade
	// exports has one statement for each retired source.
	exports []*statement
	settle  *statement
	// appliedAt holds the issuers that are known to have applied settle.
	appliedAt label.Set
}

// claims indexes the claims of a run.
type claims struct {
	// trades holds the proven trades whose destination is retired.
	trades         []*claimedTrade
	tradesByOrder  map[receipt.OrderID]*claimedTrade
	tradesByOutput map[receipt.Digest]*claimedTrade
	heldDigests    map[receipt.Digest]bool
	// outgoingTrades holds the proven trades whose destination remains.
	outgoingTrades []*claimedTrade
	// orders holds the Settle that each SuppliedOrder would have.
	orders []*statement
}

// indexClaims sets r.claims, and adds the claims' states to r.suppliedStates.
func (r *run) indexClaims() {
	r.claims = claims{
		tradesByOrder: map[receipt.OrderID]*claimedTrade{}, tradesByOutput: map[receipt.Digest]*claimedTrade{}, heldDigests: map[receipt.Digest]bool{},
	}
	for _, held := range r.HeldStates {
		r.heldDigests[held.State.Digest()] = true
		r.supplyStates(held.State)
	}
	for _, supplied := range r.SuppliedOrders {
		order, orderID := receipt.PartialOrder{Order: supplied.Request.Order}, supplied.Request.ComputeID(r.Keyring.Network())
		settle := buildStatement(message.KindSettle, order.Header.Destination, orderID, order, supplied.InputStates, supplied.Request.Signatures)
		settle.isHypothetical = true
		r.orders = append(r.orders, settle)
	}
	for index := range r.ProvenTrades {
		trade := r.buildClaimedTrade(&r.ProvenTrades[index])
		for _, step := range trade.settle.Steps {
			r.supplyStates(slices.Concat(step.States, step.Outputs)...)
		}
		if !r.retired.Contains(trade.settle.Author) {
			r.outgoingTrades = append(r.outgoingTrades, trade)
			continue
		}
		r.trades, r.tradesByOrder[trade.settle.OrderID] = append(r.trades, trade), trade
		for _, step := range trade.settle.Steps {
			for _, digest := range step.Produced {
				r.tradesByOutput[digest] = trade
			}
		}
	}
}

func (r *run) buildClaimedTrade(proven *ProvenTrade) *claimedTrade {
	order, orderID := receipt.PartialOrder{Order: proven.Request.Order}, proven.Request.ComputeID(r.Keyring.Network())
	trade := &claimedTrade{ProvenTrade: proven, settle: buildStatement(message.KindSettle, order.Header.Destination, orderID, order, proven.InputStates, nil)}
	for source := range order.Sources().Intersect(r.retired).All() {
		states := selectStatesAt(source, proven.InputStates)
		trade.exports = append(trade.exports, buildStatement(message.KindExport, source, orderID, order, states, proven.Request.Signatures))
	}
	return trade
}

// findAppliedTrades updates appliedAt from the scans.
func (r *run) findAppliedTrades() {
	for _, trade := range r.trades {
		for issuer := range collectIssuers(trade.InputStates).Intersect(r.remaining).All() {
			scan := r.scans[issuer]
			// Channels are FIFO. The clock is the weakest evidence, because a dishonest ledger chooses its times.
			wasDelivered := scan.isPruned() && trade.Time <= r.progress[issuer].Clocks[trade.settle.Author]
			if wasDelivered || scan.settledOrders[trade.settle.OrderID] || scan.hasOutputOf(trade.settle) {
				r.markTradeApplied(trade, issuer)
			}
		}
	}
}

// markTradeApplied also marks the trades that produced the inputs of trade, which may be nil.
func (r *run) markTradeApplied(trade *claimedTrade, issuer label.LedgerID) {
	if trade == nil || trade.appliedAt.Contains(issuer) {
		return
	}
	trade.appliedAt.Add(issuer)
	for index := range trade.InputStates {
		if state := &trade.InputStates[index]; state.Backing.Contains(issuer) {
			r.markTradeApplied(r.tradesByOutput[state.Digest()], issuer)
		}
	}
}

func (p *planner) applyProvenTrades() {
	for _, trade := range p.trades {
		for _, export := range trade.exports {
			p.applyStatement(export)
		}
		// Settling only some items would give a party both sides of a swap whose own input it has spent.
		isPartial := slices.ContainsFunc(trade.settle.Steps, func(step transition.Step) bool {
			return !collectIssuers(step.States).Intersect(p.remaining).IsSubsetOf(p.selectIssuers(trade.settle, &step).Union(trade.appliedAt))
		})
		if !isPartial {
			for issuer := range p.applyStatement(trade.settle).All() {
				p.markTradeApplied(trade, issuer)
			}
		}
	}
}

// applyPrunedExports applies the retired sources' Exports of the proven trades that their destination has pruned. Its Settle is parked at the issuers.
func (p *planner) applyPrunedExports() {
	for _, trade := range p.outgoingTrades {
		if p.scans[trade.settle.Author].mayHavePrunedDecision(trade.settle.OrderID) {
			for _, export := range trade.exports {
				p.applyStatement(export)
			}
		}
	}
}

// listUnappliedClaims returns the names of the claims that some issuer lacks after the planned relays.
func (p *planner) listUnappliedClaims() (names []string) {
	p.findAppliedTrades()
	for _, trade := range p.trades {
		if !p.AppliedTrades[trade.settle.OrderID] && !collectIssuers(trade.InputStates).Intersect(p.remaining).IsSubsetOf(trade.appliedAt) {
			names = append(names, trade.Name)
		}
	}
	for _, held := range p.HeldStates {
		digest := held.State.Digest()
		// A pruned archive cannot tell an unknown state from one that was spent long ago.
		lacksState := func(issuer label.LedgerID) bool {
			scan := p.scans[issuer]
			return !scan.isPruned() && !scan.knownHeldDigests[digest] && scan.registry[digest] == nil
		}
		if p.retired.Contains(held.State.Controller) && slices.ContainsFunc(held.State.Backing.Issuers().Intersect(p.remaining).Members(), lacksState) {
			names = append(names, held.Name)
		}
	}
	return names
}
