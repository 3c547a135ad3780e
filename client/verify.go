package client

import (
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// headerCacheSize is the number of recent headers per ledger whose certificates
// are not verified again.
const headerCacheSize = 16

type verifiedOutcome struct {
	tag     uint64
	outcome Outcome
	err     error
}

type verifiedHeader struct {
	certified *proof.CertifiedHeader
	err       error
}

// verifyOutcomes checks the proofs in batch. It does not need the session's lock.
func (s *session) verifyOutcomes(batch *api.ResponseBatch) []verifiedOutcome {
	headers := make(map[uint64]verifiedHeader)
	for _, header := range batch.Headers {
		certified, err := s.verifyHeader(header.CertifiedHeader)
		headers[header.Height] = verifiedHeader{certified, err}
	}
	results := make([]verifiedOutcome, len(batch.Outcomes))
	for index, response := range batch.Outcomes {
		result := &results[index]
		result.tag = response.Tag
		switch header, found := headers[response.Height]; {
		case !found:
			result.err = fmt.Errorf("%w: no header for height %d", proof.ErrInvalidProof, response.Height)
		case header.err != nil:
			result.err = header.err
		default:
			result.outcome, result.err = verifyEvent(header.certified, response)
		}
	}
	return results
}

func (s *session) verifyHeader(encoded []byte) (*proof.CertifiedHeader, error) {
	certified, err := proof.ParseCertifiedHeader(encoded)
	if err != nil {
		return nil, err
	}
	if certified.Header.Ledger != s.ledger {
		return nil, fmt.Errorf("%w: header is of ledger %d, expected %d", proof.ErrInvalidProof, certified.Header.Ledger, s.ledger)
	}
	slot := &s.headerCache[certified.Header.Height%headerCacheSize]
	if cached := slot.Load(); cached != nil && cached.Header == certified.Header {
		return cached, nil
	}
	if err := s.client.keyring.VerifyCertificate(&certified); err != nil {
		return nil, err
	}
	slot.Store(&certified)
	if height := certified.Header.Height; height > s.certifiedHeight.Load() {
		s.certifiedHeight.Store(height) // A race can only leave a lower certified height.
	}
	return &certified, nil
}

// getCertifiedHeight returns the height of a recent verified header of ledger, or 0.
func (c *Client) getCertifiedHeight(ledger label.LedgerID) uint64 {
	if s := c.sessions[ledger].Load(); s != nil {
		return s.certifiedHeight.Load()
	}
	return 0
}

func verifyEvent(certified *proof.CertifiedHeader, response *api.Outcome) (Outcome, error) {
	const hashSize = len(proof.Hash{})
	outcome := Outcome{Status: Saved, certified: certified, event: response.Event, path: proof.MerklePath{
		Index: int(response.EventIndex), LeafCount: int(response.EventCount), Hashes: make([]proof.Hash, len(response.Path)/hashSize),
	}}
	for index := range outcome.path.Hashes {
		outcome.path.Hashes[index] = proof.Hash(response.Path[index*hashSize:])
	}
	eventProof := outcome.Proof()
	if err := eventProof.VerifyInclusion(); err != nil {
		return Outcome{}, err
	}
	event, err := message.ParseEvent(response.Event)
	switch {
	case err != nil:
		return Outcome{}, err
	case !event.Kind.IsOutcome():
		return Outcome{}, fmt.Errorf("%w: event %v is not an outcome", proof.ErrInvalidProof, event.Kind)
	case event.Kind == message.EventRefused || event.Kind == message.EventRejected:
		outcome.Status = Refused
	}
	outcome.OrderID, outcome.Reason, outcome.Receipts = event.ID, event.Reason, event.Receipts
	return outcome, nil
}
