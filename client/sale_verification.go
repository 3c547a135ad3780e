package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The functions of this file ask a sale's issuers and sources themselves, because a dishonest destination
// can report any channel position, and can have sent them a Return.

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

// issuerCheck finds out whether one issuer has a sale.
type issuerCheck struct {
	*session
	orderID receipt.OrderID
	route   saleRoute
	// isDelivered means that the destination's channel positions cover the sale.
	isDelivered bool
	// outputs carry the issuer's backing, and have not been seen in its registry.
	outputs []*receipt.State
	// senderHeights has a height after the sale for some of route.earlierLedgers.
	senderHeights map[label.LedgerID]uint64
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

// waitForSettlement reports false if ctx ends before the issuer has the settlement.
func (k *issuerCheck) waitForSettlement(ctx context.Context) bool {
	return pollUntil(ctx, func(elapsed time.Duration) bool {
		var err error
		k.outputs, err = k.removeRegistered(k.outputs)
		if len(k.outputs) == 0 || errors.Is(err, ErrInvalidRequest) && (k.acceptsPositions() || k.runCheck(ctx, k.hasRegisteredOutputs)) {
			return true
		}
		needsSearch := elapsed > maxHoldDuration || k.isDelivered && elapsed > archiveSearchDelay
		if !needsSearch || k.saleSearchSlots.Acquire(ctx, 1) != nil {
			return false
		}
		defer k.saleSearchSlots.Release(1)
		return k.runCheck(ctx, k.hasSettlement)
	})
}

// acceptsPositions reports whether the destination's channel positions suffice if the issuer can have no record of the sale.
func (k *issuerCheck) acceptsPositions() bool {
	return k.isDelivered && k.route.earlierLedgers.IsEmpty()
}

// hasRegisteredOutputs replaces removeRegistered at an issuer of an earlier release.
func (k *issuerCheck) hasRegisteredOutputs(ctx context.Context) bool {
	for len(k.outputs) > 0 && k.client.isRegistered(ctx, k.outputs[0], label.NewSet(k.ledger)) {
		k.outputs = k.outputs[1:]
	}
	return len(k.outputs) == 0
}

// hasSettlement covers outputs that are spent or parked.
func (k *issuerCheck) hasSettlement(ctx context.Context) bool {
	result, err := k.querySettlement(ctx)
	lacksOutput := slices.ContainsFunc(k.outputs, func(output *receipt.State) bool { return !slices.Contains(result.OutputIDs, output.ID) })
	switch {
	case result.IsReturned || result.IsOpen:
		return false
	case result.IsParked:
		// Once no ledger withholds a statement, only an input that is a forgery or a second copy keeps the Settle parked.
		return !lacksOutput && k.route.hasUnconfirmedOutput && k.hasEarlierStatements(ctx)
	case errors.Is(err, ErrInvalidRequest) || result.IsPruned && lacksOutput:
		if k.acceptsPositions() {
			return true
		}
		k.outputs = slices.DeleteFunc(k.outputs, func(output *receipt.State) bool { return k.hasRegisteredDescendant(ctx, output) })
		return len(k.outputs) == 0
	}
	return err == nil && !lacksOutput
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

// hasEarlierStatements reports whether the issuer has acknowledged what route.earlierLedgers had sent before the sale.
func (k *issuerCheck) hasEarlierStatements(ctx context.Context) bool {
	if k.senderHeights == nil {
		k.senderHeights = map[label.LedgerID]uint64{}
	}
	for sender := range k.route.earlierLedgers.Subtract(k.client.faults.getProvenFaults()).All() {
		if k.senderHeights[sender] == 0 {
			height, err := k.client.getHeight(ctx, sender)
			if err != nil {
				return false
			}
			k.senderHeights[sender] = height
		}
		if !k.hasAcknowledged(ctx, sender, k.senderHeights[sender]) {
			return false
		}
	}
	return true
}

func (k *issuerCheck) hasAcknowledged(ctx context.Context, sender label.LedgerID, height uint64) bool {
	var answered, confirming tracking.ReplicaSet
	_ = k.client.collectAnswers(ctx, sender, api.QueryChannels, nil, proof.QuorumSize, nextReplicaDelay, func(replicaIndex uint8, answer []byte) error {
		var result api.ChannelsResult
		answered.Add(replicaIndex)
		if boundedjson.Unmarshal(answer, &result) == nil && getPeerValue(result.AcknowledgedHeights, k.ledger) >= height {
			confirming.Add(replicaIndex)
		}
		if !confirming.HasHonestReplica() && answered.Len() < proof.QuorumSize {
			return errTooFewAnswers
		}
		return nil
	}) // The caller retries.
	return confirming.HasHonestReplica()
}

// hasRegisteredDescendant reports whether the issuer has registered state or a later state of its metal, as the
// controllers show it. It also reports true if the later states are pruned or were at a retired ledger.
func (k *issuerCheck) hasRegisteredDescendant(ctx context.Context, state *receipt.State) bool {
	c := k.client
	found := Receipt{ReceiptView: message.ReceiptView{Status: message.StatusActive, State: *state}}
	records, err := c.readAllSlots(ctx, state.Controller, state.ID)
	for _, record := range records[0] {
		if isLater(&record.ReceiptView, &found.ReceiptView) && record.mayHaveVariant(state) {
			found, err = c.followReceipt(ctx, record, nil, c.keyring.RemainingLedgers())
		}
	}
	switch {
	case err != nil:
		return false
	case found.Status == message.StatusActive:
		return c.isRegistered(ctx, &found.State, label.NewSet(k.ledger))
	case found.Status == message.StatusRedeemed || c.keyring.RetiredLedgers().Contains(found.MovedTo):
		return true
	case found.Status != message.StatusConsumed:
		return false
	}
	history, err := c.readHistory(ctx, found.MovedTo, []receipt.ID{state.ID})
	for _, event := range history.events {
		if output := k.findSuccessor(&event.Details, message.ReceiptVersion{ID: state.ID, Version: found.State.Version}); output != nil {
			return k.hasRegisteredDescendant(ctx, output)
		}
	}
	return err == nil && history.isPruned
}

// findSuccessor returns a state with the issuer's backing that event has produced from consumed, or nil.
func (k *issuerCheck) findSuccessor(event *message.Event, consumed message.ReceiptVersion) *receipt.State {
	for _, input := range event.Inputs {
		for index := 0; input.ReceiptVersion == consumed && index < len(event.Receipts); index++ {
			if output := &event.Receipts[index].State; index >= input.FirstOutput && index-input.FirstOutput < input.OutputCount && output.Backing.Contains(k.ledger) {
				return output
			}
		}
	}
	return nil
}

// waitForSources reports false if ctx ends before each source has replaced its inputs by tombstones that name destination.
func (c *Client) waitForSources(ctx context.Context, destination label.LedgerID, inputs []message.SettledInput) bool {
	bySource := map[label.LedgerID][]message.SettledInput{}
	for _, input := range inputs {
		bySource[input.Source] = append(bySource[input.Source], input)
	}
	for source, inputs := range bySource {
		hasTombstones := func(ctx context.Context) bool { return c.hasTombstones(ctx, destination, inputs) }
		if c.checkLedger(source) != nil || !pollUntil(ctx, func(time.Duration) bool { return c.getSession(source).runCheck(ctx, hasTombstones) }) {
			return false
		}
	}
	return len(inputs) > 0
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
			return (record.Status == message.StatusMoved || record.Status == message.StatusConsumed) &&
				record.MovedTo == destination && record.State.Version == inputs[index].Version
		}) {
			return false
		}
	}
	return err == nil
}
