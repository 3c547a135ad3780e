package gateway

import (
	"bytes"
	"net/http"

	"github.com/tevora-clearing/tessera/internal/clients/spreadsheet"
	"github.com/tevora-clearing/tessera/internal/clients/tradefile"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

// parseTradeFile reads body as the parameters of request say, and checks every field.
func parseTradeFile(request *http.Request, body []byte) ([]*tradefile.Trade, error) {
	query := request.URL.Query()
	mark, isValid := spreadsheet.ParseDecimalMark(query.Get("decimal"))
	if !isValid {
		return nil, wallet.NewInputError("decimal is %.64q, expected point or comma", query.Get("decimal"))
	}
	isLiteral, err := parseBoolean(request, "literal_numbers")
	if err != nil {
		return nil, err
	}
	trades, err := tradefile.Parse(bytes.NewReader(body), tradefile.Options{Encoding: query.Get("encoding"), DecimalMark: mark, LiteralNumbers: isLiteral})
	if err != nil {
		return nil, err
	}
	return trades, tradefile.CheckFields(trades)
}
