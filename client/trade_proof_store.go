package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// provenOutcomeTimeout bounds the wait for the ledgers' answer about an order whose proof the profile has.
const provenOutcomeTimeout = 2 * time.Second

// ErrProofNotWritten matches an error of SaveTradeProof that has the proof, but cannot write it to the profile.
var ErrProofNotWritten = errors.New("the proof of the trade could not be written")

// IsTrade reports whether o is that of a Saved order, which has a proof of a trade.
func (o *Outcome) IsTrade() bool { return o.Status == Saved && o.Event().Kind == message.EventSettled }

// SaveTradeProof durably writes the proof of a Saved order to the client's profile, unless it is
// there, and returns its path. It replaces the proof of a fast outcome once outcome has the issuer's certificate.
// With request it sends nothing. If request is nil, it reads the order as ExportTradeProof does.
func (c *Client) SaveTradeProof(ctx context.Context, request *Request, outcome *Outcome) (path string, err error) {
	if c.profile.Directory == "" {
		return "", fmt.Errorf("%w: Config.ProfileDirectory is empty; store the result of EncodeTradeProof instead", ErrInvalidRequest)
	}
	if saved := c.findSavedTradeProof(outcome.OrderID); saved != nil {
		if !saved.isFast || len(outcome.registrations) == 0 {
			return saved.path, nil
		}
		request = saved.request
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
	return saved.encodeOutcome()
}

type savedTradeProof struct {
	path    string
	encoded []byte
	file    tradeProofFile
	request *Request
	// isFast means that the order is fast, and that the proof does not show that its issuer has registered it.
	isFast bool
}

func (p *savedTradeProof) encodeOutcome() []byte {
	status := Saved
	if p.isFast {
		status |= fastOutcomeFlag
	}
	return encodeRecordedOutcome(status, message.ReasonNone, p.file.encodedEventProof, p.file.Registrations)
}

// getOutcomeOrSavedProof returns the result of getOutcome, or the outcome in saved if the ledgers are down or have pruned the order.
// It asks them first, because only they know of retirements and taints. saved may be nil.
func (c *Client) getOutcomeOrSavedProof(ctx context.Context, saved *savedTradeProof, getOutcome func(context.Context) (Outcome, error)) (Outcome, error) {
	if saved == nil || saved.isFast {
		return getOutcome(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, provenOutcomeTimeout)
	defer cancel()
	outcome, err := getOutcome(ctx)
	if outcome.Status != Pending || outcome.IsUnknownID || err != nil && !errors.Is(err, ErrPruned) && !errors.Is(err, ErrUnavailable) {
		return outcome, err
	}
	proven, parseError := c.ParseTrustedOutcome(saved.request, saved.encodeOutcome())
	retired := c.keyring.RetiredLedgers()
	proven.IsDestinationRetired = retired.Contains(saved.request.getDecider())
	isOfRemainingLedger := func(registration certifiedEvent) bool { return !retired.Contains(registration.certified.Header.Ledger) }
	if parseError != nil || proven.IsDestinationRetired && !slices.ContainsFunc(proven.registrations, isOfRemainingLedger) {
		return outcome, err
	}
	for index := range proven.Receipts {
		c.faults.addTaint(&proven.Receipts[index])
	}
	return proven, nil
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

// loadProofOfOrder is findSavedTradeProof for a known request.
func (c *Client) loadProofOfOrder(request *Request) *savedTradeProof {
	if request.Kind != message.RequestOrder {
		return nil
	}
	return c.loadTradeProof(request.Order.Header.Destination, request.ID)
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
	saved.request, saved.isFast = trade.Request, trade.Request.HasFastMode() && len(saved.file.Registrations) == 0
	return saved
}
