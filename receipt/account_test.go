package receipt

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
)

func makeMemberKeys(count int) (keys []PublicKey) {
	for index := range count {
		seed := [ed25519.SeedSize]byte{byte(index)}
		keys = append(keys, PublicKey(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:]))
	}
	return keys
}

func TestAccountKeyDependsOnThresholdAndMemberSet(t *testing.T) {
	keys := makeMemberKeys(4)
	computeKey := func(threshold int, members ...PublicKey) PublicKey {
		account, err := NewAccount(threshold, members...)
		if err != nil {
			t.Fatal(err)
		}
		return account.ComputeKey()
	}
	key := computeKey(2, keys[:3]...)
	// Receipts are stored under this address, so it must never change.
	if expected := "tessera1jve77jg6nfzl3q86dsruumtj8hrlz23fku5l38l8y5uvxs2rgd2qc2ctuq"; key.Address().String() != expected {
		t.Errorf("address is %v, expected %s", key.Address(), expected)
	}
	if key != computeKey(2, keys[2], keys[0], keys[1]) || !key.IsAccount() || key.Validate() != nil || keys[0].IsAccount() {
		t.Errorf("key %v depends on the order of the members, or is not recognized as an account", key)
	}
	if slices.Contains([]PublicKey{computeKey(1, keys[:3]...), computeKey(2, keys[:2]...), computeKey(2, keys[1:]...)}, key) {
		t.Errorf("another definition has the key %v", key)
	}
}

func TestInvalidAccountsAreRejected(t *testing.T) {
	keys := makeMemberKeys(MaxAccountMembers + 1)
	for _, test := range []struct {
		expected string
		Account
	}{
		{"threshold is 0", Account{0, keys[:2]}},
		{"threshold is -1", Account{-1, keys[:2]}},
		{"threshold is 3", Account{3, keys[:2]}},
		{"member count is 0", Account{1, nil}},
		{"member count is 17", Account{1, keys}},
		{"listed twice", Account{2, []PublicKey{keys[0], keys[1], keys[0]}}},
		{"small order", Account{1, []PublicKey{keys[0], {1}}}},
		{"not a point", Account{1, []PublicKey{keys[0], {2}}}},
		{"is an account", Account{1, []PublicKey{keys[0], (&Account{1, keys[:1]}).ComputeKey()}}},
	} {
		if _, err := NewAccount(test.Threshold, test.Members...); !errors.Is(err, ErrInvalidAccount) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}
