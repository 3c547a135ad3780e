package gateway

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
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
	// watchedOrders is the set of the order IDs that hold one of watchSlots.
	watchedOrders *sync.Map
}

// keyedOperation is an operation with an idempotency key.
type keyedOperation struct {
	// header is the key as the client has spelled it.
	header string
	// isFromFile means that a spreadsheet may have changed the leading zeros of header.
	isFromFile  bool
	fingerprint receipt.Digest
	limits      *TokenLimits
	// build is the only step that validates the operation: an error for a retry would hide that its order was sent.
	build func() (*client.Request, error)
	// selectsInputs means that the operation has wallet.QuantityTerms.
	selectsInputs bool
	// checkInputs, unless nil, tells apart operations with equal fingerprints. It returns errKeyReused for the request of another one.
	checkInputs func(stored *client.Request) error
}

// binding is the request that an idempotency key stands for.
type binding struct {
	// key is empty for a file of format version 1, and for a request that has no key.
	key     string
	record  orderstore.Record
	request *client.Request
	// isReplayed reports that another call has signed request.
	isReplayed bool
}

// settleOnce returns the outcome of the request that is bound to the key of operation, and builds that request if there is none.
// An expired request is never replaced, because its refusal is visible in feeds and to every client that has its ID.
func (s *settler) settleOnce(ctx context.Context, operation *keyedOperation) (outcome client.Outcome, isReplayed bool, err error) {
	bound, err := s.bindKey(ctx, operation)
	if err != nil {
		return client.Outcome{}, false, cmp.Or(operation.limits.checkRevocation(), err)
	}
	if operation.selectsInputs {
		outcome, err = s.settleSelection(ctx, operation, bound)
	} else {
		outcome, err = s.settleBinding(ctx, bound, operation.limits)
	}
	return outcome, bound.isReplayed, err
}

// settleBinding returns the stored outcome of bound, or else sends its request.
func (s *settler) settleBinding(ctx context.Context, bound *binding, limits *TokenLimits) (outcome client.Outcome, err error) {
	if err := limits.checkRevocation(); err != nil {
		return outcome, err
	}
	if bound.isReplayed {
		s.maybeLoadProofFile(ctx, &bound.record, bound.request)
	}
	outcome, err = s.parseStoredOutcome(bound.request, bound.record.Outcome)
	if err == nil && outcome.Status == client.Pending {
		outcome, err = s.submitRequest(ctx, bound.request, bound.key != "")
	}
	return outcome, err
}

func (s *settler) bindKey(ctx context.Context, operation *keyedOperation) (*binding, error) {
	key, records, err := s.findRecords(ctx, operation.header)
	var signed *client.Request
	// A further iteration follows if another call has meanwhile bound the key in any padding, or stored an equal request.
	for err == nil {
		bound, paddings, selectError := s.resolveBinding(ctx, operation, key, records, signed)
		if bound != nil || selectError != nil {
			return bound, selectError
		}
		signed, err = operation.build()
		if err != nil {
			return s.findConcurrentBinding(ctx, operation, err)
		}
		record := orderstore.Record{OrderID: signed.ID, Fingerprint: operation.fingerprint, Request: encodeStoredRequest(signed)}
		record.MatchesAllPaddings = len(paddings) > 0 && operation.isFromFile
		records, err = s.store.BindKey(ctx, key, records, record, paddings...)
	}
	return nil, err
}

// findConcurrentBinding returns buildError unless a concurrent retry has bound the key, and perhaps spent the inputs.
func (s *settler) findConcurrentBinding(ctx context.Context, operation *keyedOperation, buildError error) (*binding, error) {
	bound, err := s.findBinding(ctx, operation)
	if bound != nil || err != nil && ctx.Err() == nil {
		return bound, err
	}
	return nil, buildError
}

// findBinding returns nil if operation has no request yet.
func (s *settler) findBinding(ctx context.Context, operation *keyedOperation) (*binding, error) {
	key, records, err := s.findRecords(ctx, operation.header)
	if err != nil {
		return nil, err
	}
	bound, _, err := s.resolveBinding(ctx, operation, key, records, nil)
	return bound, err
}

// resolveBinding is selectBinding, but also considers the other paddings of key. Without a binding, it returns the state in which it has read them.
func (s *settler) resolveBinding(ctx context.Context, operation *keyedOperation, key string, records []orderstore.Record, signed *client.Request) (_ *binding, paddings []orderstore.KeyState, _ error) {
	bound, conflict := s.selectBinding(operation, key, records, signed)
	if bound != nil {
		return bound, nil, nil
	}
	otherIDs := tradefile.ListOtherIDs(parseKey(operation.header))
	stored, err := s.store.FindByKeys(ctx, otherIDs)
	if err != nil {
		return nil, nil, err
	}
	for index, otherKey := range otherIDs {
		otherRecords := stored[index]
		switch record, err := s.version1.findRecord(ctx, otherKey); {
		case err == nil:
			otherKey, otherRecords = "", []orderstore.Record{record}
		case !errors.Is(err, fs.ErrNotExist):
			return nil, nil, err
		}
		if otherKey != "" {
			paddings = append(paddings, orderstore.NewKeyState(otherKey, otherRecords))
		}
		if !operation.isFromFile {
			otherRecords = slices.DeleteFunc(otherRecords, func(record orderstore.Record) bool { return !record.MatchesAllPaddings })
		}
		bound, err = s.selectBinding(operation, otherKey, otherRecords, nil)
		if bound != nil {
			return bound, nil, nil
		}
		conflict = cmp.Or(conflict, err) // The spreadsheet may have changed other cells of that trade too.
	}
	return nil, paddings, conflict
}

// findRecords returns an empty key for a file of format version 1.
func (s *settler) findRecords(ctx context.Context, header string) (key string, records []orderstore.Record, err error) {
	record, err := s.version1.findRecord(ctx, header)
	if !errors.Is(err, fs.ErrNotExist) {
		return "", []orderstore.Record{record}, err
	}
	key = parseKey(header)
	if key == "" {
		return "", nil, wallet.NewInputError("header Idempotency-Key is empty")
	}
	records, err = s.store.FindByKey(ctx, key)
	return key, records, err
}

// selectBinding returns the binding of operation among the records of its key, or nil if it may add one.
// A request that the token could not have signed does not use up the key. signed is what this call has signed, or nil.
func (s *settler) selectBinding(operation *keyedOperation, key string, records []orderstore.Record, signed *client.Request) (_ *binding, conflict error) {
	for _, record := range records {
		if signed != nil && record.OrderID == signed.ID && record.Fingerprint == operation.fingerprint {
			return &binding{key: key, record: record, request: signed}, nil
		}
		request, err := parseStoredRequest(s.client.Network(), record.Request)
		if err != nil {
			return nil, err
		}
		mismatch, denial := operation.compareRequest(record.Fingerprint, request), operation.limits.checkSigners(s.client.Manifest(), request)
		switch {
		case mismatch == nil && denial == nil:
			request.Fast = request.HasFastMode() // The operation that has asked for that mode is equal to this one.
			return &binding{key: key, record: record, request: request, isReplayed: true}, nil
		case mismatch == nil || denial == nil || key == "": // A file of format version 1 cannot take a second binding.
			conflict = cmp.Or(mismatch, denial)
		}
	}
	return nil, conflict
}

// compareRequest returns nil if stored was built for o.
func (o *keyedOperation) compareRequest(fingerprint receipt.Digest, stored *client.Request) error {
	switch {
	case fingerprint != o.fingerprint:
		return errKeyReused
	case o.checkInputs != nil:
		return o.checkInputs(stored)
	}
	return nil
}
