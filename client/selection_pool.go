package client

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxPooledLots bounds the lots that a pool keeps besides the receipt.MaxInputs largest.
	maxPooledLots = 8192
	// After it has dropped maxSummedCandidates, a pool stops summing the whole list, and sets its filter.
	maxSummedCandidates = 4096
)

// exclusion is why a listed receipt is not a candidate.
type exclusion int

const (
	excludedNone exclusion = iota
	excludedInvalid
	excludedSuspect
	excludedUntrusted
	excludedFrozen
	excludedLocked
	excludedExpired
	excludedNamed
	excludedBusy
	excludedIssuerUnavailable
	exclusionCount
)

var exclusionTexts = [exclusionCount]string{
	excludedSuspect: "tainted or disputed", excludedUntrusted: "outside the trusted ledgers", excludedFrozen: "frozen",
	excludedLocked: "locked, which only its holder can select", excludedExpired: "under an expired lock",
	excludedNamed: "named elsewhere", excludedBusy: "in an open order or not yet confirmed", excludedIssuerUnavailable: "of an issuer that did not answer",
}

// candidatePool holds the listed receipts of one Source.
type candidatePool struct {
	manifest *proof.Manifest
	source   *Source
	options  *Options
	// isReserved reports whether another order of the client has selected the state.
	isReserved func(*receipt.State) bool
	// isListed has the IDs of the candidates and of the order's other inputs.
	isListed   map[receipt.ID]bool
	candidates []candidate
	// droppedSum and droppedCount are those of the candidates that dropCandidates has removed.
	droppedSum   uint64
	droppedCount int
	// filter applies to the further parts of the list. Unless it is zero, the pool's sums are incomplete.
	filter api.QuantityFilter
	// hasSampledLots means that a dropped lot may have been needed.
	hasSampledLots bool
	excluded       [exclusionCount]big.Int
	// busyIDs are those with excludedBusy.
	busyIDs     []receipt.ID
	unavailable label.Set
	// avoidsUnavailableIssuers excludes the receipts whose order would be refused unless a ledger of unavailable returns.
	avoidsUnavailableIssuers bool
	// isComplete is set once the pool has the last part of the list.
	isComplete bool
}

func (s *selector) newPool(source *Source) *candidatePool {
	pool := &candidatePool{manifest: s.client.Manifest(), source: source, options: &s.options, isReserved: s.client.reservations.isReserved, isListed: map[receipt.ID]bool{}}
	for index := range s.states {
		pool.isListed[s.states[index].ID] = true
	}
	return pool
}

func (p *candidatePool) addViews(views []*message.ReceiptView) {
	now := receipt.NewTimestamp(time.Now())
	var quantity big.Int
	for _, view := range views {
		state := &view.State
		cause := p.classifyView(view, now)
		if cause == excludedNone {
			p.isListed[state.ID] = true
			p.candidates = append(p.candidates, candidate{state, state.Backing.Total(), !state.Terms.IsIndivisible() && !p.source.hasHolder()})
			continue
		}
		p.excluded[cause].Add(&p.excluded[cause], quantity.SetUint64(state.Backing.Total()))
		if cause == excludedBusy {
			p.busyIDs = append(p.busyIDs, state.ID)
		}
	}
}

// dropCandidates bounds the pool, so that each further part of a long list costs the same. It keeps
// the divisible candidates that one order could need, and lots from the whole range of their sizes.
func (p *candidatePool) dropCandidates() {
	if len(p.candidates) <= receipt.MaxInputs {
		return
	}
	divisible, lots := sortCandidates(p.candidates)
	var usableLots []*candidate
	for index, lot := range lots {
		if index < receipt.MaxInputs || lots[index-receipt.MaxInputs].quantity != lot.quantity {
			usableLots = append(usableLots, lot)
		}
	}
	kept := slices.Clone(divisible[:min(receipt.MaxInputs, len(divisible))])
	stride := 1 + (len(usableLots)-1)/maxPooledLots
	for index, lot := range usableLots {
		if index < receipt.MaxInputs || index%stride == 0 || index == len(usableLots)-1 {
			kept = append(kept, lot)
		}
	}
	remaining := make([]candidate, len(kept))
	for index, current := range kept {
		remaining[index], current.quantity = *current, 0
		remaining[index].state = new(current.state.Clone()) // It would keep its whole part in memory.
	}
	for _, current := range p.candidates {
		if current.quantity > 0 {
			p.droppedSum, p.droppedCount = addSaturating(p.droppedSum, current.quantity), p.droppedCount+1
			delete(p.isListed, current.state.ID)
		}
	}
	p.candidates, p.hasSampledLots = remaining, p.hasSampledLots || stride > 1
	if p.droppedCount > maxSummedCandidates {
		p.updateFilter()
	}
}

