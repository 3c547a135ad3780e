package legacy

import (
	"bytes"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// preparer is the immutable part of a Ledger.
type preparer struct {
	id            label.LedgerID
	genesis       *proof.Manifest
	keyring       *proof.Keyring
	verifyAuditor challenge.AuditorVerifier
	verifier      signing.Verifier
}

// PreparedRequest is a request, decoded and ready for ExecuteBlock.
type PreparedRequest struct {
	// ID is zero if the request does not decode.
	ID receipt.OrderID
	// Encoded is the input of PrepareRequests. It must not change.
	Encoded []byte
	// Err says why no block may contain the request.
	Err error

	// An order has the shared orderBody, and is decoded again when it executes.
	body          *requestBody
	firstInputID  receipt.ID
	highestLedger label.LedgerID // that an order or a policy names
	// firstStepDigests are the state digest and the transit digest of a single transfer.
	firstStepDigests [2]receipt.Digest
	// selector has the hashes of a basket's items, and no Order.
	selector *receipt.ItemSelector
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

var orderBody = &requestBody{Request: message.Request{Kind: message.RequestOrder}}

// Request returns the decoded request, which the caller must not modify. For an order it has only Kind.
func (r *PreparedRequest) Request() *message.Request { return &r.body.Request }

// PrepareRequests decodes and validates requests. With verify, it also checks
// their signatures, in one call of the verifier, and their proofs. Without it,
// the result depends only on encoded, as the replay of certified blocks needs.
func (p *preparer) PrepareRequests(encoded [][]byte, verify bool) []PreparedRequest {
	return p.prepareRequests(encoded, verify, p.verifier)
}

// PrepareProposedRequests is PrepareRequests with verify. verifier gets the signatures of the requests, but not those of their proofs.
func (p *preparer) PrepareProposedRequests(encoded [][]byte, verifier signing.Verifier) []PreparedRequest {
	return p.prepareRequests(encoded, true, verifier)
}

func (p *preparer) prepareRequests(encoded [][]byte, verify bool, verifier signing.Verifier) []PreparedRequest {
	requests := make([]PreparedRequest, len(encoded))
	work := workspacePool.Get().(*workspace)
	defer workspacePool.Put(work)
	storeDigests := func(index int, digests *transition.TransferDigests) {
		requests[index].ID, requests[index].firstStepDigests = digests.OrderID, [2]receipt.Digest{digests.Input, digests.Transit}
	}
	for index := range requests {
		request, decoded := &requests[index], &work.request
		request.Encoded, request.body = encoded[index], orderBody
		if !bytes.HasPrefix(request.Encoded, []byte{byte(message.RequestOrder)}) {
			request.body = new(requestBody)
			decoded = &request.body.Request
		}
		request.Err = decoded.Parse(request.Encoded)
		if request.Err != nil {
			continue
		}
		isTransfer, itemStart := decoded.Order.IsSingleTransfer(), len(work.signatures.items)
		if len(decoded.Order.Items) > 1 {
			request.selector = &receipt.ItemSelector{Order: &decoded.Order}
			request.ID = request.selector.ComputeID(p.genesis.Network)
			request.selector.Order = nil
		} else if !isTransfer {
			request.ID = decoded.ComputeID(p.genesis.Network)
		}
		request.Err = p.prepareRequest(request, decoded, verify)
		if request.Err == nil && verify {
			request.Err = p.addRequestSignatures(&work.signatures, request.ID, decoded, index)
		}
		if isTransfer {
			work.hasher.AddTransfer(p.genesis.Network, &decoded.Order, nil, nil)
			work.deferTransfer(index, itemStart, storeDigests)
		}
	}
	work.hashTransfers(storeDigests)
	items := work.signatures.items
	for _, use := range work.signatures.takeInvalidUses(verifier) {
		request := &requests[use.inputIndex]
		request.Err = fmt.Errorf("%w: key %v did not sign %v request %v",
			ErrInvalidSignature, receipt.PublicKey(items[use.itemIndex].PublicKey), request.body.Kind, request.ID)
	}
	return requests
}

func (p *preparer) prepareRequest(request *PreparedRequest, decoded *message.Request, verify bool) error {
	if err := decoded.Validate(label.MaxLedgers); err != nil {
		return err
	}
	switch body, order := request.body, &decoded.Order; {
	case body.Kind == message.RequestOrder:
		if countInputs(order, p.id) == 0 {
			return fmt.Errorf("%w: the order's sources are %v, this is ledger %d", ErrWrongLedger, order.Sources(), p.id)
		}
		request.firstInputID, request.highestLedger = order.Items[0].Inputs[0].ID, order.Header.Destination
		for _, input := range order.Inputs {
			request.highestLedger = max(request.highestLedger, input.Source)
		}
	case body.Ledger != p.id:
		return fmt.Errorf("%w: its ledger is %d, this is ledger %d", ErrWrongLedger, body.Ledger, p.id)
	case body.Kind == message.RequestIssue:
		body.prepareIssue(request.ID)
	case body.Kind == message.RequestSetPolicy:
		for source := range body.Policy.AcceptedSources.All() {
			request.highestLedger = max(request.highestLedger, source)
		}
	case body.Kind.HasPayload():
		if err := p.openPayload(body, verify); err != nil {
			return fmt.Errorf("%w: %v request: %w", ErrInvalidProof, body.Kind, err)
		}
	}
	return nil
}

func (b *requestBody) prepareIssue(id receipt.OrderID) {
	states := b.ComputeIssuedStates(id)
	b.issued = make([]issuedState, len(states))
	for index := range states {
		b.issued[index] = issuedState{&states[index], states[index].Digest(), hashWarrantNumber(b.Warrants[index].Number)}
	}
}

// addRequestSignatures adds the signatures that a request needs at this ledger to batch.
func (p *preparer) addRequestSignatures(batch *signatureBatch, id receipt.OrderID, body *message.Request, requestIndex int) error {
	addSignature := func(key *receipt.PublicKey, value *receipt.Signature) {
		batch.uses = append(batch.uses, signatureUse{itemIndex: len(batch.items), inputIndex: requestIndex})
		batch.items = append(batch.items, signing.Item{PublicKey: *key, Digest: id, Signature: *value})
	}
	holder, isSigned := p.getKeyHolder(body.Kind)
	if isSigned {
		addSignature(p.selectSigningKey(holder, id, body), &body.OperatorSignature)
	}
	if body.Kind == message.RequestRedeem {
		addSignature(&body.Input.Owner, &body.OwnerSignature)
	}
	var isAdded [receipt.MaxInputs]bool
	for _, input := range body.Order.Inputs {
		if input.Source != p.id {
			continue
		}
		index := message.FindSignature(body.Signatures, &input.Owner)
		if index < 0 {
			return fmt.Errorf("%w: owner %v of receipt %v has not signed the order", ErrInvalidSignature, input.Owner, input.ID)
		}
		if !isAdded[index] {
			isAdded[index] = true
			addSignature(&input.Owner, &body.Signatures[index].Signature)
		}
	}
	return nil
}
