package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The functions of this file ask a sale's issuers and sources themselves, because a dishonest destination
// can report any channel position, and can have sent them a Return. If they cannot answer, the positions
// suffice, so that an outage or pruning does not turn a Saved sale into a Pending one.

const (
	maxVerificationInterval = 2 * time.Second
	// archiveSearchDelay is how long an output can be unregistered after its delivery before the client suspects that it is spent.
	archiveSearchDelay = 100 * time.Millisecond
	// maxHoldDuration exceeds the time for which a destination holds a Settle, and its commit at the issuer.
	maxHoldDuration = time.Second
)

// pollUntil repeats isDone with growing intervals. It reports false if ctx ends first.
func pollUntil(ctx context.Context, isDone func(elapsed time.Duration) bool) bool {
	for start := time.Now(); !isDone(time.Since(start)); {
		if !timing.Sleep(ctx, min(max(minChannelPollInterval, time.Since(start)/3), maxVerificationInterval)) {
			return false
		}
	}
	return true
}

// runCheck runs check, which sends the queries of one sale, unless the ledger s is down.
func (s *session) runCheck(ctx context.Context, check func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(withReservedSlot(ctx), pageTimeout)
	defer cancel()
	ctx, _ = WithFailFast(ctx)
	return !s.seemsDown() && check(ctx)
}

// issuerCheck finds out whether one issuer has a sale. It starts once the destination's channel positions cover the sale, or if it has none.
type issuerCheck struct {
	*session
	orderID receipt.OrderID
	route   saleRoute
	// isDelivered means that the destination's channel positions cover the sale.
	isDelivered bool
	// outputs carry the issuer's backing, and have not been seen in its registry.
	outputs []*receipt.State
	// isDenied means that the issuer's last answer to api.QuerySettlement contradicted the sale.
	isDenied atomic.Bool
}

func newIssuerCheck(issuer *session, result *outcomeResult, isDelivered bool) *issuerCheck {
	check := &issuerCheck{session: issuer, orderID: result.outcome.OrderID, route: result.route, isDelivered: isDelivered}
	for index := range result.outcome.Receipts {
		// The caller can get the outcome, and modify it, while the check still runs.
		if state := result.outcome.Receipts[index].State; state.Backing.Contains(issuer.ledger) {
			state.Backing = slices.Clone(state.Backing)
			check.outputs = append(check.outputs, &state)
		}
	}
	return check
}

// waitForSettlement reports false if ctx ends before the issuer has the settlement. An issuer of an earlier release rejects the queries.
func (k *issuerCheck) waitForSettlement(ctx context.Context) bool {
	return pollUntil(ctx, func(elapsed time.Duration) bool {
		var err error
		k.outputs, err = k.removeRegistered(k.outputs)
		if len(k.outputs) == 0 || errors.Is(err, ErrInvalidRequest) || err != nil && k.acceptsPositions() {
			return true
		}
		needsSearch := elapsed > maxHoldDuration || k.isDelivered && elapsed > archiveSearchDelay
		if !needsSearch {
			return false
		}
		slotContext, cancel := context.WithTimeout(ctx, registrationTimeout)
		defer cancel()
		if k.saleSearchSlots.Acquire(slotContext, 1) != nil {
			return k.isDelivered && k.acceptsPositions()
		}
		defer k.saleSearchSlots.Release(1)
		return k.runCheck(ctx, k.hasSettlement)
	})
}

// acceptsPositions reports whether the check succeeds if the issuer does not answer or has no record of the order.
func (k *issuerCheck) acceptsPositions() bool {
	return !k.isDenied.Load() && !k.mayHaveLostStatements()
}

// mayHaveLostStatements reports whether a retirement can have voided the sale although the issuer has acknowledged its Settle.
func (k *issuerCheck) mayHaveLostStatements() bool {
	return k.route.earlierLedgers.Intersects(k.client.keyring.RetiredLedgers())
}

// hasSettlement covers outputs that are spent or parked.
func (k *issuerCheck) hasSettlement(ctx context.Context) bool {
	result, err := k.querySettlement(ctx)
	lacksOutput := slices.ContainsFunc(k.outputs, func(output *receipt.State) bool { return !slices.Contains(result.OutputIDs, output.ID) })
	if err == nil {
		// An issuer that has acknowledged the sale must not keep it Pending by omitting the order.
		isMissing := lacksOutput && !result.IsPruned && !k.isDelivered
		k.isDenied.Store(result.IsReturned || result.IsOpen || isMissing || result.IsParked && !k.acceptsParkedSettle())
	}
	return k.acceptsPositions() || err == nil && !lacksOutput && !k.isDenied.Load()
}

// acceptsParkedSettle reports false while the Settle may wait for a statement of route.earlierLedgers, which their
// retirement would lose. After a proven fault the input can be a second copy, whose Settle stays parked.
func (k *issuerCheck) acceptsParkedSettle() bool {
	isTainted := k.route.earlierLedgers.Union(k.route.sources).Intersects(k.client.faults.getProvenFaults().Subtract(k.client.keyring.RetiredLedgers()))
	return k.route.hasUnconfirmedOutput && (k.route.earlierLedgers.IsEmpty() || isTainted && !k.mayHaveLostStatements())
}

func (k *issuerCheck) querySettlement(ctx context.Context) (api.SettlementResult, error) {
	query := api.SettlementQuery{OrderID: k.orderID}
	for {
		result, err := queryMatchingJSON[api.SettlementResult](ctx, k.client, k.ledger, api.QuerySettlement, encodeQuery(query))
		if err != nil || bytes.Equal(result.Transits, query.Transits) {
			return result, err
		}
		query.Transits = result.Transits
	}
}

// waitForSource reports false if ctx ends before source has replaced its inputs by tombstones that name destination.
func (c *Client) waitForSource(ctx context.Context, source, destination label.LedgerID, inputs []message.SettledInput) bool {
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(input message.SettledInput) bool { return input.Source != source })
	hasTombstones := func(ctx context.Context) bool { return c.hasTombstones(ctx, destination, inputs) }
	return c.checkLedger(source) == nil && pollUntil(ctx, func(time.Duration) bool { return c.getSession(source).runCheck(ctx, hasTombstones) })
}

// hasTombstones takes the inputs of one source.
func (c *Client) hasTombstones(ctx context.Context, destination label.LedgerID, inputs []message.SettledInput) bool {
	ids := make([]receipt.ID, len(inputs))
	for index := range inputs {
		ids[index] = inputs[index].ID
	}
	records, err := c.readAllSlots(ctx, inputs[0].Source, ids...)
	for index := range records {
		if !slices.ContainsFunc(records[index], func(record Receipt) bool {
			// A receipt that moves back replaces its tombstone. A Return increments its version only once.
			return record.State.Version > inputs[index].Version+1 || (record.Status == message.StatusMoved || record.Status == message.StatusConsumed) &&
				record.MovedTo == destination && record.State.Version == inputs[index].Version
		}) {
			return false
		}
	}
	return err == nil
}
