package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

const defaultOutcomeTimeout = 5 * time.Second

func (g *gateway) submitOperation(newOperation func() wallet.Operation) handler {
	return func(request *http.Request) (any, error) {
		ctx, current := request.Context(), getCall(request)
		operation := newOperation()
		decodeError := decodeBody(request, operation)
		build := func() (*client.Request, error) {
			if decodeError != nil {
				return nil, decodeError
			}
			if err := current.wallet.CheckJSONQuantities(ctx, operation); err != nil {
				return nil, err
			}
			return current.buildRoutableRequest(ctx, operation)
		}
		keyed, err := parseKeyedOperation(request, func() (receipt.Digest, error) {
			if decodeError != nil { // An earlier release may have accepted the body.
				return computeFingerprint(request.URL.Path, current.body, newOperation())
			}
			return hashOperation(request.URL.Path, operation)
		})
		if err != nil {
			return nil, err
		}
		if keyed == nil {
			return g.submitWithoutKey(ctx, build)
		}
		keyed.build, keyed.selectsInputs = build, wallet.GetQuantityTerms(operation) != nil
		outcome, _, err := g.settler.settleOnce(ctx, keyed)
		return g.describeOutcome(ctx, &outcome), err
	}
}

func (g *gateway) submitWithoutKey(ctx context.Context, build func() (*client.Request, error)) (any, error) {
	outcome, err := g.client.RepeatSelection(ctx, func() (*client.Request, client.Outcome, error) {
		signed, err := build()
		if err != nil {
			return nil, client.Outcome{}, err
		}
		outcome, err := g.settler.submitRequest(ctx, signed, false)
		return signed, outcome, err
	})
	if err != nil {
		return nil, err
	}
	return g.describeOutcome(ctx, &outcome), nil
}

// parseKeyedOperation returns nil for a request without an idempotency key. It sets no build function.
func parseKeyedOperation(request *http.Request, getFingerprint func() (receipt.Digest, error)) (*keyedOperation, error) {
	keys, current := request.Header.Values("Idempotency-Key"), getCall(request)
	if len(keys) == 0 {
		return nil, nil
	}
	if len(keys) > 1 {
		return nil, wallet.NewInputError("header Idempotency-Key is given %d times, expected once", len(keys))
	}
	fingerprint, err := getFingerprint()
	if err != nil {
		return nil, wallet.NewInputError("body: %w", err)
	}
	return &keyedOperation{header: keys[0], fingerprint: fingerprint, limits: &current.limits}, nil
}

func (g *gateway) issueWarrant(request *http.Request) (any, error) {
	isLiteral, err := parseBoolean(request, "literal_numbers")
	if err != nil {
		return nil, err
	}
	return g.submitOperation(func() wallet.Operation { return &wallet.Issue{LiteralNumbers: isLiteral} })(request)
}

func (c *call) buildRoutableRequest(ctx context.Context, operation wallet.Operation) (*client.Request, error) {
	buildContext := ctx
	if wallet.GetQuantityTerms(operation) != nil {
		memory := &memoryReservation{limit: c.memory.limit, tokenName: c.tokenName}
		defer memory.releaseBytes()
		buildContext = listing.WithReservation(ctx, memory.reserveListedReceipts)
	}
	signed, err := c.wallet.BuildRequest(buildContext, operation)
	if err != nil {
		return nil, err
	}
	// A key that is bound to an unsent order would make a later retry REFUSED as expired.
	err = c.wallet.Client.CheckRoute(ctx, signed)
	if err != nil {
		signed.ReleaseInputs() // A trade that is shed selects again.
	}
	return signed, cmp.Or(c.limits.checkRevocation(), err)
}

func (g *gateway) submitSigned(ctx context.Context, signed *client.Request) (any, error) {
	outcome, err := g.settler.submitRequest(ctx, signed, false)
	return g.describeOutcome(ctx, &outcome), err
}

