package gateway

import (
	"errors"
	"io/fs"
	"net/http"

	json "github.com/goccy/go-json"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
)

// errorClasses maps errors to responses. The first match applies.
var errorClasses = []struct {
	err    error
	status int
	code   string
}{
	{errUnauthorized, http.StatusUnauthorized, "unauthorized"},
	{errMethodNotAllowed, http.StatusMethodNotAllowed, "method_not_allowed"},
	{errBodyTimeout, http.StatusRequestTimeout, "request_timeout"},
	{errKeyReused, http.StatusUnprocessableEntity, "idempotency_key_reused"},
	{orderstore.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{errDependencyFailed, http.StatusFailedDependency, "dependency_failed"},
	{errCursorExpired, http.StatusGone, "cursor_expired"},
	{client.ErrPreconditionFailed, http.StatusConflict, "precondition_failed"},
	{client.ErrInvalidRequest, http.StatusBadRequest, "invalid_request"},
	{client.ErrInvalidFile, http.StatusBadRequest, "invalid_file"},
	{client.ErrPermissionDenied, http.StatusForbidden, "permission_denied"},
	{wallet.ErrSignerNotAllowed, http.StatusForbidden, "permission_denied"},
	{client.ErrUnauthenticated, http.StatusForbidden, "certificate_refused"},
	{identity.ErrKeyNotFound, http.StatusForbidden, "key_not_found"},
	{identity.ErrAccountNotFound, http.StatusNotFound, "not_found"},
	{client.ErrSignerFailed, http.StatusServiceUnavailable, "signer_failed"},
	{client.ErrNotFound, http.StatusNotFound, "not_found"},
	{fs.ErrExist, http.StatusConflict, "already_exists"},
	{client.ErrDuplicateReceipt, http.StatusConflict, "duplicate_receipt"},
	{client.ErrPruned, http.StatusGone, "pruned"},
	{client.ErrLedgerRetired, http.StatusGone, "ledger_retired"},
	{client.ErrOverloaded, http.StatusTooManyRequests, "overloaded"},
	{client.ErrDishonestLedger, http.StatusBadGateway, "dishonest_ledger"},
	{client.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
}

// describeError returns the status and the JSON form of err.
func describeError(err error) (status int, details errorDetails) {
	status, details = http.StatusInternalServerError, errorDetails{Code: "internal", Message: err.Error()}
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			status, details.Code = class.status, class.code
			break
		}
	}
	if _, isExcluded := errors.AsType[*client.TermsError](err); isExcluded {
		status, details.Code = http.StatusConflict, "excluded_by_terms"
	}
	outage, _ := errors.AsType[outageError](err)
	details.UnavailableLedgers = outage.ledgers
	return status, details
}

type errorDetails struct {
	Code               string    `json:"code"`
	Message            string    `json:"message"`
	UnavailableLedgers label.Set `json:"unavailable_ledgers,omitzero"`
}

// prepareError sets the headers of the response to err, and returns its status and body.
func prepareError(response http.ResponseWriter, err error) (status int, body []byte) {
	status, details := describeError(err)
	response.Header().Set("Content-Type", "application/json")
	switch status {
	case http.StatusUnauthorized:
		response.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		response.Header().Set("Retry-After", "1")
	}
	getLogLine(response).errorCode = details.Code
	body, _ = json.Marshal(map[string]any{"error": details}) // None of its types can fail.
	return status, append(body, '\n')
}

func writeError(response http.ResponseWriter, err error) {
	status, body := prepareError(response, err)
	response.WriteHeader(status)
	_, _ = response.Write(body) // It fails only if the client has disconnected.
}

func selectStatus(result any) int {
	var outcome string
	switch typed := result.(type) {
	case display.Outcome:
		outcome = typed.Outcome
	case display.Migration:
		outcome = typed.Outcome
	case display.Endorsements:
		outcome = typed.Outcome
	case display.BatchOutcome:
		outcome = typed.Outcome.Outcome
	case display.OwnerFreeze:
		outcome = typed.Outcome.Outcome
	}
	switch outcome {
	case client.Pending.String():
		return http.StatusAccepted
	case client.Refused.String():
		return http.StatusConflict
	}
	return http.StatusOK
}

func writeJSON(response http.ResponseWriter, status int, value any) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	if outcome, isBatch := value.(display.BatchOutcome); isBatch {
		writeBatchOutcome(response, outcome)
		return
	}
	_ = json.NewEncoder(response).Encode(value) // It fails only if the client has disconnected.
}
