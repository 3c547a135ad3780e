package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ExportTradeProof is EncodeTradeProof for a caller that has only the order ID. Unless SaveTradeProof has
// kept the proof, it reads the order, its signatures and its input states from the archive of the destination, or else of the sources.
// It returns ErrUnavailable if the order is still Pending when ctx ends.
func (c *Client) ExportTradeProof(ctx context.Context, id receipt.OrderID) ([]byte, error) {
	saved := c.findSavedTradeProof(id)
	if saved != nil {
		return saved.encoded, nil
	}
	outcome, err := c.GetFastOutcome(ctx, id)
	if err != nil {
		return nil, err
	}
	if outcome.Status == Pending && !outcome.IsUnknownID { // It may be saved, in a ledger or an archive that is down.
		return nil, fmt.Errorf("%w: order %v is PENDING", ErrUnavailable, id)
	}
	return c.fetchTradeProof(ctx, &outcome)
}

func (c *Client) fetchTradeProof(ctx context.Context, outcome *Outcome) (encoded []byte, err error) {
	id, event := outcome.OrderID, outcome.Event()
	if err := outcome.checkProvable(); err != nil {
		return nil, err
	}
	if event.Kind == message.EventRedeemed {
		return c.fetchRedemptionProof(ctx, outcome)
	}
	if len(event.Inputs) == 0 {
		return nil, fmt.Errorf("%w: the outcome of order %v lists no inputs", ErrDishonestLedger, id)
	}
	var sources label.Set
	exportHeights := map[label.LedgerID]uint64{outcome.certified.Header.Ledger: outcome.certified.Header.Height}
	for _, input := range event.Inputs {
		sources.Add(input.Source)
		exportHeights[input.Source] = max(exportHeights[input.Source], input.SourceHeight)
	}
	request, states := &Request{ID: id}, map[receipt.Digest]receipt.State{}
	destination := outcome.certified.Header.Ledger
	for index, source := range append([]label.LedgerID{event.Inputs[0].Source}, sources.Members()...) {
		switch {
		case !sources.Contains(source):
		case source == destination && index == 0: // The other sources' Exports may have only a part of the order.
			_ = c.fetchSignedOrder(ctx, source, request) // collectSignatures reports the error.
		case source != destination && c.fetchExport(ctx, destination, source, request, states) == nil:
			sources.Remove(source)
		}
	}
	err = c.collectSignatures(ctx, sources, request)
	if errors.Is(err, ErrNotFound) { // Each source has committed the signed request of a saved order.
		return nil, fmt.Errorf("%w: order %v is SAVED, but its sources no longer have it: %s", ErrPruned, id, err.Error())
	}
	if err != nil {
		return nil, err
	}
	for source := range sources.All() {
		var inputs []receipt.Input
		for _, input := range request.Order.Inputs {
			if input.Source == source {
				inputs = append(inputs, *input)
			}
		}
		for chunk := range slices.Chunk(inputs, api.MaxHistoryReceipts) {
			err = c.collectArchivedStates(ctx, source, exportHeights[source], chunk, states)
			if err != nil {
				return nil, err
			}
		}
	}
	for _, input := range request.Order.Inputs {
		state, found := states[input.Digest]
		if !found {
			return nil, fmt.Errorf("%w: ledger %d lacks the state of input %v", ErrPruned, input.Source, input.ID)
		}
		request.InputStates = append(request.InputStates, state)
	}
	return c.EncodeTradeProof(request, outcome)
}

// fetchExport is fetchSignedOrder and collectArchivedStates for a source that may be down or retired.
func (c *Client) fetchExport(ctx context.Context, destination, source label.LedgerID, request *Request, states map[receipt.Digest]receipt.State) error {
	return c.Query(ctx, destination, api.QueryExport, slices.Concat(request.ID[:], []byte{byte(source)}), func(answer []byte) error {
		export, err := message.ParseMessage(answer)
		signed := message.Request{Kind: message.RequestOrder, Order: export.Order.Order, Signatures: export.Signatures}
		if !export.Order.IsComplete() {
			signed.Order = request.Order // The ID covers its signatures, and its inputs' digests the states.
		}
		if err != nil || len(signed.Order.Items) == 0 {
			return fmt.Errorf("%w: a replica of ledger %d returned no complete order", ErrNotFound, destination)
		}
		err = c.addSignedOrder(request, source, &signed)
		if err != nil {
			return err
		}
		for _, state := range export.States {
			states[state.Digest()] = state
		}
		for _, input := range signed.Order.Inputs {
			if _, found := states[input.Digest]; input.Source == source && !found {
				return fmt.Errorf("%w: the Export of ledger %d lacks the state of input %v", ErrNotFound, source, input.ID)
			}
		}
		return nil
	})
}

