package incident

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
)

func TestIssuersWithStockHaveTheExactSpellingOutstanding(t *testing.T) {
	for _, test := range []struct {
		kind        string
		issuedCount int64
		expected    label.Set
	}{{"copper/A", 1, label.NewSet(issuerLedger)}, {"COPPER/A", 1, label.Set{}}, {"copper/A", 0, label.Set{}}} {
		issuers, err := ListIssuersWithStock(t.Context(), &fakeNetwork{issuedCount: test.issuedCount}, test.kind)
		if err != nil || issuers != test.expected {
			t.Errorf("issuers of %s with %d outstanding are %v with error %v, expected %v", test.kind, test.issuedCount, issuers, err, test.expected)
		}
	}
}