// updateFilter omits each receipt for which the pool has enough equal or better ones to fill an order.
func (p *candidatePool) updateFilter() {
	divisible, lots := sortCandidates(p.candidates)
	if len(divisible) >= receipt.MaxInputs {
		p.filter.MinDivisibleQuantity = addSaturating(divisible[receipt.MaxInputs-1].quantity, 1)
	}
	omitted := p.filter.OmittedLotQuantities[:0]
	for last := receipt.MaxInputs - 1; last < len(lots) && len(omitted) < cap(omitted); last++ {
		if lots[last+1-receipt.MaxInputs].quantity == lots[last].quantity {
			omitted = append(omitted, lots[last].quantity)
		}
	}
}

func (p *candidatePool) classifyView(view *message.ReceiptView, now receipt.Timestamp) exclusion {
	state := &view.State
	isLocked := state.Terms.HasLock() && !state.Terms.Lock.IsExpired(now)
	switch {
	case p.manifest.GetDisplayKind(state) != p.source.Kind:
		return excludedInvalid
	case !view.TaintedBy.IsEmpty() || !view.Label.DisputedBy.IsEmpty():
		return excludedSuspect
	case !p.options.Trusted.IsEmpty() && !view.Label.Ledgers().IsSubsetOf(p.options.Trusted):
		return excludedUntrusted
	case state.Terms.HasFreeze():
		return excludedFrozen
	case isLocked && !p.source.hasHolder():
		return excludedLocked
	case !isLocked && p.source.hasHolder():
		return excludedExpired
	case p.isListed[state.ID] || p.options.IsExcluded != nil && p.options.IsExcluded(state.ID):
		return excludedNamed
	case view.Status != message.StatusActive || !view.Confirmed || p.isReserved(state):
		return excludedBusy
	case p.avoidsUnavailableIssuers && state.Backing.Issuers().Intersects(p.unavailable):
		return excludedIssuerUnavailable
	}
	return excludedNone
}

// explainError adds the excluded quantities to an ErrNoSelection, and converts it to ErrUnavailable if the list is incomplete.
func (p *candidatePool) explainError(err error) error {
	var text strings.Builder
	for cause := excludedSuspect; cause < exclusionCount; cause++ {
		if sum := &p.excluded[cause]; sum.Sign() > 0 {
			fmt.Fprintf(&text, "; a further %s is %s", p.manifest.FormatSum(p.source.Kind, sum), exclusionTexts[cause])
		}
	}
	if !p.unavailable.IsEmpty() {
		return fmt.Errorf("%w: ledgers %v did not answer; at the others, %s%s", ErrUnavailable, p.unavailable, strings.TrimPrefix(err.Error(), ErrNoSelection.Error()+": "), &text)
	}
	return fmt.Errorf("%w%s", err, &text)
}

// newError returns an ErrNoSelection that names the source.
func (p *candidatePool) newError(format string, arguments ...any) error {
	scope := fmt.Sprintf("the %s of %v", p.source.Kind, p.source.Owner.PublicKey.Address())
	if p.source.hasHolder() {
		scope += fmt.Sprintf(" that is locked to %v", p.source.Holder.PublicKey.Address())
	}
	return fmt.Errorf("%w: select from %s: %s", ErrNoSelection, scope, fmt.Sprintf(format, arguments...))
}
