package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

const defaultOutcomeTimeout = 5 * time.Second

func (g *gateway) submitOperation(newOperation func() wallet.Operation) handler {
	return func(request *http.Request) (any, error) {
		signed, err := g.buildOnce(request, newOperation)
		if err != nil {
			return nil, err
		}
		return g.submitSigned(request.Context(), signed)
	}
}

// buildOnce returns the request that is bound to the idempotency key, and otherwise builds it.
// Only the build validates the body: an error for a retry would hide that its order was sent.
func (g *gateway) buildOnce(request *http.Request, newOperation func() wallet.Operation) (*client.Request, error) {
	current := getCall(request)
	build := func() (*client.Request, error) {
		operation := newOperation()
		if err := decodeBody(request, operation); err != nil {
			return nil, err
		}
		signed, err := operation.BuildRequest(request.Context(), current.wallet)
		if err != nil {
			return nil, err
		}
		// A key that is bound to an unsent order would make a later retry REFUSED as expired.
		return signed, g.client.CheckRoute(request.Context(), signed)
	}
	keys := request.Header.Values("Idempotency-Key")
	if len(keys) == 0 {
		return build()
	}
	if len(keys) > 1 {
		return nil, wallet.NewInputError("header Idempotency-Key is given %d times, expected once", len(keys))
	}
	fingerprint, err := computeFingerprint(request.URL.Path, current.body, newOperation())
	if err != nil {
		return nil, wallet.NewInputError("body: %w", err)
	}
	signed, err := g.requests.loadOrBuild(keys[0], fingerprint, build)
	if err != nil || len(current.limits.Keys) == 0 {
		return signed, err
	}
	// Another token may have bound the key.
	return signed, current.limits.checkKeys(signed.ListSigners(g.client.Manifest())...)
}

func (g *gateway) submitSigned(ctx context.Context, signed *client.Request) (any, error) {
	outcome, err := g.client.Submit(ctx, signed)
	if err != nil {
		return nil, fmt.Errorf("order %v: %w", signed.ID, err)
	}
	return display.NewOutcome(g.client.Manifest(), &outcome), nil
}

func (g *gateway) getOutcome(request *http.Request) (any, error) {
	id, err := receipt.ParseOrderID(request.PathValue("id"))
	if err != nil {
		return nil, wallet.NewInputError("%w", err)
	}
	timeout, err := parseDuration(request, "timeout", defaultOutcomeTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	outcome, err := g.client.GetOutcome(ctx, id)
	return display.NewOutcome(g.client.Manifest(), &outcome), err
}

func (g *gateway) createOrder(request *http.Request) (any, error) {
	var draft wallet.Draft
	draft.Deadline = wallet.DefaultDraftDeadline
	if err := decodeBody(request, &draft); err != nil {
		return nil, err
	}
	return g.describeOrder(getWallet(request).BuildDraft(request.Context(), &draft))
}

func (g *gateway) showOrder(request *http.Request) (any, error) {
	return g.describeOrder(g.readOrderFile(request))
}

func (g *gateway) signOrder(request *http.Request) (any, error) {
	order, err := g.readOrderFile(request)
	if err != nil {
		return nil, err
	}
	return g.describeOrder(order, getWallet(request).SignDraft(g.client.Manifest(), order, request.URL.Query().Get("key")))
}

func (g *gateway) submitOrder(request *http.Request) (any, error) {
	order, err := g.readOrderFile(request)
	if err != nil {
		return nil, err
	}
	if err := wallet.CheckSignatures(order); err != nil {
		return nil, err
	}
	return g.submitSigned(request.Context(), order)
}

func (g *gateway) readOrderFile(request *http.Request) (*client.Request, error) {
	order, err := client.ParseOrderFile(g.client.Manifest(), getCall(request).body)
	if err != nil { // The file may name a ledger that has just been admitted.
		return client.ParseOrderFile(g.client.RefreshManifest(request.Context()), getCall(request).body)
	}
	return order, nil
}

// describeOrder returns the terms and the file of order, unless err is set.
func (g *gateway) describeOrder(order *client.Request, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	terms, err := display.NewOrder(order)
	if err != nil {
		return nil, err
	}
	file, err := client.EncodeOrderFile(g.client.Network(), order)
	return map[string]any{"order": terms, "file": json.RawMessage(file)}, err
}
