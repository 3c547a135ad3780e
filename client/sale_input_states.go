package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Without a sale's input states, only the destination says which issuers must be asked. The sources' histories have
// those states. The signed order has their digests, so one replica's answer suffices, and no answer can be forged.

type statesByDigest map[receipt.Digest]receipt.State

// checkOutputsAtSources compares outputs with each item of request whose input states the sources supply within inputSearchTimeout.
func (c *Client) checkOutputsAtSources(ctx context.Context, request *Request, outputs []message.ReceiptView) error {
	order, found := &request.Order, c.fetchInputStates(ctx, &request.Order)
	for itemIndex := range order.Items {
		item := &order.Items[itemIndex]
		certified := outputs[:min(item.OutputCount(), len(outputs))]
		outputs = outputs[len(certified):]
		var states []receipt.State
		for _, input := range item.Inputs {
			if state, isFound := found[input.Digest]; isFound {
				states = append(states, state)
			}
		}
		if len(states) < len(item.Inputs) {
			continue
		}
		expected, err := receipt.ApplyItem(nil, request.ID, &order.Header, itemIndex, item, states)
		if err != nil || !slices.EqualFunc(certified, expected, func(view message.ReceiptView, state receipt.State) bool { return view.State.Digest() == state.Digest() }) {
			return fmt.Errorf("%w: order %v: the outputs of item %d do not follow from its inputs", ErrDishonestLedger, request.ID, itemIndex)
		}
	}
	return nil
}

// fetchInputStates leaves at least half of the time of ctx to its caller.
func (c *Client) fetchInputStates(ctx context.Context, order *receipt.Order) statesByDigest {
	timeout := inputSearchTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sources := order.Sources().Intersect(c.listTrustedLedgers())
	sources.Remove(order.Header.Destination)
	responses := callLedgers(sources, func(source label.LedgerID) (statesByDigest, error) {
		return c.getSession(source).searchInputStates(ctx, order), nil
	})
	found := statesByDigest{}
	for range cap(responses) {
		maps.Copy(found, (<-responses).value)
	}
	return found
}

// searchInputStates returns the states of those inputs of order at the ledger s that its history still has.
func (s *session) searchInputStates(ctx context.Context, order *receipt.Order) statesByDigest {
	if s.seemsDown() || s.saleSearchSlots.Acquire(ctx, 1) != nil {
		return nil
	}
	defer s.saleSearchSlots.Release(1)
	ctx, cancel := newCheckContext(ctx)
	defer cancel()
	var inputs []*receipt.Input
	for _, input := range order.Inputs {
		if input.Source == s.ledger {
			inputs = append(inputs, input)
		}
	}
	found := statesByDigest{}
	for chunk := range slices.Chunk(inputs, api.MaxHistoryReceipts) {
		nextHeight := s.addStatesOfPage(ctx, chunk, 0, found)
		for nextHeight != 0 && ctx.Err() == nil {
			nextHeight = s.addStatesOfPage(ctx, chunk, nextHeight, found)
		}
	}
	return found
}

// addStatesOfPage returns the start of the next history page, or 0 if there is none or found has all of inputs.
func (s *session) addStatesOfPage(ctx context.Context, inputs []*receipt.Input, fromHeight uint64, found statesByDigest) uint64 {
	missing := map[receipt.Digest]receipt.ID{}
	for _, input := range inputs {
		if _, isFound := found[input.Digest]; !isFound {
			missing[input.Digest] = input.ID
		}
	}
	var nextHeights [proof.ReplicaCount]uint64
	query := api.HistoryQuery{ReceiptIDs: slices.Collect(maps.Values(missing)), FromHeight: fromHeight}
	err := s.client.collectAnswers(ctx, s.ledger, api.QueryHistory, encodeQuery(query), 1, nextReplicaDelay, func(replicaIndex uint8, answer []byte) error {
		var page api.EventsResult
		if err := boundedjson.Unmarshal(answer, &page); err != nil {
			return err
		}
		for _, archived := range page.Events {
			event, err := message.ParseEvent(archived.Event)
			if err != nil {
				return err
			}
			for _, view := range event.Receipts {
				digest := view.State.Digest()
				if _, isMissing := missing[digest]; isMissing {
					found[digest] = view.State
					delete(missing, digest)
				}
			}
		}
		if len(missing) > 0 {
			nextHeights[replicaIndex] = page.NextHeight
			return ErrNotFound
		}
		return nil
	})
	if err == nil {
		return 0
	}
	slices.Sort(nextHeights[:])
	return nextHeights[proof.ReplicaCount-1-proof.MaxFaultyReplicas] // A lying replica can neither skip nor repeat a page.
}
