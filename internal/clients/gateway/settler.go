package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// saveTimeout bounds the storing of an outcome, which continues if the client disconnects.
	saveTimeout = 10 * time.Second
	// maxWatchedOrders bounds the PENDING orders whose proofs the gateway still waits for.
	maxWatchedOrders = 1 << 16
)

var errKeyReused = errors.New("the idempotency key was used for a different request")

// settler submits requests and keeps their outcomes. It binds each idempotency key to one
// signed request, durably and before that request is sent. A retry sends the same bytes,
// and ledgers act on a request ID once.
type settler struct {
	// ctx ends when the gateway closes.
	ctx        context.Context
	client     *client.Client
	locator    *client.Locator
	store      *orderstore.Store
	version1   version1Directory
	metrics    *metrics
	watchSlots chan struct{}
}

// keyedOperation is an operation with an idempotency key.
type keyedOperation struct {
	// header is the key as the client has spelled it.
	header      string
	fingerprint receipt.Digest
	limits      *TokenLimits
	// build is the only step that validates the operation: an error for a retry would hide that its order was sent.
	build func() (*client.Request, error)
	// renewsExpired signs again if an earlier call's request has expired and no call has reported that.
	renewsExpired bool
}

// binding is the request that an idempotency key stands for.
type binding struct {
	// key is empty for a file of format version 1.
	key     string
	record  orderstore.Record
	request *client.Request
	// isReplayed reports that another call has signed request.
	isReplayed bool
}

// settleOnce returns the outcome of the request that is bound to the key of operation, and builds that request if there is none.
func (s *settler) settleOnce(ctx context.Context, operation *keyedOperation) (outcome client.Outcome, isReplayed bool, err error) {
	bound, err := s.bindKey(ctx, operation)
	// Each further iteration has a request that replaced an expired one.
	for err == nil && bound.record.Outcome == nil {
		outcome, err = s.submitRequest(ctx, bound.request, bound.key != "")
		if err != nil || outcome.Status != client.Refused || bound.key == "" {
			return outcome, bound.isReplayed, err
		}
		err = s.recordRefusal(ctx, operation, bound, &outcome)
	}
	if err != nil {
		return client.Outcome{}, false, err
	}
	outcome, err = s.client.ParseTrustedOutcome(bound.request, bound.record.Outcome)
	return outcome, bound.isReplayed, err
}

func (s *settler) bindKey(ctx context.Context, operation *keyedOperation) (bound *binding, err error) {
	bound = &binding{}
	record, err := s.version1.findRecord(operation.header)
	if errors.Is(err, fs.ErrNotExist) {
		bound.key = parseKey(operation.header)
		record, err = s.store.FindByKey(ctx, bound.key)
	}
	switch {
	case err != nil:
		return nil, err
	case record.Request != nil:
		return bound, s.adoptRecord(operation, bound, record, nil)
	case bound.key == "":
		return nil, wallet.NewInputError("header Idempotency-Key is empty")
	}
	request, buildError := operation.build()
	if buildError == nil {
		return bound, s.bindRequest(ctx, operation, bound, request)
	}
	// A concurrent retry may have bound the key, and even spent the inputs.
	record, err = s.store.FindByKey(ctx, bound.key)
	switch {
	case record.Exists():
		return bound, s.adoptRecord(operation, bound, record, nil)
	case err != nil && ctx.Err() == nil:
		return nil, err
	}
	return nil, buildError
}

// bindRequest replaces the request of bound, if any, unless another call has done so.
func (s *settler) bindRequest(ctx context.Context, operation *keyedOperation, bound *binding, request *client.Request) error {
	proposed := orderstore.Record{OrderID: request.ID, Fingerprint: operation.fingerprint, Request: encodeStoredRequest(request)}
	record, err := s.store.CompareAndSwap(ctx, bound.key, bound.record.OrderID, proposed)
	if err != nil {
		return err
	}
	return s.adoptRecord(operation, bound, record, request)
}

