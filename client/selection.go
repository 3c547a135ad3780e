package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// A selection reads the holdings in parts of growing size, and stops at the first that completes it.
	minSelectionPartSize, maxSelectionPartSize = 2048, 16384
	// busyReceiptTimeout bounds the wait for receipts of open orders, while none of those changes.
	busyReceiptTimeout                         = 5 * time.Second
	minSelectionInterval, maxSelectionInterval = 10 * time.Millisecond, 250 * time.Millisecond
	// selectionManifestAge spares each of many selections a refresh of the manifest.
	selectionManifestAge = time.Second
)

// ErrNoSelection reports that no set of available receipts that fits one order has the quantity. It matches ErrPreconditionFailed.
var ErrNoSelection = fmt.Errorf("%w", ErrPreconditionFailed)

// Source names the receipts from which to select.
type Source struct {
	Kind string
	// Owner needs its Signer only to list its holdings, and none if Holder is set.
	Owner Owner
	// Holder, unless zero, selects among the receipts that Owner has locked to it. A holder cannot split them.
	Holder Owner
	// Ledgers, unless empty, replaces ListVisibleLedgers.
	Ledgers label.Set
}

// Payment gives a quantity of cash or metal to an owner.
type Payment struct {
	Source
	Quantity uint64
	To       receipt.PublicKey
}

func (s *Source) hasHolder() bool { return s.Holder.PublicKey != receipt.PublicKey{} }

func compareSources(a, b Payment) int {
	return cmp.Or(bytes.Compare(a.Owner.PublicKey[:], b.Owner.PublicKey[:]), cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Holder.PublicKey[:], b.Holder.PublicKey[:]))
}

// BuildPayments is BuildOrder for items, which may be none, followed by the inputs that it selects for each source, in the order of payments.
// Each payer's change is an output at destination. It selects only ACTIVE, confirmed receipts that are not frozen, tainted or disputed, whatever
// Options.AllowTainted says, and waits for those of open orders if it needs them. FromOwners and ExpectedVersions apply to states.
//
// No other selection of c takes the same receipts until the order is refused, or until ctx ends before the order is submitted.
// One of another Client can, and then one of the two orders is refused; SubmitSelection then selects again.
func (c *Client) BuildPayments(ctx context.Context, items []receipt.Item, states []receipt.State, payments []Payment, destination label.LedgerID, options Options) (*Request, error) {
	if err := options.CheckInputs(states); err != nil && len(states) > 0 {
		return nil, err
	}
	options.FromOwners, options.ExpectedVersions = nil, nil
	s := c.newSelector(ctx, items, states, options)
	payments = slices.Clone(payments)
	for index := range payments {
		if payments[index].Quantity == 0 {
			return nil, fmt.Errorf("%w: the quantity of payment %d is 0", ErrInvalidRequest, index+1)
		}
		payments[index].Kind = c.Manifest().NormalizeKind(payments[index].Kind)
	}
	// Selections wait for each other's receipts, so all take their sources in one order.
	remaining := slices.SortedStableFunc(slices.Values(payments), compareSources)
	itemsByPayment, statesByPayment := make([][]receipt.Item, len(payments)), make([][]receipt.State, len(payments))
	for len(remaining) > 0 {
		count := 1
		for count < len(remaining) && compareSources(remaining[0], remaining[count]) == 0 {
			count++
		}
		group, itemCount, stateCount := remaining[:count], len(s.items), len(s.states)
		remaining = remaining[count:]
		// Each later payment needs at least one input, and two outputs if it has change.
		maxOutputs := receipt.MaxOutputs - s.countOutputs() - 2*len(remaining)
		err := s.selectInputs(ctx, &group[0].Source, func(pool *candidatePool) ([]receipt.Item, []receipt.State, error) {
			defer pool.dropCandidates()
			return pool.allocatePayments(group, min(maxOutputs, receipt.MaxInputs-stateCount-len(remaining)), maxOutputs)
		})
		if err != nil {
			s.reservation.release()
			return nil, err
		}
		index := slices.IndexFunc(payments, func(payment Payment) bool { return compareSources(payment, group[0]) == 0 })
		itemsByPayment[index], statesByPayment[index] = s.items[itemCount:], s.states[stateCount:]
	}
	// Callers name outputs by position, which must not depend on the order of the payers' keys.
	s.items, s.states = slices.Concat(items, slices.Concat(itemsByPayment...)), slices.Concat(states, slices.Concat(statesByPayment...))
	return s.buildRequest(destination)
}

// BuildConsolidation returns the unsigned order that merges up to receipt.MaxInputs divisible receipts of source, which has no Holder.
// It selects as BuildPayments does. For a registered kind it takes the issuer with the most receipts.
func (c *Client) BuildConsolidation(ctx context.Context, source Source, destination label.LedgerID, options Options) (*Request, error) {
	options.FromOwners, options.ExpectedVersions, source.Kind = nil, nil, c.Manifest().NormalizeKind(source.Kind)
	s := c.newSelector(ctx, nil, nil, options)
	if err := s.selectInputs(ctx, &source, (*candidatePool).mergeSmallest); err != nil {
		return nil, err
	}
	return s.buildRequest(destination)
}

