package receipt_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

var allTerms = receipt.Terms{Lock: expiringPledge, Freeze: oldFreeze, Warrant: "W-1"}

// The expected values are those of release 877c948. Registries and signatures depend on them.
func TestStateAndOrderOfAnEarlierReleaseKeepTheirHashes(t *testing.T) {
	state, order := newState(1), newBasket(3)
	for expected, actual := range map[string]string{"dd9105ab5f7846bcc36ebbfdccc03df013a2b3732742ea07444dfa30c46e702f": state.Digest().String(), "00038d7ea4c680007f4f6f8c54c5b9265ce419a940aebc43e183f696bfd07522": order.ComputeID(network).String()} {
		if actual != expected {
			t.Errorf("hash is %s, expected %s", actual, expected)
		}
	}
}

func TestDigestCoversEachTerm(t *testing.T) {
	digests := map[receipt.Digest]bool{}
	variants := []*receipt.Terms{nil, &allTerms, {Lock: pledge}, {Freeze: oldFreeze}, {Warrant: "W-1"}}
	for _, edit := range []func(*receipt.Terms){
		func(terms *receipt.Terms) { terms.Lock.Holder[0]++ }, func(terms *receipt.Terms) { terms.Lock.Purpose++ },
		func(terms *receipt.Terms) { terms.Lock.ExpiresAt++ }, func(terms *receipt.Terms) { terms.Freeze.Since++ },
		func(terms *receipt.Terms) { terms.Freeze.Reference = "" }, func(terms *receipt.Terms) { terms.Warrant = "W-2" },
	} {
		edited := allTerms
		edit(&edited)
		variants = append(variants, &edited)
	}
	reused := receipt.State{Terms: &allTerms}
	for _, terms := range variants {
		state := newState(1)
		state.Terms = terms
		if _, err := reused.DecodeAt(state.AppendTo(nil), 0); err != nil || !reused.Equal(&state) || digests[state.Digest()] {
			t.Errorf("terms %+v decode as %+v with error %v; an earlier variant has their digest: %t", terms, reused.Terms, err, digests[state.Digest()])
		}
		digests[state.Digest()] = true
	}
}

func TestInvalidTermsAreMalformed(t *testing.T) {
	for cause, terms := range map[string]receipt.Terms{
		"present but empty":        {},
		"purpose 0":                {Lock: receipt.Lock{Holder: holder}},
		"purpose 4":                {Lock: receipt.Lock{Holder: holder, Purpose: 4}},
		"expiry -1":                {Lock: receipt.Lock{Holder: holder, Purpose: 1, ExpiresAt: -1}},
		"freeze has time 0":        {Freeze: receipt.Freeze{Reference: "x"}},
		"a reference of 257 bytes": {Freeze: receipt.Freeze{Reference: strings.Repeat("x", 257), Since: 1}},
		"number has 129 bytes":     {Warrant: strings.Repeat("x", 129)},
		"number has 1 bytes":       {Warrant: "\xff"},
	} {
		c := newAuthorizationCase(&terms, receipt.RuleOwner, "keep")
		c.order.Items[0].Terms = &terms
		for sentinel, err := range map[error]error{receipt.ErrMalformedState: c.states[0].Validate(ledgerCount), receipt.ErrMalformedOrder: c.order.Validate(ledgerCount)} {
			if !errors.Is(err, sentinel) || !strings.Contains(err.Error(), cause) {
				t.Errorf("error is %v, expected %v with %q", err, sentinel, cause)
			}
		}
	}
}

// Each of these would be a second encoding of a state or an item without terms.
func TestEmptyExtensionsDoNotDecode(t *testing.T) {
	const termsOffset, termsPrefix = len(receipt.ID{}) + 1, 0x7f
	state := newState(1)
	for name, terms := range map[string][]byte{"no field": {0}, "empty warrant": {4, 0}, "zero lock": append([]byte{1}, make([]byte, 41)...), "unknown field": {8}} {
		if _, err := receipt.ParseState(slices.Insert(state.AppendTo(nil), termsOffset, append([]byte{termsPrefix}, terms...)...)); err == nil {
			t.Errorf("a state whose terms have %s decodes", name)
		}
	}
	c := newAuthorizationCase(nil, receipt.RuleOwner, "keep")
	plain := c.order.Items[0].AppendTo(nil)
	extended := slices.Concat([]byte{plain[0] | 0x80, plain[1], 0, byte(receipt.RuleOwner)}, plain[2:])
	if _, err := receipt.ParseOrder(bytes.Replace(c.order.AppendTo(nil), plain, extended, 1)); err == nil || !strings.Contains(err.Error(), "present but empty") {
		t.Errorf("an item with an empty extension has error %v, expected it to be refused as empty", err)
	}
}

func TestNamedSignersAreBounded(t *testing.T) {
	for _, test := range []struct {
		rule                   receipt.Rule
		itemCount, signerCount int
		cause                  string
	}{
		{receipt.RuleFreeze, receipt.MaxInputs, 2, ""},
		{receipt.RuleFreeze, receipt.MaxInputs, 3, "name 3072 signers"},
		{receipt.RuleFreeze, 1, 0, "0 signers"},
		{receipt.RuleFreeze, 1, 258, "258 signers"},
		{receipt.RuleOwner, 1, 1, "rule 0"},
		{receipt.RuleSeparate + 1, 1, 1, "rule 7"},
	} {
		order := newBasket(test.itemCount)
		for _, input := range order.Inputs {
			input.Authorization = &receipt.Authorization{Rule: test.rule, Signers: make([]receipt.PublicKey, test.signerCount)}
		}
		order.SetIssuers([]receipt.State{newState(1)})
		if err := order.Validate(ledgerCount); (err == nil) != (test.cause == "") || err != nil && !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}
