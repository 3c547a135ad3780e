package legacy

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// preparedRequest is a decoded request.
type preparedRequest struct {
	ID receipt.OrderID
	// Err says why the block drops the request.
	Err           error
	body          *requestBody
	highestLedger label.LedgerID // that an order or a policy names
}

// requestBody is a request with everything that can be computed without state.
type requestBody struct {
	message.Request
	issued   []issuedState
	numbers  []string // of migrated warrants
	accused  label.LedgerID
	relayed  []*preparedMessage
	manifest *proof.Manifest

	challenge     *challenge.Challenge
	answeredGap   *challenge.Gap
	contradiction *preparedContradiction

	retirement *proof.Retirement
	preimages  []preparedPreimage
}

type issuedState struct {
	state   *receipt.State
	digest  receipt.Digest
	warrant warrantHashes
}

func (p *preparer) prepareRequest(request *preparedRequest, encoded []byte) error {
	request.body = new(requestBody)
	decoded := &request.body.Request
	if err := decoded.Parse(encoded); err != nil {
		return err
	}
	request.ID = decoded.ComputeID(p.genesis.Network)
	if err := decoded.Validate(label.MaxLedgers); err != nil {
		return err
	}
	switch body, order := request.body, &decoded.Order; {
	case body.Kind == message.RequestOrder:
		if countInputs(order, p.id) == 0 {
			return fmt.Errorf("%w: the order's sources are %v, this is ledger %d", errWrongLedger, order.Sources(), p.id)
		}
		request.highestLedger = order.Header.Destination
		for _, input := range order.Inputs {
			request.highestLedger = max(request.highestLedger, input.Source)
		}
	case body.Ledger != p.id:
		return fmt.Errorf("%w: its ledger is %d, this is ledger %d", errWrongLedger, body.Ledger, p.id)
	case body.Kind == message.RequestIssue:
		body.prepareIssue(request.ID)
	case body.Kind == message.RequestSetPolicy:
		for source := range body.Policy.AcceptedSources.All() {
			request.highestLedger = max(request.highestLedger, source)
		}
	case body.Kind.HasPayload():
		if err := p.openPayload(body); err != nil {
			return fmt.Errorf("%w: %v request: %w", errInvalidProof, body.Kind, err)
		}
	}
	return nil
}

func (b *requestBody) prepareIssue(id receipt.OrderID) {
	states := b.ComputeEarlierIssuedStates(id)
	b.issued = make([]issuedState, len(states))
	for index := range states {
		b.issued[index] = issuedState{&states[index], states[index].Digest(), hashWarrantNumber(b.Warrants[index].Number)}
	}
}
