package wallet

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestAmountsAsUsersWriteThem(t *testing.T) {
	manifest := &proof.Manifest{Kinds: []proof.KindInfo{{Code: "USD", Decimals: 2}, {Code: "KWD", Decimals: 3}, {Code: "JPY"}}}
	for _, test := range []struct{ kind, text, expected string }{
		{"USD", "1000.00", "100000"}, {"USD", "1000", "100000"}, {"USD", "1,000.00", "100000"}, {"USD", "1000,00", "100000"},
		{"USD", "1.000,5", "100050"}, {"USD", "1\u202f000,00", "100000"}, {"USD", "1'000.00", "100000"}, {"USD", "1,00,000.00", "10000000"},
		{"USD", " usd 0.05", "5"}, {"USD", "12.50USD", "1250"}, {"USD", "12.5000", "1250"}, {"USD", "1,000,000", "100000000"}, {"USD", ".5", "50"},
		{"USD", "184467440737095516.15", "18446744073709551615"}, {"KWD", "1.125", "1125"}, {"JPY", "1000", "1000"},
		{"USD", "1,000", "ambiguous"}, {"USD", "1.000", "ambiguous"}, {"USD", "10.005", "ambiguous"}, {"KWD", "1,125", "ambiguous"}, {"JPY", "1.000", "ambiguous"},
		{"USD", "1000.005", "has 3 decimals"}, {"USD", "0.001", "has 3 decimals"}, {"JPY", "10.5", "has 1 decimals"},
		{"USD", "0", "outside the range"}, {"USD", "184467440737095516.16", "outside the range"},
		{"USD", "-5", "not an amount"}, {"USD", "5kg", "not an amount"}, {"USD", "5 EUR", "not an amount"}, {"USD", "$5", "not an amount"},
		{"USD", "1e3", "not an amount"}, {"USD", "", "not an amount"}, {"USD", "1,0,0", "not an amount"}, {"eur", "5.00", "is not a registered kind"},
	} {
		quantity, err := parseQuantity(manifest, test.kind, test.text)
		if err == nil && strconv.FormatUint(quantity, 10) != test.expected || err != nil && (!errors.Is(err, ErrMalformedValue) || !strings.Contains(err.Error(), test.expected) || test.expected[0] <= '9') {
			t.Errorf("%s %q is %d with error %v, expected %s", test.kind, test.text, quantity, err, test.expected)
		}
	}
}
