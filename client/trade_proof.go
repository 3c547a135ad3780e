package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const tradeProofFormat = "tessera-trade-proof/1"

type tradeProofFile struct {
	proofFile
	// SignedOrder is an order file.
	SignedOrder json.RawMessage `json:"signed_order"`
	issuerProofs
}

// ProvenTrade is an order or a redemption that all its signers signed, and that its destination settled in
// the block at Height and Time. The outputs may have moved or been tainted since.
type ProvenTrade struct {
	// Request has the order, its InputStates and its Signatures.
	Request *Request
	Outputs []message.ReceiptView
	Height  uint64
	Time    receipt.Timestamp
	// UncertifiedIssuers are the issuers of which the proof has no certificate. It is empty unless the order is fast or of an earlier
	// release, or they are faulty or retired. The proof then does not show that the order would survive a retirement.
	UncertifiedIssuers label.Set
}

// ListDependencies returns the ledgers whose retirement can undo the trade, as Outcome.DependsOn does.
func (t *ProvenTrade) ListDependencies() label.Set {
	if t.UncertifiedIssuers.IsEmpty() {
		return label.Set{}
	}
	return listLabelLedgers(t.Outputs)
}

// EncodeTradeProof returns the file that proves a Saved order or redemption to VerifyTradeProof.
// request must have its InputStates and all signatures. It sends nothing, and does not verify the signatures again.
// It returns ErrUnavailable if outcome lacks the certificate of an issuer that this client does not know to be faulty or retired.
func (c *Client) EncodeTradeProof(request *Request, outcome *Outcome) ([]byte, error) {
	if outcome.OrderID != request.ID {
		return nil, fmt.Errorf("%w: the outcome is of %v, expected %v", ErrInvalidRequest, outcome.OrderID, request.ID)
	}
	if err := outcome.checkProvable(); err != nil {
		return nil, err
	}
	if request.Kind == message.RequestRedeem {
		// The certificate stands for the operator's signature, which would not verify once a manifest has replaced that key.
		redemption := *request
		redemption.operatorKey = &redemption.Input.Owner
		request = &redemption
	}
	if err := request.checkSignersComplete(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	signedOrder, err := EncodeOrderFile(c.Network(), request)
	if err != nil {
		return nil, err
	}
	issuers, err := c.collectIssuerProofs(request, outcome)
	if err != nil {
		return nil, err
	}
	return encodeFile(tradeProofFile{c.newProofFile(tradeProofFormat, outcome), signedOrder, issuers})
}

// checkProvable returns why o has no proof of a trade, if so.
func (o *Outcome) checkProvable() error {
	switch kind := o.Event().Kind; {
	case o.IsUnknownID:
		return fmt.Errorf("%w: no ledger has order %v", ErrNotFound, o.OrderID)
	case o.Status != Saved:
		return fmt.Errorf("%w: request %v is %v, expected SAVED", ErrInvalidRequest, o.OrderID, o.Status)
	case kind == message.EventRegistered:
		return fmt.Errorf("%w: order %v is SAVED, but the certificate of its destination is lost", ErrLedgerRetired, o.OrderID)
	case kind != message.EventSettled && kind != message.EventRedeemed:
		return fmt.Errorf("%w: request %v is neither an order nor a redemption; export the proof of its receipt instead", ErrInvalidRequest, o.OrderID)
	}
	return nil
}

func (r *Request) checkSignersComplete() error {
	missing := r.ListMissingSigners()
	if len(missing) > 0 {
		return fmt.Errorf("order %v lacks the signature of %v", r.ID, missing[0].Address())
	}
	return nil
}

// ExportTradeProof is EncodeTradeProof for a caller that has only the order ID. Unless SaveTradeProof has
// kept the proof, it reads the order, its signatures and its input states from the archives of the order's sources.
func (c *Client) ExportTradeProof(ctx context.Context, id receipt.OrderID) ([]byte, error) {
	saved := c.findSavedTradeProof(id)
	if saved != nil {
		return saved.encoded, nil
	}
	outcome, err := c.GetFastOutcome(ctx, id)
	if err != nil {
		return nil, err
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
	var sources label.Set
	exportHeights := map[label.LedgerID]uint64{outcome.certified.Header.Ledger: outcome.certified.Header.Height}
	for _, input := range event.Inputs {
		sources.Add(input.Source)
		exportHeights[input.Source] = max(exportHeights[input.Source], input.SourceHeight)
	}
	request, err := c.collectSignatures(ctx, sources, id)
	if errors.Is(err, ErrNotFound) { // Each source has committed the signed request of a saved order.
		return nil, fmt.Errorf("%w: order %v is SAVED, but its sources no longer have it: %s", ErrPruned, id, err.Error())
	}
	if err != nil {
		return nil, err
	}
	states := map[receipt.Digest]receipt.State{}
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

// collectSignatures returns order id with all its signatures. Any source may have those that another lacks.
func (c *Client) collectSignatures(ctx context.Context, sources label.Set, id receipt.OrderID) (*Request, error) {
	request := &Request{ID: id}
	var firstError error
	for source := range sources.All() {
		err := c.fetchSignedOrder(ctx, source, request)
		if err == nil && request.checkSignersComplete() == nil {
			return request, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, cmp.Or(firstError, request.checkSignersComplete())
}

// fetchSignedOrder sets the order of request from its ID, and adds the signatures for the inputs at source.
func (c *Client) fetchSignedOrder(ctx context.Context, source label.LedgerID, request *Request) error {
	return c.Query(ctx, source, api.QueryRequest, request.ID[:], func(answer []byte) error {
		content, err := message.ParseRequest(answer)
		if err != nil || content.ComputeID(c.Network()) != request.ID {
			return fmt.Errorf("%w: a replica of ledger %d returned another request than %v", ErrNotFound, source, request.ID)
		}
		request.Kind, request.Order = content.Kind, content.Order
		for index := range content.Signatures {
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
	})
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

// IsTradeProof reports whether encoded names the format of EncodeTradeProof. It verifies nothing.
func IsTradeProof(encoded []byte) bool {
	var file proofFile
	err := decodeFile(encoded, &file)
	return err == nil && file.Format == tradeProofFormat
}

// VerifyTradeProof checks a file from EncodeTradeProof against manifest, which the
// caller trusts. It needs no connection.
func VerifyTradeProof(manifest *proof.Manifest, encoded []byte) (ProvenTrade, error) {
	trade, err := new(tradeProofFile).decodeAndVerify(manifest, encoded)
	if err != nil {
		return ProvenTrade{}, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	return trade, nil
}

func (file *tradeProofFile) decodeAndVerify(manifest *proof.Manifest, encoded []byte) (ProvenTrade, error) {
	err := decodeFile(encoded, file)
	if err != nil {
		return ProvenTrade{}, err
	}
	event, header, err := file.verifyEvent(manifest, tradeProofFormat)
	if err != nil {
		return ProvenTrade{}, err
	}
	err = checkFileKeys[tradeProofFile](encoded)
	if err != nil {
		return ProvenTrade{}, err
	}
	request, err := parseOrderFile(manifest, file.SignedOrder)
	if err != nil {
		return ProvenTrade{}, fmt.Errorf("signed_order: %w", err)
	}
	if request.Kind == message.RequestRedeem {
		output, err := verifyRedemption(request, &event, header.Ledger, header.Time)
		return ProvenTrade{Request: request, Outputs: []message.ReceiptView{output}, Height: header.Height, Time: header.Time}, err
	}
	destination := request.Order.Header.Destination
	if event.Kind != message.EventSettled || event.ID != request.ID || header.Ledger != destination {
		return ProvenTrade{}, fmt.Errorf("event is %v of %v at ledger %d, expected Settled of order %v at ledger %d",
			event.Kind, event.ID, header.Ledger, request.ID, destination)
	}
	outputs, _ := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates) // parseOrderFile has applied it.
	isOutput := func(view message.ReceiptView, output receipt.State) bool {
		return view.State.Equal(&output) && checkView(destination, &view) == nil
	}
	if !slices.EqualFunc(event.Receipts, outputs, isOutput) {
		return ProvenTrade{}, fmt.Errorf("%w: ledger %d certified other outputs than those of order %v", ErrDishonestLedger, destination, request.ID)
	}
	uncertified, err := file.verifyIssuers(manifest, request, outputs)
	return ProvenTrade{request, event.Receipts, header.Height, header.Time, uncertified}, cmp.Or(request.checkSignersComplete(), request.checkOfficialSigners(manifest), err)
}
