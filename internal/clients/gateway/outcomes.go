package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// saveTimeout bounds the storing of an outcome, which continues if the client disconnects.
	saveTimeout = 10 * time.Second
	// saveGracePeriod is how long a request waits for that beyond its own timeout.
	saveGracePeriod = 500 * time.Millisecond
	// earlierOutcomeTimeout bounds the wait for the outcome of a stored order that cannot be sent.
	// It exceeds the time in which a client notices that a source is down.
	earlierOutcomeTimeout = 10 * time.Second
	// maxWatchedOrders bounds the PENDING orders whose proofs the gateway still waits for.
	maxWatchedOrders = 1 << 16
)

// submitRequest sends request and keeps its outcome. isStored says that the store has request.
func (s *settler) submitRequest(ctx context.Context, request *client.Request, isStored bool) (client.Outcome, error) {
	outcome, err := s.sendRequest(ctx, request, isStored)
	if isStored && errors.Is(err, client.ErrUnavailable) && request.Order.Sources().Len() > 1 { // A source may have exported it before its outage.
		watchContext, cancel := context.WithTimeout(ctx, earlierOutcomeTimeout)
		defer cancel()
		if earlier, _ := s.client.Watch(watchContext, request); earlier.Status != client.Pending { // After an error it is Pending.
			outcome, err = earlier, nil
		}
	}
	if err != nil {
		return outcome, fmt.Errorf("order %v: %w", request.ID, err)
	}
	s.metrics.outcomes.WithLabelValues(outcome.Status.String()).Inc()
	if outcome.Status == client.Pending {
		s.maybeWatchOrder(request, isStored)
	}
	return s.awaitSave(ctx, request, outcome, isStored), nil
}

// sendRequest is client.Client.Submit. For a stored request it omits the search for a proof file, which maybeLoadProofFile has done.
func (s *settler) sendRequest(ctx context.Context, request *client.Request, isStored bool) (outcome client.Outcome, err error) {
	if !isStored {
		return s.client.Submit(ctx, request)
	}
	done := make(chan struct{})
	s.client.SubmitAsync(ctx, request, func(result client.Outcome, failure error) {
		outcome, err = result, failure
		close(done)
	})
	<-done
	request.ExplainRefusal(s.client.Manifest(), &outcome)
	return outcome, err
}

// awaitSave returns outcome once it is stored. A saved trade is Pending unless its proof is durable.
func (s *settler) awaitSave(ctx context.Context, request *client.Request, outcome client.Outcome, isStored bool) client.Outcome {
	storeError := s.storeOutcome(ctx, request, &outcome, isStored)
	if storeError == nil {
		return outcome
	}
	return s.awaitProofFile(ctx, request, outcome, isStored, storeError)
}

// awaitProofFile continues awaitSave after a storeError.
func (s *settler) awaitProofFile(ctx context.Context, request *client.Request, outcome client.Outcome, isStored bool, storeError error) client.Outcome {
	waitContext, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() {
		timing.Sleep(waitContext, saveGracePeriod)
		cancel(ctx.Err())
	})()
	saved := outcome
	saved.Receipts = slices.Clone(outcome.Receipts) // The caller changes them while an abandoned save continues.
	isInterrupted := ctx.Err() != nil
	_, err := timing.AwaitCall(waitContext, func() (struct{}, error) {
		if isInterrupted {
			storeError = s.storeOutcome(context.Background(), request, &saved, isStored)
		}
		return struct{}{}, s.maybeSaveProofFile(storeError, request, &saved)
	})
	if err != nil && outcome.IsTrade() {
		return client.Outcome{OrderID: outcome.OrderID, Reference: outcome.Reference, Cause: fmt.Errorf("the gateway has not stored the order's proof yet: %w", err)}
	}
	return outcome
}

// maybeSaveProofFile writes the proof of a trade to a file after a storeError, so that operations without a key do not depend on another gateway.
func (s *settler) maybeSaveProofFile(storeError error, request *client.Request, outcome *client.Outcome) error {
	err := storeError
	if err != nil && outcome.IsTrade() {
		ctx, cancel := context.WithTimeout(context.Background(), saveTimeout)
		defer cancel()
		_, err = s.client.SaveTradeProof(ctx, request, outcome)
	}
	if err != nil && outcome.Status == client.Saved {
		s.metrics.unstoredProofs.Inc()
	}
	return err
}

