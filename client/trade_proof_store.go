package client

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrProofNotWritten matches an error of SaveTradeProof that has the proof, but cannot write it to the profile.
var ErrProofNotWritten = errors.New("the proof of the trade could not be written")

// IsTrade reports whether o is that of a Saved order, which has a proof of a trade.
func (o *Outcome) IsTrade() bool { return o.Status == Saved && o.Event().Kind == message.EventSettled }

// SaveTradeProof durably writes the proof of a Saved order to the client's profile, unless it is
// there, and returns its path.
// With request it sends nothing. If request is nil, it reads the order as ExportTradeProof does.
func (c *Client) SaveTradeProof(ctx context.Context, request *Request, outcome *Outcome) (path string, err error) {
	if c.profile.Directory == "" {
		return "", fmt.Errorf("%w: Config.ProfileDirectory is empty; store the result of EncodeTradeProof instead", ErrInvalidRequest)
	}
	if saved := c.findSavedTradeProof(outcome.OrderID); saved != nil {
		return saved.path, nil
	}
	var encoded []byte
	if request != nil {
		encoded, err = c.EncodeTradeProof(request, outcome)
	} else {
		encoded, err = c.fetchTradeProof(ctx, outcome)
	}
	if err != nil {
		return "", err
	}
	path = c.profile.TradeProofPath(outcome.certified.Header.Ledger, outcome.OrderID)
	if err := durable.ReplaceFile(path, encoded, 0o600); err != nil {
		return path, fmt.Errorf("%w: %w", ErrProofNotWritten, err)
	}
	return path, nil
}

// FindEncodedOutcome returns the outcome, as EncodeOutcome would, in the proof that SaveTradeProof
// has written for order id, or nil. It sends nothing.
func (c *Client) FindEncodedOutcome(id receipt.OrderID) []byte {
	saved := c.findSavedTradeProof(id)
	if saved == nil {
		return nil
	}
	status := Saved
	if saved.isFast { // The proof does not show that the issuer has registered the order.
		status |= fastOutcomeFlag
	}
	return append(appendOutcomeHeader(nil, status, message.ReasonNone, saved.file.EpochChain), saved.file.EventProof...)
}

type savedTradeProof struct {
	path    string
	encoded []byte
	file    tradeProofFile
	isFast  bool
}

// findSavedTradeProof returns nil unless the profile has a valid proof of order id.
func (c *Client) findSavedTradeProof(id receipt.OrderID) *savedTradeProof {
	for destination := range label.NewRangeSet(c.keyring.LedgerCount()).All() {
		if saved := c.loadTradeProof(destination, id); saved != nil {
			return saved
		}
	}
	return nil
}

// hasSavedProof reports whether the profile shows that the issuers have had the order of request. The proof of a fast order does not.
func (c *Client) hasSavedProof(request *Request) bool {
	return request.Kind == message.RequestOrder && !request.HasFastMode() && c.loadTradeProof(request.Order.Header.Destination, request.ID) != nil
}

// loadTradeProof is findSavedTradeProof for a known destination.
func (c *Client) loadTradeProof(destination label.LedgerID, id receipt.OrderID) *savedTradeProof {
	if c.profile.Directory == "" {
		return nil
	}
	path := c.profile.TradeProofPath(destination, id)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil
	}
	saved := &savedTradeProof{path: path, encoded: encoded}
	trade, err := saved.file.decodeAndVerify(c.Manifest(), encoded)
	if err != nil || trade.Request.ID != id {
		return nil
	}
	saved.isFast = trade.Request.HasFastMode()
	return saved
}
