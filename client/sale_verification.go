package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The functions of this file ask a sale's issuers and sources themselves, because a dishonest destination
// can report any channel position, and can have sent them a Return. A fallbackCheck replaces an issuer that cannot answer.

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

// newCheckContext returns the context for the queries of one sale, which end if their ledger is down.
func newCheckContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, _ := WithFailFast(withReservedSlot(parent))
	return context.WithTimeout(ctx, pageTimeout)
}

// runCheck runs check, which sends the queries of one sale, unless the ledger s is down.
func (s *session) runCheck(ctx context.Context, check func(context.Context) bool) bool {
	ctx, cancel := newCheckContext(ctx)
	defer cancel()
	return !s.seemsDown() && check(ctx)
}

// issuerCheck finds out whether one issuer has a sale. It starts once the destination's channel positions cover the sale, or if it has none.
type issuerCheck struct {
	*session
	order saleOrder
	route saleRoute
	// settledHeader is that of the destination's block with the sale.
	settledHeader *proof.Header
	// isDelivered means that the destination's channel positions cover the sale.
	isDelivered bool
	// outputs carry the issuer's backing, and have not been seen in its registry.
	outputs []*receipt.State
	// isDenied means that the issuer's last answer to api.QuerySettlement contradicted the sale.
	isDenied atomic.Bool
	// cannotAnswer means that the issuer is not ready or has no record of the order.
	cannotAnswer atomic.Bool
	// isOld means that the issuer runs an earlier release.
	isOld atomic.Bool
	// isPruned means that the issuer's last answer came only from its state, which has any parked or open step.
	isPruned atomic.Bool
	// fallback belongs to monitorSales.
	fallback *fallbackCheck
}

func newIssuerCheck(issuer *session, result *outcomeResult, isDelivered bool) *issuerCheck {
	check := &issuerCheck{session: issuer, order: newSaleOrder(result.operation), route: result.route, settledHeader: &result.outcome.certified.Header, isDelivered: isDelivered}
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
		if len(k.outputs) == 0 {
			return true
		}
		if err != nil {
			k.handleQueryError(ctx, err)
			return false
		}
		needsSearch := elapsed > maxHoldDuration || k.isDelivered && elapsed > archiveSearchDelay
		return needsSearch && !k.isPruned.Load() && k.hasSettlement(ctx)
	})
}

// handleQueryError distinguishes an issuer that cannot answer from a slow one, which is asked again.
func (k *issuerCheck) handleQueryError(ctx context.Context, err error) {
	if errors.Is(err, ErrInvalidRequest) {
		k.isOld.Store(true)
	} else if ctx.Err() == nil && k.isDown(ctx) {
		k.cannotAnswer.Store(true)
	}
}

// hasSettlement covers outputs that are spent or parked.
func (k *issuerCheck) hasSettlement(ctx context.Context) bool {
	// The timeout lets the caller repeat the cheaper lookup in the registry.
	slotContext, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	if k.saleSearchSlots.Acquire(slotContext, 1) != nil {
		return false
	}
	inputs := k.order.listInputs()
	result, err := k.querySettlement(ctx, inputs)
	k.saleSearchSlots.Release(1)
	if err != nil {
		k.handleQueryError(ctx, err)
		return false
	}
	lacksOutput := slices.ContainsFunc(k.outputs, func(output *receipt.State) bool { return !slices.Contains(result.OutputIDs, output.ID) })
	// If an issuer that is also a source omits the order, the fallbackCheck reads whether the inputs have left it.
	isSource := slices.ContainsFunc(inputs, func(input saleInput) bool { return input.Source == k.ledger })
	isMissing := lacksOutput && !result.IsPruned && (!k.isDelivered || !isSource)
	if lacksOutput && result.IsPruned {
		isMissing = result.IsBehind || k.mayHaveUnspentInput(inputs)
	}
	isDenied := result.IsReturned || result.IsOpen || isMissing || result.IsParked && !k.acceptsParkedSettle()
	k.isDenied.Store(isDenied)
	if lacksOutput && !isDenied {
		k.isPruned.Store(result.IsPruned)
		k.cannotAnswer.Store(true)
	}
	return !lacksOutput && !isDenied
}