func (g *gateway) describeOutcome(ctx context.Context, outcome *client.Outcome) display.Outcome {
	_ = g.client.VerifyTaint(ctx, outcome) // After an error, the outputs have taint_unverified.
	return display.NewOutcome(g.getManifestForViews(ctx, outcome.Receipts), outcome)
}

func (g *gateway) endorseReceipts(request *http.Request) (any, error) {
	var selection wallet.Endorsements
	err := decodeBody(request, &selection)
	if err == nil && selection.ExposedTo != "" {
		err = getCall(request).limits.checkPermissions(mayAccessAllOwners)
	}
	if err != nil {
		return nil, err
	}
	result, err := getWallet(request).EndorseReceipts(request.Context(), &selection)
	return display.NewEndorsements(g.client.Manifest(), &result), err
}

func parseOrderID(request *http.Request) (receipt.OrderID, error) {
	id, err := receipt.ParseOrderID(request.PathValue("id"))
	if err != nil {
		return id, wallet.NewInputError("%w", err)
	}
	return id, nil
}

func (g *gateway) getOutcome(request *http.Request) (any, error) {
	id, idError := parseOrderID(request)
	timeout, timeoutError := parseDuration(request, "timeout", defaultOutcomeTimeout)
	isFast, fastError := parseBoolean(request, "fast")
	if err := cmp.Or(idError, timeoutError, fastError); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	outcome, err := g.settler.getOutcome(ctx, id, isFast)
	return g.describeOutcome(ctx, &outcome), err
}

func (g *gateway) createOrder(request *http.Request) (any, error) {
	var draft wallet.Draft
	draft.Deadline = wallet.DefaultDraftDeadline
	if err := decodeBody(request, &draft); err != nil {
		return nil, err
	}
	if err := getWallet(request).CheckJSONQuantities(request.Context(), &draft); err != nil {
		return nil, err
	}
	ctx := listing.WithReservation(request.Context(), getCall(request).memory.reserveListedReceipts)
	return g.describeOrder(getWallet(request).BuildDraft(ctx, &draft))
}

func (g *gateway) showOrder(request *http.Request) (any, error) {
	return g.describeOrder(g.readOrderFile(request))
}

func (g *gateway) signOrder(request *http.Request) (any, error) {
	order, err := g.readOrderFile(request)
	isCancellation, parameterError := parseBoolean(request, "cancel")
	if err := cmp.Or(parameterError, err); err != nil {
		return nil, err
	}
	sign := getWallet(request).SignDraft
	if isCancellation {
		sign = getWallet(request).SignCancellation
	}
	return g.describeOrder(order, sign(request.Context(), g.client.Manifest(), order, request.URL.Query().Get("key")))
}

func (g *gateway) submitOrder(request *http.Request) (any, error) {
	order, err := g.readOrderFile(request)
	if err != nil {
		return nil, err
	}
	isFast, err := parseBoolean(request, "fast")
	if err := cmp.Or(getCall(request).limits.checkRevocation(), err, order.CheckSignatures()); err != nil {
		return nil, err
	}
	order.Fast = isFast && order.HasFastMode()
	return g.submitSigned(request.Context(), order)
}

func (g *gateway) readOrderFile(request *http.Request) (*client.Request, error) {
	order, err := client.ParseOrderFile(g.client.Manifest(), getCall(request).body)
	if err != nil { // The file may name a ledger that has just been admitted.
		return client.ParseOrderFile(g.client.RefreshManifest(request.Context()), getCall(request).body)
	}
	return order, nil
}

// describeOrder returns the terms, the signers and the file of order, unless err is set.
func (g *gateway) describeOrder(order *client.Request, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	terms, err := display.NewOrder(g.client.GetManifestFor(g.settler.ctx, order.InputStates...), order)
	if err != nil {
		return nil, err
	}
	file, err := client.EncodeOrderFile(g.client.Network(), order)
	return map[string]any{"order": terms, "signers": display.NewSigners(g.client.Manifest(), order), "file": json.RawMessage(file)}, err
}
