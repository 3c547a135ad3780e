package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/display"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/identity"
)

var errUnauthorized = errors.New("the Authorization header must be 'Bearer TOKEN' with the gateway's token")

// errorClasses maps errors to responses. The first match applies.
var errorClasses = []struct {
	err    error
	status int
	code   string
}{
	{errUnauthorized, http.StatusUnauthorized, "unauthorized"},
	{errKeyReused, http.StatusUnprocessableEntity, "idempotency_key_reused"},
	{errCursorExpired, http.StatusGone, "cursor_expired"},
	{client.ErrInvalidRequest, http.StatusBadRequest, "invalid_request"},
	{client.ErrInvalidFile, http.StatusBadRequest, "invalid_file"},
	{client.ErrPermissionDenied, http.StatusForbidden, "permission_denied"},
	{client.ErrUnauthenticated, http.StatusForbidden, "certificate_refused"},
	{identity.ErrKeyNotFound, http.StatusForbidden, "key_not_found"},
	{client.ErrNotFound, http.StatusNotFound, "not_found"},
	{fs.ErrExist, http.StatusConflict, "already_exists"},
	{client.ErrDuplicateReceipt, http.StatusConflict, "duplicate_receipt"},
	{client.ErrPruned, http.StatusGone, "pruned"},
	{client.ErrOverloaded, http.StatusTooManyRequests, "overloaded"},
	{client.ErrDishonestLedger, http.StatusBadGateway, "dishonest_ledger"},
	{client.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
}

func writeError(response http.ResponseWriter, err error) {
	status, code := http.StatusInternalServerError, "internal"
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			status, code = class.status, class.code
			break
		}
	}
	if status == http.StatusUnauthorized {
		response.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(response, status, map[string]any{"error": map[string]string{"code": code, "message": err.Error()}})
}

func selectStatus(result any) int {
	switch outcome, _ := result.(display.Outcome); outcome.Outcome {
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
	_ = json.NewEncoder(response).Encode(value) // It fails only if the client has disconnected.
}

func readBody(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, wallet.NewInputError("read body of at most %d bytes: %w", maxBodyBytes, err)
	}
	return body, nil
}

// decodeBody rejects unknown fields, so that a misspelled term cannot be ignored.
func decodeBody(request *http.Request, target any) error {
	body, err := readBody(request)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return wallet.NewInputError("body: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return wallet.NewInputError("body has data after its JSON value")
	}
	return nil
}

func parseDuration(request *http.Request, name string, defaultValue time.Duration) (time.Duration, error) {
	text := request.URL.Query().Get(name)
	if text == "" {
		return defaultValue, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 || duration > maxTimeout {
		return 0, wallet.NewInputError("%s is %.64q, expected a positive duration such as 5s, at most %v", name, text, maxTimeout)
	}
	return duration, nil
}

func getLedgerParameter(request *http.Request) wallet.LedgerName {
	return wallet.LedgerName(request.URL.Query().Get("ledger"))
}
