package gateway

import (
	"context"
	"crypto/sha256"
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

func (g *gateway) submitOperation(newOperation func() wallet.Operation) endpoint {
	return func(request *http.Request) (any, error) {
		operation := newOperation()
		if err := decodeBody(request, operation); err != nil {
			return nil, err
		}
		signed, err := g.buildOnce(request, operation)
		if err != nil {
			return nil, err
		}
		return g.submitSigned(request.Context(), signed)
	}
}

func (g *gateway) buildOnce(request *http.Request, operation wallet.Operation) (*client.Request, error) {
	build := func() (*client.Request, error) { return operation.BuildRequest(request.Context(), g.wallet) }
	keys := request.Header.Values("Idempotency-Key")
	if len(keys) == 0 {
		return build()
	}
	if len(keys) > 1 || keys[0] == "" {
		return nil, wallet.NewInputError("header Idempotency-Key is empty or repeated")
	}
	canonical, err := json.Marshal([]any{request.URL.Path, operation})
	if err != nil {
		return nil, err
	}
	return g.requests.loadOrBuild(keys[0], sha256.Sum256(canonical), build)
}

func (g *gateway) submitSigned(ctx context.Context, signed *client.Request) (any, error) {
	outcome, err := g.client.Submit(ctx, signed)
	if err != nil {
		return nil, fmt.Errorf("order %v: %w", signed.ID, err)
	}
	return display.NewOutcome(&outcome), nil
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
	return display.NewOutcome(&outcome), err
}

func (g *gateway) createOrder(request *http.Request) (any, error) {
	var draft wallet.Draft
	draft.Deadline = wallet.DefaultDraftDeadline
	if err := decodeBody(request, &draft); err != nil {
		return nil, err
	}
	return g.describeOrder(g.wallet.BuildDraft(request.Context(), &draft))
}

func (g *gateway) showOrder(request *http.Request) (any, error) {
	return g.describeOrder(g.readOrderFile(request))
}

func (g *gateway) signOrder(request *http.Request) (any, error) {
	order, err := g.readOrderFile(request)
	if err != nil {
		return nil, err
	}
	return g.describeOrder(order, g.wallet.SignDraft(order, request.URL.Query().Get("key")))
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
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	return client.ParseOrderFile(g.client.Manifest(), body)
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
