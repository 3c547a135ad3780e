package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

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
