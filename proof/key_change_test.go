package proof_test

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

var (
	oldOperator  = symbolic.NewSigner("old operator")
	newOperator  = symbolic.NewSigner("new operator")
	newAuthority = symbolic.NewSigner("new authority")
	otherSigner  = symbolic.NewSigner("other")
)

func replaceKey(t *testing.T, manifest *proof.Manifest, holder proof.KeyHolder, old, replacement symbolic.Signer) {
	t.Helper()
	err := manifest.ApplyKeyChange(proof.NewKeyChange(manifest.Network, holder, old, replacement.PublicKey()))
	if err != nil {
		t.Fatal(err)
	}
}

// newManifestPair returns a manifest, and its update with new keys for the authority and the operator of ledger 0.
func newManifestPair(t *testing.T) (first, replaced *proof.Manifest) {
	first = prooftest.NewManifest(3)
	first.Ledgers[0].OperatorKey = oldOperator.PublicKey()
	replaced = first.Clone()
	replaced.Version++
	replaceKey(t, replaced, 0, oldOperator, newOperator)
	replaceKey(t, replaced, proof.AuthorityHolder, prooftest.Authority, newAuthority)
	replaced.Sign(newAuthority)
	return first, replaced
}

func TestManifestUpdateNeedsAnUnbrokenChainOfKeys(t *testing.T) {
	first, replaced := newManifestPair(t)
	revoked := replaced.Clone()
	revoked.RevokedAuthorityKeys = []proof.RevokedAuthorityKey{{Key: first.AuthorityKey}}
	for name, test := range map[string]struct {
		trusted, base *proof.Manifest
		edit          func(*proof.Manifest)
		expected      string
	}{
		"skipped version":               {first, revoked, func(*proof.Manifest) {}, ""},
		"operator key without a change": {first, first, func(m *proof.Manifest) { m.Ledgers[0].OperatorKey = otherSigner.PublicKey() }, "changes the keys"},
		"change from a key that the operator never had": {first, first, func(m *proof.Manifest) {
			m.Ledgers[0].OperatorKey = otherSigner.PublicKey()
			replaceKey(t, m, 0, otherSigner, newOperator)
		}, "changes the keys"},
		"unsigned new key": {first, replaced, func(m *proof.Manifest) {
			m.KeyChanges[0].NewKey, m.Ledgers[0].OperatorKey = otherSigner.PublicKey(), otherSigner.PublicKey()
		}, "has not signed"},
		"current key outside the chain":   {first, replaced, func(m *proof.Manifest) { m.AuthorityKey = otherSigner.PublicKey() }, "new_key"},
		"update by the old authority key": {replaced, first, func(*proof.Manifest) {}, "lacks a key change"},
		"second change by the old key": {replaced, first, func(m *proof.Manifest) {
			replaceKey(t, m, 0, oldOperator, newOperator)
			replaceKey(t, m, proof.AuthorityHolder, prooftest.Authority, otherSigner)
		}, "lacks a key change"},
		"reused key":         {replaced, replaced, func(m *proof.Manifest) { replaceKey(t, m, 0, newOperator, oldOperator) }, "before"},
		"unknown holder":     {first, replaced, func(m *proof.Manifest) { m.KeyChanges[0].Holder = 3 }, "holder"},
		"dropped revocation": {revoked, replaced, func(*proof.Manifest) {}, "revoked authority key"},
		"revoked current key": {revoked, revoked, func(m *proof.Manifest) {
			m.RevokedAuthorityKeys = append(m.RevokedAuthorityKeys, proof.RevokedAuthorityKey{Key: m.AuthorityKey})
		}, "revoked_authority_keys"},
		"too many changes": {replaced, replaced, func(m *proof.Manifest) {
			for index := range proof.MaxKeyChanges {
				replaceKey(t, m, 0, symbolic.Signer(m.GetKey(0)), symbolic.NewSigner(strconv.Itoa(index)))
			}
		}, "more than 32"},
	} {
		next := test.base.Clone()
		next.Version += 10
		test.edit(next)
		next.Sign(symbolic.Signer(next.AuthorityKey))
		parsed, err := proof.ParseManifest(next.Encode())
		if err == nil {
			err = proof.NewKeyring(test.trusted, symbolic.Verifier{}).UpdateManifest(parsed)
		}
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}

func TestRevokedAuthorityKeyKeepsOnlyItsEarlierDecisions(t *testing.T) {
	first, manifest := newManifestPair(t)
	requireValidLedgers := func(signer symbolic.Signer, expectedFaulty, expectedRetired label.Set) {
		t.Helper()
		keyring := proof.NewKeyring(manifest, symbolic.Verifier{})
		for ledger := range label.LedgerID(3) {
			retirement := proof.NewRetirement(signer, manifest.Network, ledger, "test")
			declarationError, retirementError := retirement.Declaration.Verify(keyring), retirement.Verify(keyring)
			if (declarationError == nil) != expectedFaulty.Contains(ledger) || (retirementError == nil) != expectedRetired.Contains(ledger) {
				t.Errorf("ledger %d: error is %v, expected valid declarations of %v and retirements of %v",
					ledger, errors.Join(declarationError, retirementError), expectedFaulty, expectedRetired)
			}
		}
	}
	all, faulty, retired := label.NewRangeSet(3), label.NewSet(1, 2), label.NewSet(2)
	requireValidLedgers(prooftest.Authority, all, all)
	manifest.RevokedAuthorityKeys = []proof.RevokedAuthorityKey{{Key: first.AuthorityKey, Faulty: faulty, Retired: retired}}
	requireValidLedgers(prooftest.Authority, faulty, retired)
	requireValidLedgers(newAuthority, all, all)
	requireValidLedgers(otherSigner, label.Set{}, label.Set{})
}
