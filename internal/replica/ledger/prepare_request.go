package ledger

import (
	"bytes"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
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
	// isForIssuer means that an order has this ledger's backing.
	isForIssuer bool
	// selector has the hashes of a basket's items, and no Order.
	selector *receipt.ItemSelector
}

// requestBody is a request with everything that can be computed without state.
type requestBody struct {
	message.Request
	issuance *issuer.Issuance
	numbers  []string // of migrated warrants
	accused  label.LedgerID
	// relayed has a batch of one message for each statement.
	relayed  []PreparedBatch
	manifest *proof.Manifest

	cancelledID receipt.OrderID

	challenge     *challenge.Challenge
	answeredGap   *challenge.Gap
	contradiction *faults.Contradiction

	retirement  *proof.Retirement
	strandedIDs []receipt.ID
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
	storeID := func(index int, id receipt.OrderID) { requests[index].ID = id }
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
			work.hasher.AddTransfer(p.genesis.Network, &decoded.Order, nil)
			work.deferTransfer(index, itemStart, storeID)
		}
	}
	work.hashTransfers(storeID)
	items := work.signatures.items
	for _, use := range work.signatures.takeInvalidUses(verifier) {
		request := &requests[use.inputIndex]
		request.Err = fmt.Errorf("%w: key %v did not sign %v request %v",
			ErrInvalidSignature, receipt.PublicKey(items[use.start].PublicKey), request.body.Kind, request.ID)
	}
	return requests
}

func (p *preparer) prepareRequest(request *PreparedRequest, decoded *message.Request, verify bool) error {
	if err := decoded.Validate(label.MaxLedgers); err != nil {
		return err
	}
	switch body, order := request.body, &decoded.Order; {
	case body.Kind == message.RequestOrder:
		if block.CountInputs(order, p.id) == 0 {
			return fmt.Errorf("%w: the order's sources are %v, this is ledger %d", ErrWrongLedger, order.Sources(), p.id)
		}
		if !order.IsWholeFor(p.id) {
			return fmt.Errorf("%w: the order is abbreviated for another source than ledger %d", ErrWrongLedger, p.id)
		}
		request.firstInputID, request.highestLedger = receipt.ID{}, order.Header.Destination
		for _, input := range order.Inputs {
			if input.Source == p.id && request.firstInputID == (receipt.ID{}) {
				request.firstInputID = input.ID
			}
			request.highestLedger = max(request.highestLedger, input.Source)
		}
		for named := range order.Header.Issuers.All() {
			request.highestLedger, request.isForIssuer = max(request.highestLedger, named), request.isForIssuer || named == p.id
		}
	case body.Ledger != p.id:
		return fmt.Errorf("%w: its ledger is %d, this is ledger %d", ErrWrongLedger, body.Ledger, p.id)
	case body.Kind == message.RequestIssue:
		body.issuance = issuer.NewIssuance(request.ID, &body.Request)
	case body.Kind == message.RequestCancel:
		body.cancelledID = body.CancelledOrder.ComputeID(p.genesis.Network)
	case body.Kind == message.RequestSetPolicy:
		for accepted := range body.Policy.AcceptedSources.All() {
			request.highestLedger = max(request.highestLedger, accepted)
		}
	case body.Kind.HasPayload():
		if err := p.openPayload(body, verify); err != nil {
			return fmt.Errorf("%w: %v request: %w", ErrInvalidProof, body.Kind, err)
		}
	}
	return nil
}

// addRequestSignatures adds the signatures that a request needs at this ledger to batch.
func (p *preparer) addRequestSignatures(batch *signatureBatch, id receipt.OrderID, body *message.Request, requestIndex int) error {
	addSignature := func(signed *message.OwnerSignature) {
		batch.uses = append(batch.uses, signatureUse{itemRange: batch.addSignature(signed, &id), inputIndex: requestIndex})
	}
	holder, isSigned := p.getKeyHolder(body.Kind)
	if isSigned {
		addSignature(&message.OwnerSignature{Owner: *p.selectSigningKey(holder, id, body), Signature: body.OperatorSignature})
	}
	if body.Kind == message.RequestRedeem {
		addSignature(new(body.GetSignature(body.Input.Owner, &body.OwnerSignature)))
	}
	if body.HasHolder() {
		addSignature(new(body.GetSignature(body.Holder, &body.HolderSignature)))
	}
	if body.Kind == message.RequestCancel {
		addSignature(new(body.GetSignature(body.Signer, &body.OwnerSignature)))
	}
	isAdded := append(make([]bool, 0, 16), make([]bool, len(body.Signatures))...)
	for _, input := range body.Order.Inputs {
		if input.Source != p.id {
			continue
		}
		for key := range input.Signers {
			index := message.FindSignature(body.Signatures, key)
			if index < 0 {
				return fmt.Errorf("%w: owner or named signer %v of receipt %v has not signed the order", ErrInvalidSignature, *key, input.ID)
			}
			if !isAdded[index] {
				isAdded[index] = true
				addSignature(&body.Signatures[index])
			}
		}
	}
	return nil
}
