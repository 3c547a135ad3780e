package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
)

func TestMalformedFieldRejectsTheTradeFile(t *testing.T) {
	for fields, cause := range map[string]string{
		`"op":"split","quantities":["1,5t"]`:                                 "quantity",
		`"op":"split","by_issuer":true,"expected_version":1.5`:               "expected_version",
		`"op":"redeem","from_owner":["a","b"]`:                               "has 2 values",
		`"op":"endorse","deadline":"30"`:                                     "deadline",
		`"op":"transfer","receipts":["1#1"]`:                                 "to_ledger is missing",
		`"op":"merge","to_ledger":0`:                                         "receipts has 0",
		`"op":"issue","ledger":0,"owner":"a","kind":"tin/A","quantity":"1t"`: "warrant number",
	} {
		file := `{"id":"1","op":"endorse"}` + "\n" + `{"id":"2",` + fields + "}"
		_, err := parseTradeFile(nil, httptest.NewRequestWithContext(t.Context(), http.MethodPost, batchPath, nil), []byte(file))
		if err == nil {
			t.Errorf("%s is accepted", fields)
		} else if _, details := describeError(err); details.Code != "invalid_file" || !strings.Contains(err.Error(), "line 2: ") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: error is %+v, expected invalid_file with line 2 and %q", fields, details, cause)
		}
	}
}

func TestParametersResolveAnAmbiguousTradeFile(t *testing.T) {
	const file = "id,op,ledger,owner,kind,quantity,warrant\n1,issue,0,a,tin/A,12.500 kg,2024-03-01\n"
	for mark, expected := range map[string]string{"point": "12.500 kg", "comma": "12500 kg"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, batchPath+"?literal_numbers=true&decimal="+mark, nil)
		trades, err := parseTradeFile(nil, request, []byte(file))
		requireNoError(t, err)
		if actual := trades[0].Operation.(*wallet.Issue).Quantity; actual != expected {
			t.Errorf("decimal=%s: quantity is %q, expected %q", mark, actual, expected)
		}
	}
}
