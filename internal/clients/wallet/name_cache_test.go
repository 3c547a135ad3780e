package wallet

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
)

func TestNameFollowsItsFiles(t *testing.T) {
	w := &Wallet{Profile: identity.Profile{Directory: t.TempDir()}}
	first, firstError := w.Profile.CreateKey("first")
	second, secondError := w.Profile.CreateKey("second")
	path, pathError := w.Profile.GetContactPath("buyer")
	requireNoError(t, errors.Join(firstError, secondError, pathError))
	for index, key := range []*identity.Contact{{PublicKey: identity.GetPublicKey(first)}, {PublicKey: identity.GetPublicKey(second)}} {
		key.Name = "buyer"
		requireNoError(t, errors.Join(w.Profile.AddContact(*key), os.Chtimes(path, time.Time{}, time.Unix(int64(index+1), 0))))
		for range 2 {
			if resolved, err := w.ParseOwner("buyer"); err != nil || resolved != key.PublicKey {
				t.Errorf("contact %d is %v with error %v, expected %v", index, resolved, err, key.PublicKey)
			}
		}
		requireNoError(t, os.Remove(path))
	}
	if _, err := w.ParseOwner("buyer"); err == nil {
		t.Error("a removed contact is resolved, expected an error")
	}
	_, err := w.ParseOwner("first")
	path, pathError = w.Profile.GetContactPath("first")
	requireNoError(t, errors.Join(err, pathError, os.WriteFile(path, []byte(identity.GetPublicKey(second).Address().String()), 0o600)))
	if _, err := w.ParseOwner("first"); err == nil {
		t.Error("a name of both a key and a different contact is resolved, expected an error")
	}
}