// selector collects the items of one order.
type selector struct {
	client      *Client
	options     Options
	reservation *reservation
	items       []receipt.Item
	states      []receipt.State
	memory      listing.PeakReservation
}

// chooseFunc returns items and their inputs, or an error that matches ErrNoSelection.
type chooseFunc func(*candidatePool) ([]receipt.Item, []receipt.State, error)

func (c *Client) newSelector(ctx context.Context, items []receipt.Item, states []receipt.State, options Options) *selector {
	return &selector{client: c, options: options, reservation: c.reservations.newReservation(ctx, len(states)), items: slices.Clone(items), states: slices.Clone(states)}
}

func (s *selector) countOutputs() (count int) {
	for index := range s.items {
		count += s.items[index].OutputCount()
	}
	return count
}

func (s *selector) buildRequest(destination label.LedgerID) (*Request, error) {
	request, err := s.client.BuildOrder(s.items, s.states, destination, s.options)
	if err != nil {
		s.reservation.release()
		return nil, err
	}
	request.reservation = s.reservation
	s.client.rememberChanges(request)
	time.AfterFunc(time.Until(request.ID.Deadline().Time()), s.reservation.release)
	return request, nil
}

// selectInputs appends and reserves what choose returns. It lists source again while open orders hold some of its receipts.
func (s *selector) selectInputs(ctx context.Context, source *Source, choose chooseFunc) error {
	waitContext, cancel := listing.WithHalfTimeout(ctx)
	defer cancel()
	unlock, err := s.client.reservations.lockSource(ctx, source)
	if err != nil {
		return err
	}
	defer unlock()
	var busyIDs []receipt.ID
	// A ledger that is down delays only a selection for which the others do not suffice.
	listContext, _ := WithFailFast(ctx)
	changePool := s.newPool(source)
	changePool.addViews(s.client.readChange(listContext, source))
	if items, states, err := choose(changePool); err == nil {
		s.addInputs(items, states)
		return nil
	}
	changedAt := time.Now()
	for interval := minSelectionInterval; ; interval = min(interval*3/2, maxSelectionInterval) {
		pool := s.newPool(source)
		pool.avoidsUnavailableIssuers = listContext != ctx && !s.options.Fast
		items, states, err := s.chooseFromParts(listContext, pool, choose)
		if err == nil {
			s.addInputs(items, states)
			return nil
		}
		if listContext != ctx && (errors.Is(err, ErrUnavailable) || len(pool.busyIDs) == 0 && !pool.unavailable.IsEmpty()) {
			listContext = ctx
			continue
		}
		if !errors.Is(err, ErrNoSelection) {
			return err
		}
		if !slices.Equal(busyIDs, pool.busyIDs) {
			busyIDs, changedAt = pool.busyIDs, time.Now()
		}
		if len(busyIDs) == 0 || time.Since(changedAt) > busyReceiptTimeout || !timing.Sleep(waitContext, interval) {
			return pool.explainError(err)
		}
	}
}

func (s *selector) addInputs(items []receipt.Item, states []receipt.State) {
	s.reservation.addStates(states)
	s.items, s.states = append(s.items, items...), append(s.states, states...)
}

func (s *selector) chooseFromParts(ctx context.Context, pool *candidatePool, choose chooseFunc) ([]receipt.Item, []receipt.State, error) {
	scope := pool.source.Owner
	if pool.source.hasHolder() {
		scope = pool.source.Holder
		scope.filter.OwnedBy = pool.source.Owner.PublicKey
	}
	scope.AsHolder, scope.filter.Kind = pool.source.hasHolder(), pool.source.Kind
	ledgers := pool.source.Ledgers
	if ledgers.IsEmpty() {
		ledgers = s.client.ListVisibleLedgers(WithMaxManifestAge(ctx, selectionManifestAge), scope)
	}
	var cursor api.ListCursor
	for partSize := minSelectionPartSize; ; partSize = min(2*partSize, maxSelectionPartSize) {
		scope.filter.QuantityFilter = pool.filter
		part, err := s.client.ListHoldingsPart(s.memory.StartListing(ctx, len(pool.candidates)), scope, ledgers, cursor, partSize)
		err = cmp.Or(s.memory.Err(), err)
		if err != nil && !errors.Is(err, ErrTaintUnverified) { // The order's ledgers check the taint too.
			return nil, nil, fmt.Errorf("list the %s of %v: %w", scope.filter.Kind, pool.source.Owner.PublicKey.Address(), err)
		}
		pool.unavailable, pool.isComplete = part.Cursor.Unavailable, part.Next == nil
		pool.addViews(part.Receipts)
		items, states, err := choose(pool)
		if err == nil || pool.isComplete {
			return items, states, err
		}
		cursor = *part.Next
	}
}
