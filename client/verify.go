package client

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/cpucache"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// headerCacheSize is the number of recent headers per ledger whose certificates
// are not verified again.
const headerCacheSize = 16

// verifiedEvent is an event whose proof has been checked, or the error of that check.
type verifiedEvent struct {
	certifiedEvent
	kind     message.EventKind
	id       receipt.OrderID
	reason   message.Reason
	receipts []message.ReceiptView
	err      error
}

type verifiedHeader struct {
	certified *proof.CertifiedHeader
	err       error
}

// outcomeChunkSize is the number of outcomes that are verified and delivered
// together: enough to fill the hash lanes, and few enough to stay in the CPU's cache.
const outcomeChunkSize = 64

// outcomeVerifier is the scratch space for the outcomes of one response batch.
type outcomeVerifier struct {
	headers   map[uint64]verifiedHeader
	results   [outcomeChunkSize]verifiedEvent
	events    [outcomeChunkSize][]byte
	leaves    [outcomeChunkSize]proof.Hash
	paths     merkle.PathVerifier
	event     message.Event
	callbacks [outcomeChunkSize]finishedCall
}

var verifierPool = sync.Pool{New: func() any { return &outcomeVerifier{headers: map[uint64]verifiedHeader{}} }}

// handleOutcomes checks the proofs in batch and completes their calls. It takes the lock.
func (s *session) handleOutcomes(replica *stream, batch *api.ResponseBatch) {
	v := verifierPool.Get().(*outcomeVerifier)
	defer verifierPool.Put(v)
	clear(v.headers)
	for _, header := range batch.Headers {
		certified, err := s.verifyHeader(header.CertifiedHeader)
		v.headers[header.Height] = verifiedHeader{certified, err}
	}
	for responses := range slices.Chunk(batch.Outcomes, outcomeChunkSize) {
		results := v.verifyOutcomes(responses)
		s.lock()
		s.callbacks = v.callbacks[:0]
		for _, response := range responses {
			if tracked := s.machine.FindOperation(response.Tag); tracked != nil {
				cpucache.PrefetchValue((*operation)(unsafe.Pointer(tracked))) // It is the first field.
			}
		}
		for index, response := range responses {
			s.handleOutcome(replica, response.Tag, &results[index])
		}
		s.unlock()
	}
}

// verifyOutcomes returns one result per response, valid until the next call.
func (v *outcomeVerifier) verifyOutcomes(responses []*api.Outcome) []verifiedEvent {
	for index, response := range responses {
		v.events[index] = response.Event
	}
	leaves := merkle.AppendLeafHashes(v.leaves[:0], v.events[:len(responses)])
	for index, response := range responses {
		v.results[index].err = v.verifyEvent(&v.results[index], response, leaves[index])
	}
	return v.results[:len(responses)]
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
		s.recordCommit(certified.Header.Time.Time())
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

func (v *outcomeVerifier) verifyEvent(result *verifiedEvent, response *api.Outcome, leaf proof.Hash) error {
	header, found := v.headers[response.Height]
	switch {
	case !found:
		return fmt.Errorf("%w: no header for height %d", proof.ErrInvalidProof, response.Height)
	case header.err != nil:
		return header.err
	case !v.paths.VerifyPath(&header.certified.Header.EventsRoot, leaf, response.EventIndex, response.EventCount, response.Path):
		return fmt.Errorf("%w: height %d: the header does not commit to event %d of %d",
			proof.ErrInvalidProof, response.Height, response.EventIndex, response.EventCount)
	}
	event, reader := &v.event, codec.NewReader(response.Event)
	event.Receipts = nil
	if len(response.Event) > 0 && message.EventKind(response.Event[0]) != message.EventRegistered {
		event.Receipts = allocateView()
	}
	reader.Advance(event.DecodeAt(reader.Position()))
	if len(event.Receipts) == 0 {
		event.Receipts = nil
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if !event.Kind.IsOutcome() && event.Kind != message.EventRegistered {
		return fmt.Errorf("%w: event %v is not an outcome", proof.ErrInvalidProof, event.Kind)
	}
	result.certifiedEvent = certifiedEvent{header.certified, response.Event, response.Path, response.EventIndex, response.EventCount}
	result.kind, result.id, result.reason, result.receipts = event.Kind, event.ID, event.Reason, event.Receipts
	return nil
}

// allocateView returns one view, into which a typical receipt decodes without a further allocation.
func allocateView() []message.ReceiptView {
	storage := new(struct {
		views   [1]message.ReceiptView
		shares  [1]receipt.Share
		entries [4]label.Entry
	})
	storage.views[0].State.Backing, storage.views[0].Label.Entries = storage.shares[:0], storage.entries[:0]
	return storage.views[:]
}
