package ledger

import (
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// preparer is the immutable part of a Ledger. A manifest update changes none of
// the keys that it reads from the genesis manifest.
type preparer struct {
	id       label.LedgerID
	genesis  *proof.Manifest
	keyring  *proof.Keyring
	verifier signature.Verifier
}

// PreparedRequest is a request, decoded and ready for ExecuteBlock.
type PreparedRequest struct {
	// ID is zero if the request does not decode.
	ID receipt.OrderID
	// Encoded is the input of PrepareRequests. It must not change until Release.
	Encoded []byte
	// Err says why no block may contain the request.
	Err error

	body *requestBody
}

// requestBody is a request with everything that can be computed without state.
type requestBody struct {
	message.Request
	// ledgers holds the ledgers that an order names.
	ledgers  label.Set
	issued   []issuedState
	accused  label.LedgerID
	relayed  []*preparedMessage
	manifest *proof.Manifest
}

type issuedState struct {
	state               *receipt.State
	digest, warrantHash receipt.Digest
	warrantIndexKey     uint64
}

var requestPool = sync.Pool{New: func() any { return new(requestBody) }}

// Request returns the decoded request, which the caller must not modify.
func (r *PreparedRequest) Request() *message.Request { return &r.body.Request }

// Release recycles the request's memory. It is optional, and must be called at
// most once among all copies of r, of which only ID may be used afterwards.
func (r *PreparedRequest) Release() {
	if r.body != nil && r.body.Kind == message.RequestOrder && len(r.Encoded) <= maxRecycledSize {
		requestPool.Put(r.body)
	}
	r.body = nil
}

// PrepareRequests decodes and validates requests. With verify, it also checks
// their signatures, in one call of the verifier, and their proofs. Without it,
// the result depends only on encoded, as the replay of certified blocks needs.
func (p *preparer) PrepareRequests(encoded [][]byte, verify bool) []PreparedRequest {
	requests := make([]PreparedRequest, len(encoded))
	batch := newSignatureBatch()
	defer batch.release()
	for index := range requests {
		request := &requests[index]
		request.Encoded, request.body = encoded[index], requestPool.Get().(*requestBody)
		if request.Err = p.prepareRequest(request, verify); request.Err == nil && verify {
			request.Err = p.addRequestSignatures(batch, request, index)
		}
	}
	for _, use := range batch.findInvalidUses(p.verifier) {
		request := &requests[use.inputIndex]
		request.Err = fmt.Errorf("%w: key %v did not sign %v request %v",
			ErrInvalidSignature, receipt.PublicKey(batch.items[use.itemIndex].PublicKey), request.body.Kind, request.ID)
	}
	return requests
}

func (p *preparer) prepareRequest(request *PreparedRequest, verify bool) error {
	body := request.body
	if err := body.Parse(request.Encoded); err != nil {
		return err
	}
	request.ID, body.ledgers = body.ComputeID(p.genesis.Network), label.Set{}
	if err := body.Validate(label.MaxLedgers); err != nil {
		return err
	}
	switch {
	case body.Kind == message.RequestOrder:
		if body.ledgers = body.Order.Sources(); !body.ledgers.Contains(p.id) {
			return fmt.Errorf("%w: the order's sources are %v, this is ledger %d", ErrWrongLedger, body.ledgers, p.id)
		}
		body.ledgers.Add(body.Order.Header.Destination)
	case body.Ledger != p.id:
		return fmt.Errorf("%w: its ledger is %d, this is ledger %d", ErrWrongLedger, body.Ledger, p.id)
	case body.Kind == message.RequestIssue:
		body.prepareIssue(request.ID)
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
		number := b.Warrants[index].Number
		b.issued[index] = issuedState{&states[index], states[index].Digest(), message.HashWarrantNumber(number), message.IndexKeyOfWarrant(number)}
	}
}

// addRequestSignatures adds the signatures that request needs at this ledger to batch.
func (p *preparer) addRequestSignatures(batch *signatureBatch, request *PreparedRequest, requestIndex int) error {
	body := request.body
	addSignature := func(key *receipt.PublicKey, value *receipt.Signature) {
		batch.uses = append(batch.uses, signatureUse{itemIndex: len(batch.items), inputIndex: requestIndex})
		batch.items = append(batch.items, signature.Item{PublicKey: *key, Digest: request.ID, Signature: *value})
	}
	if body.Kind.NeedsOperatorSignature() {
		addSignature(&p.genesis.Ledgers[p.id].OperatorKey, &body.OperatorSignature)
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

// openPayload decodes the payload of body and, with verify, checks its signatures.
func (p *preparer) openPayload(body *requestBody, verify bool) (err error) {
	switch body.Kind {
	case message.RequestUpdateManifest:
		if body.manifest, err = proof.ParseManifest(body.Payload); err != nil || !verify {
			return err
		}
		if body.manifest.AuthorityKey != p.genesis.AuthorityKey {
			return fmt.Errorf("authority_key is %v, expected %v", body.manifest.AuthorityKey, p.genesis.AuthorityKey)
		}
		return body.manifest.Verify(p.verifier)
	case message.RequestRelay:
		err = p.openRelay(body.Payload, verify, func(author label.LedgerID, encoded []byte) {
			body.relayed = append(body.relayed, p.prepareMessage(author, encoded))
		})
		p.verifyExportSignatures(body.relayed)
		return err
	default:
		body.accused, err = p.openAccusation(body.Kind, body.Payload, verify)
		return err
	}
}
