package gateway

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/proof"
)

// statementReceiptBytes estimates the memory of one receipt of a statement, with its encoding.
const statementReceiptBytes = 1 << 10

// csvResponse is a handler's result that is not JSON.
type csvResponse []byte

// parseStatementParameters returns the zero time for the present.
func parseStatementParameters(request *http.Request) (asOf time.Time, isCSV bool, err error) {
	parameters := request.URL.Query()
	format := parameters.Get("format")
	if parameters.Has("format") && format != "json" && format != "csv" {
		return asOf, false, wallet.NewInputError("format is %.64q, expected json or csv", format)
	}
	if parameters.Has("as_of") {
		asOf, err = termsform.ParseStatementTime(parameters.Get("as_of"))
	}
	if err != nil {
		return asOf, false, wallet.NewInputError("as_of: %w; write a plus sign as %%2B", err)
	}
	return asOf, format == "csv", nil
}

func (g *gateway) encodeCSV(write func(io.Writer, *proof.Manifest) error) (any, error) {
	var body bytes.Buffer
	err := write(&body, g.client.Manifest())
	return csvResponse(body.Bytes()), err
}

// getHoldingsStatement serves the holdings with as_of or as CSV, in one response.
func (g *gateway) getHoldingsStatement(request *http.Request, asOf time.Time, isCSV bool) (any, error) {
	owner, ledgers, err := parseScope(request)
	for _, name := range []string{"limit", "cursor", "suspect_first", "totals"} {
		if request.URL.Query().Has(name) {
			err = cmp.Or(err, wallet.NewInputError("%s excludes as_of and format=csv: a statement is one response, with its totals", name))
		}
	}
	if err != nil {
		return nil, err
	}
	result, err := g.client.GetHoldingsStatement(request.Context(), owner, ledgers, asOf)
	if err == nil {
		err = getCall(request).memory.reserveBytes(statementReceiptBytes * int64(len(result.Holdings)))
	}
	if err != nil {
		return nil, err
	}
	statement := display.NewHoldingsStatement(g.client.Manifest(), result, ledgers)
	if isCSV {
		return g.encodeCSV(statement.WriteCSV)
	}
	return struct {
		display.HoldingsStatement
		NextCursor *string `json:"next_cursor"`
	}{HoldingsStatement: statement}, nil
}

func (g *gateway) getStock(request *http.Request) (any, error) {
	asOf, isCSV, err := parseStatementParameters(request)
	if err != nil {
		return nil, err
	}
	result, err := g.client.GetStock(request.Context(), asOf)
	if err != nil {
		return nil, err
	}
	stock := display.NewStock(g.client.Manifest(), result)
	if isCSV {
		return g.encodeCSV(stock.WriteCSV)
	}
	return stock, nil
}