// adoptRecord sets bound to record, if operation may use it. signed is what this call has signed, or nil.
func (s *settler) adoptRecord(operation *keyedOperation, bound *binding, record orderstore.Record, signed *client.Request) (err error) {
	if record.Fingerprint != operation.fingerprint {
		return errKeyReused
	}
	bound.record, bound.request, bound.isReplayed = record, signed, signed == nil || signed.ID != record.OrderID
	if !bound.isReplayed {
		return nil
	}
	bound.request, err = parseStoredRequest(s.client.Network(), record.Request)
	if err != nil || len(operation.limits.Keys) == 0 {
		return err
	}
	// Another token may have bound the key.
	return operation.limits.checkKeys(bound.request.ListSigners(s.client.Manifest())...)
}

// recordRefusal makes refusal the final outcome of the key, or renews the request. The store allows only one of the two.
func (s *settler) recordRefusal(ctx context.Context, operation *keyedOperation, bound *binding, refusal *client.Outcome) error {
	if operation.renewsExpired && bound.isReplayed && refusal.Reason == message.ReasonExpired {
		renewed, err := operation.build()
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) {
			return err
		}
		// With equal inputs, it cannot settle in addition to a trade that was entered again under another key.
		if err == nil && slices.EqualFunc(renewed.InputStates, bound.request.InputStates, func(a, b receipt.State) bool { return a.Equal(&b) }) {
			return s.bindRequest(ctx, operation, bound, renewed)
		}
	}
	refused := bound.record
	refused.Outcome = s.client.EncodeOutcome(refusal)
	record, err := s.store.CompareAndSwap(ctx, bound.key, refused.OrderID, refused)
	if err != nil || record.OrderID == refused.OrderID {
		bound.record = record
		return err
	}
	return s.adoptRecord(operation, bound, record, nil)
}

// submitRequest sends request and keeps its outcome if it is saved. isStored says that the store has request.
func (s *settler) submitRequest(ctx context.Context, request *client.Request, isStored bool) (client.Outcome, error) {
	outcome, err := s.client.Submit(ctx, request)
	if err != nil {
		return outcome, fmt.Errorf("order %v: %w", request.ID, err)
	}
	s.metrics.outcomes.WithLabelValues(outcome.Status.String()).Inc()
	if outcome.Status == client.Pending {
		s.maybeWatchOrder(request, isStored)
	}
	s.maybeSaveOutcome(request, &outcome, isStored)
	return outcome, nil
}

// maybeSaveOutcome only counts a failure: the order is saved, and the ledgers still have its proof.
func (s *settler) maybeSaveOutcome(request *client.Request, outcome *client.Outcome, isStored bool) {
	if outcome.Status != client.Saved {
		return
	}
	s.locator.RememberOutputs(outcome)
	record := orderstore.Record{OrderID: request.ID, Outcome: s.client.EncodeOutcome(outcome)}
	if !isStored {
		record.Request = encodeStoredRequest(request)
	}
	ctx, cancel := context.WithTimeout(context.Background(), saveTimeout)
	defer cancel()
	err := s.store.SaveOrder(ctx, record)
	if err != nil {
		s.metrics.unstoredProofs.Inc()
	}
}

// maybeWatchOrder keeps the proof of an order that settles after its call has returned.
func (s *settler) maybeWatchOrder(request *client.Request, isStored bool) {
	select {
	case s.watchSlots <- struct{}{}:
	default:
		s.metrics.unstoredProofs.Inc()
		return
	}
	go func() {
		defer func() { <-s.watchSlots }()
		ctx, cancel := context.WithDeadline(s.ctx, request.ID.Deadline().Time().Add(message.MaxLifetime))
		defer cancel()
		outcome, _ := s.client.Watch(ctx, request) // After an error it is Pending.
		s.maybeSaveOutcome(request, &outcome, isStored)
	}()
}

// findOutcome returns a nil request unless the store has the outcome of id.
func (s *settler) findOutcome(ctx context.Context, id receipt.OrderID) (*client.Request, client.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	record, _ := s.store.FindByOrder(ctx, id) // Without the store, the caller asks the ledgers.
	if record.Outcome == nil {
		return nil, client.Outcome{}, nil
	}
	request, err := parseStoredRequest(s.client.Network(), record.Request)
	if err != nil {
		return nil, client.Outcome{}, err
	}
	outcome, err := s.client.ParseTrustedOutcome(request, record.Outcome)
	return request, outcome, err
}