// storeOutcome also stores a Pending request, so that a lookup after a restart can add its proof. request is nil if the store could not be read.
func (s *settler) storeOutcome(ctx context.Context, request *client.Request, outcome *client.Outcome, isStored bool) error {
	if request == nil {
		return orderstore.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	record := orderstore.Record{OrderID: request.ID}
	switch {
	case outcome.Status == client.Saved:
		s.locator.RememberOutputs(outcome)
		record.Outcome = s.client.EncodeOutcome(outcome)
	case outcome.Status == client.Refused && isStored:
		return s.store.SaveFirstOutcome(ctx, request.ID, s.client.EncodeOutcome(outcome))
	case outcome.Status == client.Refused || isStored:
		return nil
	}
	if !isStored {
		record.Request = encodeStoredRequest(request)
	}
	return s.store.SaveOrder(ctx, record)
}

// maybeWatchOrder keeps the proof of an order that settles after its call has returned.
func (s *settler) maybeWatchOrder(request *client.Request, isStored bool) {
	if _, isWatched := s.watchedOrders.LoadOrStore(request.ID, nil); isWatched {
		return
	}
	select {
	case s.watchSlots <- struct{}{}:
	default:
		s.watchedOrders.Delete(request.ID)
		s.metrics.unstoredProofs.Inc()
		return
	}
	go func() {
		defer func() { <-s.watchSlots }()
		defer s.watchedOrders.Delete(request.ID)
		ctx, cancel := context.WithDeadline(s.ctx, request.ID.Deadline().Time().Add(message.MaxLifetime))
		defer cancel()
		outcome, _ := s.client.Watch(ctx, request) // After an error it is Pending.
		if outcome.Status == client.Saved {
			storeError := s.storeOutcome(context.Background(), request, &outcome, isStored)
			_ = s.maybeSaveProofFile(storeError, request, &outcome) // It counts a failure, and the next lookup repeats it.
		}
	}()
}

// maybeLoadProofFile sets record.Outcome if maybeSaveProofFile had to write the proof of request to a file.
func (s *settler) maybeLoadProofFile(ctx context.Context, record *orderstore.Record, request *client.Request) {
	if record.Outcome != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	// If the disk is stalled, the ledger is asked instead.
	record.Outcome, _ = timing.AwaitCall(ctx, func() ([]byte, error) { return s.client.FindEncodedOutcome(request.ID), nil })
}

// parseStoredOutcome returns a Pending outcome if encoded is nil, or is a fast outcome that request does not accept or a retirement may have undone.
func (s *settler) parseStoredOutcome(request *client.Request, encoded []byte) (outcome client.Outcome, err error) {
	if encoded != nil {
		outcome, err = s.client.ParseTrustedOutcome(request, encoded)
	}
	if !outcome.DependsOn.IsEmpty() && (!request.Fast || outcome.DependsOn.Intersects(s.client.Keyring().RetiredLedgers())) {
		return client.Outcome{}, nil
	}
	return outcome, err
}

// loadOrder returns a nil request unless the store has request id, and a Pending outcome unless it has one for a caller with isFast.
func (s *settler) loadOrder(ctx context.Context, id receipt.OrderID, isFast bool) (request *client.Request, outcome client.Outcome, _ error) {
	readContext, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	record, err := s.store.FindByOrder(readContext, id)
	if !record.Exists() {
		return nil, outcome, err
	}
	request, err = parseStoredRequest(s.client.Network(), record.Request)
	if err != nil {
		return nil, outcome, err
	}
	request.Fast = isFast && request.HasFastMode()
	s.maybeLoadProofFile(ctx, &record, request)
	outcome, err = s.parseStoredOutcome(request, record.Outcome)
	return request, outcome, err
}

// findOutcome is loadOrder, but waits for a missing outcome and keeps it.
func (s *settler) findOutcome(ctx context.Context, id receipt.OrderID, isFast bool) (*client.Request, client.Outcome, error) {
	request, outcome, err := s.loadOrder(ctx, id, isFast)
	if request != nil && err == nil && outcome.Status == client.Pending {
		outcome, err = s.client.Watch(ctx, request) // After an error it is Pending.
		outcome = s.awaitSave(ctx, request, outcome, true)
	}
	return request, outcome, err
}

// getOutcome returns the outcome of any order.
func (s *settler) getOutcome(ctx context.Context, id receipt.OrderID, isFast bool) (client.Outcome, error) {
	request, outcome, storeError := s.findOutcome(ctx, id, isFast)
	if request != nil {
		return outcome, storeError
	}
	getOutcome := s.client.GetOutcome
	if isFast {
		getOutcome = s.client.GetFastOutcome
	}
	outcome, err := getOutcome(ctx, id)
	return s.completeUnstoredOutcome(ctx, outcome, storeError), err
}

// completeUnstoredOutcome is for an order that loadOrder has not found. After a storeError, it may be one of this profile.
func (s *settler) completeUnstoredOutcome(ctx context.Context, outcome client.Outcome, storeError error) client.Outcome {
	if storeError != nil && outcome.IsTrade() {
		outcome = s.awaitSave(ctx, nil, outcome, false)
	}
	s.client.VerifyInputs(ctx, &outcome)
	return outcome
}
