package gateway

import (
	"context"
	"errors"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/receipt"
)

// An order whose selection has lost a race gets a successor, which is bound to a key derived from its ID. Only the call that has
// built an order can build its successor. A retry binds an end marker to that key before it reports the order as anything
// but SAVED. The store keeps whichever comes first, so no order is replaced once a client may have been told of it.

var errOrderReported = errors.New("a retry with the same idempotency key has already reported this order")

// getSuccessorKey returns a key that no client can send, because a header has no NUL and a file is valid UTF-8.
func getSuccessorKey(id receipt.OrderID) string { return "\x00\xff" + id.String() }

// getEndMarkerID returns an ID with the deadline of id, so that the store deletes both together.
func getEndMarkerID(id receipt.OrderID) receipt.OrderID {
	id[len(id)-1] ^= 0xff
	return id
}

// settleSelection is settleBinding for an operation that selects its inputs.
func (s *settler) settleSelection(ctx context.Context, operation *keyedOperation, first *binding) (client.Outcome, error) {
	var bound *binding
	return s.client.RepeatSelection(ctx, func() (*client.Request, client.Outcome, error) {
		if bound == nil {
			bound = first
		} else {
			signed, err := operation.build()
			if err != nil {
				return nil, client.Outcome{}, err
			}
			bound, err = s.bindSuccessor(ctx, bound, signed)
			if bound == nil || bound.request != signed {
				signed.ReleaseInputs()
			}
			switch {
			case err != nil: // The store may have signed, and then a retry sends it.
				return signed, client.Outcome{}, err
			case bound == nil:
				return nil, client.Outcome{}, errOrderReported
			}
		}
		return s.settleLastSuccessor(ctx, bound, operation.limits)
	})
}

// settleLastSuccessor builds no order.
func (s *settler) settleLastSuccessor(ctx context.Context, bound *binding, limits *TokenLimits) (*client.Request, client.Outcome, error) {
	for {
		outcome, err := s.settleBinding(ctx, bound, limits)
		if !bound.isReplayed || outcome.Status == client.Saved {
			return bound.request, outcome, err
		}
		saveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), saveTimeout) // ctx has ended if the order is Pending.
		successor, storeError := s.bindSuccessor(saveContext, bound, nil)
		cancel()
		switch {
		case storeError != nil:
			return bound.request, client.Outcome{}, storeError
		case successor == nil:
			return bound.request, outcome, err
		}
		bound = successor
	}
}

// bindSuccessor proposes signed, or the end marker if that is nil. It returns nil if bound has no successor and never will.
func (s *settler) bindSuccessor(ctx context.Context, bound *binding, signed *client.Request) (*binding, error) {
	record := orderstore.Record{OrderID: getEndMarkerID(bound.request.ID), Fingerprint: bound.record.Fingerprint, Request: bound.record.Request}
	if signed != nil {
		record.OrderID, record.Request = signed.ID, encodeStoredRequest(signed)
	}
	records, err := s.store.BindKey(ctx, getSuccessorKey(bound.request.ID), nil, record)
	if err != nil {
		return nil, err
	}
	return s.parseSuccessor(bound, records, signed)
}

// findLastSuccessor returns bound if it has no successor so far.
func (s *settler) findLastSuccessor(ctx context.Context, bound *binding) (*binding, error) {
	for {
		records, err := s.store.FindByKey(ctx, getSuccessorKey(bound.request.ID))
		if err != nil {
			return nil, err
		}
		successor, err := s.parseSuccessor(bound, records, nil)
		if successor == nil {
			return bound, err
		}
		bound = successor
	}
}

func (s *settler) parseSuccessor(bound *binding, records []orderstore.Record, signed *client.Request) (*binding, error) {
	key := getSuccessorKey(bound.request.ID)
	switch {
	case len(records) == 0 || records[0].OrderID == getEndMarkerID(bound.request.ID):
		return nil, nil
	case signed != nil && records[0].OrderID == signed.ID:
		return &binding{key: key, record: records[0], request: signed}, nil
	}
	request, err := parseStoredRequest(s.client.Network(), records[0].Request)
	if err != nil {
		return nil, err
	}
	request.Fast = request.HasFastMode()
	return &binding{key: key, record: records[0], request: request, isReplayed: true}, nil
}
