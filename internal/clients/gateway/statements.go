package gateway

import (
	"bufio"
	"cmp"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

// A statement of any length holds the first page of each ledger, and one larger page with its text.
const (
	statementLedgerBytes = 512 << 10
	statementPageBytes   = 12 << 20
)

// statementResponse is a handler's result that write produces piece by piece.
type statementResponse struct {
	isCSV  bool
	limits TokenLimits
	write  func(request *http.Request, output io.Writer) error
}

// statementOutput gives each write its own deadline, and fails once the token is revoked.
type statementOutput struct {
	http.ResponseWriter
	limits TokenLimits
}

func (o statementOutput) Write(data []byte) (int, error) {
	if err := o.limits.checkRevocation(); err != nil {
		return 0, err
	}
	_ = http.NewResponseController(o.ResponseWriter).SetWriteDeadline(time.Now().Add(responseTimeout)) // If it fails, so does the write.
	return o.ResponseWriter.Write(data)
}

func (s *statementResponse) streamResponse(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Type", "application/json")
	if s.isCSV {
		response.Header().Set("Content-Type", "text/csv; charset=utf-8")
	}
	output := bufio.NewWriterSize(statementOutput{response, s.limits}, batchBufferBytes)
	if cmp.Or(s.write(request, output), output.Flush()) != nil {
		panic(http.ErrAbortHandler) // Otherwise a truncated CSV file would look complete.
	}
}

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
	if parameters.Has("max_rows") && (format == "csv" || asOf.IsZero()) {
		return asOf, false, wallet.NewInputError("max_rows needs as_of, and excludes format=csv")
	}
	return asOf, format == "csv", nil
}

func parseMaxRowCount(request *http.Request) (int, error) {
	text := cmp.Or(request.URL.Query().Get("max_rows"), strconv.Itoa(math.MaxInt))
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 {
		return 0, wallet.NewInputError("max_rows is %.64q, expected an integer from 0 on", text)
	}
	return count, nil
}

// getHoldingsStatement serves the holdings with as_of or as CSV, in one response.
func (g *gateway) getHoldingsStatement(request *http.Request, asOf time.Time, isCSV bool) (any, error) {
	owner, ledgers, err := parseScope(request)
	for _, name := range []string{"limit", "cursor", "suspect_first", "totals"} {
		if request.URL.Query().Has(name) {
			err = cmp.Or(err, wallet.NewInputError("%s excludes as_of and format=csv: a statement is one response, with its totals", name))
		}
	}
	maxRowCount, countErr := parseMaxRowCount(request)
	timeout, _ := parseDuration(request, "timeout", defaultTimeout) // handleCall has checked it.
	if err := cmp.Or(err, countErr); err != nil {
		return nil, err
	}
	if err := getCall(request).memory.reserveBytes(statementPageBytes + statementLedgerBytes*int64(ledgers.Len())); err != nil {
		return nil, err
	}
	reader, err := g.client.OpenHoldingsStatement(request.Context(), owner, ledgers, asOf)
	if err != nil {
		return nil, err
	}
	return &statementResponse{isCSV, getCall(request).limits, func(request *http.Request, output io.Writer) error {
		stream := display.NewHoldingsStream(request.Context(), g.client, reader, ledgers, timeout)
		if isCSV {
			return stream.WriteCSV(output)
		}
		return stream.WriteJSON(output, maxRowCount)
	}}, nil
}

func (g *gateway) getStock(request *http.Request) (any, error) {
	asOf, isCSV, err := parseStatementParameters(request)
	if err == nil {
		err = getCall(request).memory.reserveBytes(statementPageBytes + statementLedgerBytes*int64(g.client.Keyring().LedgerCount()))
	}
	if err != nil {
		return nil, err
	}
	result, err := g.client.GetStock(request.Context(), asOf)
	if err != nil {
		return nil, err
	}
	stock := display.NewStock(g.client.Manifest(), result)
	if !isCSV {
		return stock, nil
	}
	return &statementResponse{true, getCall(request).limits, func(_ *http.Request, output io.Writer) error { return stock.WriteCSV(output, g.client.Manifest()) }}, nil
}
