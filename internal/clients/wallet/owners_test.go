package wallet

import (
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err, expected error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected %q with %q", err, expected, expectedText)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func newTestWallet(t *testing.T, sdk *client.Client) *Wallet {
	return &Wallet{Client: sdk, Profile: identity.Profile{Directory: t.TempDir()}}
}

func createKey(t *testing.T, w *Wallet, name string) receipt.PublicKey {
	key, err := w.Profile.EnsureKey(name)
	requireNoError(t, err)
	return identity.GetPublicKey(key)
}

func TestParseOwner(t *testing.T) {
	w := newTestWallet(t, nil)
	alice, stranger := createKey(t, w, "alice"), identity.GetPublicKey(identity.GenerateKey())
	address := stranger.Address().String()
	for text, expected := range map[string]string{
		"": "neither an address", "nobody": `no key named "nobody"`, "../alice": "key name", stranger.String(): "no checksum",
		stranger.String()[1:]: "neither an address", address[:40]: "has 40 bytes", " " + address: "has 67 bytes", address[:65] + "b": "checksum",
		receipt.PublicKey{}.String(): "anyone can sign", receipt.Address{1}.String(): "anyone can sign", receipt.Address{2}.String(): "nobody can sign",
	} {
		_, err := w.ParseOwner(text)
		requireError(t, err, client.ErrInvalidRequest, expected)
	}
	// The rejection above has filled the cache.
	requireNoError(t, w.Profile.AddContact(identity.Contact{Name: "bob", PublicKey: stranger}))
	for text, expected := range map[string]receipt.PublicKey{
		"alice": alice, alice.String(): alice, "bob": stranger, address: stranger, strings.ToUpper(stranger.String()): stranger,
		"tessera1": createKey(t, w, "tessera1"),
	} {
		actual, err := w.ParseOwner(text)
		requireNoError(t, err)
		requireEqual(t, text, actual, expected)
	}
	createKey(t, w, "bob")
	_, err := w.ParseOwner("bob")
	requireError(t, err, client.ErrInvalidRequest, "both a key and a different contact")
}

func TestRestrictSigners(t *testing.T) {
	w := newTestWallet(t, nil)
	alice, bob, stranger := createKey(t, w, "alice"), createKey(t, w, "bob"), receipt.PublicKey{3}
	restricted := w.RestrictSigners(alice, stranger)
	signer, err := restricted.FindSigner(alice)
	requireNoError(t, err)
	requireEqual(t, "signer", signer.PublicKey(), [32]byte(alice))
	_, err = restricted.FindSigner(stranger)
	requireError(t, err, identity.ErrKeyNotFound, stranger.Address().String())
	for _, withoutBob := range []*Wallet{restricted, restricted.RestrictSigners(bob), w.RestrictSigners()} {
		_, err = withoutBob.FindSigner(bob)
		requireError(t, err, client.ErrPermissionDenied, bob.Address().String())
	}
}
