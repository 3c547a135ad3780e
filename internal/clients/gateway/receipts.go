package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// warrantSearchTimeout keeps a ledger that is down from delaying a search for long.
const warrantSearchTimeout = 3 * time.Second

func (g *gateway) findReceipt(request *http.Request) ([]client.Receipt, error) {
	ledger, id, variantText := getLedgerParameter(request), request.PathValue("id"), request.URL.Query().Get("variant")
	if variantText == "" {
		return g.wallet.FindReceipts(request.Context(), ledger, id)
	}
	variant, err := strconv.ParseUint(variantText, 10, 32)
	if err != nil || ledger == "" {
		return nil, wallet.NewInputError("variant is %.64q and ledger is %.64q, expected a receipt's variant and a ledger", variantText, ledger)
	}
	return g.wallet.FindVariant(request.Context(), ledger, id, receipt.Variant(variant))
}

func (g *gateway) getReceipt(request *http.Request) (any, error) {
	found, err := g.findReceipt(request)
	if err != nil {
		return nil, err
	}
	if !getCall(request).canSeeOrdersOf(&found[0].State) {
		found[0].OrderID = receipt.OrderID{} // An order ID gives access to the whole order.
	}
	result := display.NewFoundReceipt(g.client.GetManifestFor(request.Context(), found[0].State), &found[0])
	result.Warrant = g.wallet.LookUpWarrant(request.Context(), &found[0].ReceiptView)
	return result, nil
}

func (g *gateway) exportProof(request *http.Request) (any, error) {
	file, err := g.wallet.ExportProof(request.Context(), getLedgerParameter(request), request.PathValue("id"))
	return json.RawMessage(file), err
}

func (g *gateway) verifyProof(request *http.Request) (any, error) {
	proven, err := client.VerifyProof(g.client.Manifest(), getCall(request).body)
	return display.NewProvenReceipt(g.client.GetManifestFor(request.Context(), proven.State), &proven), err
}

func (g *gateway) findWarrant(request *http.Request) (any, error) {
	number := request.URL.Query().Get("number")
	if number == "" {
		return nil, wallet.NewInputError("parameter number is missing")
	}
	ctx, cancel := context.WithTimeout(request.Context(), warrantSearchTimeout)
	defer cancel()
	results, errs := incident.CallLedgers(g.client.ListLedgers(ctx), func(issuer label.LedgerID) ([]client.Event, error) {
		return g.client.FindWarrantSpellings(ctx, issuer, number)
	})
	var events []client.Event
	failures := []incident.Failure{}
	for issuer, err := range errs {
		if err == nil {
			events = append(events, results[issuer]...)
		} else if !errors.Is(err, client.ErrNotFound) {
			failures = append(failures, incident.NewFailure(label.LedgerID(issuer), err))
		}
	}
	result := map[string]any{"events": display.NewEvents(g.getManifestForEvents(request.Context(), events), events), "failures": failures}
	g.addRetiredLedgers(result)
	return result, incident.CheckAccess(failures, g.client.Keyring().RemainingLedgers().Len())
}
