package gateway

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

var errMethodNotAllowed = errors.New("method not allowed")

// handler returns the value of a JSON response, or an error.
type handler func(*http.Request) (any, error)

type endpoint struct {
	handle handler
	// required is what the token must permit.
	required permissions
	// parameters lists the query parameters besides timeout and, for GET, fail_fast, separated by spaces.
	parameters string
}

func (g *gateway) listEndpoints() map[string]endpoint {
	return map[string]endpoint{
		"POST /v1/issue":    {g.issueWarrant, mayWrite, "literal_numbers"},
		"POST /v1/transfer": {g.submitOperation(func() wallet.Operation { return new(wallet.Transfer) }), mayWrite, ""},
		"POST /v1/merge":    {g.submitOperation(func() wallet.Operation { return new(wallet.Merge) }), mayWrite, ""},
		"POST /v1/split":    {g.submitOperation(func() wallet.Operation { return new(wallet.Split) }), mayWrite, ""},
		"POST /v1/redeem":   {g.submitOperation(func() wallet.Operation { return new(wallet.Redeem) }), mayWrite, ""},
		"POST /v1/endorse":  {g.submitOperation(func() wallet.Operation { return new(wallet.Endorse) }), mayWrite, ""},

		"POST /v1/lock":                  {g.changeTerms(func() wallet.BatchOperation { return new(wallet.Lock) }), mayWrite, ""},
		"POST /v1/unlock":                {g.changeTerms(func() wallet.BatchOperation { return new(wallet.Unlock) }), mayWrite, ""},
		"POST /v1/freeze":                {g.changeTerms(func() wallet.BatchOperation { return new(wallet.Freeze) }), mayWrite, ""},
		"POST /v1/unfreeze":              {g.changeTerms(func() wallet.BatchOperation { return new(wallet.Unfreeze) }), mayWrite, ""},
		"POST /v1/reassign":              {g.changeTerms(func() wallet.BatchOperation { return new(wallet.Reassign) }), mayWrite, ""},
		"POST /v1/owners/{owner}/freeze": {g.freezeOwner, mayWrite | mayAccessAllOwners, ""},

		"POST /v1/endorsements": {g.endorseReceipts, mayWrite, ""},
		"POST /v1/batch":        {g.parseBatch, mayWrite, "encoding decimal literal_numbers"},

		"GET /v1/orders/{id}":         {g.getOutcome, mayRead, "fast"},
		"POST /v1/orders/{id}/cancel": {g.cancelOrder, mayWrite, "key"},
		"POST /v1/orders/cancel":      {g.cancelOrderFile, mayWrite, "key"},
		"GET /v1/orders/{id}/proof":   {g.exportTradeProof, mayRead, ""},
		"POST /v1/orders/verify":      {g.verifyTradeProof, mayRead, ""},
		"POST /v1/orders/create":      {g.createOrder, mayRead, ""},
		"POST /v1/orders/show":        {g.showOrder, mayRead, ""},
		"POST /v1/orders/sign":        {g.signOrder, mayWrite, "key cancel"},
		"POST /v1/orders/submit":      {g.submitOrder, mayWrite, "fast"},
		"GET /v1/keys":                {g.listKeys, mayRead, "limit cursor"},
		"POST /v1/keys":               {g.createKey, mayWrite | mayAccessAllOwners, ""},

		"GET /v1/accounts":                {g.listAccounts, mayRead, "limit cursor"},
		"POST /v1/accounts":               {g.createAccount, mayWrite | mayAccessAllOwners, ""},
		"GET /v1/accounts/{account}":      {g.getAccount, mayRead, ""},
		"POST /v1/owners/{owner}/migrate": {g.migrateOwner, mayWrite, ""},

		"GET /v1/receipts/{id}":           {g.getReceipt, mayRead, "ledger variant"},
		"GET /v1/receipts/{id}/history":   {g.getHistory, mayRead, "ledger limit cursor"},
		"GET /v1/receipts/{id}/proof":     {g.exportProof, mayRead, "ledger"},
		"POST /v1/proofs/verify":          {g.verifyProof, mayRead, ""},
		"GET /v1/warrants":                {g.findWarrant, mayAccessAllOwners, "number"},
		"GET /v1/owners/{owner}/holdings": {g.listHoldings, mayRead, "ledger limit cursor suspect_first as_holder totals as_of format max_rows"},
		"GET /v1/owners/{owner}/events":   {g.readFeed, mayRead, "ledger limit cursor wait as_holder"},

		"GET /v1/network":                   {g.getNetwork, mayRead, ""},
		"GET /v1/status":                    {g.getStatus, mayRead, "min_age"},
		"GET /v1/incidents":                 {g.listIncidents, mayRead, ""},
		"GET /v1/ledgers/{ledger}/evidence": {g.exportEvidence, mayRead, ""},
		"GET /v1/ledgers/{ledger}/exposure": {g.getExposure, mayAccessAllOwners, "limit cursor totals"},
		"POST /v1/evidence/verify":          {g.verifyEvidence, mayRead, ""},
		"POST /v1/evidence/submit":          {g.submitEvidence, mayWrite, ""},
		"GET /v1/stock":                     {g.getStock, mayAccessAllOwners, "as_of format"},
		"GET /v1/reconciliation":            {g.getReconciliation, mayAccessAllOwners, ""},
	}
}

// registerEndpoints routes by path alone, so that GET /v1/orders/sign is a wrong method and not an order ID.
func (g *gateway) registerEndpoints(mux *http.ServeMux) {
	paths := map[string]map[string]endpoint{"/v1": nil, "/v1/": nil}
	for pattern, target := range g.listEndpoints() {
		method, path, _ := strings.Cut(pattern, " ")
		if paths[path] == nil {
			paths[path] = map[string]endpoint{}
		}
		if method == http.MethodGet {
			target.parameters += " fail_fast"
			paths[path][http.MethodHead] = target
		}
		paths[path][method] = target
	}
	for path, methods := range paths {
		mux.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) { g.serveCall(methods, response, request) })
	}
}

func selectEndpoint(methods map[string]endpoint, response http.ResponseWriter, request *http.Request) (endpoint, error) {
	target, found := methods[request.Method]
	if found {
		return target, checkParameters(request.URL.RawQuery, strings.Fields(target.parameters+" timeout"))
	}
	if len(methods) == 0 {
		return target, fmt.Errorf("%w: no endpoint %s %.200q; see /openapi.yaml", client.ErrNotFound, request.Method, request.URL.Path)
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
	response.Header().Set("Allow", allowed)
	return target, fmt.Errorf("%w: method is %.20s, expected %s", errMethodNotAllowed, request.Method, allowed)
}
