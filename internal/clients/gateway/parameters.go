package gateway

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

// checkParameters rejects what a handler would ignore, so that a misspelled filter cannot widen an answer.
func checkParameters(rawQuery string, allowedNames []string) error {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return wallet.NewInputError("query: %w", err)
	}
	for name, values := range parameters {
		if !slices.Contains(allowedNames, name) {
			return wallet.NewInputError("unknown query parameter %.64q, expected one of %s", name, strings.Join(allowedNames, ", "))
		}
		if len(values) > 1 {
			return wallet.NewInputError("query parameter %s is given %d times, expected once", name, len(values))
		}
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

// parseBoolean returns false for a missing parameter.
func parseBoolean(request *http.Request, name string) (bool, error) {
	text := request.URL.Query().Get(name)
	if text != "" && text != "false" && text != "true" {
		return false, wallet.NewInputError("%s is %.64q, expected true or false", name, text)
	}
	return text == "true", nil
}

func getLedgerParameter(request *http.Request) wallet.LedgerName {
	return wallet.LedgerName(request.URL.Query().Get("ledger"))
}
