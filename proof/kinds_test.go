package proof_test

import (
	"math/big"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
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

func TestOnlyVerifiedCashAddsToABalance(t *testing.T) {
	manifest := &proof.Manifest{Kinds: []proof.KindInfo{{Code: "USD", Decimals: 2, Issuers: label.NewSet(0)}}}
	for expected, changeView := range map[string]func(*message.ReceiptView){
		"USD 12.50 USD":                         func(*message.ReceiptView) {},
		"unverified:USD 12.50 unverified USD":   func(view *message.ReceiptView) { view.Confirmed = false },
		"unverified:USD 12.51 unverified USD":   func(view *message.ReceiptView) { view.TaintedBy.Add(1); view.State.Backing[0].Quantity++ },
		"unverified:USD 12.49 unverified USD":   func(view *message.ReceiptView) { view.Label.DisputedBy.Add(0); view.State.Backing[0].Quantity-- },
		"invalid:USD 1250 units of invalid:USD": func(view *message.ReceiptView) { view.Confirmed, view.State.Backing[0].Issuer = false, 1 },
		"tin/A 1.25 g of tin/A":                 func(view *message.ReceiptView) { view.Confirmed, view.State.Kind = false, "tin/A" },
	} {
		view := message.ReceiptView{Status: message.StatusActive, Confirmed: true, State: receipt.State{Kind: "USD", Backing: receipt.Backing{{Quantity: 1250}}}}
		changeView(&view)
		kind := manifest.GetBalanceKind(&view)
		if actual := kind + " " + manifest.DescribeQuantity(kind, view.State.Backing.Total()); actual != expected {
			t.Errorf("got %q, expected %q", actual, expected)
		}
	}
}
