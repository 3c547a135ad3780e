package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
)

// exportTradeProof needs no ledger for an order that a gateway of this profile has settled.
func (g *gateway) exportTradeProof(request *http.Request) (any, error) {
	id, err := parseOrderID(request)
	if err != nil {
		return nil, err
	}
	var file json.RawMessage
	stored, outcome, err := g.settler.findOutcome(request.Context(), id, true)
	switch {
	case err != nil && !errors.Is(err, orderstore.ErrUnavailable):
	case stored != nil && outcome.Status == client.Pending:
		err = fmt.Errorf("%w: order %v is PENDING", client.ErrUnavailable, id)
	case stored != nil:
		file, err = g.client.EncodeTradeProof(stored, &outcome)
		if errors.Is(err, client.ErrUnavailable) { // Since its start, this gateway has not seen the evidence against an issuer.
			file, err = g.client.ExportTradeProof(request.Context(), id)
		}
	default:
		file, err = g.client.ExportTradeProof(request.Context(), id)
	}
	return file, err
}

func (g *gateway) verifyTradeProof(request *http.Request) (any, error) {
	proven, err := client.VerifyTradeProof(g.client.Manifest(), getCall(request).body)
	if err != nil {
		return nil, err
	}
	return display.NewProvenTrade(g.client.GetManifestFor(request.Context(), proven.Request.InputStates...), &proven)
}