// mayHaveUnspentInput reports true unless the issuer answers that its registry has none of inputs.
func (k *issuerCheck) mayHaveUnspentInput(inputs []saleInput) bool {
	var digests []byte
	for index := range inputs {
		digests = append(digests, inputs[index].Digest[:]...)
	}
	confirming, err := k.queryRegistrations(digests)
	return err != nil || slices.ContainsFunc(confirming, tracking.ReplicaSet.HasHonestReplica)
}

// acceptsParkedSettle reports false while the Settle may wait for a statement of route.earlierLedgers, which their retirement would lose.
func (k *issuerCheck) acceptsParkedSettle() bool {
	return k.route.hasUnconfirmedOutput && k.route.earlierLedgers.IsEmpty()
}

func (k *issuerCheck) querySettlement(ctx context.Context, inputs []saleInput) (api.SettlementResult, error) {
	ctx, cancel := newCheckContext(ctx)
	defer cancel()
	query := api.SettlementQuery{OrderID: k.order.id, Destination: k.settledHeader.Ledger, SettledHeight: k.settledHeader.Height}
	for index := range inputs {
		query.Transits = append(query.Transits, inputs[index].transit[:]...)
	}
	return queryMatchingJSON[api.SettlementResult](ctx, k.client, k.ledger, api.QuerySettlement, encodeQuery(query))
}

// waitForSource reports false if ctx ends before source has replaced its inputs by tombstones that name destination.
// With earlier ledgers, the inputs must also have been confirmed, so that their issuers have those ledgers' statements.
func (s *undeliveredSale) waitForSource(ctx context.Context, c *Client, source, destination label.LedgerID, inputs []message.SettledInput) bool {
	inputs = slices.DeleteFunc(slices.Clone(inputs), func(input message.SettledInput) bool { return input.Source != source })
	wereConfirmed := true
	hasAnswer := func(ctx context.Context) bool {
		// A seal of destination leaves the same tombstones. The source's keys then include the retirement.
		if !c.hasTombstones(ctx, destination, inputs) || !c.getSession(source).fetchKeys(ctx) {
			return false
		}
		var err error
		if !s.result.route.earlierLedgers.IsEmpty() {
			wereConfirmed, err = c.queryConfirmedInputs(ctx, inputs)
		}
		if !wereConfirmed {
			s.mayHaveUnconfirmedInput.Store(true)
		}
		return err == nil || errors.Is(err, ErrInvalidRequest)
	}
	return c.checkLedger(source) == nil && pollUntil(ctx, func(time.Duration) bool { return c.getSession(source).runCheck(ctx, hasAnswer) }) && wereConfirmed
}

// queryConfirmedInputs takes the inputs of one source.
func (c *Client) queryConfirmedInputs(ctx context.Context, inputs []message.SettledInput) (bool, error) {
	for chunk := range slices.Chunk(inputs, api.MaxConfirmationLookups) {
		var query api.ConfirmedInputsQuery
		for index := range chunk {
			query.Inputs = append(query.Inputs, api.InputVersion(chunk[index].ReceiptVersion))
		}
		wereConfirmed, err := queryMatchingJSON[bool](ctx, c, inputs[0].Source, api.QueryConfirmedInputs, encodeQuery(query))
		if !wereConfirmed {
			return false, err
		}
	}
	return true, nil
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
			// A receipt that moves back replaces its tombstone. A Return increments its version only once, as does a split back to the source.
			switch record.State.Version {
			case inputs[index].Version:
				return (record.Status == message.StatusMoved || record.Status == message.StatusConsumed) && record.MovedTo == destination
			case inputs[index].Version + 1:
				return record.Status == message.StatusConsumed && record.MovedTo == inputs[index].Source
			default:
				return record.State.Version > inputs[index].Version
			}
		}) {
			return false
		}
	}
	return err == nil
}