// collectSignatures completes the order and the signatures of request. Any of sources may have those that another lacks.
func (c *Client) collectSignatures(ctx context.Context, sources label.Set, request *Request) error {
	var firstError error
	for source := range sources.All() {
		err := c.fetchSignedOrder(ctx, source, request)
		if err == nil && request.checkSignersComplete() == nil && !request.Order.IsAbbreviated() {
			return nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return cmp.Or(firstError, request.checkSignersComplete())
}

// fetchSignedOrder sets the order of request from its ID, and adds the signatures for the inputs at source.
func (c *Client) fetchSignedOrder(ctx context.Context, source label.LedgerID, request *Request) error {
	return c.Query(ctx, source, api.QueryRequest, request.ID[:], func(answer []byte) error {
		content, err := message.ParseRequest(answer)
		if err != nil {
			return fmt.Errorf("%w: a replica of ledger %d returned an invalid request: %w", ErrNotFound, source, err)
		}
		return c.addSignedOrder(request, source, &content)
	})
}

func (c *Client) addSignedOrder(request *Request, source label.LedgerID, content *message.Request) error {
	if content.ComputeID(c.Network()) != request.ID || !content.Order.IsWholeFor(source) {
		return fmt.Errorf("%w: a replica returned another request than %v", ErrNotFound, request.ID)
	}
	if request.Kind == 0 || !content.Order.IsAbbreviated() {
		request.Kind, request.Order = content.Kind, content.Order
	}
	isAllValid := request.addVerifiedSignatures(content.Signatures) == nil
	for index := 0; !isAllValid && index < len(content.Signatures); index++ {
		_ = request.addVerifiedSignatures(content.Signatures[index : index+1]) // A source checks only those for its own inputs.
	}
	for _, input := range request.Order.Inputs {
		for signer := range input.Signers {
			if input.Source == source && message.FindSignature(request.Signatures, signer) < 0 {
				return fmt.Errorf("%w: ledger %d lacks a signature for input %v", ErrNotFound, source, input.ID)
			}
		}
	}
	return nil
}

// collectArchivedStates adds the states of inputs, which it modifies, to states. It reads growing ranges of
// blocks backward from exportHeight, so that its cost does not depend on the receipts' earlier trades.
func (c *Client) collectArchivedStates(ctx context.Context, ledger label.LedgerID, exportHeight uint64, inputs []receipt.Input, states map[receipt.Digest]receipt.State) error {
	const rangeGrowth = 4
	for endHeight, blockCount := exportHeight, uint64(rangeGrowth); endHeight > 0 && len(inputs) > 0; blockCount = max(blockCount, blockCount*rangeGrowth) {
		startHeight := endHeight - min(blockCount, endHeight)
		query := api.HistoryQuery{MinHeight: endHeight}
		for _, input := range inputs {
			query.ReceiptIDs = append(query.ReceiptIDs, input.ID)
		}
		for readHeight := startHeight; readHeight < endHeight; {
			query.FromHeight = readHeight + 1
			page, err := c.queryHistoryPage(ctx, ledger, query, selectHistoryPageTimeout(ctx))
			if err != nil {
				return err
			}
			events, err := appendEvents(nil, ledger, page.events)
			if err != nil {
				return err
			}
			for _, event := range events {
				for _, view := range event.Details.Receipts {
					states[view.State.Digest()] = view.State
				}
			}
			readHeight = page.lastHeight
		}
		inputs = slices.DeleteFunc(inputs, func(input receipt.Input) bool { return states[input.Digest].ID == input.ID })
		endHeight = startHeight
	}
	return nil
}
