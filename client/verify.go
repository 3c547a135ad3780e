package client

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// headerCacheSize is the number of recent headers per ledger whose certificates
// are not verified again.
const headerCacheSize = 16

// outcomeResult is an outcome whose proof has been checked, or the error of that check.
type outcomeResult struct {
	outcome Outcome
	err     error
	// operation is set once the result completes it.
	operation *operation
	// awaitedIssuers must have the settlement of a sale before the caller gets Saved.
	awaitedIssuers label.Set
	route          saleRoute
}

func (r *outcomeResult) finishCall(c *Client) {
	now, reason := time.Since(clockOrigin), r.outcome.Reason
	if r.outcome.IsRecorded() && (reason == message.ReasonExpired || reason == message.ReasonIssuerUnresponsive) {
		c.limiter.ReleaseExpiredPermit(now, r.operation.permit)
	} else {
		c.limiter.ReleasePermit(now, r.operation.permit, r.outcome.IsRecorded())
	}
	r.outcome.Reference, r.outcome.IsSearchUnverified = r.operation.reference, r.operation.isSearchUnverified
	switch {
	case r.err != nil || !r.operation.isOrder || r.outcome.Status != Saved || c.ignoresRetirements:
		r.operation.done(r.outcome, r.err)
	case c.faults.isInitialized() && c.hasRecentReport(r.outcome.certified.Header.Ledger):
		c.finishAfterDelivery(r)
	default:
		c.inFlight.Add(1)
		go c.finishAfterRetirementCheck(new(*r))
	}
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
	results   [outcomeChunkSize]outcomeResult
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
			s.machine.Prefetch(response.Tag)
		}
		for index, response := range responses {
			s.handleOutcome(replica, response.Tag, &results[index])
		}
		s.unlock()
	}
}

// verifyOutcomes returns one result per response, valid until the next call.
func (v *outcomeVerifier) verifyOutcomes(responses []*api.Outcome) []outcomeResult {
	for index, response := range responses {
		v.events[index] = response.Event
	}
	leaves := merkle.AppendLeafHashes(v.leaves[:0], v.events[:len(responses)])
	for index, response := range responses {
		result := &v.results[index]
		result.outcome, result.err = v.verifyEvent(response, leaves[index])
		if result.outcome.Status == Saved {
			result.awaitedIssuers, result.route = listIssuers(v.event.Receipts), newSaleRoute(&v.event)
			result.awaitedIssuers.Remove(result.outcome.certified.Header.Ledger)
		}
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

func (v *outcomeVerifier) verifyEvent(response *api.Outcome, leaf proof.Hash) (Outcome, error) {
	header, found := v.headers[response.Height]
	switch {
	case !found:
		return Outcome{}, fmt.Errorf("%w: no header for height %d", proof.ErrInvalidProof, response.Height)
	case header.err != nil:
		return Outcome{}, header.err
	case !v.paths.VerifyPath(&header.certified.Header.EventsRoot, leaf, response.EventIndex, response.EventCount, response.Path):
		return Outcome{}, fmt.Errorf("%w: height %d: the header does not commit to event %d of %d",
			proof.ErrInvalidProof, response.Height, response.EventIndex, response.EventCount)
	}
	outcome := Outcome{
		Status: Saved, certified: header.certified,
		event: response.Event, path: response.Path, eventIndex: response.EventIndex, eventCount: response.EventCount,
	}
	event, reader := &v.event, codec.NewReader(response.Event)
	event.Receipts = allocateView()
	reader.Advance(event.DecodeAt(reader.Position()))
	if len(event.Receipts) == 0 {
		event.Receipts = nil
	}
	err := reader.Finish()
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
