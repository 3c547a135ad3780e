package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestContactsShareTheNamespaceOfKeys(t *testing.T) {
	profile, bob := Profile{Directory: t.TempDir()}, Contact{Name: "bob", PublicKey: GetPublicKey(GenerateKey())}
	_, err := profile.CreateKey("alice")
	requireNoError(t, errors.Join(err, profile.AddContact(bob)))
	_, createError := profile.CreateKey("bob")
	for name, test := range map[string]struct{ actual, expected error }{
		"key named as a contact": {createError, fs.ErrExist},
		"contact named as a key": {profile.AddContact(Contact{Name: "alice", PublicKey: bob.PublicKey}), fs.ErrExist},
		"replaced contact":       {profile.AddContact(Contact{Name: "bob", PublicKey: GetPublicKey(GenerateKey())}), fs.ErrExist},
		"zero key":               {profile.AddContact(Contact{Name: "zero"}), receipt.ErrInvalidKey},
		"removed key":            {profile.RemoveContact("alice"), ErrContactNotFound},
	} {
		if !errors.Is(test.actual, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, test.actual, test.expected)
		}
	}
	if contacts, err := profile.ListContacts(); err != nil || !slices.Equal(contacts, []Contact{bob}) {
		t.Fatalf("contacts are %v with error %v, expected only %v", contacts, err, bob)
	}
	requireNoError(t, os.Truncate(filepath.Join(profile.Directory, "contacts", "bob.address"), 65))
	if _, err := profile.LoadContact("bob"); !errors.Is(err, ErrInvalidFile) {
		t.Fatalf("error for a truncated file is %v, expected %v", err, ErrInvalidFile)
	}
}
