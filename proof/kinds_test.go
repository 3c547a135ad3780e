package proof_test

import (
	"math/big"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newCashManifest() *proof.Manifest {
	manifest := prooftest.NewManifest(3)
	manifest.Kinds = []proof.KindInfo{{Code: "USD", Decimals: 2, Issuers: label.NewSet(0, 1)}, {Code: "JPY", Issuers: label.NewSet(0)}}
	manifest.Sign(prooftest.Authority)
	return manifest
}

func TestUpdateOnlyAddsKindsAndIssuers(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*proof.Manifest)
		isValid bool
	}{
		"added issuer": {func(m *proof.Manifest) { m.Kinds[0].Issuers.Add(2) }, true},
		"added kind": {func(m *proof.Manifest) {
			m.Kinds = append(m.Kinds, proof.KindInfo{Code: "EUR", Issuers: label.NewSet(2)})
		}, true},
		"other decimals": {func(m *proof.Manifest) { m.Kinds[0].Decimals = 3 }, false},
		"removed issuer": {func(m *proof.Manifest) { m.Kinds[0].Issuers = label.NewSet(0) }, false},
		"removed kind":   {func(m *proof.Manifest) { m.Kinds = m.Kinds[1:] }, false},
		"repeated kind":  {func(m *proof.Manifest) { m.Kinds = append(m.Kinds, m.Kinds[0]) }, false},
		"unknown issuer": {func(m *proof.Manifest) { m.Kinds[0].Issuers.Add(3) }, false},
		"metal's name": {func(m *proof.Manifest) {
			m.Kinds = append(m.Kinds, proof.KindInfo{Code: "gold", Issuers: label.NewSet(2)})
		}, false},
	} {
		current := newCashManifest()
		next := current.Clone()
		test.change(next)
		if next.Digest() == current.Digest() {
			t.Errorf("%s: the digest is unchanged", name)
		}
		next.Version++
		parsed, err := proof.ParseManifest(next.Encode())
		if err == nil {
			err = current.CheckUpdate(parsed)
		}
		if (err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected a valid update: %t", name, err, test.isValid)
		}
	}
}

func TestOnlyPermittedLedgersIssueAnySpellingOfAKind(t *testing.T) {
	manifest := newCashManifest()
	for kind, expected := range map[string][2]bool{"USD": {true, false}, "usd": {}, "Usd": {}, "EUR": {}, "eur": {true, true}, "copper/A": {true, true}} {
		if actual := [2]bool{manifest.MayIssue(0, kind), manifest.MayIssue(2, kind)}; actual != expected {
			t.Errorf("ledgers 0 and 2 may issue %s: %v, expected %v", kind, actual, expected)
		}
	}
}

func TestQuantitiesAreShownInTheUnitOfTheirKind(t *testing.T) {
	manifest := newCashManifest()
	describe := func(kind string, backing ...receipt.Share) string {
		state := receipt.State{Kind: kind, Backing: backing}
		return manifest.DescribeQuantity(manifest.GetDisplayKind(&state), state.Backing.Total())
	}
	for _, test := range [][2]string{
		{describe("USD", receipt.Share{Quantity: 24625000}), "246250.00 USD"},
		{describe("USD", receipt.Share{Quantity: 5}), "0.05 USD"},
		{describe("JPY", receipt.Share{Quantity: 500}), "500 JPY"},
		{describe("usd", receipt.Share{Quantity: 24625000}), "24.625 kg of usd"},
		{describe("USD", receipt.Share{Issuer: 2, Quantity: 5}), "5 units of invalid:USD"},
		{describe("USD", receipt.Share{Quantity: 5}, receipt.Share{Issuer: 1, Quantity: 5}), "10 units of invalid:USD"},
		{manifest.FormatSum("USD", big.NewInt(-5)), "-0.05 USD"},
		{manifest.FormatSum("tin/A", new(big.Int).Lsh(big.NewInt(1), 64)), "18446744073.709551616 t"},
	} {
		if test[0] != test[1] {
			t.Errorf("text is %q, expected %q", test[0], test[1])
		}
	}
}
